//! The periods that a site no longer lists, in which it counts at its full rating (C4).

use serde::{Deserialize, Serialize};

use crate::Period;

pub(crate) const SPANS_MAX: usize = 16;

/// A few spans in rising order, each with its first and last period. They cover every period that
/// was dropped, and may cover others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dropped(pub Vec<(Period, Period)>);

impl Dropped {
    pub fn contains(&self, period: Period) -> bool {
        self.0.iter().any(|(first, last)| (*first..=*last).contains(&period))
    }

    /// `listed` are the periods that the site still lists.
    pub fn add(&mut self, period: Period, listed: &[Period]) {
        self.0.push((period, period));
        self.0.sort_unstable();
        self.0.dedup_by(|next, span| {
            let touches = next.0 <= span.1.saturating_add(1);
            span.1 = if touches { span.1.max(next.1) } else { span.1 };
            touches
        });
        if self.0.len() > SPANS_MAX {
            self.close_a_gap(listed, Period::MAX);
        }
    }

    /// Each by the place of the span behind it.
    fn gaps_up_to(&self, end: Period) -> impl Iterator<Item = usize> {
        (1..self.0.len()).filter(move |at| self.0[*at].0 <= end)
    }

    fn close(&mut self, gap: usize) {
        self.0[gap - 1].1 = self.0.remove(gap).1;
    }

    /// The gap between the site's past and a wild period holds all its future, and must stay open.
    /// So this takes the gap whose ends have the least ratio: wild periods are far apart, but not
    /// beside their own size. Among gaps of like ratio, it spares those in which the site is selling.
    pub fn close_a_gap(&mut self, listed: &[Period], end: Period) -> bool {
        let cost = |at: &usize| {
            let (low, high) = (self.0[at - 1].1, self.0[*at].0);
            let is_in_use = listed.iter().any(|period| (low..high).contains(period));
            let ratio = (u128::from(high) << 64) / (u128::from(low) + 1);
            (ratio.checked_ilog2(), is_in_use, ratio)
        };
        let found = self.gaps_up_to(end).min_by_key(cost);
        found.map(|at| self.close(at)).is_some()
    }
}
