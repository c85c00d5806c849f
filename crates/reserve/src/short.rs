//! The periods in which a bid does not fit, and why.

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::{Pool, Pools};

use crate::tally::{Count, Share};
use crate::{Amount, Basis, Legs, Name, Period, Place, Refusal, Tallies, Tally};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    pub place: Place,
    pub asked: Amount,
    /// The most that the bid could have had there.
    pub free: Amount,
    pub reason: Refusal,
}

/// Why the pool's calendar does not have the period on sale, so many seconds after 1970.
pub fn off_sale(pool: &Pool, period: Period, now: u64) -> Option<Refusal> {
    let on_sale = pool.calendar?.on_sale(now);
    let why = if period < *on_sale.start() { Refusal::Over } else { Refusal::NotOpen };
    (!on_sale.contains(&period)).then_some(why)
}

/// Whether the pool has a calendar, by which the period has ended.
pub(crate) fn is_over(pools: &Pools, (pool, period): Place, now: u64) -> bool {
    pools.numbered(pool).is_some_and(|it| off_sale(it, period, now) == Some(Refusal::Over))
}

impl Tally {
    /// What is left for a site of the pool's limit and of its rating, if of the undecided bids only
    /// those count that are chosen. `None` where it is exceeded.
    fn left(&self, me: NodeId, counts: impl Fn(&Count, &Share) -> bool) -> [Option<Amount>; 2] {
        let taken = self.taken_by(&counts);
        let own = |own: &Count| own.rating.checked_sub(own.unbounded(|it| counts(own, it)));
        [self.limit.checked_sub(taken), self.count(me).and_then(own)]
    }

    /// Why the site can be granted nothing at all here.
    pub(crate) fn bar(&self, me: NodeId) -> Option<Refusal> {
        match self.count(me).map(|own| own.basis) {
            _ if !self.is_open => Some(Refusal::NotOpen),
            _ if self.is_lost => Some(Refusal::InDoubt),
            Some(Basis::InDoubt) => Some(Refusal::InDoubt),
            Some(Basis::Lying) => Some(Refusal::Lying),
            Some(Basis::Dropped) => Some(Refusal::Dropped),
            Some(Basis::Listed) | None => None,
        }
    }

    /// What is left beside the claims that are decided.
    pub(crate) fn left_for_good(&self, me: NodeId) -> [Option<Amount>; 2] {
        self.left(me, |_, _| false)
    }

    /// Why no wait for rivals can make `asked` fit, and how much would.
    fn shortfall(&self, me: NodeId, asked: Amount) -> Option<(Refusal, Amount)> {
        let [pool, own] = self.left_for_good(me).map(Option::unwrap_or_default);
        match self.bar(me) {
            Some(bar) => Some((bar, 0)),
            None if own < asked => Some((Refusal::Rating, own.min(pool))),
            None => (pool < asked).then_some((Refusal::Limit, pool)),
        }
    }
}

impl Tallies {
    /// The places in which `legs` do not fit beside the claims that are decided.
    pub(crate) fn lasting_shortfalls(&self, me: NodeId, legs: &Legs) -> Vec<Shortfall> {
        let short = self.0.iter().zip(legs.held()).filter_map(|(tally, (place, asked))| {
            let (reason, free) = tally.shortfall(me, asked)?;
            Some(Shortfall { place, asked, free, reason })
        });
        short.collect()
    }

    /// The same, or if there are none, those in which other undecided bids stand in the way of `name`.
    pub fn shortfalls(&self, me: NodeId, name: Name, legs: &Legs) -> Vec<Shortfall> {
        let lasting = self.lasting_shortfalls(me, legs);
        let is_rival =
            |site: &Count, it: &Share| it.counts() && (site.slot, it.tag) != (me, name.tag);
        let contested = self.0.iter().zip(legs.held()).filter_map(|(tally, (place, asked))| {
            let free = tally.left(me, is_rival).into_iter().min().flatten().unwrap_or_default();
            (free < asked).then_some(Shortfall { place, asked, free, reason: Refusal::Contested })
        });
        if lasting.is_empty() { contested.collect() } else { lasting }
    }
}
