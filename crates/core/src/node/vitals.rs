//! Tells whether signs of life are recent, and whether operations finish here.

use std::time::Duration;

use super::LOOK_EVERY;
use crate::Time;
use crate::stall::{Wait, Work};

/// A node that looks this much later than it meant to was paused.
const PAUSED_AFTER: Duration = Duration::from_secs(1);
/// What waited in its sockets meanwhile has been read this long after.
const BACKLOG_TAKES: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(crate) struct Vitals {
    looked_at: Option<Time>,
    in_touch_at: Time,
    /// A message that arrives before this may have waited out a pause.
    drained_at: Time,
    /// From then on, a new certificate was made lately. Until then it may be one that this node missed.
    in_step_at: Option<Time>,
    waits: [Wait; 3],
}

impl Vitals {
    /// `is_in_touch` says whether a quorum was heard within `silence_max`.
    pub fn look(&mut self, now: Time, is_in_touch: bool, silence_max: Duration) {
        if self.was_paused(now) {
            self.drained_at = now + BACKLOG_TAKES;
        }
        // A change of the roster breaks the touch for a moment, and nothing is missed by that.
        self.in_step_at.take_if(|_| now > self.in_touch_at + PAUSED_AFTER);
        if is_in_touch {
            self.in_touch_at = now;
            self.in_step_at.get_or_insert(now + silence_max);
        }
        self.looked_at = Some(now);
    }

    /// Waiting counts only while the node `is_able`, since otherwise its cause is known.
    pub fn note_work(&mut self, now: Time, is_able: bool, work: [Work; 3]) {
        for (wait, work) in self.waits.iter_mut().zip(work) {
            wait.note(now, LOOK_EVERY, is_able, work);
        }
    }

    fn was_paused(&self, now: Time) -> bool {
        self.looked_at.is_some_and(|at| now > at + LOOK_EVERY + PAUSED_AFTER)
    }

    /// Whether a message that arrived `at` was sent about then.
    pub fn dates_message(&self, now: Time, at: Time) -> bool {
        at >= self.drained_at && !self.was_paused(now)
    }

    /// Whether a certificate that arrived `at` was made about then.
    pub fn dates_certificate(&self, now: Time, at: Time) -> bool {
        self.dates_message(now, at) && self.in_step_at.is_some_and(|from| at >= from)
    }

    pub fn is_stalled(&self) -> bool {
        self.waits.iter().any(Wait::is_stalled)
    }
}
