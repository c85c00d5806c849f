//! Notices a lead that is often slow with its certificates, though never slow enough to time out.
//!
//! Scans wait from the moment that the voters have voted until they see the certificate. That takes
//! one round trip, whatever the size of the wave. A poll makes the same trip without the lead, so a
//! voter can tell a slow lead from a slow fleet by its own scans.

use std::collections::VecDeque;
use std::time::Duration;

use crate::lattice::Height;
use crate::{Node, Time};

/// What checking and adding up signatures may take.
const WORK_TIME: Duration = Duration::from_millis(30);
/// The lead is judged by this many ballots, of which a few may be slow.
const JUDGED: u32 = 16;
const SLOW_MAX: u32 = 3;
/// A lead that stays just inside that limit has one with half the time for work, which most must meet.
const TARDY_MAX: u32 = 8;
/// A fleet that has turned slow shows in this node's polls by the time that so many more have passed.
const VERDICT_AFTER: usize = 3;
/// One complaint is forgotten in this time.
const COMPLAINT_FOR: Duration = Duration::from_secs(120);
const COMPLAINTS_MAX: u32 = 10;

#[derive(Default)]
pub(super) struct Pace {
    /// A vote that no certificate has covered yet, and when it was stated.
    uncertified: Option<(Height, Time)>,
    /// When its certificate came, which may be well before this node has checked it.
    shown_at: Option<Time>,
    /// When there was last such a vote.
    uncertified_at: Time,
    /// When the oldest waiting scan began. How long the last few took, and those that met no ballot.
    scan_at: Option<Time>,
    scans: [Duration; 3],
    polls: [Duration; 8],
    /// How long each of the last ballots took, if it seemed slow.
    pending: VecDeque<Duration>,
    /// A bit for each of the last ballots that was slow.
    slow: u32,
    tardy: u32,
    complaints: u32,
    complained_at: Time,
}

impl Pace {
    pub fn start_over(&mut self) {
        (self.uncertified, self.shown_at, self.slow, self.tardy) = (None, None, 0, 0);
        self.pending.clear();
    }

    fn time_polls(&mut self, oldest_at: Option<Time>, now: Time) {
        if self.uncertified.is_some() {
            self.uncertified_at = now;
        }
        let ended =
            std::mem::replace(&mut self.scan_at, oldest_at).filter(|at| Some(*at) != oldest_at);
        let Some(began_at) = ended else { return };
        self.scans.rotate_right(1);
        self.scans[0] = now - began_at;
        if began_at > self.uncertified_at {
            self.polls.rotate_right(1);
            self.polls[0] = now - began_at;
        }
    }

    /// How long a ballot may take in a fleet that is as slow as the polls show.
    fn limit_by_polls(&self) -> Duration {
        let mut polls = self.polls;
        polls.sort_unstable();
        // In a slow fleet nearly every scan meets a ballot.
        let quickest = self.scans.into_iter().min().unwrap_or_default();
        quickest.max(polls[polls.len() - 2]) * 3 / 2
    }
}

impl Node {
    /// A lead whose certificate turns out to be forged is shunned.
    pub(crate) fn note_shown(&mut self, height: Height) {
        let pace = &mut self.follower.pace;
        if pace.uncertified.is_some_and(|(voted, _)| voted <= height) {
            pace.shown_at.get_or_insert(self.cx.now);
        }
    }

    pub(super) fn judge_pace(&mut self) {
        let (now, best, patience) = (self.cx.now, self.chain.best.height(), self.patience());
        let calm = self.calm_round_trip();
        let pace = &mut self.follower.pace;
        if self.lock.stated > best {
            pace.uncertified.get_or_insert((self.lock.stated, now));
        }
        pace.time_polls(self.scans.oldest_nonce_at(), now);
        let Some((_, voted_at)) = pace.uncertified.take_if(|(voted, _)| *voted <= best) else {
            return;
        };
        let by_pings =
            calm * 3 / 2 + self.disk.sync_time + self.peers.pings.recent_stall() * 11 / 2;
        let [limit, tight] =
            [WORK_TIME, WORK_TIME / 2].map(|work| (work + by_pings).max(pace.limit_by_polls()));
        let took = pace.shown_at.take().unwrap_or(now).saturating_sub(voted_at);
        pace.pending.push_front(if took > tight { took } else { Duration::ZERO });
        pace.pending.truncate(VERDICT_AFTER + 1);
        let judged = pace.pending.get(VERDICT_AFTER).copied();
        for (bits, limit) in [(&mut pace.slow, limit), (&mut pace.tardy, tight)] {
            *bits = (*bits << 1 | u32::from(judged > Some(limit))) % (1 << JUDGED);
        }
        if pace.complaints > 0 && now > pace.complained_at + COMPLAINT_FOR {
            (pace.complaints, pace.complained_at) = (pace.complaints - 1, now);
        }
        // The fleet itself may be slow, so complaints grow rare. They fall in rounds that are
        // multiples of a power of two, so that voters with different counts still complain together.
        let is_due = best.round.is_multiple_of(1 << pace.complaints << 1);
        if is_due && (pace.slow.count_ones() > SLOW_MAX || pace.tardy.count_ones() > TARDY_MAX) {
            (pace.complaints, pace.complained_at) = (COMPLAINTS_MAX.min(pace.complaints + 1), now);
            self.follower.complain(now + patience * 2);
        }
    }
}
