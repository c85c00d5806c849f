//! What each site does, and when.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stillframe_history::{Node, Time};

use crate::args::{Span, seconds};

/// Each gap between operations is the period, give or take this share of it. A site's phase then
/// wanders, and cannot stay in step with anything periodic in the cluster.
const JITTER: f64 = 0.25;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub(crate) struct Workload {
    /// Seconds of measured load
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, value_parser = seconds)]
    pub duration: f64,
    /// Seconds of load before that, checked but not measured
    #[arg(long, value_name = "SECONDS", default_value_t = 5.0, value_parser = seconds)]
    pub warmup: f64,
    /// Updates a second at each voter
    #[arg(long, value_name = "RATE", default_value_t = 20.0, value_parser = rate)]
    pub update_rate: f64,
    /// Scans a second at each voter
    #[arg(long, value_name = "RATE", default_value_t = 5.0, value_parser = rate)]
    pub scan_rate: f64,
    #[arg(long, value_enum, default_value_t = Values::Random)]
    pub values: Values,
    /// Bytes in a value
    #[arg(long, value_name = "BYTES", default_value_t = 2048, value_parser = size())]
    pub size: u32,
    /// How scans are fetched
    #[arg(long, value_enum, default_value_t = Scans::Ahead)]
    pub scans: Scans,
    /// The share of updates that are sent as update-then-scan
    #[arg(long, value_name = "SHARE", default_value_t = 0.01, value_parser = share)]
    pub then_scan: f64,
    /// The share of slots that are hot. They are reported apart
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub hot: f64,
    /// Bytes in a hot slot's value
    #[arg(long, value_name = "BYTES", default_value_t = 65_536, value_parser = size())]
    pub hot_size: u32,
    /// Updates a second to a hot slot
    #[arg(long, value_name = "RATE", default_value_t = 20.0, value_parser = rate)]
    pub hot_rate: f64,
    /// The share of the other slots that are never updated. Their nodes still scan
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub idle: f64,
    /// Every node scans at the same instants
    #[arg(long)]
    pub scan_together: bool,
    /// Seconds after the warm-up in which nothing is sent
    #[arg(long, value_name = "FROM-TO")]
    pub quiet: Option<Span>,
    /// An operation fails if it takes longer than this
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=600_000))]
    pub timeout_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Values {
    /// Fresh random bytes
    Random,
    /// JSON with a numeric field for every 20 bytes, a tenth of which change in each update
    Telemetry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Scans {
    /// As the Rust client does by default: new values arrive while the scan waits for its quorum
    Ahead,
    /// Only the slots that changed since the client's last view, in CBOR
    Changed,
    /// Every slot, in CBOR
    Cbor,
    /// Every slot, in JSON
    Json,
}

pub(crate) fn size() -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(32..=65_536)
}

fn share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!((0.0..=1.0).contains(&share), "it must be from 0 to 1");
    Ok(share)
}

pub(crate) fn rate(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!((0.0..=100_000.0).contains(&rate), "it must be from 0 to 100000");
    Ok(rate)
}

pub(crate) fn micros(seconds: f64) -> Time {
    (seconds * 1e6) as Time
}

/// How many of the first `count` of a row are picked, when `share` of it is picked evenly.
fn picked(count: Node, share: f64) -> Node {
    (f64::from(count) * share + 1e-9) as Node
}

impl Workload {
    pub fn validate(&self) -> Result<()> {
        ensure!(self.duration > 0.0, "--duration must be more than 0");
        Ok(())
    }

    pub fn is_hot(&self, slot: Node) -> bool {
        picked(slot + 1, self.hot) > picked(slot, self.hot)
    }

    /// A slot's updates a second, and the size of each.
    pub fn updates(&self, slot: Node) -> (f64, usize) {
        let place = slot - picked(slot, self.hot);
        if self.is_hot(slot) {
            (self.hot_rate, self.hot_size as usize)
        } else if picked(place + 1, self.idle) > picked(place, self.idle) {
            (0.0, self.size as usize)
        } else {
            (self.update_rate, self.size as usize)
        }
    }

    /// A span as times, in a run whose warm-up began at `start`.
    pub fn times(&self, start: Time, span: Span) -> Range<Time> {
        start + micros(self.warmup + span.from)..start + micros(self.warmup + span.to)
    }

    pub fn measured(&self, start: Time) -> Range<Time> {
        self.times(start, Span { from: 0.0, to: self.duration })
    }

    /// When operations are due, at `rate` a second. Equal seeds give equal times.
    pub fn schedule(
        &self,
        start: Time,
        rate: f64,
        seed: u64,
    ) -> impl Iterator<Item = Time> + use<> {
        let mut random = fastrand::Rng::with_seed(seed);
        let first = (rate > 0.0).then(|| random.f64() / rate);
        let length = self.warmup + self.duration;
        let quiet = self.quiet.map_or(0..0, |span| self.times(start, span));
        let gap = move |at: &f64| Some(at + (1.0 + JITTER * (2.0 * random.f64() - 1.0)) / rate);
        std::iter::successors(first, gap)
            .take_while(move |at| *at < length)
            .map(move |at| start + micros(at))
            .filter(move |due| !quiet.contains(due))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use clap::Parser;

    use super::*;

    pub fn workload(flags: &str) -> Workload {
        #[derive(Parser)]
        struct Command {
            #[command(flatten)]
            workload: Workload,
        }
        Command::parse_from(["bench"].into_iter().chain(flags.split_whitespace())).workload
    }

    #[test]
    fn hot_and_idle_slots_have_their_shares() {
        let workload = workload("--hot 0.1 --hot-rate 50 --idle 0.5");
        let count = |rate| (0..600).filter(|&slot| workload.updates(slot).0 == rate).count();
        assert_eq!((count(50.0), count(0.0), count(20.0)), (60, 270, 270));
    }

    #[test]
    fn a_schedule_holds_its_rate_outside_the_quiet_spell() {
        let workload = workload("--warmup 10 --duration 100 --quiet 20-30");
        let times: Vec<Time> = workload.schedule(0, 20.0, 1).collect();
        assert!((1970..2030).contains(&times.len()), "{}", times.len());
        assert!(times.iter().all(|time| !(30_000_000..40_000_000).contains(time)));
        assert_eq!(workload.schedule(0, 0.0, 1).count(), 0);
    }

    #[test]
    fn a_schedule_keeps_no_phase() {
        let mut tenths = [0; 10];
        for time in workload("--duration 2000").schedule(0, 5.0, 1) {
            tenths[(time % 200_000 / 20_000) as usize] += 1;
        }
        assert!(tenths.iter().all(|count| (800..1200).contains(count)), "{tenths:?}");
    }
}
