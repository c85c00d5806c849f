//! What a pool's sites count for in a period in which they list nothing.
//!
//! That follows from the doubts on the period, so all periods with the same doubts share it. A tally
//! then costs what the sites list, however many are retired or unread.

use std::collections::BTreeSet;
use std::sync::Arc;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::{Cause, Pool, Terms};

use super::{Basis, Count, find};
use crate::claims::Claims;
use crate::{Amount, Period};

pub(super) struct Baseline {
    /// A disaster may have lost claims (C5).
    pub is_lost: bool,
    /// The sites that count at their full rating, in order.
    pub unbelieved: Vec<Count>,
    /// What those count for together. It is exact, so that any of them can be taken out again.
    pub total: u128,
    /// Each basis on which one of them counts for anything.
    pub bases: Vec<Basis>,
    /// Earlier ratings that sites may have been granted.
    ratings: Vec<Terms>,
    /// A blank count for each site that is in the pool or may have been, in order.
    blanks: Arc<[Count]>,
}

impl Baseline {
    /// One for each of the `periods`, which must rise. `sites` are the pool's, with the claims that are believed.
    pub fn over(
        pool: &Pool,
        sites: &[(NodeId, Option<&Claims>)],
        periods: &[Period],
    ) -> Vec<Arc<Self>> {
        let blanks = Arc::from_iter(sites.iter().map(|(slot, _)| Count::blank(pool, *slot)));
        let ends = BTreeSet::from_iter(pool.doubts.iter().filter_map(|it| it.free_from));
        let has_same_doubts =
            |a: &Period, b: &Period| ends.range(a + 1..).next().is_none_or(|end| end > b);
        let shared = |alike: &[Period]| {
            let baseline = Arc::new(Self::of(pool, sites, blanks.clone(), alike[0]));
            std::iter::repeat_n(baseline, alike.len())
        };
        periods.chunk_by(has_same_doubts).flat_map(shared).collect()
    }

    fn of(
        pool: &Pool,
        sites: &[(NodeId, Option<&Claims>)],
        blanks: Arc<[Count]>,
        period: Period,
    ) -> Self {
        let (is_lost, unbelieved, total, bases, ratings) = Default::default();
        let mut baseline = Self { is_lost, unbelieved, total, bases, ratings, blanks };
        let mut doubted = BTreeSet::new();
        for cause in pool.doubts_on(period) {
            match cause {
                Cause::Disaster => baseline.is_lost = true,
                Cause::Key(slot) => _ = doubted.insert(*slot),
                Cause::Ratings(earlier) => baseline.ratings.push(earlier.clone()),
                Cause::Limit(_) => {}
            }
        }
        for (blank, (slot, claims)) in baseline.blanks.iter().zip(sites) {
            let basis = match claims {
                _ if doubted.contains(slot) => Basis::InDoubt,
                None => Basis::Lying,
                Some(_) => continue,
            };
            let count = Count { basis, decided: baseline.full_rating(blank), ..blank.clone() };
            baseline.total += u128::from(count.amount());
            if count.blocks(basis) && !baseline.bases.contains(&basis) {
                baseline.bases.push(basis);
            }
            baseline.unbelieved.push(count);
        }
        baseline
    }

    /// `None` if the site has never been in the pool.
    pub fn count(&self, slot: NodeId) -> Option<&Count> {
        find(&self.unbelieved, slot).or_else(|| find(&self.blanks, slot))
    }

    /// The most that the site may have been granted in such a period.
    pub fn full_rating(&self, &Count { slot, rating, .. }: &Count) -> Amount {
        self.ratings.iter().map(|it| it.rating_of(slot)).fold(rating, Amount::max)
    }
}
