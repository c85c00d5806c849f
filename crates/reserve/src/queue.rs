//! Which of several rivals go first, when they ask for more than there is.
//!
//! Every site works out the same plan from a view: the oldest claims first, each if it still fits.
//! The others step back, so that those come to fit. A wrong plan costs time, and never oversells.

use std::collections::BTreeSet;

use stillframe_kernel::NodeId;
use stillframe_kernel::lattice::Round;
use stillframe_kernel::roster::first_round_at;

use crate::claims::{Claim, Tag, sum};
use crate::{Amount, Haste, Tally};

/// A site that has lost patience takes a claim that is undecided after this long for a dead site's.
pub const STALE_ROUNDS: Round = 12;

/// Rounds jump with each roster, so a claim's age begins again there.
pub(crate) fn age(since: Round, round: Round) -> Round {
    round.saturating_sub(since.max(first_round_at(round)))
}

/// How one site's undecided claims on one period stand.
pub(crate) struct Plan {
    /// What the pool has left beside the claims that are decided, or `None` if those are over its limit.
    pub pool_room: Option<Amount>,
    /// The same for the site's rating.
    pub own_room: Option<Amount>,
    /// The site's claims that are to go ahead.
    pub ahead: BTreeSet<Tag>,
}

impl Plan {
    pub fn of(tally: &Tally, me: NodeId, round: Round, haste: Haste) -> Self {
        let mut plan = Self::by(tally, me, round, haste == Haste::Patient);
        if haste == Haste::Firm {
            let first = Self::by(tally, me, round, true).ahead;
            let own = tally.count(me).into_iter().flat_map(|own| own.claims);
            plan.ahead
                .extend(own.filter(|it| it.counts() && first.contains(&it.tag)).map(|it| it.tag));
        }
        plan
    }

    /// A site that is not patient expects no rival to step back, since a liar or a dead site will not.
    fn by(tally: &Tally, me: NodeId, round: Round, is_patient: bool) -> Self {
        let is_queued = |slot: NodeId, claim: &Claim| {
            claim
                .since()
                .is_some_and(|since| slot == me || is_patient || age(since, round) < STALE_ROUNDS)
        };
        let stays = |slot: NodeId, claim: &Claim| claim.counts() && !is_queued(slot, claim);
        let decided = tally.counts.iter().map(|site| site.amount_of(|it| it.since().is_none()));
        let pool_room = tally.limit.checked_sub(sum(decided));
        let own = tally.count(me);
        let own_room =
            own.and_then(|own| own.rating.checked_sub(own.unbounded(|it| stays(me, it))));

        let is_taken = |slot, claim: &Claim| stays(slot, claim) || !is_patient && claim.counts();
        let mut held =
            Vec::from_iter(tally.counts.iter().map(|it| it.amount_of(|c| is_taken(it.slot, c))));
        let mut queue = Vec::new();
        for (at, site) in tally.counts.iter().enumerate() {
            let is_open = |it: &&Claim| is_queued(site.slot, it) && !is_taken(site.slot, it);
            queue.extend(site.claims.iter().filter(is_open).map(|claim| (claim, at)));
        }
        queue.sort_unstable_by_key(|(claim, at)| (claim.since(), claim.tag, *at));

        let mut room = tally.limit.saturating_sub(sum(held.iter().copied()));
        let mut ahead = BTreeSet::new();
        for (claim, at) in queue {
            let site = &tally.counts[at];
            if claim.amount <= room.min(site.rating.saturating_sub(held[at])) {
                (room, held[at]) = (room - claim.amount, held[at] + claim.amount);
                ahead.extend((site.slot == me).then_some(claim.tag));
            }
        }
        Self { pool_room, own_room, ahead }
    }
}
