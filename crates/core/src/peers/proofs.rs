//! One proof for each owner that has equivocated (R5).

use std::collections::BTreeMap;

use crate::NodeId;
use crate::lattice::Equivocation;

pub(crate) const PROOFS_PER_NOTICE_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Proofs {
    by_slot: BTreeMap<NodeId, Equivocation>,
    unannounced: Vec<Equivocation>,
}

impl Proofs {
    pub fn against(&self, slot: NodeId) -> Option<&Equivocation> {
        self.by_slot.get(&slot)
    }

    pub fn all(&self) -> Vec<Equivocation> {
        self.by_slot.values().copied().collect()
    }

    /// Says whether it is the first against its owner.
    pub fn keep(&mut self, proof: Equivocation) -> bool {
        let is_first = self.by_slot.insert(proof.0.entry.slot, proof).is_none();
        self.unannounced.extend(is_first.then_some(proof));
        is_first
    }

    /// A few that this node has not yet told everyone of.
    pub fn take_unannounced(&mut self) -> Vec<Equivocation> {
        self.unannounced.split_off(self.unannounced.len().saturating_sub(PROOFS_PER_NOTICE_MAX))
    }
}
