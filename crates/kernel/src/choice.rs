//! A member's part in choosing one successor for its roster (H5).
//!
//! It keeps the highest bid that it has seen, and pledges only for that bid's change. The roster
//! goes on serving meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{MultiSignature, Rank, Statement};
use crate::lattice::Certificate;
use crate::roster::SignedChange;
use crate::{Kernel, Roster};

/// A change that stands to be chosen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bid {
    pub next: SignedChange,
    pub level: u32,
    /// A quorum's backing at the level below. At level 0 the operator's signature is enough.
    pub backing: MultiSignature,
}

impl Bid {
    pub fn first(next: SignedChange) -> Self {
        Self { next, level: 0, backing: MultiSignature::none() }
    }

    pub fn rank(&self) -> Rank {
        Rank { level: self.level, successor: self.next.change.digest() }
    }
}

/// One member's signatures on a rank.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub rank: Rank,
    pub backing: MultiSignature,
    /// Withheld if the member may have backed a rival that ranks above the level below.
    pub commitment: Option<MultiSignature>,
}

/// A quorum has committed to a change at this level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub level: u32,
    pub commitments: MultiSignature,
}

/// Why a bid or a decision had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotTaken {
    /// The member holds one that is as good, has closed for a rival, or cannot write now.
    Needless,
    /// No correct member sends it.
    Invalid,
}

/// What a member must remember across a restart. It is part of the disk format.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Choice {
    best: Option<Bid>,
    /// The highest bid for another change that has ever been `best`.
    outbid: Option<Rank>,
    /// For the change that the member has closed for.
    pub decision: Option<Decision>,
}

/// What it may forget.
#[derive(Clone, Default)]
pub(crate) struct Choosing {
    /// That of [`Choice::best`], which takes time to hash.
    best: Option<Rank>,
    /// The write that holds it.
    saved_in: u64,
    /// An earlier best bid that is synced, and the next that will be. A liar can bid faster than a
    /// disk syncs, and must not hold up every pledge by that.
    saved: Option<Rank>,
    saving: Option<(u64, Rank)>,
    /// Those made since the best bid last changed, by level, so that asking again costs no signing.
    pledges: BTreeMap<u32, Pledge>,
    /// The last later roster that was built, since parsing its keys takes time.
    built: Option<Arc<Roster>>,
}

impl Kernel {
    /// Takes up the choice that the header holds.
    pub(crate) fn resume_choice(&mut self) {
        // A bid that was taken under a wrong file would look like a lie to the other members.
        if self.best_bid().is_some_and(|bid| bid.next.change.previous != self.roster.digest()) {
            self.header.choice = Choice::default();
        }
        let best = self.best_bid().map(Bid::rank);
        (self.choosing.best, self.choosing.saved) = (best, best);
        self.ending.is_wary = best.is_some();
    }

    /// The roster that `changes` make of this one, if they are valid.
    pub fn follow(&mut self, changes: &[SignedChange]) -> Option<Arc<Roster>> {
        let (built, number) = (&mut self.choosing.built, self.roster.number() as usize);
        if built.as_ref().is_none_or(|built| built.changes()[number..] != *changes) {
            *built = Some(Arc::new(self.roster.follow(changes).ok()?));
        }
        built.clone()
    }

    pub fn best_bid(&self) -> Option<&Bid> {
        self.header.choice.best.as_ref()
    }

    pub fn best_rank(&self) -> Option<Rank> {
        self.choosing.best
    }

    /// False once there is a decision, and while the member rebuilds its lock and so cannot write.
    pub fn may_choose(&self) -> bool {
        self.header.choice.decision.is_none() && !self.is_rebuilding()
    }

    /// Stores `bid`, if it is valid and above the best. The member is wary from then on (H10).
    pub fn take_bid(&mut self, bid: Bid) -> Result<(), NotTaken> {
        let (rank, roster) = (bid.rank(), &self.roster);
        if !self.may_choose() || self.choosing.best >= Some(rank) {
            return Err(NotTaken::Needless);
        }
        let is_backed = rank.below().is_none_or(|below| {
            let topic = Statement::Back(below).topic(roster);
            roster.is_multi_signed(topic, &bid.backing, roster.quorum())
        });
        // H8: a restart is never chosen, so no one closes for it.
        let is_ordinary = |next: Arc<Roster>| Certificate::restart(&next).is_none();
        if !is_backed || !self.follow(std::slice::from_ref(&bid.next)).is_some_and(is_ordinary) {
            return Err(NotTaken::Invalid);
        }
        let rival = self.choosing.best.replace(rank).filter(|it| it.successor != rank.successor);
        let choice = &mut self.header.choice;
        (choice.best, choice.outbid) = (Some(bid), rival.or(choice.outbid));
        self.choosing.pledges.clear();
        self.ending.is_wary = true;
        self.choosing.saved_in = self.save_header();
        self.note_saved_bids();
        Ok(())
    }

    pub(crate) fn note_saved_bids(&mut self) {
        let Choosing { best: Some(best), saved_in, saving, .. } = self.choosing else { return };
        let newest = (saved_in, best);
        let synced = saving.into_iter().chain([newest]).rfind(|(write, _)| self.is_synced(*write));
        if let Some((_, rank)) = synced {
            (self.choosing.saved, self.choosing.saving) = (Some(rank), None);
        }
        self.choosing.saving.get_or_insert(newest);
    }

    /// Whether the member has held a rival whose next level would outrank `rank`. Liars may be hiding
    /// that bid, so the member does not commit to this one.
    pub fn is_contested(&self, rank: Rank) -> bool {
        self.header.choice.outbid >= rank.below()
    }

    /// Whether `rank` is of the best bid's change, and no higher than a bid for it that is synced.
    pub fn may_pledge(&self, rank: Rank) -> bool {
        let covers = |it: Rank| it.successor == rank.successor && rank <= it;
        self.choosing.best.is_some_and(covers)
            && self.choosing.saved.is_some_and(covers)
            // A member that has lost its disk does not know what it has pledged.
            && self.is_sound()
            // H10. Backing alone would only make the campaign climb.
            && (rank.level == 0 || self.may_commit())
    }

    /// The member's signatures on `rank`, if it may pledge.
    pub fn pledge(&mut self, rank: Rank) -> Option<Pledge> {
        self.may_pledge(rank).then_some(())?;
        let commits = !self.is_contested(rank);
        let sign = |it: Statement| self.keys.sign_share(self.me, it.topic(&self.roster));
        let make = || Pledge {
            rank,
            backing: sign(Statement::Back(rank)),
            commitment: commits.then(|| sign(Statement::Commit(rank))),
        };
        Some(self.choosing.pledges.entry(rank.level).or_insert_with(make).clone())
    }
}
