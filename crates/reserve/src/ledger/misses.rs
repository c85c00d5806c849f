//! Where a ledger may lack a claim or a give-back, because no view that it was shown has it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::{Cause, Doubt, Pool};
use stillframe_kernel::roster::{Edit, FIRST_WIRE_VERSION};

use super::listers;
use super::undone::{has_gone_back, undone};
use crate::claims::Claims;
use crate::held::Held;
use crate::{Bid, Name, Period, Place, Seen, Stage};

/// A time in which the ledger was shown no view. All time before its first view is one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Absence {
    /// When it began, in seconds since 1970.
    pub since: u64,
    /// The fleet lost updates meanwhile, with no restart.
    pub is_set_back: bool,
}

/// Some periods of one site, in which the ledger may lack a claim or a give-back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Miss {
    pub pool: u16,
    pub slot: NodeId,
    pub periods: RangeInclusive<Period>,
    /// It ends no later than the pool's doubt with this index does, which the operator may say only later.
    pub doubt: Option<u32>,
}

/// Where sites may have claimed or given back what neither `earlier` nor `seen` shows. That is of `now`, in
/// seconds since 1970.
pub fn missed(
    earlier: Option<&Seen>,
    seen: &Seen,
    now: u64,
    absence: Option<Absence>,
) -> Vec<Miss> {
    let step = Step::new(earlier, seen, absence);
    let mut misses = Vec::new();
    for pool in seen.roster.pools().all() {
        misses.extend(step.lost_with_lists(pool));
    }
    for slot in listers(earlier, seen) {
        let old = step.old(slot);
        let Some(new) = seen.listed(slot).filter(|new| !std::ptr::eq(old, *new)) else { continue };
        let is_comparable = step.has_same_writer(slot);
        let mut ends = if is_comparable { undone(old, new) } else { BTreeSet::new() };
        // A restore shows in no seq once the slot has caught up.
        let is_set_back =
            is_comparable && !step.has_restart() && (!ends.is_empty() || has_gone_back(old, new));
        ends.append(&mut step.unclear_ends(slot, old, new));
        for pool in seen.roster.pools().of(slot).map(|it| it.number) {
            // The site could change nothing in the past that it had dropped, unless that has been cleared.
            let past = past(old, pool).filter(|it| {
                spans(new, pool)
                    .iter()
                    .any(|span| span.0 <= it.start && it.end <= span.1.saturating_add(1))
            });
            let clip =
                |first| past.clone().filter(|it| it.contains(&first)).map_or(first, |it| it.end);
            let ends = Vec::from_iter(ends.iter().filter(|it| it.0 == pool).map(|it| it.1));
            let ends = ends.chunk_by(|a, b| a + 1 == *b).map(|it| it[0]..=it[it.len() - 1]);
            let lapses = step.lapses(old, new).into_iter();
            let lapses = lapses.map(|it| (it.0, end_in_pool(seen, (slot, pool), it, now)));
            let ranges = lapses.chain(step.unaccounted((slot, pool), old, new, is_set_back));
            let ranges = ranges.map(|(first, last)| clip(first)..=last).chain(ends);
            let miss = |periods| Miss { pool, slot, periods, doubt: None };
            misses.extend(ranges.filter(|it| !it.is_empty()).map(miss));
        }
    }
    misses
}

/// Where `seen` lists a claim that it does not show as granted, and that `earlier` has otherwise. A view
/// in between may have shown the grant.
pub fn unmarked(earlier: Option<&Seen>, seen: &Seen) -> Vec<Miss> {
    let mut misses = Vec::new();
    for (slot, new) in seen.listers().filter_map(|slot| Some((slot, seen.listed(slot)?))) {
        let old = earlier.and_then(|it| it.listed(slot));
        for (name, bid) in &new.bids {
            let before = old.and_then(|it| it.bids.get(name));
            let is_unmarked =
                bid.stage == Stage::Unsure || bid.stage == Stage::GivenBack && bid.is_unproven;
            if is_unmarked && before.is_none_or(|it| it.stage.since().is_some()) {
                let held = Vec::from_iter(bid.legs.places().filter(|it| it.1 > 0).map(|it| it.0));
                let runs = held.chunk_by(|a, b| a.0 == b.0 && a.1 + 1 == b.1);
                misses.extend(runs.map(|run| {
                    let periods = run[0].1..=run[run.len() - 1].1;
                    Miss { pool: run[0].0, slot, periods, doubt: None }
                }));
            }
        }
    }
    misses
}

