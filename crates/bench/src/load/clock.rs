//! Wall-clock time that never steps: the wall clock is read once, and a steady clock does the rest.

use std::time::{Duration, Instant, SystemTime};

use stillframe_history::Time;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    steady: Instant,
    wall: Time,
}

impl Clock {
    pub fn new() -> Self {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Time;
        Self { steady: Instant::now(), wall }
    }

    pub fn now(self) -> Time {
        self.wall + self.steady.elapsed().as_micros() as Time
    }

    pub async fn sleep_until(self, time: Time) {
        let deadline = self.steady + Duration::from_micros(time.saturating_sub(self.wall));
        tokio::time::sleep_until(deadline.into()).await;
    }
}
