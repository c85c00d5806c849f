//! The latencies that a node's status reports.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use stillframe_client::Latency;
use stillframe_core::Time;

use crate::clock::since_boot;

const WAITS_MAX: usize = 512;
/// An older wait says nothing of how the node does now.
const SHOWN_FOR: Duration = Duration::from_secs(60);

/// When the last requests of one kind ended or timed out, and how long each had waited.
#[derive(Default)]
pub(crate) struct Waits(Mutex<VecDeque<(Time, Duration)>>);

impl Waits {
    pub fn record(&self, wait: Duration) {
        let mut waits = self.lock();
        waits.truncate(WAITS_MAX - 1);
        waits.push_front((since_boot(), wait));
    }

    pub fn latency(&self, now: Time) -> Option<Latency> {
        let if_recent = |&(ended_at, wait): &_| (now < ended_at + SHOWN_FOR).then_some(wait);
        let mut waits: Vec<Duration> = self.lock().iter().filter_map(if_recent).collect();
        waits.sort_unstable();
        let samples = waits.len();
        let at = |percent: usize| waits.get((samples * percent).div_ceil(100).checked_sub(1)?);
        Some(Latency { samples, p50_ms: millis(*at(50)?), p99_ms: millis(*at(99)?) })
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<(Time, Duration)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

pub(crate) fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}

#[test]
fn a_wait_is_shown_for_a_minute() {
    let waits = Waits::default();
    let before = since_boot();
    waits.record(Duration::from_millis(16));
    assert_eq!(waits.latency(before + Duration::from_secs(59)).unwrap().samples, 1);
    assert_eq!(waits.latency(since_boot() + Duration::from_secs(60)), None);
}
