//! Notices a lead that is often slow with its certificates, though never slow enough to time out.
//!
//! Scans wait from the moment that the voters have voted until they see the certificate. That takes
//! one round trip, whatever the size of the wave, so each voter can judge it by its own pings.

use std::time::Duration;

use crate::lattice::Height;
use crate::{Node, Time};

/// What checking and adding up signatures may take.
const WORK_TIME: Duration = Duration::from_millis(35);
/// The lead is judged by this many ballots, of which a few may be slow.
const JUDGED: u32 = 16;
const SLOW_MAX: u32 = 2;
/// One complaint is forgotten in this time.
const COMPLAINT_FOR: Duration = Duration::from_secs(120);
const COMPLAINTS_MAX: u32 = 10;

#[derive(Default)]
pub(super) struct Pace {
    /// A vote that no certificate has covered yet, and when it was stated.
    open: Option<(Height, Time)>,
    /// A bit for each of the last ballots that was slow.
    slow: u32,
    complaints: u32,
    complained_at: Time,
    complains_until: Time,
}

impl Pace {
    pub fn start_over(&mut self) {
        (self.open, self.slow, self.complains_until) = (None, 0, Time::ZERO);
    }

    pub fn is_complaining(&self, now: Time) -> bool {
        now < self.complains_until
    }
}

impl Node {
    pub(super) fn judge_pace(&mut self) {
        let (now, best, patience) = (self.cx.now, self.chain.best.height(), self.patience());
        let limit = WORK_TIME
            + self.peers.round_trip * 3 / 2
            + self.disk.sync_time
            + self.peers.pings.stall() * 8;
        let pace = &mut self.follower.pace;
        if self.lock.stated > best {
            pace.open.get_or_insert((self.lock.stated, now));
        }
        let Some((_, voted_at)) = pace.open.take_if(|(voted, _)| *voted <= best) else {
            return;
        };
        pace.slow = (pace.slow << 1 | u32::from(now > voted_at + limit)) % (1 << JUDGED);
        if pace.complaints > 0 && now > pace.complained_at + COMPLAINT_FOR {
            (pace.complaints, pace.complained_at) = (pace.complaints - 1, now);
        }
        // The fleet itself may be slow, so complaints grow rare. They fall in rounds that are
        // multiples of a power of two, so that voters with different counts still complain together.
        let is_due = best.round.is_multiple_of(1 << pace.complaints << 1);
        if is_due && pace.slow.count_ones() > SLOW_MAX {
            (pace.complaints, pace.complained_at) = (COMPLAINTS_MAX.min(pace.complaints + 1), now);
            pace.complains_until = now + patience * 2;
        }
    }
}
