//! Keeps the proofs against owners that have signed two values for one seq (R5).
//!
//! The member vouches for no further entry of such a voter, for as long as its key is listed. A light
//! site is only left out by cutters (G5), or thousands of keys could each spoil a cut.

use std::collections::BTreeMap;

use crate::lattice::Equivocation;
use crate::{Filled, Held, Kernel, NodeId};

impl Kernel {
    /// One proof for each convicted owner, by its slot.
    pub fn equivocations(&self) -> &BTreeMap<NodeId, Equivocation> {
        &self.equivocations
    }

    /// Convicts the owner if `proof` holds under this roster, and says whether it does.
    pub fn convict(&mut self, proof: Equivocation) -> bool {
        let holds = proof.is_valid(&self.roster);
        if holds {
            self.equivocations.entry(proof.0.entry.slot).or_insert(proof);
        }
        holds
    }

    /// The same for two entries of this roster, whose signatures are not checked a second time.
    pub fn convict_by(&mut self, first: &Held, second: &Held) -> Option<Equivocation> {
        let proof = Equivocation(*first.signed(), *second.signed());
        let holds =
            [first, second].iter().all(|it| it.is_signed(&self.roster)) && proof.is_conflict();
        holds.then(|| *self.equivocations.entry(first.entry().slot).or_insert(proof))
    }

    /// Whether the batch has an entry of a convicted voter, so that [`Kernel::vouch`] refuses it.
    pub fn has_convicted_owner(&self, filled: &Filled) -> bool {
        let mut voters = self.equivocations.keys().filter(|it| self.roster.voters().contains(**it));
        voters.any(|slot| filled.item(*slot).is_some())
    }
}
