//! Lets the cuts that a member vouched for unchecked die before it commits to a successor (H10).

use std::collections::BTreeMap;

use crate::crypto::Digest;
use crate::lattice::{LIVE_ROUNDS, Round};
use crate::{Kernel, NodeId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Ending {
    pub is_wary: bool,
    /// The batches that it vouched for unchecked and has seen no valid seal of, each with its last cut's round.
    pub unchecked: BTreeMap<Digest, Round>,
    /// The successor that each voter has said that it has closed for (H1).
    pub closed: BTreeMap<NodeId, Digest>,
}

impl Ending {
    /// Forgets the cuts that a snapshot of `round` shows to be dead.
    pub fn forget_for(&mut self, round: Round) {
        self.unchecked.retain(|_, cut| !is_dead(*cut, round));
    }
}

/// Whether the quorum that certified round `certified` is past the round that could renew a cut.
fn is_dead(cut: Round, certified: Round) -> bool {
    certified > cut + LIVE_ROUNDS
}

impl Kernel {
    /// Acts as if it held a bid, for a model check that leaves the choice out.
    #[cfg(feature = "lies")]
    pub fn grow_wary(&mut self) {
        self.ending.is_wary = true;
    }

    /// H10: it holds a bid, so it vouches only for entries whose signatures it has checked.
    pub fn is_wary(&self) -> bool {
        self.ending.is_wary
    }

    /// H10: whether every cut that this member, in any life, vouched for unchecked is valid or dead. One
    /// that has closed knows of a decision, which took as much.
    pub fn may_commit(&self) -> bool {
        let Ending { is_wary, unchecked, .. } = &self.ending;
        self.closed_for().is_some()
            || *is_wary && self.are_earlier_cuts_dead() && unchecked.is_empty()
    }

    /// H10: whether every cut that an earlier life can have vouched for is dead.
    pub fn are_earlier_cuts_dead(&self) -> bool {
        self.floor().is_some_and(|floor| is_dead(floor - 1, self.snapshot().round()))
    }
}
