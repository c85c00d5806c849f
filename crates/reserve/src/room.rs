//! What a site gives up so that its list stays within its room (C6).
//!
//! Without a calendar, no node knows what time a period stands for. But periods rise with time, and those of a new
//! bid are open. So a period is over once the new bid, an earlier grant and the [`Market`] are all as far
//! past it as the pool has periods. A wrong choice never oversells.

mod extent;
mod market;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stillframe_kernel::roster::pools::{Calendar, Pools, Terms};

use self::extent::Extent;
pub(crate) use self::market::Market;
use self::market::Trail;
use crate::bid::{Bid, Name, Stage};
use crate::claims::{CLAIMS_A_PERIOD_MAX, Claims, Encoding};
use crate::{Period, Place};

/// Each try encodes the list again, and a period takes only a few bytes of it.
const PLACES_AT_ONCE: usize = 32;

/// The bytes that a site has for its claims.
pub(crate) struct Room<'a> {
    pub bytes: usize,
    pub encoding: Encoding,
    pub pools: &'a Pools,
    pub market: Market<'a>,
    /// In seconds since 1970.
    pub now: u64,
    /// Whether a call waits for the bid, which then stays on the list.
    pub is_awaited: &'a dyn Fn(Name) -> bool,
}

/// What room is made for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    /// A bid, or what stays of one.
    Bid(Name),
    /// A reservation. Its caller may sell each next period many times, and never give anything back.
    Reservation(Name),
    /// The list itself: a thief has left too much, or the site had more room as a voter.
    List,
}

/// By pool, the first and the last period that are taken to be open.
type Fronts = BTreeMap<u16, (Period, Period)>;

/// What a list shows of where its pools' markets are, before it gives anything up.
struct Bearings {
    fronts: Fronts,
    /// Its highest grants.
    sold: Fronts,
    own: Trail,
}

