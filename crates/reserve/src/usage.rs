//! How a pool stands over the periods that are open, for metrics and the status page.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use stillframe_kernel::roster::pools::Pool;

use crate::legs::sum;
use crate::room::is_near;
use crate::{Amount, Basis, Period, Seen, Tally};

/// A tally can have a row for each site, so a long range is added up in parts.
pub const PERIODS_AT_ONCE: usize = 64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Usage {
    /// `None` if the pool has no calendar, and no site holds anything that shows which periods are open.
    pub periods: Option<RangeInclusive<Period>>,
    /// What sites have been granted, in all those periods together.
    pub sold: Amount,
    /// The highest share of a period's limit that has been granted.
    pub peak: f64,
    /// The first period with that share, what has been granted there, and its limit.
    pub fullest: Option<(Period, Amount, Amount)>,
    /// In so many, a site counts at its full rating, or nothing is granted.
    pub blocked: usize,
    /// In so many, more has been granted than a lower limit now allows.
    pub oversold: usize,
}

impl Usage {
    /// `seen` must cover the pool. `now` is in seconds since 1970.
    pub fn of(seen: &Seen, pool: &Pool, now: u64) -> Self {
        let ending_at =
            |last: Period| last.saturating_sub(Period::from(pool.terms.periods) - 1)..=last;
        let on_sale = pool.calendar.map(|it| it.on_sale(now));
        let periods = on_sale.or_else(|| front(seen, pool).map(ending_at));
        // A doubt that has no end, or a liar, blocks any period.
        let looked_at = periods.clone().unwrap_or(ending_at(Period::MAX));
        let starts = starts_of_runs(seen, pool, &looked_at);
        let lasts = starts.iter().skip(1).map(|next| next - 1).chain([*looked_at.end()]);
        let tallies = starts.chunks(PERIODS_AT_ONCE).flat_map(|it| Tally::over(seen, pool, it));
        let mut usage = Self { periods, ..Self::default() };
        for (tally, last) in tallies.zip(lasts) {
            let exact = tally.counts.iter().filter(|it| it.basis == Basis::Listed);
            let sold = sum(exact.map(|it| it.amount_of(|_| false)));
            usage.sold = sum([usage.sold, sold]);
            let share = sold as f64 / tally.limit.max(1) as f64;
            if share > usage.peak {
                (usage.peak, usage.fullest) = (share, Some((tally.place.1, sold, tally.limit)));
            }
            if tally.is_lost || tally.worst_basis() != Basis::Listed {
                usage.blocked += (last - tally.place.1) as usize + 1;
            }
            usage.oversold += usize::from(sold > tally.limit);
        }
        usage
    }
}

/// Cuts `periods` into runs in which all count alike, since a calendar can have billions on sale. Each
/// that a claim names is a run of its own.
fn starts_of_runs(seen: &Seen, pool: &Pool, periods: &RangeInclusive<Period>) -> Vec<Period> {
    let mut starts = BTreeSet::from_iter(pool.doubts.iter().filter_map(|it| it.free_from));
    // Sites mostly bid for the same days.
    let mut named = BTreeSet::new();
    for claims in seen.listers().filter_map(|slot| seen.listed(slot)) {
        let legs = claims.bids.values().flat_map(|bid| bid.legs.iter());
        named.extend(legs.filter(|it| it.pool == pool.number).map(|it| (it.from, it.last())));
        named.extend(claims.merged.keys().filter(|it| it.0 == pool.number).map(|it| (it.1, it.1)));
        let spans = claims.dropped.get(&pool.number).into_iter().flat_map(|it| &it.0);
        starts.extend(spans.flat_map(|(first, last)| [*first, last.saturating_add(1)]));
    }
    let (first, last) = (*periods.start(), *periods.end());
    let within =
        |(from, until): (Period, Period)| from.max(first)..=until.saturating_add(1).min(last);
    starts.extend(named.into_iter().flat_map(within).chain([first]));
    starts.range(periods.clone()).copied().collect()
}

/// The highest period that any site holds, but for those far ahead of what a third of the sellers hold.
fn front(seen: &Seen, pool: &Pool) -> Option<Period> {
    let lasts = pool.sites(seen.roster.slots()).filter_map(|slot| {
        let held = seen.claims(slot)?.bids.values().flat_map(|bid| bid.legs.places());
        held.filter(|(place, amount)| place.0 == pool.number && *amount > 0).map(|it| it.0.1).max()
    });
    let mut lasts = Vec::from_iter(lasts);
    lasts.sort_unstable();
    let usual = *lasts.get((2 * lasts.len()).saturating_sub(1) / 3)?;
    lasts.into_iter().rfind(|it| is_near(usual, *it))
}
