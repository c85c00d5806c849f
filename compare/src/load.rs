//! The open-loop schedule that both drivers follow.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use procfs::process::Process;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::record::Sample;

pub const VALUE_BYTES: usize = 2048;

/// An operation that takes longer has failed. Stillframe's default deadline is the same.
pub const DEADLINE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Update,
    Scan,
}

impl Kind {
    pub const ALL: [Kind; 2] = [Kind::Update, Kind::Scan];

    fn period(self) -> Duration {
        match self {
            Kind::Update => Duration::from_millis(50),
            Kind::Scan => Duration::from_millis(200),
        }
    }
}

pub fn random_value() -> Bytes {
    let mut value = vec![0; VALUE_BYTES];
    fastrand::fill(&mut value);
    value.into()
}

#[derive(clap::Args)]
pub struct ScheduleArgs {
    /// When the load starts, in Unix seconds: the same for every process of a run.
    #[arg(long)]
    start_at: u64,
    /// Seconds of load before the measurement.
    #[arg(long, default_value_t = 3)]
    warmup: u64,
    /// Seconds measured.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Kill one member halfway through the measurement.
    #[arg(long)]
    kill: Option<Victim>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Victim {
    Leader,
    /// The member that comes after the leader.
    Follower,
}

#[derive(Clone, Copy)]
pub struct Schedule {
    pub start: Instant,
    pub measure_from: Instant,
    pub end: Instant,
    pub kill_at: Option<Instant>,
    victim: Option<Victim>,
}

impl Schedule {
    pub fn new(args: &ScheduleArgs) -> Result<Self> {
        let start_at = SystemTime::UNIX_EPOCH + Duration::from_secs(args.start_at);
        let lead = start_at.duration_since(SystemTime::now()).context("--start-at has passed")?;
        let start = Instant::now() + lead;
        let measure_from = start + Duration::from_secs(args.warmup);
        let length = Duration::from_secs(args.seconds);
        let kill_at = args.kill.map(|_| measure_from + length / 2);
        Ok(Self { start, measure_from, end: measure_from + length, kill_at, victim: args.kill })
    }

    /// Member `index` of `count` is the one to kill if the member that this returns is the leader.
    pub fn fatal_leader(&self, index: usize, count: usize) -> usize {
        match self.victim {
            Some(Victim::Follower) => (index + count - 1) % count,
            _ => index,
        }
    }

    /// Calls `submit` at each of one site's intended starts, however late earlier calls were.
    pub async fn play(self, kind: Kind, mut submit: impl FnMut(Instant)) {
        let mut due = self.start + kind.period().mul_f64(fastrand::f64());
        while due < self.end {
            sleep_until(due).await;
            submit(due);
            due += kind.period();
        }
    }

    /// The sample for an operation that ends now, unless it belongs to the warm-up.
    pub fn sample(&self, site: usize, kind: Kind, due: Instant, succeeded: bool) -> Option<Sample> {
        // Tenths of a millisecond keep the records short.
        let ms = |time: Duration| (time.as_secs_f64() * 1e4).round() / 10.0;
        let due_ms = ms(due.checked_duration_since(self.measure_from)?);
        let wait = due.elapsed();
        let wait_ms = (succeeded && wait <= DEADLINE).then_some(ms(wait));
        Some(Sample { site, kind, due_ms, wait_ms })
    }

    /// The cores that a process used over the measurement, unless it has died.
    pub async fn cores(self, pid: i32) -> Option<f64> {
        let ticks = || {
            let stat = Process::new(pid).and_then(|process| process.stat()).ok()?;
            Some((stat.utime + stat.stime) as f64)
        };
        sleep_until(self.measure_from).await;
        let (before, since) = (ticks(), Instant::now());
        sleep_until(self.end).await;
        let one_core = since.elapsed().as_secs_f64() * procfs::ticks_per_second() as f64;
        Some((ticks()? - before?) / one_core)
    }
}
