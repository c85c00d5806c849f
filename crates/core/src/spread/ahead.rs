//! A node whose head has kept a certificate from it learns of the round from the wave, and can
//! still be in time for it.

use crate::lattice::Seq;
use crate::{Message, Node, NodeId, Time};

/// An entry of the next round has been pushed.
struct Hint {
    seq: Seq,
    from: NodeId,
    /// When to ask that peer, if the certificate has not come by itself.
    ask_at: Time,
}

#[derive(Default)]
pub(super) struct Ahead {
    hint: Option<Hint>,
    asked_at: Time,
}

impl Node {
    pub(super) fn note_if_ahead(&mut self, from: NodeId, slot: NodeId, seq: Seq) {
        // Liars can sign any seq, and should not keep the node from asking those who do not.
        let is_new = seq > self.pool.pushed(slot) && !self.peers.is_proven_liar(slot);
        if seq == self.chain.current_round() + 1 && is_new {
            let earlier = self.sources.ahead.hint.take().filter(|hint| hint.seq == seq);
            let ask_at = earlier.map_or(self.cx.now + self.linger(), |hint| hint.ask_at);
            self.sources.ahead.hint = Some(Hint { seq, from, ask_at });
        }
    }

    pub(super) fn ask_for_missed_certificate(&mut self) {
        let again_at = self.sources.ahead.asked_at + self.linger();
        let ahead = &mut self.sources.ahead;
        ahead.hint.take_if(|hint| hint.seq <= self.chain.current_round());
        if let Some(hint) = ahead.hint.take_if(|hint| self.cx.is_due(again_at.max(hint.ask_at))) {
            ahead.asked_at = self.cx.now;
            self.cx.send(hint.from, Message::Ping { number: 0, above: self.chain.best.height() });
        }
    }
}
