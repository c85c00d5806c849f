//! Tells whether a process has been paused or cut off for so long that a standby may have written.
//!
//! That entry will stop the process (R2). So it waits before it names another life on its card, at which
//! a standby would stop too if it has been restarted since, or is of release 0.4.0.

use stillframe_core::Time;

use super::{PROBATION, PROBATION_MAX};

#[derive(Default)]
pub(super) struct Absence {
    ran_at: Option<Time>,
    /// When a pause or a cut ended, until the process has had a fresh view.
    woke_at: Option<Time>,
    wary_until: Time,
}

impl Absence {
    /// Call this every second. The process's view was the newest at `fresh_at`.
    pub fn note_fresh(&mut self, now: Time, fresh_at: Time) {
        if self.has_slept(now) {
            self.woke_at = Some(now);
        }
        self.woke_at.take_if(|at| *at < fresh_at);
        self.ran_at = Some(now);
    }

    /// Those that it does not hear could serve without it. A stale view alone is no absence, since then no standby can write either.
    pub fn note_cut_off(&mut self, now: Time) {
        // Before its first fresh view, no entry can stop it.
        self.woke_at = self.ran_at.and(Some(now));
    }

    /// It waits for the newest view only so long, since there may be none until one of the two has stopped.
    pub fn note_new_life(&mut self, now: Time) {
        if self.is_absent(now) {
            self.wary_until = now + PROBATION_MAX;
        }
    }

    fn has_slept(&self, now: Time) -> bool {
        self.ran_at.is_some_and(|at| at + PROBATION < now)
    }

    fn is_absent(&self, now: Time) -> bool {
        self.woke_at.is_some() || self.has_slept(now)
    }

    pub fn is_wary(&self, now: Time) -> bool {
        self.is_absent(now) && now < self.wary_until
    }
}
