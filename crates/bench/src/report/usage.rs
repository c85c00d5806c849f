//! What the nodes cost, from their metrics.

use std::collections::BTreeMap;

use serde::Serialize;
use stillframe_history::{Node, Time};

use crate::recording::Reading;

const MIB: f64 = (1 << 20) as f64;
const MONTH_SECONDS: f64 = 30.0 * 86_400.0;

#[derive(Debug, Serialize)]
pub(crate) struct Usage {
    pub cpu_cores: Spread,
    /// The highest reading.
    pub memory_mib: Spread,
    pub sent_mbit_s: Spread,
    pub received_mbit_s: Spread,
    /// Both ways, in 30 days.
    pub traffic_gb_month: Spread,
    pub disk_written_kb_s: Spread,
    /// The highest reading.
    pub disk_used_mb: Spread,
    pub messages_sent_s: Spread,
    /// The mean node's messages a second, over its operations a second.
    pub messages_an_operation: f64,
    /// The largest node at each reading, to show whether anything grows.
    pub footprint: Vec<Footprint>,
}

/// One figure across nodes.
#[derive(Debug, Serialize)]
pub(crate) struct Spread {
    pub median: f64,
    pub mean: f64,
    pub busiest: f64,
    pub busiest_node: Node,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Footprint {
    /// Counted from the start of the warm-up.
    pub second: f64,
    pub memory_mib: f64,
    pub disk_used_mb: f64,
}

type Field = fn(&Reading) -> f64;

impl Usage {
    /// `operation_rate` is the mean node's operations a second.
    pub fn of<'a>(
        readings: impl Iterator<Item = &'a Reading>,
        operation_rate: f64,
    ) -> Option<Self> {
        let mut nodes: BTreeMap<Node, Vec<&Reading>> = BTreeMap::new();
        let mut footprint: BTreeMap<Time, Footprint> = BTreeMap::new();
        for reading in readings {
            nodes.entry(reading.node).or_default().push(reading);
            let largest = footprint.entry(reading.due).or_default();
            largest.second = reading.due as f64 / 1e6;
            largest.memory_mib = largest.memory_mib.max(reading.memory_bytes / MIB);
            largest.disk_used_mb = largest.disk_used_mb.max(reading.disk_bytes_used / 1e6);
        }
        let rate = |field: Field| Spread::of(&nodes, |readings| rate(readings, field));
        let peak = |field: Field| {
            Spread::of(&nodes, |readings| readings.iter().map(|r| field(r)).reduce(f64::max))
        };
        let messages_sent_s = rate(|r| r.messages_sent)?;
        Some(Self {
            cpu_cores: rate(|r| r.cpu_seconds)?,
            memory_mib: peak(|r| r.memory_bytes / MIB)?,
            sent_mbit_s: rate(|r| r.bytes_sent * 8e-6)?,
            received_mbit_s: rate(|r| r.bytes_received * 8e-6)?,
            traffic_gb_month: rate(|r| (r.bytes_sent + r.bytes_received) * MONTH_SECONDS / 1e9)?,
            disk_written_kb_s: rate(|r| r.disk_bytes_written / 1e3)?,
            disk_used_mb: peak(|r| r.disk_bytes_used / 1e6)?,
            messages_an_operation: messages_sent_s.mean / operation_rate,
            messages_sent_s,
            footprint: footprint.into_values().collect(),
        })
    }
}

/// A counter's rise a second, leaving out gaps in which the node restarted.
fn rate(readings: &[&Reading], field: Field) -> Option<f64> {
    let (mut rise, mut micros) = (0.0, 0);
    for pair in readings.windows(2) {
        let (old, new) = (pair[0], pair[1]);
        if new.cpu_seconds >= old.cpu_seconds && field(new) >= field(old) {
            rise += field(new) - field(old);
            micros += new.at - old.at;
        }
    }
    (micros > 0).then(|| rise * 1e6 / micros as f64)
}

impl Spread {
    fn of(
        nodes: &BTreeMap<Node, Vec<&Reading>>,
        figure: impl Fn(&[&Reading]) -> Option<f64>,
    ) -> Option<Self> {
        let mut figures: Vec<(f64, Node)> =
            nodes.iter().filter_map(|(node, readings)| Some((figure(readings)?, *node))).collect();
        figures.sort_by(|a, b| a.0.total_cmp(&b.0));
        let &(busiest, busiest_node) = figures.last()?;
        let mean = figures.iter().map(|(figure, _)| figure).sum::<f64>() / figures.len() as f64;
        Some(Self { median: figures[figures.len() / 2].0, mean, busiest, busiest_node })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_does_not_spoil_a_rate() {
        let reading = |(second, count): (Time, f64)| Reading {
            at: second * 1_000_000,
            cpu_seconds: count / 1000.0,
            messages_sent: count,
            ..Reading::default()
        };
        let readings = [(0, 1000.0), (5, 1500.0), (10, 20.0), (15, 520.0)].map(reading);
        let usage = Usage::of(readings.iter(), 25.0).unwrap();
        assert_eq!((usage.messages_sent_s.median, usage.messages_an_operation), (100.0, 4.0));
    }
}
