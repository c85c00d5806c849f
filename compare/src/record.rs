//! What a driver saw, and the figures drawn from it.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::load::Kind;

#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub site: usize,
    pub kind: Kind,
    /// The intended start, from the beginning of the measurement.
    pub due_ms: f64,
    /// From the intended start. `None` is a failure, which counts as infinitely slow.
    pub wait_ms: Option<f64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub samples: Vec<Sample>,
    /// What the etcd member or simplex validator used.
    pub node_cores: Option<f64>,
    /// Leaders that this process killed.
    pub killed: usize,
    /// Times that the lead moved while the load ran.
    pub leader_changes: u64,
}

impl Record {
    pub fn print(&self) -> Result<()> {
        println!("{}", serde_json::to_string(self)?);
        Ok(())
    }
}

/// One line. Waits are p50/p99/longest in milliseconds, and the cores are those of all members.
pub fn summary(records: &[Record]) -> String {
    let waits = |kind| {
        let all = records.iter().flat_map(|record| &record.samples);
        Waits::of(&all.filter(|sample| sample.kind == kind).collect::<Vec<_>>())
    };
    let (scan, update) = (waits(Kind::Scan), waits(Kind::Update));
    format!(
        "scan {scan} update {update} stall {:.0} cores {:.1} killed {} moves {}",
        scan.stall.max(update.stall),
        records.iter().filter_map(|record| record.node_cores).sum::<f64>(),
        records.iter().map(|record| record.killed).sum::<usize>(),
        records.iter().map(|record| record.leader_changes).max().unwrap_or(0),
    )
}

struct Waits {
    sorted: Vec<f64>,
    /// The longest time in which no site finished an operation. Unlike the longest wait, it does
    /// not depend on how clients retry.
    stall: f64,
}

impl Waits {
    fn of(samples: &[&Sample]) -> Self {
        // The last intended start closes the final gap, so that a stall with no end shows too.
        let last_due = samples.iter().map(|sample| sample.due_ms).reduce(f64::max);
        let ends = samples.iter().filter_map(|sample| Some(sample.due_ms + sample.wait_ms?));
        Self {
            stall: sorted(ends.chain(last_due))
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .fold(0.0, f64::max),
            sorted: sorted(samples.iter().map(|sample| sample.wait_ms.unwrap_or(f64::INFINITY))),
        }
    }
}

impl std::fmt::Display for Waits {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| quantile(&self.sorted, q));
        write!(f, "{p50:.1}/{p99:.1}/{max:.0}")
    }
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

/// By nearest rank.
fn quantile(sorted: &[f64], q: f64) -> f64 {
    let rank = (sorted.len() as f64 * q).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One scan every 10 ms for a second, with the wait that `wait_ms` gives each.
    fn scans(wait_ms: impl Fn(f64) -> Option<f64>) -> Waits {
        let due = (0..100).map(|index| f64::from(index) * 10.0);
        let samples: Vec<_> = due
            .map(|due_ms| Sample { site: 0, kind: Kind::Scan, due_ms, wait_ms: wait_ms(due_ms) })
            .collect();
        Waits::of(&samples.iter().collect::<Vec<_>>())
    }

    #[test]
    fn failures_are_infinitely_slow() {
        let waits = scans(|due| (due >= 20.0).then_some(1.0));
        assert_eq!(quantile(&waits.sorted, 0.5), 1.0);
        assert_eq!(quantile(&waits.sorted, 0.99), f64::INFINITY);
    }

    #[test]
    fn a_stall_is_the_longest_gap_between_answers() {
        let held_until_700 =
            |due| Some(if (410.0..700.0).contains(&due) { 700.0 - due } else { 0.0 });
        assert_eq!(scans(held_until_700).stall, 300.0);
    }

    #[test]
    fn a_stall_with_no_end_shows() {
        assert_eq!(scans(|due| (due <= 500.0).then_some(0.0)).stall, 490.0);
    }
}