/// Where a lapse ends in one of its site's pools. It spans them all, so its last period may be of a finer
/// calendar, by which this pool's would be many years off.
fn end_in_pool(
    seen: &Seen,
    (slot, pool): (NodeId, u16),
    (first, last): (Period, Period),
    now: u64,
) -> Period {
    let pools = seen.roster.pools();
    let Some(calendar) = pools.numbered(pool).and_then(|it| it.calendar) else { return last };
    let finest = pools.of(slot).filter_map(|it| it.calendar).map(|it| it.seconds).min();
    // The site's own clock may be ahead of `now`.
    let latest = now.max(last.saturating_mul(finest.unwrap_or_default().into()));
    let end = *calendar.on_sale(latest).end();
    if first <= end && end.saturating_add(end / 10) < last { end } else { last }
}

/// The first period of the pool that may have been on sale after `seen`, which a ledger has dated `since`.
///
/// The ledger's clock may have been fast, so some site must have claimed as far ahead of it as the pool allows.
fn first_on_sale(seen: &Seen, pool: u16, since: u64) -> Option<Period> {
    let calendar = seen.roster.pools().numbered(pool)?.calendar?;
    let latest = seen.believed().flat_map(|(_, claims)| claims.periods(pool)).max()?;
    Some(latest.saturating_sub(calendar.ahead.into()).min(*calendar.on_sale(since).start()))
}

fn spans(claims: &Claims, pool: u16) -> &[(Period, Period)] {
    claims.dropped.get(&pool).map_or(&[], |it| &it.0)
}

/// The periods that the site has dropped, up to the first that it lists or has skipped.
fn past(claims: &Claims, pool: u16) -> Option<Range<Period>> {
    let (first, last) = *spans(claims, pool).first()?;
    let is_open = |period: &Period| !claims.has_dropped((pool, *period));
    let open = claims.periods(pool).filter(|it| *it <= last).filter(is_open).min();
    Some(first..open.unwrap_or(last.saturating_add(1)))
}

/// From one view that the ledger was shown to the next.
struct Step<'a> {
    earlier: Option<&'a Seen>,
    seen: &'a Seen,
    absence: Option<Absence>,
    /// The number of the first roster that `earlier` did not know.
    first_new: u32,
    /// The fleet has had wire version 8 on the way, whose lists do not say what they have forgotten.
    passes_version_8: bool,
    none: Claims,
}

impl<'a> Step<'a> {
    fn new(earlier: Option<&'a Seen>, seen: &'a Seen, absence: Option<Absence>) -> Self {
        let (known, roster) = (earlier.map(|it| it.roster.number()), &seen.roster);
        let changes = roster.changes().iter().skip(known.unwrap_or(0) as usize);
        let mut edits = changes.flat_map(|it| it.change.edits.iter());
        let began_with_8 = || match earlier {
            Some(earlier) => !earlier.roster.has_takes(),
            None => roster.earlier(0).is_some_and(|it| !it.has_takes()),
        };
        let passes_version_8 =
            edits.any(|it| matches!(it, Edit::Version(FIRST_WIRE_VERSION))) || began_with_8();
        let first_new = known.map_or(0, |it| it + 1);
        Self { earlier, seen, absence, first_new, passes_version_8, none: Claims::default() }
    }

    fn old(&self, slot: NodeId) -> &Claims {
        self.earlier.and_then(|it| it.listed(slot)).unwrap_or(&self.none)
    }

