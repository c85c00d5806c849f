//! What each site counts for in one period of one pool.

use std::collections::BTreeSet;
use std::sync::Arc;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::{Cause, Pool};

use crate::bid::{Bid, Stage, Tag};
use crate::claims::Claims;
use crate::legs::sum;
use crate::{Amount, Legs, Name, Period, Place, Seen};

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

/// What an undecided bid asks of one period.
#[derive(Clone)]
pub(crate) struct Share {
    pub tag: Tag,
    pub stage: Stage,
    pub amount: Amount,
}

impl Share {
    pub fn counts(&self) -> bool {
        self.stage.counts()
    }
}

#[derive(Clone)]
pub struct Count {
    pub slot: NodeId,
    pub basis: Basis,
    /// The most that it may be granted now.
    pub rating: Amount,
    /// The most that it can have been granted.
    ceiling: Amount,
    /// What it counts for besides its undecided bids.
    pub(crate) decided: Amount,
    pub(crate) undecided: Vec<Share>,
}

impl Count {
    /// At least all that the site has been granted and has not given back, if it is correct.
    pub fn amount(&self) -> Amount {
        self.amount_of(Share::counts)
    }

    /// The same, if only some of its undecided bids counted. A liar keeps back no more than its rating.
    pub(crate) fn amount_of(&self, counts: impl Fn(&Share) -> bool) -> Amount {
        self.unbounded(counts).min(self.ceiling)
    }

    pub(crate) fn unbounded(&self, counts: impl Fn(&Share) -> bool) -> Amount {
        sum(self.undecided.iter().filter(|it| counts(it)).map(|it| it.amount).chain([self.decided]))
    }

    /// Whether the site counts for nothing, on its own word.
    fn is_blank(&self) -> bool {
        self.basis == Basis::Listed && self.decided == 0 && self.undecided.is_empty()
    }

    fn add(&mut self, name: &Name, bid: &Bid, amount: Amount) {
        match bid.stage.since() {
            Some(_) if amount == 0 => {}
            Some(_) => self.undecided.push(Share { tag: name.tag, stage: bid.stage, amount }),
            None => self.decided = sum([self.decided, amount]),
        }
    }
}

pub struct Tally {
    pub place: Place,
    /// The lowest limit that may hold in the period.
    pub limit: Amount,
    /// A disaster may have lost claims on the period, so nothing is free (C5).
    pub is_lost: bool,
    /// It is within the pool's horizon (C5).
    pub is_open: bool,
    /// The sites whose counts are not blank, in order. Most of a large pool's are, in most periods.
    pub counts: Vec<Count>,
    /// A blank count for each site that is in the pool or may have been, in order.
    blanks: Arc<[Count]>,
}

impl Tally {
    /// `pool` is one of the view's roster.
    pub fn of(seen: &Seen, pool: &Pool, period: Period) -> Self {
        Self::over(seen, pool, &[period]).swap_remove(0)
    }

    /// One for each of the `periods`, which must rise.
    pub fn over(seen: &Seen, pool: &Pool, periods: &[Period]) -> Vec<Self> {
        Self::by(seen, &|slot| seen.claims(slot), pool, periods)
    }

