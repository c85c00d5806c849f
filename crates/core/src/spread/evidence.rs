//! Finds owners that sign two values for one seq, and makes the proof known (R5).

use super::Check;
use crate::lattice::{Entry, Equivocation, Seq, SignedEntry};
use crate::{Message, Node, NodeId};

impl Node {
    pub(super) fn look_for_equivocation(&mut self, slot: NodeId, seq: Seq) {
        if self.peers.is_proven_liar(slot) || self.rivals(slot, seq).nth(1).is_none() {
            return;
        }
        let entries: Vec<_> = self.rivals(slot, seq).map(|signed| signed.entry).collect();
        self.check_signatures(&entries);
        if let [first, second, ..] = Vec::from_iter(self.rivals(slot, seq))[..] {
            self.convict(Equivocation(first, second));
        }
    }

    fn rivals(&self, slot: NodeId, seq: Seq) -> impl Iterator<Item = SignedEntry> {
        let held = self.pool.held(slot).iter().filter(|held| held.check != Check::Invalid);
        held.map(|held| held.signed).filter(move |signed| signed.entry.seq == seq)
    }

    pub(crate) fn on_evidence(&mut self, from: NodeId, proof: Equivocation) {
        let slot = proof.0.entry.slot;
        let is_known = self.peers.is_proven_liar(slot) && slot != self.cx.me;
        if is_known || self.peers.is_disbelieved(from, self.cx.now) {
            return;
        }
        match proof.is_valid(&self.cx.roster) {
            true => self.convict(proof),
            false => self.peers.disbelieve(from, self.cx.now),
        }
    }

    /// `proof` must be valid. It climbs to the lead, who tells everyone.
    fn convict(&mut self, proof: Equivocation) {
        let Entry { slot, seq, .. } = proof.0.entry;
        if slot == self.cx.me {
            self.halt_if_twin(seq);
        }
        if self.peers.proofs.keep(proof) {
            self.sealer.note_unsealable(slot);
            self.leave_source(slot);
            if self.heads_upward() != self.cx.me {
                self.cx.send(self.heads_upward(), Message::Evidence(Box::new(proof)));
            }
        }
    }
}
