//! Tells a link that will soon have taken its answers from one that will hold them for long.

use std::time::Duration;

use super::CLOGGED_AFTER;
use super::task::SMALL_BYTES_MAX;
use crate::Time;

/// A link is judged after each [`CLOGGED_AFTER`] of waiting for it. It is slow if it needs more than this many
/// further ones, which is past a client's usual timeout.
const SPANS_LEFT_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Uptake {
    /// How long the gateway has waited for the link since it last judged it, and what the link took meanwhile.
    waited: Duration,
    bytes: usize,
    pub slow_since: Option<Time>,
}

impl Uptake {
    pub fn note_sent(&mut self, waited: Duration, bytes: usize) {
        (self.waited, self.bytes) = (self.waited + waited, self.bytes + bytes);
    }

    /// The link has `left` bytes to take, and the next have been `waiting` for so long.
    pub fn judge(&mut self, now: Time, waiting: Duration, left: usize) {
        if left <= SMALL_BYTES_MAX {
            *self = Self::default();
        } else if self.waited + waiting >= CLOGGED_AFTER {
            if left > self.bytes * SPANS_LEFT_MAX {
                self.slow_since.get_or_insert(now);
            }
            (self.waited, self.bytes) = Default::default();
        }
    }
}
