//! A node whose head has kept a certificate from it learns of the round from the wave, and can
//! still be in time for it.

use crate::lattice::Seq;
use crate::{Message, Node, NodeId, Time};

#[derive(Default)]
pub(super) struct Ahead {
    /// The seq of an entry of the next round, who pushed it, and when to ask that peer.
    sign: Option<(Seq, NodeId, Time)>,
    asked_at: Time,
}

impl Node {
    pub(super) fn note_if_ahead(&mut self, from: NodeId, slot: NodeId, seq: Seq) {
        // Liars can sign any seq, and should not keep the node from asking those who do not.
        if seq == self.chain.current_round() + 1 && seq > self.pool.pushed(slot) {
            let (at, ahead) = (self.cx.now + self.linger(), &mut self.sources.ahead);
            let at = ahead.sign.filter(|sign| sign.0 == seq).map_or(at, |sign| sign.2);
            ahead.sign = Some((seq, from, at));
        }
    }

    pub(super) fn ask_for_missed_certificate(&mut self) {
        let (round, linger, ahead) =
            (self.chain.current_round(), self.linger(), &mut self.sources.ahead);
        ahead.sign.take_if(|(seq, ..)| *seq <= round);
        let again_at = ahead.asked_at + linger;
        if let Some((_, peer, _)) = ahead.sign.take_if(|(.., at)| self.cx.is_due(again_at.max(*at)))
        {
            ahead.asked_at = self.cx.now;
            self.cx.send(peer, Message::Ping { number: 0, above: self.chain.best.height() });
        }
    }
}
