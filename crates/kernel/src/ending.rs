//! What a member does before its roster may close: it pledges for a successor (H5), and lets the cuts
//! that it vouched for unchecked die first (H10).

use std::collections::BTreeMap;

use crate::Kernel;
use crate::crypto::{Digest, MultiSignature, Rank, Statement};
use crate::lattice::{LIVE_ROUNDS, Round};

#[derive(Clone, Debug, Default)]
pub(crate) struct Ending {
    pub is_wary: bool,
    /// The batches that it vouched for unchecked and has seen no valid seal of, each with its last cut's round.
    pub unchecked: BTreeMap<Digest, Round>,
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
    /// H10: it holds a bid, so from now on it vouches only for entries whose signatures it has checked.
    /// After a start with a stored bid, call this before the first vouch.
    pub fn grow_wary(&mut self) {
        self.ending.is_wary = true;
    }

    pub fn is_wary(&self) -> bool {
        self.ending.is_wary
    }

    /// H10: whether every cut that this member, in any life, vouched for unchecked is valid or dead. One
    /// that has closed knows of a decision, which took as much.
    pub fn may_commit(&self) -> bool {
        let Ending { is_wary, unchecked } = &self.ending;
        self.closed_for().is_some()
            || *is_wary && self.are_earlier_cuts_dead() && unchecked.is_empty()
    }

    /// H10: whether every cut that an earlier life can have vouched for is dead.
    pub fn are_earlier_cuts_dead(&self) -> bool {
        self.floor().is_some_and(|floor| is_dead(floor - 1, self.snapshot().round()))
    }

    /// H5: its backing for a bid. That is no vote.
    pub fn back(&self, rank: Rank) -> MultiSignature {
        self.keys.sign_share(self.me, Statement::Back(rank).topic(&self.roster))
    }

    /// H5: its commitment to a bid, unless H10 makes it wait.
    pub fn commit(&self, rank: Rank) -> Option<MultiSignature> {
        let topic = Statement::Commit(rank).topic(&self.roster);
        self.may_commit().then(|| self.keys.sign_share(self.me, topic))
    }
}