    fn by<'a>(
        seen: &'a Seen,
        claims_of: &dyn Fn(NodeId) -> Option<&'a Claims>,
        pool: &Pool,
        periods: &[Period],
    ) -> Vec<Self> {
        let doubts = Vec::from_iter(periods.iter().map(|it| Vec::from_iter(pool.doubts_on(*it))));
        let blank = |slot| {
            let (rating, basis) = (pool.terms.rating_of(slot), Basis::Listed);
            let ceiling = pool.highest_rating(slot);
            Count { slot, basis, rating, ceiling, decided: 0, undecided: Vec::new() }
        };
        let blanks = Arc::from_iter(pool.sites(seen.roster.slots()).map(blank));
        let doubted = BTreeSet::from_iter(pool.doubts.iter().filter_map(|it| match it.cause {
            Cause::Key(slot) => Some(slot),
            _ => None,
        }));
        let mut tallies =
            Vec::from_iter(periods.iter().zip(&doubts).map(|(period, doubts)| Self {
                place: (pool.number, *period),
                limit: pool.limit_in(*period),
                is_lost: doubts.contains(&&Cause::Disaster),
                is_open: pool.open_until.is_none_or(|until| *period <= until),
                counts: Vec::new(),
                blanks: blanks.clone(),
            }));
        let no_claims = Claims::default();
        for blank in blanks.iter() {
            let (slot, rating, claims) = (blank.slot, blank.rating, claims_of(blank.slot));
            if claims == Some(&no_claims) && !doubted.contains(&slot) {
                continue;
            }
            let mut counts = vec![blank.clone(); periods.len()];
            // Listed claims count even if the operator has said that there are none.
            if let Some(listed) = claims.or(seen.listed(slot)) {
                add_up(listed, pool.number, periods, &mut counts);
            }
            for ((tally, doubts), mut count) in tallies.iter_mut().zip(&doubts).zip(counts) {
                count.basis = match claims {
                    _ if doubts.contains(&&Cause::Key(slot)) => Basis::InDoubt,
                    None => Basis::Lying,
                    Some(claims) if claims.has_dropped(tally.place) => Basis::Dropped,
                    Some(_) => Basis::Listed,
                };
                if count.basis != Basis::Listed {
                    let earlier = doubts.iter().filter_map(|cause| match cause {
                        Cause::Ratings(earlier) => Some(earlier.rating_of(slot)),
                        _ => None,
                    });
                    let full = earlier.fold(rating, Amount::max);
                    let listed = if seen.takes_operators_word { 0 } else { count.amount() };
                    (count.decided, count.undecided) = (full.max(listed), Vec::new());
                }
                if !count.is_blank() {
                    tally.counts.push(count);
                }
            }
        }
        tallies
    }

    pub fn count(&self, slot: NodeId) -> Option<&Count> {
        [&self.counts[..], &self.blanks].into_iter().find_map(|counts| {
            counts.binary_search_by_key(&slot, |it| it.slot).ok().map(|at| &counts[at])
        })
    }

    /// What all sites count for together. While rivals ask, it can be over the limit.
    pub fn taken(&self) -> Amount {
        sum(self.counts.iter().map(Count::amount))
    }

    pub fn free(&self) -> Amount {
        if self.is_lost { 0 } else { self.limit.saturating_sub(self.taken()) }
    }

    /// The worst reason for which a site counts for more than its claims.
    pub fn worst_basis(&self) -> Basis {
        let has =
            |basis: &Basis| self.counts.iter().any(|it| it.basis == *basis && it.amount() > 0);
        [Basis::Dropped, Basis::InDoubt, Basis::Lying]
            .into_iter()
            .find(has)
            .unwrap_or(Basis::Listed)
    }

    /// The part of what is free that the site's rating lets it claim.
    pub fn available(&self, slot: NodeId) -> Amount {
        self.free().min(
            self.count(slot)
                .filter(|_| self.is_open)
                .map_or(0, |own| own.rating.saturating_sub(own.amount())),
        )
    }

    /// Whether the period is open, no disaster may have lost claims, and the site counts for what it lists.
    fn believes(&self, slot: NodeId) -> bool {
        self.is_open
            && !self.is_lost
            && self.count(slot).is_some_and(|own| own.basis == Basis::Listed)
    }

    /// C2: whether every claim that counts at the site may be granted on this view.
    fn has_room_at(&self, slot: NodeId) -> bool {
        let is_within_rating = |own: &Count| own.unbounded(Share::counts) <= own.rating;
        self.believes(slot)
            && self.taken() <= self.limit
            && self.count(slot).is_some_and(is_within_rating)
    }
}

/// Adds a site's claims to its `counts`, of which each of the rising `periods` has one.
fn add_up(claims: &Claims, pool: u16, periods: &[Period], counts: &mut [Count]) {
    let Some((&first, &last)) = periods.first().zip(periods.last()) else { return };
    for (name, bid) in claims.named().chain(claims.reserved((pool, first), (pool, last))) {
        for leg in bid.legs.iter().filter(|leg| leg.pool == pool) {
            let start = periods.partition_point(|it| *it < leg.from);
            let amounts = periods[start..].iter().map_while(|it| leg.at((pool, *it)));
            counts[start..].iter_mut().zip(amounts).for_each(|(to, it)| to.add(name, bid, it));
        }
    }
    for ((_, period), merged) in claims.merged.range((pool, first)..=(pool, last)) {
        if let Ok(at) = periods.binary_search(period) {
            counts[at].decided = sum([counts[at].decided, merged.amount]);
        }
    }
}

/// What a view says of a site's bid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// C2: it shows the bid, and has room for it in every period.
    Allowed,
    /// It does not, but the site says that it granted the bid on an earlier view.
    Marked,
    Forbidden,
}

/// A tally for each place in which a bid holds anything, in order.
pub struct Tallies(pub Vec<Tally>);

impl Tallies {
    /// `None` if the view's roster lacks one of the pools.
    pub fn of(seen: &Seen, legs: &Legs) -> Option<Self> {
        Self::by(seen, &|slot| seen.claims(slot), legs)
    }

    pub(crate) fn by<'a>(
        seen: &'a Seen,
        claims_of: &dyn Fn(NodeId) -> Option<&'a Claims>,
        legs: &Legs,
    ) -> Option<Self> {
        let mut tallies = Vec::new();
        for held in legs.held().chunk_by(|(a, _), (b, _)| a.0 == b.0) {
            let pool = seen.roster.pools().numbered(held[0].0.0)?;
            let periods = Vec::from_iter(held.iter().map(|((_, period), _)| *period));
            tallies.extend(Tally::by(seen, claims_of, pool, &periods));
        }
        Some(Self(tallies))
    }

    /// `legs` hold something in just the places of these tallies, which are of `seen`.
    pub fn judge(&self, seen: &Seen, slot: NodeId, name: Name, legs: &Legs) -> Verdict {
        let shown = seen.claims(slot).and_then(|claims| claims.bids.get(&name));
        let all = |holds: fn(&Tally, NodeId) -> bool| self.0.iter().all(|it| holds(it, slot));
        match shown.filter(|bid| bid.legs.holds_same(legs)).map(|bid| bid.stage) {
            None | Some(Stage::Waiting(_) | Stage::GivenBack) => Verdict::Forbidden,
            Some(_) if all(Tally::has_room_at) => Verdict::Allowed,
            Some(Stage::Granted) if all(Tally::believes) => Verdict::Marked,
            Some(_) => Verdict::Forbidden,
        }
    }
}
