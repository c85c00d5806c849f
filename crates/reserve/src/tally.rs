//! What each site counts for in one period of one pool.

mod baseline;

use std::sync::Arc;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Pool;

use self::baseline::Baseline;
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
    /// That of a site which is believed, and lists nothing.
    fn blank(pool: &Pool, slot: NodeId) -> Self {
        let (rating, basis) = (pool.terms.rating_of(slot), Basis::Listed);
        let ceiling = pool.highest_rating(slot);
        Self { slot, basis, rating, ceiling, decided: 0, undecided: Vec::new() }
    }

    /// Whether it counts for anything on that basis.
    fn blocks(&self, basis: Basis) -> bool {
        self.basis == basis && self.amount() > 0
    }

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

    fn add(&mut self, name: &Name, bid: &Bid, amount: Amount) {
        match bid.stage.since() {
            Some(_) => {
                // Most sites have one, and there is a row for each rival in each period.
                self.undecided.reserve_exact(usize::from(self.undecided.is_empty()));
                self.undecided.push(Share { tag: name.tag, stage: bid.stage, amount });
            }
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
    /// The sites that list or have dropped anything in the period, in order. Few of a large pool's do.
    /// A bid's tallies have only its own site and the rivals, since a row for each seller in each of
    /// thousands of periods would fill a node's memory.
    pub counts: Vec<Count>,
    /// That of the site which is being added up.
    open_row: Option<Count>,
    bidder: Option<NodeId>,
    /// What a site that lists nothing counts for.
    baseline: Arc<Baseline>,
    /// What the sites with no row count for together, and on which bases.
    others: u128,
    other_bases: Vec<Basis>,
    /// What all sites list together, with none raised to its rating.
    listed: Amount,
    takes_operators_word: bool,
}

impl Tally {
    /// `pool` is one of the view's roster.
    pub fn of(seen: &Seen, pool: &Pool, period: Period) -> Self {
        Self::over(seen, pool, &[period]).swap_remove(0)
    }

    /// One for each of the `periods`, which must rise.
    pub fn over(seen: &Seen, pool: &Pool, periods: &[Period]) -> Vec<Self> {
        Self::by(seen, &|slot| seen.claims(slot), None, pool, periods)
    }

    fn by<'a>(
        seen: &'a Seen,
        claims_of: &dyn Fn(NodeId) -> Option<&'a Claims>,
        bidder: Option<NodeId>,
        pool: &Pool,
        periods: &[Period],
    ) -> Vec<Self> {
        let sites = Vec::from_iter(pool.sites(seen.roster.slots()).map(|it| (it, claims_of(it))));
        let baselines = Baseline::over(pool, &sites, periods);
        let mut tallies =
            Vec::from_iter(periods.iter().zip(baselines).map(|(period, baseline)| Self {
                place: (pool.number, *period),
                limit: pool.limit_in(*period),
                is_lost: baseline.is_lost,
                is_open: pool.open_until.is_none_or(|until| *period <= until),
                counts: Vec::new(),
                open_row: None,
                bidder,
                others: baseline.total,
                other_bases: baseline.bases.clone(),
                listed: 0,
                baseline,
                takes_operators_word: seen.takes_operators_word,
            }));
        for (slot, claims) in sites {
            // Listed claims count even if the operator has said that there are none.
            if let Some(listed) = claims.or(seen.listed(slot)) {
                add_up(listed, &Count::blank(pool, slot), pool.number, &mut tallies);
            }
        }
        tallies.iter_mut().for_each(Self::close_row);
        tallies
    }

    /// Sites are added up one after another.
    fn row(&mut self, blank: &Count) -> &mut Count {
        if self.open_row.as_ref().is_some_and(|it| it.slot != blank.slot) {
            self.close_row();
        }
        self.open_row.get_or_insert_with(|| blank.clone())
    }

    /// A site whose list is not the whole truth is raised to its full rating.
    fn close_row(&mut self) {
        let Some(mut count) = self.open_row.take() else { return };
        self.listed = sum([self.listed, count.amount()]);
        if let Some(unlisted) = find(&self.baseline.unbelieved, count.slot) {
            count.basis = unlisted.basis;
            self.others -= u128::from(unlisted.amount());
        }
        if count.basis != Basis::Listed {
            let full = self.baseline.full_rating(&count);
            let listed = if self.takes_operators_word { 0 } else { count.amount() };
            (count.decided, count.undecided) = (full.max(listed), Vec::new());
        }
        if self.tells_of(count.slot) || !count.undecided.is_empty() {
            return self.counts.push(count);
        }
        self.others += u128::from(count.amount());
        if count.basis != Basis::Listed
            && count.amount() > 0
            && !self.other_bases.contains(&count.basis)
        {
            self.other_bases.push(count.basis);
        }
    }

    fn tells_of(&self, slot: NodeId) -> bool {
        self.bidder.is_none_or(|bidder| bidder == slot)
    }

    /// A bid's tallies tell only of its own site.
    pub fn count(&self, slot: NodeId) -> Option<&Count> {
        let count = find(&self.counts, slot).or_else(|| self.baseline.count(slot));
        count.filter(|_| self.tells_of(slot))
    }

    /// Each site that counts for anything, in order. A bid's tallies do not know them.
    pub fn holders(&self) -> Vec<&Count> {
        let others =
            self.baseline.unbelieved.iter().filter(|it| find(&self.counts, it.slot).is_none());
        let mut all = Vec::from_iter(self.counts.iter().chain(others).filter(|it| it.amount() > 0));
        all.sort_by_key(|it| it.slot);
        all
    }

    /// What all sites count for together. While rivals ask, it can be over the limit.
    pub fn taken(&self) -> Amount {
        self.taken_by(|_, share| share.counts())
    }

    /// The same, if only some of the undecided bids counted.
    pub(crate) fn taken_by(&self, counts: impl Fn(&Count, &Share) -> bool) -> Amount {
        let listed = self.counts.iter().map(|site| site.amount_of(|it| counts(site, it)));
        sum(listed.chain([self.others.try_into().unwrap_or(Amount::MAX)]))
    }

    pub fn free(&self) -> Amount {
        if self.is_lost { 0 } else { self.limit.saturating_sub(self.taken()) }
    }

    /// The worst reason for which a site counts for more than its claims.
    pub fn worst_basis(&self) -> Basis {
        let has = |basis: &Basis| {
            self.other_bases.contains(basis) || self.counts.iter().any(|it| it.blocks(*basis))
        };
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
    pub(crate) fn believes(&self, slot: NodeId) -> bool {
        self.is_open
            && !self.is_lost
            && self.count(slot).is_some_and(|own| own.basis == Basis::Listed)
    }

    /// Whether the limit has room for the claims that sites still list.
    pub(crate) fn has_room_for_listed(&self) -> bool {
        self.listed <= self.limit
    }

    /// C2: whether every claim that counts at the site may be granted on this view.
    pub(crate) fn has_room_at(&self, slot: NodeId) -> bool {
        let is_within_rating = |own: &Count| own.unbounded(Share::counts) <= own.rating;
        self.believes(slot)
            && self.taken() <= self.limit
            && self.count(slot).is_some_and(is_within_rating)
    }
}

/// `counts` are in the order of their slots.
fn find(counts: &[Count], slot: NodeId) -> Option<&Count> {
    counts.binary_search_by_key(&slot, |it| it.slot).ok().map(|at| &counts[at])
}

/// Adds one site's claims to the tallies, whose periods rise. It visits only those that the list names.
fn add_up(claims: &Claims, blank: &Count, pool: u16, tallies: &mut [Tally]) {
    let Some((first, last)) = tallies.first().zip(tallies.last()).map(|(a, b)| (a.place, b.place))
    else {
        return;
    };
    for (name, bid) in claims.named().chain(claims.reserved(first, last)) {
        for leg in bid.legs.iter().filter(|leg| leg.pool == pool) {
            for tally in within(tallies, leg.from, leg.last()) {
                if let Some(amount @ 1..) = leg.at(tally.place) {
                    tally.row(blank).add(name, bid, amount);
                }
            }
        }
    }
    for (&(_, period), merged) in claims.merged.range(first..=last).filter(|it| it.1.amount > 0) {
        for tally in within(tallies, period, period) {
            let row = tally.row(blank);
            row.decided = sum([row.decided, merged.amount]);
        }
    }
    for &(from, until) in claims.dropped.get(&pool).into_iter().flat_map(|spans| &spans.0) {
        for tally in within(tallies, from, until).filter(|it| claims.has_dropped(it.place)) {
            tally.row(blank).basis = Basis::Dropped;
        }
    }
}

/// The tallies from one period to another, both included.
fn within(tallies: &mut [Tally], from: Period, until: Period) -> impl Iterator<Item = &mut Tally> {
    let start = tallies.partition_point(|it| it.place.1 < from);
    tallies[start..].iter_mut().take_while(move |it| it.place.1 <= until)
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
    pub fn of(seen: &Seen, bidder: NodeId, legs: &Legs) -> Option<Self> {
        Self::by(seen, &|slot| seen.claims(slot), bidder, legs)
    }

    pub(crate) fn by<'a>(
        seen: &'a Seen,
        claims_of: &dyn Fn(NodeId) -> Option<&'a Claims>,
        bidder: NodeId,
        legs: &Legs,
    ) -> Option<Self> {
        let mut tallies = Vec::new();
        for held in legs.held().chunk_by(|(a, _), (b, _)| a.0 == b.0) {
            let pool = seen.roster.pools().numbered(held[0].0.0)?;
            let periods = Vec::from_iter(held.iter().map(|((_, period), _)| *period));
            tallies.extend(Tally::by(seen, claims_of, Some(bidder), pool, &periods));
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
