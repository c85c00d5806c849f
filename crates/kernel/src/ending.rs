//! What a member does before its roster may close: it pledges for a successor (H5), and lets the cuts
//! that it vouched for unchecked die first (H10).

use crate::Kernel;
use crate::crypto::{MultiSignature, Rank, Statement};
use crate::lattice::{LIVE_ROUNDS, Round};

impl Kernel {
    /// H10: it holds a bid, so from now on it vouches only for entries whose signatures it has checked.
    /// After a start with a stored bid, call this before the first vouch.
    pub fn grow_wary(&mut self) {
        self.wary_since.get_or_insert(self.round());
    }

    pub fn is_wary(&self) -> bool {
        self.wary_since.is_some()
    }

    /// H10: whether a quorum is past the round that could renew the last cut that this member, in any
    /// life, vouched for unchecked. One that has closed knows of a decision, which took as much.
    pub fn may_commit(&self) -> bool {
        let is_dead = |cut: Round| self.snapshot().round() > cut + LIVE_ROUNDS;
        let earlier_lives = self.floor().map(|floor| floor - 1);
        self.closed_for().is_some()
            || self.wary_since.is_some_and(is_dead) && earlier_lives.is_some_and(is_dead)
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
