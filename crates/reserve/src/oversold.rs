//! The periods in which sites hold more than the limit, as they can once that has been lowered.

use std::collections::BTreeMap;

use stillframe_kernel::roster::number_at;
use stillframe_kernel::roster::pools::Pool;

use crate::legs::sum;
use crate::{Amount, Bid, Period, Seen};

/// What the pool's sites have sold in each period, each up to its highest rating.
fn sales(seen: &Seen, pool: &Pool) -> BTreeMap<Period, Amount> {
    // A grant looks undecided until its site's next entry.
    let is_earlier = |since| number_at(since) < seen.roster.number();
    let is_sale = |bid: &&Bid| bid.stage.counts() && bid.stage.since().is_none_or(is_earlier);
    let mut all = BTreeMap::<Period, Amount>::new();
    for (slot, claims) in
        pool.sites(seen.roster.slots()).filter_map(|it| Some((it, seen.listed(it)?)))
    {
        let decided = claims.bids.values().filter(is_sale);
        let merged = claims.merged.iter().map(|(place, it)| (*place, it.amount));
        let amounts = decided.flat_map(|bid| bid.legs.places()).chain(merged);
        let mut own = BTreeMap::<Period, Amount>::new();
        for ((_, period), amount) in amounts.filter(|it| it.0.0 == pool.number && it.1 > 0) {
            own.entry(period).and_modify(|it| *it = sum([*it, amount])).or_insert(amount);
        }
        for (period, amount) in own {
            let total = all.entry(period).or_default();
            *total = sum([*total, amount.min(pool.highest_rating(slot))]);
        }
    }
    all
}

/// Each such period, with the excess.
pub fn oversold(seen: &Seen, pool: &Pool) -> Vec<(Period, Amount)> {
    let excess = |(period, sold): (_, Amount)| (period, sold.saturating_sub(pool.limit_in(period)));
    sales(seen, pool).into_iter().map(excess).filter(|(_, excess)| *excess > 0).collect()
}