impl Room<'_> {
    /// The same, with so many bytes left free.
    pub fn less(self, spare: usize) -> Self {
        Self { bytes: self.bytes.saturating_sub(spare), ..self }
    }

    pub fn holds(&self, claims: &Claims) -> bool {
        claims.fits(self.encoding, self.bytes)
    }

    /// Makes the claims fit, and says whether it could. If not, they have lost much for nothing.
    pub fn squeeze(&self, claims: &mut Claims, need: Need) -> bool {
        let mut bearings = None;
        while !self.holds(claims) {
            let bearings = bearings.get_or_insert_with(|| Bearings {
                fronts: fronts(claims, need),
                sold: highest_grants(claims),
                own: Trail::of(grants(claims)),
            });
            if !self.shrink(claims, bearings, need) {
                return false;
            }
        }
        true
    }

    /// Whether the place can list one more reservation, if need be by merging one that has no id.
    pub fn free_a_line(&self, claims: &mut Claims, place: Place) -> bool {
        claims.reserved(place, place).count() < CLAIMS_A_PERIOD_MAX
            || self.merge_nameless(claims, Some(place))
    }

    /// After a reservation's grant: keeps as many periods of reservations up to its own as the pool
    /// lists, and all later ones.
    pub fn tidy(&self, claims: &mut Claims, (pool, period): Place) {
        if self.calendar(pool).is_some() {
            return;
        }
        let places =
            Vec::from_iter(claims.loose_places().range((pool, 0)..=(pool, period)).copied());
        let own = places.iter().rev().filter(|it| !is_of_earlier_key(claims, **it));
        let Some(first) = own.clone().nth(self.periods(pool) as usize - 1) else { return };
        let past = places.iter().filter(|it| *it < first && self.may_go(claims, **it));
        let past = Vec::from_iter(past.copied());
        if !past.is_empty() {
            let mut fewer = claims.clone();
            fewer.drop_places(past);
            // A span can take more bytes than the period that it stands for.
            if self.holds(&fewer) {
                *claims = fewer;
            }
        }
    }

    fn calendar(&self, pool: u16) -> Option<Calendar> {
        self.pools.numbered(pool)?.calendar
    }

    fn periods(&self, pool: u16) -> Period {
        self.pools.numbered(pool).map_or(Terms::PERIODS_MAX, |it| it.terms.periods).into()
    }

    /// Gives up the next thing, and says whether there was any. Up to `merge_nameless`, every claim on
    /// an open period stays exact and can be given back.
    fn shrink(&self, claims: &mut Claims, bearings: &Bearings, need: Need) -> bool {
        let is_for_bid = matches!(need, Need::Bid(_));
        let Bearings { fronts, sold, own } = bearings;
        let is_over = |place: Place, step| match self.calendar(place.0) {
            // The last period stays, in case the clock is a little fast.
            Some(calendar) => place.1.saturating_add(1) < *calendar.on_sale(self.now).start(),
            None => {
                [fronts, sold].iter().all(|it| self.is_behind(it, place, step)) && {
                    let window = self.periods(place.0).saturating_mul(step);
                    self.market.has_passed(place, window, fronts[&place.0].1, own)
                }
            }
        };
        let mut guessed = fronts.clone();
        guessed.retain(|pool, _| self.calendar(*pool).is_none());
        let guessed = &guessed;
        self.drop_of_earlier_key(claims, fronts)
            || self.forget_given_back(claims, self.bytes / 8)
            || self.drop_from_bids(claims, |place| is_over(place, 1))
            || self.drop_merged_past(claims, fronts, is_over)
            || self.hash_an_id(claims)
            || close_a_gap(claims)
            || !is_for_bid && self.merge_nameless(claims, None)
            || !is_for_bid && self.drop_wild(claims, guessed, |now, it| it / 2 > now)
            || !is_for_bid && self.close_lowest(claims, guessed, need)
            || self.forget_given_back(claims, 0)
            || claims.forgotten.shorten()
            || self.merge_bid(claims, |place| self.is_behind(guessed, place, 1))
            || !is_for_bid && self.drop_wild(claims, guessed, |_, _| true)
            || need == Need::List && self.drop_from_bids(claims, |_| true)
    }

    /// Whether periods that are `step` apart have left this one behind.
    fn is_behind(&self, fronts: &Fronts, (pool, period): Place, step: Period) -> bool {
        fronts.get(&pool).is_some_and(|(first, last)| {
            period < *first && (last - period) / step >= self.periods(pool)
        })
    }

    fn may_go(&self, claims: &Claims, place: Place) -> bool {
        !claims.reserved(place, place).any(|(name, _)| (self.is_awaited)(*name))
    }

    /// The places with reservations or merged amounts that can be dropped, in order.
    fn droppable(&self, claims: &Claims) -> Vec<Place> {
        let places = claims.loose_places().into_iter();
        places.filter(|it| self.may_go(claims, *it) && !claims.is_bid_for(*it)).collect()
    }

    /// C5: that key's past goes first. Its periods far ahead leave no span, which could come to cover
    /// the site's future. Those near at hand do, since they may be sales that no doubt covers.
    fn drop_of_earlier_key(&self, claims: &mut Claims, fronts: &Fronts) -> bool {
        let is_theirs =
            |(name, bid): &(&Name, &Bid)| bid.is_of_earlier_key && !(self.is_awaited)(**name);
        let names = Vec::from_iter(claims.bids.iter().filter(is_theirs).map(|(name, _)| *name));
        if !names.is_empty() {
            names.into_iter().for_each(|name| claims.merge(name));
            return true;
        }
        let merged = claims.merged.iter().filter(|(_, it)| it.is_of_earlier_key);
        let places = merged.map(|(place, _)| *place).filter(|it| is_of_earlier_key(claims, *it));
        let places =
            Vec::from_iter(places.filter(|it| self.may_go(claims, *it) && !claims.is_bid_for(*it)));
        let Some(&(pool, low)) = places.first() else { return false };
        let now = fronts.get(&pool).map(|(first, _)| *first);
        let first =
            claims.dropped.get(&pool).and_then(|it| it.0.first()).map_or(low, |it| it.0.min(low));
        // A thief's bids can name thousands of periods, so these go many at a time.
        let mut places = Vec::from_iter(places.into_iter().filter(|it| it.0 == pool));
        let count = places.len().div_ceil(16);
        match now.filter(|now| low >= *now) {
            Some(_) => places.reverse(),
            None => places.retain(|it| now.is_none_or(|now| it.1 < now)),
        }
        places.truncate(count);
        let (near, far): (Vec<_>, _) =
            places.iter().partition(|it| is_near(now.unwrap_or(first), it.1));
        far.iter().for_each(|place| _ = claims.merged.remove(place));
        claims.drop_places(near);
        true
    }

    /// Forgets what the bid that was given back longest ago first claimed, or else the id of one that
    /// holds nothing. It spares the latest, up to about so many bytes, so that ledgers get to see them.
    fn forget_given_back(&self, claims: &mut Claims, spared: usize) -> bool {
        let is_history = |bid: &Bid| bid.first.is_some() || bid.is_spent();
        let mut history = Vec::from_iter(claims.bids.iter_mut().filter(|it| is_history(it.1)));
        history.sort_by_key(|(_, bid)| bid.turn);
        let mut bytes = 0;
        while bytes < spared
            && let Some((_, bid)) = history.pop()
        {
            bytes += 8 + bid.first.as_ref().map_or(0, |it| it.periods());
        }
        let paged = self.encoding == Encoding::Paged;
        if !paged && history.iter_mut().any(|(_, bid)| bid.first.take().is_some()) {
            return true;
        }
        let spent = history.iter().find(|(name, bid)| bid.is_spent() && !(self.is_awaited)(**name));
        spent.map(|(name, _)| **name).and_then(|name| claims.forget(name)).is_some()
    }

    /// Drops the lowest places that bids hold and that `may_go`, as few as make the claims fit. A bid
    /// leaves with its last.
    fn drop_from_bids(&self, claims: &mut Claims, may_go: impl Fn(Place) -> bool) -> bool {
        // A bid that is decided may lose its past while a call waits for it, since that call may need the room.
        let is_awaited = |place| {
            claims.at(place).any(|(name, _, held)| {
                let is_undecided = held > 0 && claims.bids[name].stage.since().is_some();
                (self.is_awaited)(*name) && (is_undecided || name.place.is_some())
            })
        };
        let held = claims.named().flat_map(|(_, bid)| bid.legs.places()).filter(|it| it.1 > 0);
        let past = held.map(|(place, _)| place).filter(|it| may_go(*it));
        let lowest = BTreeSet::from_iter(past.map(|(pool, period)| (period, pool))).into_iter();
        let places = lowest.map(|(period, pool)| (pool, period)).filter(|it| !is_awaited(*it));
        let places = Vec::from_iter(places);
        if places.is_empty() {
            return false;
        }
        let without = |count: usize| {
            let places = BTreeSet::from_iter(places.iter().take(count).copied());
            let mut fewer = claims.clone();
            fewer.merge_bids_in(&places);
            fewer.drop_places(places);
            fewer
        };
        // One bid can need thousands to go, so their number is found by halving.
        let counts = Vec::from_iter((PLACES_AT_ONCE..places.len()).step_by(PLACES_AT_ONCE));
        let enough = counts.partition_point(|count| !self.holds(&without(*count)));
        *claims = without(counts.get(enough).copied().unwrap_or(places.len()));
        true
    }

    /// Merges a short bid that holds only places which `may_go`. It still counts for just what it holds.
    /// A site whose list is full of such bids could otherwise never be granted a later one.
    fn merge_bid(&self, claims: &mut Claims, may_go: impl Fn(Place) -> bool) -> bool {
        let is_short =
            |bid: &Bid| bid.legs.periods() <= bid.id.as_deref().map_or(0, str::len).max(4);
        let is_past = |bid: &Bid| bid.legs.held().iter().all(|(place, _)| may_go(*place));
        let past = claims
            .named()
            .filter(|(name, it)| !(self.is_awaited)(**name) && is_short(it) && is_past(it));
        let oldest = past.min_by_key(|(_, bid)| bid.turn).map(|(name, _)| *name);
        oldest.map(|name| claims.merge(name)).is_some()
    }

    /// Drops a pool's lowest period of reservations, if it is over. Their callers may count in steps of
    /// any size, such as 900 for seconds.
    fn drop_merged_past(
        &self,
        claims: &mut Claims,
        fronts: &Fronts,
        is_over: impl Fn(Place, Period) -> bool,
    ) -> bool {
        let past = self.droppable(claims).chunk_by(|a, b| a.0 == b.0).find_map(|places| {
            let (low, last) = (places[0], fronts.get(&places[0].0).map_or(0, |it| it.1));
            let periods = claims.periods(low.0).filter(|it| *it < last).chain([last]);
            let step = periods.map(|it| it.abs_diff(low.1)).fold(0, common_divisor);
            is_over(low, step.max(1)).then_some(low)
        });
        claims.drop_places(past);
        past.is_some()
    }

    /// Keeps only the tag of the oldest reservation whose id is longer than that, and its own alone.
    fn hash_an_id(&self, claims: &mut Claims) -> bool {
        let mut uses = BTreeMap::<_, Vec<_>>::new();
        for (name, bid) in claims.bids.iter().filter(|(name, _)| name.place.is_some()) {
            if let Some(id) = bid.id.as_ref().filter(|id| id.len() > name.tag.len()) {
                uses.entry(id).or_default().push((bid.turn, *name));
            }
        }
        let saves = |(id, uses): &(&std::sync::Arc<str>, Vec<_>)| id.len() > 9 * uses.len() - 1;
        let oldest = uses.into_iter().filter(saves).map(|(_, uses)| uses).min();
        let oldest = oldest.filter(|_| self.encoding == Encoding::Compact).unwrap_or_default();
        for (_, name) in &oldest {
            claims.bids.entry(*name).and_modify(|bid| bid.id = None);
        }
        !oldest.is_empty()
    }

    /// Merges the oldest reservation that no call can repeat or waits for, in one place or in any.
    fn merge_nameless(&self, claims: &mut Claims, place: Option<Place>) -> bool {
        let (first, last) = place.map_or(((0, 0), (u16::MAX, Period::MAX)), |it| (it, it));
        let is_done = |(name, bid): &(&Name, &Bid)| {
            !bid.is_repeatable && bid.stage.since().is_none() && !(self.is_awaited)(**name)
        };
        let oldest = claims.reserved(first, last).filter(is_done).min_by_key(|(_, bid)| bid.turn);
        oldest.map(|(name, _)| *name).map(|name| claims.merge(name)).is_some()
    }

    /// Drops the highest period of reservations that is far ahead and `is_wild`, as from a wrong clock.
    fn drop_wild(
        &self,
        claims: &mut Claims,
        fronts: &Fronts,
        is_wild: fn(Period, Period) -> bool,
    ) -> bool {
        let wild = self.droppable(claims).into_iter().rfind(|(pool, period)| {
            fronts
                .get(pool)
                .is_some_and(|(_, now)| !is_near(*now, *period) && is_wild(*now, *period))
                && !self.market.is_at((*pool, *period))
        });
        claims.drop_places(wild);
        wild.is_some()
    }

    /// Merges the reservations of the lowest period, if that is before the new one's. They still count
    /// for just what they hold. Wire version 8 cannot say that ids were lost, so it drops the period.
    fn close_lowest(&self, claims: &mut Claims, fronts: &Fronts, need: Need) -> bool {
        let drops = self.encoding == Encoding::Paged;
        let is_behind = |(pool, period): &Place| {
            need == Need::List || fronts.get(pool).is_some_and(|(first, _)| period < first)
        };
        let behind = Vec::from_iter(claims.loose_places().into_iter().filter(is_behind));
        let places = behind.iter().copied().filter(|it| self.may_go(claims, *it));
        let ranks = ranks(claims, fronts);
        let lag = |(pool, period): &Place| (ranks.get(pool), Reverse(*period));
        let has_lines = |it: &Place| claims.reserved(*it, *it).next().is_some();
        if let Some(place) = places.clone().filter(|it| !drops && has_lines(it)).max_by_key(lag) {
            claims.merge_reserved(place);
            return true;
        }
        let lowest = places.filter(|it| !claims.is_bid_for(*it)).max_by_key(lag);
        let lowest = lowest.filter(|_| drops || need == Need::List);
        claims.drop_places(lowest);
        lowest.is_some()
    }
}

