//! Where the time of rounds and scans went inside the nodes, from their histograms.

use std::collections::BTreeMap;

use serde::Serialize;
use stillframe_history::Node;

use super::waits::Millis;
use crate::recording::{Histogram, StageReading};

#[derive(Debug, Serialize)]
pub(crate) struct Stages {
    /// In the order in which the nodes list them.
    pub times: Vec<Stage>,
    /// The share of entries that missed the round for which they were due.
    pub entries_left_out: f64,
}

/// The mean is exact. The percentiles are estimates within a bucket, which is 41% wide.
#[derive(Debug, Serialize)]
pub(crate) struct Stage {
    pub name: String,
    pub count: u64,
    pub mean_ms: Millis,
    pub p50_ms: Millis,
    pub p99_ms: Millis,
}

impl Stages {
    /// Pools what each node counted between its readings, but for gaps in which it restarted.
    pub fn of<'a>(readings: impl Iterator<Item = &'a StageReading>) -> Option<Self> {
        let mut last: BTreeMap<Node, &StageReading> = BTreeMap::new();
        let (mut pooled, mut due, mut left_out) = (Vec::<Histogram>::new(), 0, 0);
        for new in readings {
            let Some(old) = last.insert(new.node, new) else { continue };
            let rises = new.histograms.iter().zip(&old.histograms).map(|(new, old)| rise(old, new));
            let Some(rises) = rises.collect::<Option<Vec<_>>>() else { continue };
            due += new.entries_due.saturating_sub(old.entries_due);
            left_out += new.entries_left_out.saturating_sub(old.entries_left_out);
            for rise in rises {
                let Some(all) = pooled.iter_mut().find(|all| all.name == rise.name) else {
                    pooled.push(rise);
                    continue;
                };
                all.seconds += rise.seconds;
                all.buckets.iter_mut().zip(rise.buckets).for_each(|(all, more)| all.1 += more.1);
            }
        }
        let times = Vec::from_iter(pooled.into_iter().filter_map(Stage::of));
        let entries_left_out = left_out as f64 / due.max(1) as f64;
        (!times.is_empty()).then_some(Self { times, entries_left_out })
    }
}

/// `None` if a count has fallen.
fn rise(old: &Histogram, new: &Histogram) -> Option<Histogram> {
    let pairs = new.buckets.iter().zip(&old.buckets);
    let buckets = pairs.map(|(new, old)| Some((new.0, new.1.checked_sub(old.1)?)));
    let buckets = buckets.collect::<Option<_>>()?;
    Some(Histogram { name: new.name.clone(), seconds: new.seconds - old.seconds, buckets })
}

impl Stage {
    fn of(Histogram { name, seconds, buckets }: Histogram) -> Option<Self> {
        let count = buckets.last().map(|(_, count)| *count).filter(|count| *count > 0)?;
        let percentile = |share: f64| {
            let rank = count as f64 * share;
            let at = buckets.iter().take_while(|(_, count)| (*count as f64) < rank).count();
            let (from, below) = at.checked_sub(1).map_or((0.0, 0), |before| buckets[before]);
            let (to, up_to) = buckets[at];
            Millis((from + (to - from) * (rank - below as f64) / (up_to - below) as f64) * 1e3)
        };
        let mean_ms = Millis(seconds * 1e3 / count as f64);
        Some(Self { name, count, mean_ms, p50_ms: percentile(0.5), p99_ms: percentile(0.99) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_are_pooled_without_their_warm_up_or_a_restart() {
        let reading = |(node, quick, all): (Node, u64, u64)| StageReading {
            node,
            due: 0,
            entries_due: all,
            entries_left_out: all - quick,
            histograms: vec![Histogram {
                name: "round_cut".into(),
                seconds: all as f64 * 0.01,
                buckets: vec![(0.01, quick), (0.02, all), (f64::INFINITY, all)],
            }],
        };
        let readings = [(0, 0, 900), (1, 50, 50), (0, 60, 960), (1, 5, 5), (1, 25, 45)];
        let stages = Stages::of(readings.map(reading).iter()).unwrap();
        let Stage { count, mean_ms, p50_ms, p99_ms, .. } = &stages.times[0];
        assert_eq!(format!("{count} {mean_ms} {:.2} {p99_ms}", p50_ms.0), "100 10.0 6.25 19.5");
        assert_eq!(stages.entries_left_out, 0.2);
    }
}
