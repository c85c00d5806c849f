//! The latencies that a node's status reports.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use stillframe_client::Latency;

const WAITS_MAX: usize = 512;

/// How long the last requests of one kind waited, those that timed out included.
#[derive(Default)]
pub(crate) struct Waits(Mutex<VecDeque<Duration>>);

impl Waits {
    pub fn record(&self, wait: Duration) {
        let mut waits = self.0.lock().expect("nothing panics under this lock");
        waits.truncate(WAITS_MAX - 1);
        waits.push_front(wait);
    }

    pub fn latency(&self) -> Option<Latency> {
        let mut waits = Vec::from(self.0.lock().expect("nothing panics under this lock").clone());
        waits.sort_unstable();
        let samples = waits.len();
        let at = |percent: usize| waits.get((samples * percent).div_ceil(100).checked_sub(1)?);
        Some(Latency { samples, p50_ms: millis(*at(50)?), p99_ms: millis(*at(99)?) })
    }
}

pub(crate) fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}
