//! What a node does when a wave reaches it with entries missing, or without its certificate.

use std::collections::BTreeMap;

use crate::lattice::Seq;
use crate::members::Members;
use crate::{Message, Node, NodeId, Time};

/// A source is blamed once it has lost one in this many of its group's entries. Fewer are more
/// likely the fault of their owners, or of a relay further up.
const LOST_ONE_IN: usize = 5;

/// A sign that a round has begun without this node.
#[derive(Default)]
pub(super) struct Ahead {
    /// The newest such seq, who sent it, and when to ask.
    sign: Option<(Seq, NodeId, Time)>,
    asked_at: Time,
}

impl Node {
    pub(super) fn note_seq(&mut self, from: NodeId, seq: Seq) {
        // Liars can sign any seq, and should not keep the node from asking those who do not.
        if seq == self.chain.current_round() + 1 {
            let (at, ahead) = (self.cx.now + self.linger(), &mut self.sources.ahead);
            let at = ahead.sign.filter(|sign| sign.0 == seq).map_or(at, |sign| sign.2);
            ahead.sign = Some((seq, from, at));
        }
    }

    /// A node whose head has kept a certificate from it can still be in time for the wave.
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

    /// Leaves the sources that failed to bring too many of the `expected` slots' entries.
    pub(crate) fn blame_sources(&mut self, lost: &[NodeId], expected: &Members) {
        let mut by_group = BTreeMap::<_, Vec<NodeId>>::new();
        for slot in lost {
            by_group.entry(self.relay.locate(&self.cx, *slot)).or_default().push(*slot);
        }
        for (place, lost) in by_group {
            let Some((level @ 1.., sibling)) = place else { continue };
            let members = self.cx.grid.members(&self.relay.levels[level].siblings[sibling]);
            if lost.len() * LOST_ONE_IN
                >= members.iter().filter(|id| expected.contains(**id)).count()
            {
                self.blame_source(level, sibling, &lost);
            }
        }
    }

    /// A peer that this node has a connection with: if it can be, in its own region and not `tried`.
    pub(crate) fn pick_neighbour(&mut self, tried: &[NodeId]) -> Option<NodeId> {
        let members = &self.cx.roster.listing().members;
        let region = |id: NodeId| &members[usize::from(id)].region;
        let rank = |id: &NodeId| (!tried.contains(id), region(*id) == region(self.cx.me));
        let mut sources = self.sources.current();
        sources.retain(|id| self.peers.is_usable(*id, self.cx.now));
        let top = sources.iter().map(rank).max()?;
        sources.retain(|id| rank(id) == top);
        self.pick_peer(&sources)
    }
}
