//! What the core remembers of the queue that its [`Link`](crate::link::Link) reports.

use std::time::Duration;

use crate::Time;
use crate::link::Room;
use crate::samples::LAPSE_AFTER;

/// A delay that a link of this rate would not explain is a stall, which a slower pace does not mend.
const BYTES_PER_SECOND_MIN: f64 = 25_000.0;
/// A queue is forgotten after this many times its length, within limits, unless one of at least
/// this part of it is met again.
const KEPT_FOR_LENGTHS: u32 = 4;
/// The link counts as full after a queue of this length.
const FULL_FROM: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(crate) struct Queue {
    delay: Duration,
    peak: Duration,
    forget_at: Time,
    full_until: Time,
    /// The longest queue that a wave of entries like this node's last one explains.
    explained: Option<Duration>,
}

impl Queue {
    pub fn handle_room(&mut self, now: Time, room: Room) {
        self.delay = room.delay.min(LAPSE_AFTER);
        if room.has_cleared {
            (self.peak, self.full_until) = Default::default();
        }
        self.age(now);
    }

    /// This node has signed an entry that takes so many bytes to reach all.
    pub fn note_entry(&mut self, bytes: usize) {
        self.explained = Some(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN));
    }

    pub fn age(&mut self, now: Time) {
        if !self.delay.is_zero() && self.delay * KEPT_FOR_LENGTHS >= self.peak {
            self.peak = self.peak.max(self.delay);
            let kept_for = self.peak * KEPT_FOR_LENGTHS;
            self.forget_at = now + kept_for.clamp(LAPSE_AFTER / 4, LAPSE_AFTER * 3 / 4);
        } else if now > self.forget_at {
            self.peak = self.delay;
        }
        if self.delay > FULL_FROM {
            self.full_until = now + LAPSE_AFTER;
        }
    }

    fn longest(&self) -> Duration {
        self.explained.unwrap_or(LAPSE_AFTER).min(LAPSE_AFTER)
    }

    /// How long values have lately queued. Others' links are taken to be as full, and to drain later.
    pub fn peak(&self) -> Duration {
        self.peak.min(self.longest())
    }

    /// Then what has been measured of delays stands, however rarely it can be measured again.
    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }

    /// When to send bulk that is due `at`. It waits for room, but not for ever, since peers may be
    /// keeping the link full.
    pub fn with_room(&self, at: Time) -> Time {
        if self.delay.is_zero() { at } else { at + self.longest() }
    }
}
