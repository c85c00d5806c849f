//! The node's clock, which also counts the time for which the machine was suspended.
//!
//! R17 compares spans of time at different members, so none of their clocks may stand still.
//! `Instant` does while the machine sleeps, so use that only for timeouts and measurements.

use rustix::time::{ClockId, clock_gettime};
use stillframe_core::Time;

#[derive(Clone, Copy)]
pub struct Clock {
    started_at: Time,
}

impl Clock {
    pub fn start() -> Self {
        Self { started_at: since_boot() }
    }

    /// The time since [`Clock::start`].
    pub fn now(self) -> Time {
        since_boot() - self.started_at
    }
}

pub(crate) fn since_boot() -> Time {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}

/// The test runs itself again in a time namespace, whose clocks read as after an hour's sleep.
#[test]
fn the_clock_counts_an_hour_for_which_the_machine_slept() {
    const STARTED_AT: &str = "STILLFRAME_TEST_STARTED_AT";
    if let Ok(nanos) = std::env::var(STARTED_AT) {
        let clock = Clock { started_at: Time::from_nanos(nanos.parse().unwrap()) };
        return println!("{} hours have passed", clock.now().as_secs() / 3600);
    }
    let woken = std::process::Command::new("unshare")
        .args(["--map-root-user", "--fork", "--time", "--boottime=3600"])
        .arg(std::env::current_exe().unwrap())
        .args(["clock::the_clock_counts", "--nocapture"])
        .env(STARTED_AT, Clock::start().started_at.as_nanos().to_string())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&woken.stdout).contains("1 hours have passed"), "{woken:?}");
}