/// Where each pool's market is. The new bid shows that for its own pools, and for those whose periods
/// are numbered alike. Any other goes by its latest bid.
fn fronts(claims: &Claims, need: Need) -> Fronts {
    let ranges = |bid: &Bid| {
        let held = bid.legs.held();
        let pools = held.chunk_by(|(a, _), (b, _)| a.0 == b.0);
        Fronts::from_iter(pools.map(|it| (it[0].0.0, (it[0].0.1, it[it.len() - 1].0.1))))
    };
    let mut own = Vec::from_iter(claims.bids.values().filter(|bid| !bid.is_of_earlier_key));
    own.sort_by_key(|bid| bid.turn);
    let mut fronts = Fronts::from_iter(own.into_iter().flat_map(ranges));
    let (Need::Bid(name) | Need::Reservation(name)) = need else { return fronts };
    let new = claims.bids.get(&name).filter(|bid| bid.stage != Stage::GivenBack).map(ranges);
    let new = new.unwrap_or_default();
    if let Some(&(first, last)) = new.values().min() {
        // The usual units of periods that count from 1970 differ by far more than this.
        let is_alike = |it: &&mut (Period, Period)| it.1 < first && first - it.1 < first / 20;
        fronts.values_mut().filter(is_alike).for_each(|it| *it = (first, last));
    }
    fronts.extend(new);
    fronts
}