    /// Those that were cast on the way, with their indexes.
    fn doubts<'p>(&self, pool: &'p Pool) -> impl Iterator<Item = (u32, &'p Doubt)> + use<'p> {
        let known = pool.doubts.partition_point(|it| it.roster < self.first_new);
        (known as u32..).zip(&pool.doubts[known..])
    }

    /// A disaster may have lost any list, and with it all trace of what the ledger missed. So may a new
    /// key under wire version 8. The fleet itself doubts just those periods.
    fn lost_with_lists(&self, pool: &Pool) -> Vec<Miss> {
        let Some(absence) = self.absence else { return Vec::new() };
        let mut misses = Vec::new();
        for (index, doubt) in self.doubts(pool) {
            let slots = match doubt.cause {
                Cause::Disaster => pool.sites(self.seen.roster.slots()).collect(),
                Cause::Key(slot) if self.passes_version_8 => vec![slot],
                _ => continue,
            };
            // A calendar that came later says nothing of what was on sale then.
            let on_sale = self.earlier.and_then(|it| first_on_sale(it, pool.number, absence.since));
            let on_sale = on_sale.unwrap_or_default();
            for slot in slots {
                let (old, pool) = (self.old(slot), pool.number);
                // The last period counts too, in case a clock is a little off.
                let first = old.periods(pool).fold(on_sale.saturating_sub(1), Period::min);
                let past = past(old, pool).filter(|it| !it.is_empty()).unwrap_or_default();
                let miss = |periods| Miss { pool, slot, periods, doubt: Some(index) };
                misses.extend((first < past.start).then(|| miss(first..=past.start - 1)));
                misses.push(miss(first.max(past.end)..=Period::MAX));
            }
        }
        misses
    }

    fn has_restart(&self) -> bool {
        let roster = &self.seen.roster;
        roster.restarted_by(roster.number()) >= Some(self.first_new)
    }

    fn has_new_key(&self, slot: NodeId) -> bool {
        let mut doubts = self.seen.roster.pools().of(slot).flat_map(|it| self.doubts(it));
        doubts.any(|(_, it)| it.cause == Cause::Key(slot))
    }

    /// Whether one key has written both of the site's lists under wire version 9, so that the later accounts for
    /// all of the earlier.
    fn has_same_writer(&self, slot: NodeId) -> bool {
        self.earlier.is_some_and(|it| it.needs_version_9(slot))
            && !self.passes_version_8
            && !self.has_new_key(slot)
    }

    /// Whether the site's count of turns has only risen, so that it dates what was forgotten.
    fn has_steady_turns(&self, old: &Claims, new: &Claims) -> bool {
        old.forgotten.turns <= new.forgotten.turns
            && self
                .absence
                .is_none_or(|it| !it.is_set_back && !self.passes_version_8 && !self.has_restart())
    }

    /// The periods in which the site says that it has forgotten a bid that may have changed on the way.
    fn lapses(&self, old: &Claims, new: &Claims) -> Vec<(Period, Period)> {
        if self.has_steady_turns(old, new) {
            return new.forgotten.since(old.forgotten.turns).collect();
        }
        let unknown = new.forgotten.lapses.iter().filter(|it| !old.forgotten.lapses.contains(it));
        unknown.map(|it| (it.first, it.last)).collect()
    }

    /// All of a site's periods, if it may have forgotten something in an absence without saying so.
    fn unaccounted(
        &self,
        (slot, pool): (NodeId, u16),
        old: &Claims,
        new: &Claims,
        is_set_back: bool,
    ) -> Option<(Period, Period)> {
        let absence = self.absence?;
        let is_crowded = |it: &Seen| it.is_crowded_under_version_8(slot);
        // A list of version 9 does not show how full it was under version 8, nor one of that what it has forgotten.
        let has_switched = self
            .earlier
            .is_some_and(|it| it.needs_version_9(slot) || self.seen.needs_version_9(slot));
        let may_have_lacked_room = self.earlier.into_iter().chain([self.seen]).any(is_crowded)
            || self.passes_version_8 && (has_switched || old.dropped != new.dropped);
        (is_set_back || absence.is_set_back || may_have_lacked_room).then_some(())?;
        let dropped = spans(new, pool).iter().copied().filter(|it| !spans(old, pool).contains(it));
        let listed = old.periods(pool).chain(new.periods(pool)).map(|it| (it, it));
        listed.chain(dropped).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// The site's bids that were given back, each with whether that may have been on the way.
    fn given_back<'c>(&self, old: &Claims, new: &'c Claims) -> Vec<(&'c Name, &'c Bid, bool)> {
        let mut bids = Vec::from_iter(new.named());
        bids.sort_by_key(|(_, bid)| Reverse(bid.turn));
        let mut turns = match self.has_steady_turns(old, new) {
            true => new.forgotten.turns - old.forgotten.turns,
            false => u64::MAX,
        };
        // Only the latest bids can have had one of the new turns. One that is new may have had two.
        let dated = bids.into_iter().map(|(name, bid)| {
            let (is_recent, is_new) = (turns > 0, !old.bids.contains_key(name));
            turns = turns.saturating_sub(1 + u64::from(is_new && bid.first.is_some()));
            (name, bid, is_recent)
        });
        dated.filter(|it| it.1.stage == Stage::GivenBack).collect()
    }

    /// The places in which a bid's period was dropped or its id used again, and the lists do not say what it held.
    fn unclear_ends(&self, slot: NodeId, old: &Claims, new: &Claims) -> BTreeSet<Place> {
        // A new key's list does not say what the last one dropped at its very end.
        let has_new_key = self.has_new_key(slot);
        let mut places = BTreeSet::new();
        for (name, bid, is_recent) in self.given_back(old, new) {
            let before = old.bids.get(name);
            let is_late = bid.has_late_give_back
                && before
                    .is_none_or(|it| !it.has_late_give_back || is_recent && it.legs != bid.legs);
            places.extend(new.unknown(bid).filter(|_| is_late));
            // Its id may have been forgotten, and have made another bid that looks the same.
            if is_recent
                && self.absence.is_some()
                && new.forgotten.lapses != old.forgotten.lapses
                && before.is_some_and(|it| it.is_spent())
            {
                let first = |bid: &Bid, place| bid.first.as_ref().and_then(|it| it.at(place));
                let is_hidden = |&place: &Place| {
                    let [was, is] = [before.and_then(|it| first(it, place)), first(bid, place)];
                    is.is_none_or(|amount| amount > 0 && is == was)
                        && new.forgotten.since(0).any(|it| (it.0..=it.1).contains(&place.1))
                };
                let blank = bid.legs.places().filter(|it| it.1 == 0).map(|it| it.0);
                places.extend(blank.filter(is_hidden));
            }
            if !is_recent && !has_new_key {
                continue;
            }
            let earlier = before.map(|it| &it.legs).or(bid.first.as_ref());
            let held =
                earlier.unwrap_or(&bid.legs).places().filter(|it| it.1 > 0 || earlier.is_none());
            places.extend(held.map(|(place, _)| place).filter(
                |place| match new.held(bid, *place) {
                    Some(Held::Known(amount)) => {
                        amount == 0 && has_new_key && before.is_some() && !bid.is_cut
                    }
                    Some(Held::Unknown) if !new.has_dropped(*place) => has_new_key,
                    Some(Held::Unknown) => is_recent && !old.has_dropped(*place),
                    None => is_recent && bid.is_cut && has_new_key,
                },
            ));
        }
        // A site forgets its spent bids, and all lapses, as it writes its list for wire version 8.
        let gone = old.named().filter(|it| self.passes_version_8 && !new.bids.contains_key(it.0));
        places.extend(gone.flat_map(|(_, bid)| bid.legs.held()).map(|(place, _)| place));
        // One that was undecided may have been granted before it went. That takes no turn, so no lapse says so.
        for (name, bid) in old.bids.iter().filter(|it| it.1.stage.since().is_some()) {
            let is_gone = |place: &Place| {
                let is_unlisted = new.bids.get(name).and_then(|it| it.legs.at(*place)).is_none();
                new.has_dropped(*place) && !old.has_dropped(*place)
                    || is_unlisted && has_new_key && self.absence.is_some()
            };
            places.extend(bid.legs.places().map(|(place, _)| place).filter(is_gone));
        }
        places
    }
}
