//! Tells whether one kind of operation has stopped finishing, at a voter or a guest.

use std::time::Duration;

use crate::Time;
use crate::timing::{CALL_TIMEOUT, IDLE_AFTER};

/// Whether one kind of work waits, and a number that changes whenever some of it is done.
pub(crate) type Work = (bool, u64);

#[derive(Clone, Default)]
pub(crate) struct Wait {
    done: u64,
    /// For how long, in all, work has waited since any was done.
    span: Duration,
    seen_at: Time,
    /// How often in a row the work was done too late for its client. Once is only the end of a stall.
    late: u32,
}

impl Wait {
    /// Takes the `span` that ends `now`. It counts only if the node `is_able` to do the work.
    pub fn note(&mut self, now: Time, span: Duration, is_able: bool, (is_waiting, done): Work) {
        // A node that clients have stopped asking cannot show that it is well again.
        if !is_able || now > self.seen_at + IDLE_AFTER {
            *self = Self { done, span: Duration::ZERO, seen_at: now, late: 0 };
        } else if done != self.done {
            let late = if self.span >= CALL_TIMEOUT { self.late + 1 } else { 0 };
            *self = Self { done, span: Duration::ZERO, seen_at: now, late };
        } else if is_waiting {
            (self.span, self.seen_at) = (self.span + span, now);
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.span >= CALL_TIMEOUT || self.late > 1
    }
}

#[test]
fn work_that_always_ends_too_late_counts_as_stalled_until_some_is_prompt() {
    let (mut wait, tick) = (Wait::default(), CALL_TIMEOUT / 5);
    for ticks in 1..=40 {
        wait.note(tick * ticks, tick, true, (true, u64::from(ticks / 8)));
        assert!(wait.is_stalled() || ticks < 13, "after {ticks} ticks");
    }
    wait.note(tick * 41, tick, true, (true, 6));
    assert!(!wait.is_stalled());
}
