//! Measurements that waits follow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::timing::{LAPSE_AFTER, SAMPLE_MAX};

/// A link is slow if even its quickest round trip takes this much longer than a quorum's do.
pub(crate) const SLOW_BY: Duration = Duration::from_millis(50);

pub(crate) fn is_slower(trip: Duration, other: Duration) -> bool {
    trip >= other * 3 / 2 + SLOW_BY
}

/// Of two in the middle, the lower.
pub(crate) fn median<T: Ord>(all: impl Iterator<Item = T>) -> Option<T> {
    let mut all = Vec::from_iter(all);
    all.sort_unstable();
    let middle = all.len().checked_sub(1)? / 2;
    Some(all.swap_remove(middle))
}

/// The last few measurements of something that liars can stretch at most a third of.
#[derive(Clone, Default)]
pub(crate) struct Samples<const KEPT: usize> {
    /// Newest first, each with the time at which [`Samples::age`] first saw it.
    kept: VecDeque<(Duration, Option<Time>)>,
    usual: Duration,
    /// The most that recent ones bear out.
    limit: Duration,
}

impl<const KEPT: usize> Samples<KEPT> {
    pub fn add(&mut self, sample: Duration) {
        self.kept.truncate(KEPT - 1);
        self.kept.push_front((sample.min(SAMPLE_MAX), None));
        let mut sorted = Vec::from_iter(self.kept.iter().map(|(sample, _)| *sample));
        sorted.sort_unstable();
        (self.usual, self.limit) = (sorted[(sorted.len() - 1) * 2 / 5], self.limit.max(sample));
    }

    /// Old ones count for no more than `harmless`, or than the longest recent one.
    pub fn age(&mut self, now: Time, harmless: Duration) {
        let recent = self.kept.iter_mut().filter_map(|(sample, at)| {
            (now < *at.get_or_insert(now) + LAPSE_AFTER).then_some(*sample)
        });
        self.limit = recent.fold(harmless, Duration::max);
    }

    /// A little below the median, or zero if there are none.
    pub fn usual(&self) -> Duration {
        self.usual.min(self.limit)
    }

    /// The last one, or zero if there are none.
    pub fn newest(&self) -> Duration {
        self.kept.front().map_or(Duration::ZERO, |(sample, _)| self.limit.min(*sample))
    }

    pub fn most(&self) -> Duration {
        self.kept.iter().map(|(sample, _)| *sample).max().unwrap_or_default()
    }

    pub fn least(&self) -> Duration {
        self.kept.iter().map(|(sample, _)| *sample).min().unwrap_or_default()
    }

    pub fn len(&self) -> usize {
        self.kept.len()
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.kept.len() == KEPT
    }
}
