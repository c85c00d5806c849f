//! What each site counts for in one period of one pool.

use stillframe_kernel::NodeId;
use stillframe_kernel::members::Members;
use stillframe_kernel::roster::pools::{Cause, Pool};

use crate::claims::{Claim, Claims, Stage, sum};
use crate::{Amount, Name, Period, Seen};

/// Why a site counts as it does. On any basis but the first, that is its full rating, or what it lists
/// if that is more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    Listed,
    /// It no longer lists the period (C4).
    Dropped,
    /// Its key was replaced or retired, and the period is not known to be free of that doubt (C5).
    InDoubt,
    /// Its slot is void or garbled, or its key has been caught lying.
    Lying,
}

impl Basis {
    /// Its name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::Listed => "claimed",
            Self::Dropped => "dropped",
            Self::InDoubt => "in_doubt",
            Self::Lying => "lying",
        }
    }
}

pub struct Count<'a> {
    pub slot: NodeId,
    pub basis: Basis,
    /// The most that it may be granted now.
    pub rating: Amount,
    /// The most that it can have been granted.
    ceiling: Amount,
    /// What it counts for besides `claims`.
    base: Amount,
    pub(crate) claims: &'a [Claim],
}

impl Count<'_> {
    /// At least all that the site has been granted and has not given back, if it is correct.
    pub fn amount(&self) -> Amount {
        self.amount_of(Claim::counts)
    }

    /// The same, if only some of its claims counted. A liar keeps back no more than its rating.
    pub(crate) fn amount_of(&self, counts: impl Fn(&Claim) -> bool) -> Amount {
        self.unbounded(counts).min(self.ceiling)
    }

    pub(crate) fn unbounded(&self, counts: impl Fn(&Claim) -> bool) -> Amount {
        sum(self.claims.iter().filter(|it| counts(it)).map(|it| it.amount).chain([self.base]))
    }
}

pub struct Tally<'a> {
    /// The lowest limit that may hold in the period.
    pub limit: Amount,
    /// A disaster may have lost claims on the period, so nothing is free (C5).
    pub is_lost: bool,
    /// Each site that is in the pool or may have been, in order.
    pub counts: Vec<Count<'a>>,
}

impl<'a> Tally<'a> {
    /// `pool` is one of the view's roster.
    pub fn of(seen: &'a Seen, pool: &Pool, period: Period) -> Self {
        Self::by(seen, |slot| seen.claims(slot), pool, period)
    }

    pub(crate) fn by(
        seen: &'a Seen,
        claims_of: impl Fn(NodeId) -> Option<&'a Claims>,
        pool: &Pool,
        period: Period,
    ) -> Self {
        let (mut limit, mut is_lost) = (pool.terms.limit, false);
        let (mut doubted, mut ratings) = (Members::default(), Vec::new());
        for cause in pool.doubts_on(period) {
            match cause {
                Cause::Disaster => is_lost = true,
                Cause::Key(slot) => doubted.insert(*slot),
                Cause::Limit(earlier) => limit = limit.min(*earlier),
                Cause::Ratings(earlier) => ratings.push(earlier),
            }
        }
        let count = |slot| {
            let (rating, claims) = (pool.terms.rating_of(slot), claims_of(slot));
            let full = ratings.iter().map(|it| it.rating_of(slot)).fold(rating, Amount::max);
            let basis = match claims {
                _ if doubted.contains(slot) => Basis::InDoubt,
                None => Basis::Lying,
                Some(claims) if claims.has_dropped(pool.number, period) => Basis::Dropped,
                Some(_) => Basis::Listed,
            };
            // Listed claims count even if the operator has said that there are none.
            let ceiling = pool.highest_rating(slot);
            let page = claims.or(seen.listed(slot)).and_then(|it| it.page(pool.number, period));
            let (base, claims) = page.map_or((0, &[][..]), |it| (it.summed, &it.claims[..]));
            let listed = Count { slot, basis, rating, ceiling, base, claims };
            match basis {
                Basis::Listed => listed,
                _ if seen.takes_operators_word => Count { base: full, claims: &[], ..listed },
                _ => Count { base: full.max(listed.amount()), claims: &[], ..listed },
            }
        };
        Self { limit, is_lost, counts: pool.sites(seen.roster.slots()).map(count).collect() }
    }

    pub fn count(&self, slot: NodeId) -> Option<&Count<'a>> {
        self.counts.binary_search_by_key(&slot, |it| it.slot).ok().map(|at| &self.counts[at])
    }

    /// What all sites count for together. While rivals ask, it can be over the limit.
    pub fn taken(&self) -> Amount {
        sum(self.counts.iter().map(Count::amount))
    }

    pub fn free(&self) -> Amount {
        if self.is_lost { 0 } else { self.limit.saturating_sub(self.taken()) }
    }

    /// C2: whether every claim that counts at the site may be granted on this view.
    pub fn has_room_at(&self, slot: NodeId) -> bool {
        let is_within_rating = |own: &Count| own.unbounded(Claim::counts) <= own.rating;
        !self.is_lost
            && self.taken() <= self.limit
            && self.count(slot).is_some_and(is_within_rating)
    }

    /// C2: whether this view shows the claim, and has room for it.
    pub fn allows(&self, slot: NodeId, name: Name, amount: Amount) -> bool {
        self.shows(slot, name, amount) && self.has_room_at(slot)
    }

    /// Whether the site counts for this claim.
    pub fn shows(&self, slot: NodeId, name: Name, amount: Amount) -> bool {
        self.claim(slot, name, amount).is_some_and(|it| it.counts() && it.stage != Stage::GivenBack)
    }

    /// Whether the site says that it granted this claim on an earlier view.
    pub fn shows_granted(&self, slot: NodeId, name: Name, amount: Amount) -> bool {
        !self.is_lost && self.claim(slot, name, amount).is_some_and(|it| it.stage == Stage::Granted)
    }

    fn claim(&self, slot: NodeId, name: Name, amount: Amount) -> Option<&Claim> {
        self.count(slot)?.claims.iter().find(|it| it.tag == name.tag && it.amount == amount)
    }
}