/// The pool whose lowest period ends first has the highest rank, and then that with the most claims.
fn ranks(claims: &Claims, fronts: &Fronts) -> BTreeMap<u16, (Option<Reverse<Period>>, usize)> {
    let mut pools = BTreeMap::<u16, Vec<Period>>::new();
    let places = claims.bids.keys().filter_map(|it| it.place).chain(claims.merged.keys().copied());
    places.for_each(|(pool, period)| pools.entry(pool).or_default().push(period));
    let extent = |(pool, periods): (&u16, &Vec<Period>)| Extent::of(periods, fronts.get(pool)?.0);
    let largest = pools.iter().max_by_key(|(_, periods)| periods.len()).and_then(extent);
    let end = |pool| extent(pool)?.ends_before(largest?).map(Reverse);
    pools.iter().map(|pool| (*pool.0, (end(pool), pool.1.len()))).collect()
}

/// The bids that the present key holds for good.
fn decided(claims: &Claims) -> impl Iterator<Item = &Bid> {
    claims.bids.values().filter(|it| !it.is_of_earlier_key && it.stage.since().is_none())
}

/// The places in which the present key holds anything for good.
fn grants(claims: &Claims) -> BTreeSet<Place> {
    let merged = claims.merged.iter().filter(|(_, it)| !it.is_of_earlier_key);
    let listed = decided(claims).flat_map(|it| it.legs.places());
    let all = listed.chain(merged.map(|(place, it)| (*place, it.amount)));
    all.filter(|(_, amount)| *amount > 0).map(|(place, _)| place).collect()
}

