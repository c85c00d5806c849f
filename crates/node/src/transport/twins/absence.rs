//! Tells whether a process has been paused or cut off for so long that a standby may have written.
//!
//! That entry will stop the process (R2). So it waits before it names another life on its card, at which
//! a standby of release 0.4.0 would stop too.

use std::time::Duration;

use stillframe_core::Time;

use super::PROBATION_MAX;

#[derive(Default)]
pub(super) struct Absence {
    /// No standby can have signed by then, to go by when this process last had the newest view.
    present_until: Option<Time>,
    wary_until: Time,
}

impl Absence {
    /// Its view was the newest `at` that time, and a standby waits for `probation`.
    pub fn note_fresh(&mut self, at: Time, probation: Duration) {
        self.present_until = Some(at + probation);
    }

    /// It waits for the newest view only so long, since there may be none until one of the two has stopped.
    pub fn note_new_life(&mut self, now: Time) {
        if self.is_absent(now) {
            self.wary_until = now + PROBATION_MAX;
        }
    }

    fn is_absent(&self, now: Time) -> bool {
        self.present_until.is_some_and(|end| end < now)
    }

    pub fn is_wary(&self, now: Time) -> bool {
        self.is_absent(now) && now < self.wary_until
    }
}
