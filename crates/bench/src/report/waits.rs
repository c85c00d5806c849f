//! Exact percentiles, in which an operation that failed is infinitely slow.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use stillframe_history::Node;

/// Milliseconds. In JSON, infinity is `null`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize)]
pub(crate) struct Millis(pub f64);

impl fmt::Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:.1}", self.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Waits {
    pub count: usize,
    pub failed: usize,
    pub p50_ms: Millis,
    pub p99_ms: Millis,
    pub max_ms: Millis,
}

impl Waits {
    /// Takes microseconds, or `None` for a failure. Returns `None` if there is nothing.
    pub fn of(waits: impl Iterator<Item = Option<u32>>) -> Option<Self> {
        let mut count = 0;
        let mut sorted: Vec<u32> = waits.inspect(|_| count += 1).flatten().collect();
        sorted.sort_unstable();
        let percentile = |percent: usize| {
            let wait = sorted.get((count * percent).div_ceil(100) - 1);
            Millis(wait.map_or(f64::INFINITY, |&micros| f64::from(micros) / 1e3))
        };
        (count > 0).then(|| Self {
            count,
            failed: count - sorted.len(),
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            max_ms: percentile(100),
        })
    }
}

/// The waits of many sites together, and of the one with the highest p99.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Pooled {
    #[serde(flatten)]
    pub all: Waits,
    pub worst_node: Node,
    pub worst: Waits,
}

impl Pooled {
    pub fn of(waits: impl Iterator<Item = (Node, Option<u32>)>) -> Option<Self> {
        let mut sites: BTreeMap<Node, Vec<Option<u32>>> = BTreeMap::new();
        for (node, wait) in waits {
            sites.entry(node).or_default().push(wait);
        }
        let (worst_node, worst) = (sites.iter())
            .filter_map(|(node, waits)| Some((*node, Waits::of(waits.iter().copied())?)))
            .max_by(|(_, a), (_, b)| a.p99_ms.0.total_cmp(&b.p99_ms.0))?;
        Some(Self { all: Waits::of(sites.into_values().flatten())?, worst_node, worst })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_infinitely_slow() {
        let with_failures = |failed: u32| {
            Waits::of((1..=200u32).map(|ms| (ms <= 200 - failed).then_some(ms * 1000))).unwrap()
        };
        let (two, three) = (with_failures(2), with_failures(3));
        assert_eq!((two.p50_ms.0, two.p99_ms.0, two.max_ms.0), (100.0, 198.0, f64::INFINITY));
        assert_eq!((three.failed, three.p99_ms.0), (3, f64::INFINITY));
    }

    #[test]
    fn the_worst_site_is_not_hidden_in_the_pool() {
        let waits = (0..1000).map(|node| (node, Some(if node == 7 { 90_000 } else { 1000 })));
        let pooled = Pooled::of(waits).unwrap();
        assert_eq!((pooled.all.p99_ms.0, pooled.worst_node, pooled.worst.p99_ms.0), (1.0, 7, 90.0));
    }
}
