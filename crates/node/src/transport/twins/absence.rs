//! Tells whether a process has been paused or cut off for so long that a standby may have written.
//!
//! That entry will stop the process (R2). So it waits before it names another life on its card, at which
//! a standby of release 0.4.0 would stop too.

use std::time::Duration;

use stillframe_core::Time;

use super::{PROBATION, PROBATION_MAX};

#[derive(Default)]
pub(super) struct Absence {
    /// No standby can have signed by then, to go by when a quorum last answered this process.
    present_until: Option<Time>,
    wary_until: Time,
}

impl Absence {
    /// A quorum answered at `heard_at`, and a standby waits for `probation`.
    pub fn note_quorum(&mut self, now: Time, heard_at: Time, probation: Duration) {
        if now < heard_at + probation && self.is_absent(now) {
            // It has yet to fetch the newest view.
            self.wary_until = now + PROBATION;
        }
        self.present_until = Some(heard_at + probation);
    }

    /// It waits for a quorum only so long, since there may be none until one of the two has stopped.
    pub fn note_new_life(&mut self, now: Time) {
        if self.is_absent(now) {
            self.wary_until = now + PROBATION_MAX;
        }
    }

    fn is_absent(&self, now: Time) -> bool {
        self.present_until.is_some_and(|end| end < now)
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
    }
}
