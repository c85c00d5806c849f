//! Tells whether one kind of operation has stopped finishing, at a voter or a guest.

use std::time::Duration;

use crate::Time;

/// The default timeout of an operation.
const STALLED_AFTER: Duration = Duration::from_secs(5);
/// A node that clients have stopped asking cannot show that it is well again.
const STALLED_FOR: Duration = Duration::from_secs(10);

/// Whether one kind of work waits, and a number that changes whenever some of it is done.
pub(crate) type Work = (bool, u64);

#[derive(Clone, Default)]
pub(crate) struct Wait {
    done: u64,
    /// For how long, in all, work has waited since any was done.
    span: Duration,
    seen_at: Time,
}

impl Wait {
    /// Takes the `span` that ends `now`. It counts only if the node `is_able` to do the work.
    pub fn note(&mut self, now: Time, span: Duration, is_able: bool, (is_waiting, done): Work) {
        if !is_able || done != self.done || now > self.seen_at + STALLED_FOR {
            *self = Self { done, span: Duration::ZERO, seen_at: now };
        } else if is_waiting {
            (self.span, self.seen_at) = (self.span + span, now);
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.span >= STALLED_AFTER
    }
}