/// By pool, the highest period that the present key's bids hold for good.
fn highest_grants(claims: &Claims) -> Fronts {
    let mut fronts = Fronts::new();
    for leg in decided(claims).flat_map(|it| it.legs.iter()) {
        let Some(at) = leg.amounts.iter().rposition(|it| *it > 0) else { continue };
        let (front, period) = (fronts.entry(leg.pool).or_default(), leg.from + at as Period);
        *front = (period, period).max(*front);
    }
    fronts
}

/// Whether the place has no reservation or merged amount of the present key.
fn is_of_earlier_key(claims: &Claims, place: Place) -> bool {
    claims.reserved(place, place).all(|(_, bid)| bid.is_of_earlier_key)
        && claims.merged.get(&place).is_none_or(|it| it.is_of_earlier_key)
}

/// Joins two spans of a pool's past. A pool's only gap may be the site's future, between its past and
/// a wild period.
fn close_a_gap(claims: &mut Claims) -> bool {
    let gapped = claims.dropped.iter().filter(|(_, spans)| spans.0.len() > 2);
    let ends =
        Vec::from_iter(gapped.filter_map(|(pool, _)| Some((*pool, claims.periods(*pool).min()?))));
    ends.into_iter()
        .any(|(pool, end)| claims.dropped.entry(pool).or_default().close_a_gap(&[], end))
}

/// Whether a market may be open that far ahead. If periods count from 1970, in any unit, that is about
/// ten days.
pub(crate) fn is_near(now: Period, period: Period) -> bool {
    period.saturating_sub(now) <= Period::from(Terms::PERIODS_MAX) + now / 2000
}

fn common_divisor(a: u64, b: u64) -> u64 {
    if a == 0 { b } else { common_divisor(b % a, a) }
}

#[cfg(test)]
mod tests;
