//! A machine's own clock, which may run at any rate and jump forward.

use std::time::Duration;

use stillframe_core::Time;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The clock read `local` at the true time `since`.
    since: Time,
    local: Time,
    percent: u32,
}

impl Clock {
    pub fn new(now: Time, local: Time) -> Self {
        Self { since: now, local, percent: 100 }
    }

    pub fn read(&self, now: Time) -> Time {
        self.local + (now - self.since) * self.percent / 100
    }

    /// The true time at which the clock reaches `local`, or an hour away if that is sooner.
    pub fn when(&self, now: Time, local: Time) -> Time {
        let wait = local.saturating_sub(self.read(now)).min(Duration::from_secs(3600));
        now + wait * 100 / self.percent + Duration::from_nanos(100)
    }

    pub fn set_rate(&mut self, now: Time, percent: u32) {
        *self = Self { since: now, local: self.read(now), percent };
    }

    pub fn jump(&mut self, by: Duration) {
        self.local += by;
    }
}
