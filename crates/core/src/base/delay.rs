//! Measures how much longer the rounds take than their links and disks need.
//!
//! That shows a full processor or link at any voter that the rounds wait for, and all nodes see much the same.
//! Polls then make way for the rounds: see `journal/backing-off.md`.

use std::time::Duration;

use crate::Time;
use crate::lattice::Round;
use crate::timing::LAPSE_AFTER;

/// Busy machines and a stand-in can add this much to a healthy round.
const GRACE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default)]
pub(crate) struct RoundDelay {
    /// The round for which this node has a share out, and when that becomes overdue.
    open: Option<(Round, Time)>,
    /// When the last such round ended, and its delay.
    last: (Time, Duration),
    /// The delay as that round ended. Each quicker round more than halves it.
    level: Duration,
}

impl RoundDelay {
    /// Whether rounds that end so far apart have the processor time that they need. A healthy one has a wave, a
    /// seal and a certificate, and each may take the grace.
    pub fn is_brisk(round_time: Duration) -> bool {
        round_time <= GRACE * 3
    }

    /// Call this in every turn. `shared_at` is when this node sent its first share of `round`, if that is still
    /// open. The links and disks need `needed` from then on.
    pub fn note(&mut self, now: Time, round: Round, shared_at: Option<Time>, needed: Duration) {
        if self.open.is_some_and(|(open, _)| open != round || shared_at.is_none()) {
            let (earlier, _) = self.recent(now);
            self.level = self.of_open_round(now).max(earlier.saturating_sub(GRACE / 5) / 2);
            self.last = (now, self.overdue(now));
            self.open = None;
        }
        self.open = shared_at.map(|at| (round, at + needed + GRACE));
    }

    /// It is zero in a healthy fleet.
    pub fn at(&self, now: Time) -> Duration {
        self.recent(now).0.max(self.of_open_round(now))
    }

    /// One slow round is most likely a cutter's or a collector's fault, so it counts only if it is much slower.
    /// The cap lets a few quicker rounds undo a long stall.
    fn of_open_round(&self, now: Time) -> Duration {
        let (overdue, (_, last)) = (self.overdue(now), self.recent(now));
        overdue.min(last).max(overdue.saturating_sub(GRACE * 2)).min(GRACE * 4)
    }

    fn overdue(&self, now: Time) -> Duration {
        self.open.map_or(Duration::ZERO, |(_, at)| now.saturating_sub(at))
    }

    /// The level and the last round's delay, unless they have lapsed.
    fn recent(&self, now: Time) -> (Duration, Duration) {
        let (ended_at, last) = self.last;
        if now < ended_at + LAPSE_AFTER { (self.level, last) } else { Default::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay after each of some rounds, which need 50 ms and take so many.
    fn delays<const N: usize>(millis: [u64; N]) -> ([u128; N], RoundDelay, Time) {
        let (mut delay, mut now, mut round) = (RoundDelay::default(), Time::ZERO, 0);
        let after = millis.map(|took| {
            delay.note(now, round, Some(now), Duration::from_millis(50));
            (now, round) = (now + Duration::from_millis(took), round + 1);
            delay.note(now, round, None, Duration::ZERO);
            delay.at(now).as_millis()
        });
        (after, delay, now)
    }

    #[test]
    fn one_slow_round_counts_only_if_it_is_much_slower() {
        assert_eq!(delays([60, 700, 60, 700, 60]).0, [0; 5]);
        assert_eq!(delays([60, 1000]).0, [0, 200]);
    }

    #[test]
    fn slow_rounds_count_until_quick_ones_follow_or_the_fleet_is_idle() {
        assert_eq!(delays([700, 700, 60, 60]).0, [0, 400, 175, 62]);
        let (_, delay, now) = delays([700, 700]);
        assert!(delay.at(now + LAPSE_AFTER).is_zero());
    }

    #[test]
    fn a_round_counts_while_it_is_open() {
        let mut delay = RoundDelay::default();
        delay.note(Time::ZERO, 1, Some(Time::ZERO), Duration::ZERO);
        assert_eq!(delay.at(Time::from_secs(1)), Duration::from_millis(250));
    }
}
