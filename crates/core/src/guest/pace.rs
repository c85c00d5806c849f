//! How long a guest waits for one gateway before it asks another.
//!
//! Only the winner of a race can raise the estimates. A liar that answers ever later, but always just
//! in time, would otherwise teach the guest to wait for ever.

use std::time::Duration;

use crate::Roster;
use crate::context::doubled;

const SLACK: Duration = Duration::from_millis(50);
const USUAL_MAX: Duration = Duration::from_millis(600);
const WAIT_MAX: Duration = Duration::from_secs(2);
/// A third of the voters may be silent, so this many are tried before the waits double.
const TRIES_PER_DOUBLING: u32 = 4;
/// Fewer bytes say more about the round trip than about the link's rate.
const TIMED_BYTES_MIN: usize = 64 << 10;

/// The longest that a gateway keeps a guest's poll back, so that it can share packets. In a large fleet a poll
/// takes many.
pub(crate) fn poll_gathering(roster: &Roster) -> Duration {
    SLACK * 2 * roster.voters().len().min(600) as u32 / 600
}

pub(super) struct Pace {
    /// From an ask to the start of its view, and for each KiB of that view's values.
    usual: Duration,
    per_kib: Duration,
    /// A bit for each of the last jobs: it was late.
    late: u8,
}

impl Pace {
    pub const FOR_POLLS: Self = Self::guess(100);
    pub const FOR_ROUNDS: Self = Self::guess(300);

    const fn guess(millis: u64) -> Self {
        Self { usual: Duration::from_millis(millis), per_kib: Duration::from_micros(100), late: 0 }
    }

    /// The wait after that many further gateways, during which `bytes` have come.
    pub fn patience(&self, hedges: u32, bytes: usize) -> Duration {
        doubled(self.usual * 3 + SLACK, hedges / TRIES_PER_DOUBLING, WAIT_MAX)
            + self.per_kib * 3 * (bytes >> 10) as u32
    }

    /// A gateway took `to_begin` to begin a view, and `to_send` for its `bytes`.
    pub fn note(&mut self, was_race: bool, to_begin: Duration, to_send: Duration, bytes: usize) {
        let blend = |old: &mut Duration, new: Duration| match was_race {
            true => *old = (*old + new) / 2,
            false => *old = (*old * 7 + new.min(*old)) / 8,
        };
        blend(&mut self.usual, to_begin.min(USUAL_MAX));
        if bytes >= TIMED_BYTES_MIN {
            blend(&mut self.per_kib, to_send / (bytes >> 10) as u32);
        }
        self.late = self.late << 1 | u8::from(was_race);
    }

    pub fn has_raced_lately(&self) -> bool {
        self.late > 0
    }

    /// Whether the last job was late, and was not the only one of late.
    pub fn is_troubled(&self) -> bool {
        self.late & 1 == 1 && self.late > 1
    }
}
