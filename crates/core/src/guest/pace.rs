//! How long a guest waits for one gateway before it asks another.
//!
//! Only a race can raise the estimates, and only as far as its losers bear out. A liar that answers ever later,
//! but always just in time, would otherwise teach the guest to wait for ever.

use std::time::Duration;

use crate::Roster;
use crate::context::doubled;
use crate::gateway::FLEET_POLLS_PER_SECOND;

const SLACK: Duration = Duration::from_millis(50);
const USUAL_MAX: Duration = Duration::from_millis(600);
pub(super) const WAIT_MAX: Duration = Duration::from_secs(2);
/// A third of the voters may be silent, so this many are tried before the waits double.
const TRIES_PER_DOUBLING: u32 = 4;
/// Fewer bytes say more about the round trip than about the link's rate.
const TIMED_BYTES_MIN: usize = 64 << 10;
/// What one gateway's driver admits, at least.
const SEATED_PER_SECOND: u32 = 100;
const PER_KIB_GUESS: Duration = Duration::from_micros(100);

/// The longest that a gateway keeps a guest's poll back, so that it can share packets. In a large fleet a poll
/// takes many.
pub(crate) fn poll_gathering(roster: &Roster) -> Duration {
    SLACK * 2 * roster.voters().len().min(600) as u32 / 600
}

/// How long the gateways take to seat every light site and to serve it a poll. Sites that all come at once,
/// as after an outage or a change of the roster, spread themselves by this.
pub(super) fn crowd_time(roster: &Roster) -> Duration {
    let each_second = FLEET_POLLS_PER_SECOND.min(SEATED_PER_SECOND * roster.voters().len() as u32);
    Duration::from_secs(roster.light_sites() as u64) / each_second
}

/// For how long the losers of a race had tried, of those that could be reached.
pub(super) struct Race {
    pub any_rival: Option<Duration>,
    /// Of those that were dialled for it. Two liars could stay as a guest's links, and take turns to lose.
    pub new_rival: Option<Duration>,
}

impl Race {
    /// The longest wait that the winner is believed to have needed.
    fn bears_out(&self) -> Duration {
        let by_any = self.any_rival.map_or(USUAL_MAX, |it| USUAL_MAX.min(it * 2));
        by_any.max(self.new_rival.unwrap_or_default() * 2)
    }
}

pub(super) struct Pace {
    /// From an ask to the start of its view, and for each KiB of that view's values.
    usual: Duration,
    per_kib: Duration,
    /// The longest that a view's values are known to have taken. A rate says little about far more bytes.
    longest: Duration,
    /// A bit for each of the last jobs: it was late, and it found the fleet busy.
    late: u8,
    busy: u8,
}

impl Pace {
    pub const FOR_POLLS: Self = Self::guess(100);
    pub const FOR_ROUNDS: Self = Self::guess(300);

    const fn guess(millis: u64) -> Self {
        Self {
            usual: Duration::from_millis(millis),
            per_kib: PER_KIB_GUESS,
            longest: Duration::ZERO,
            late: 0,
            busy: 0,
        }
    }

    /// The wait after that many further gateways, during which `bytes` have come.
    pub fn patience(&self, hedges: u32, bytes: usize) -> Duration {
        let kib = (bytes >> 10) as u32;
        doubled(self.usual * 3 + SLACK, hedges / TRIES_PER_DOUBLING, WAIT_MAX)
            + (self.per_kib * kib).min(self.longest.max(PER_KIB_GUESS * kib)) * 3
    }

    /// A gateway took `to_begin` to begin a view, and `to_send` for its `bytes`.
    pub fn note(
        &mut self,
        race: Option<Race>,
        to_begin: Duration,
        to_send: Duration,
        bytes: usize,
    ) {
        let (was_race, most) = (race.is_some(), race.map_or(Duration::ZERO, |it| it.bears_out()));
        let blend = |old: &mut Duration, new: Duration, most: Duration| {
            let new = new.min(most.max(*old));
            *old = if was_race { (*old + new) / 2 } else { (*old * 7 + new) / 8 };
        };
        blend(&mut self.usual, to_begin.min(USUAL_MAX), most);
        if bytes >= TIMED_BYTES_MIN {
            let kib = (bytes >> 10) as u32;
            blend(&mut self.per_kib, to_send / kib, most / kib);
            self.longest = self.longest.max(to_send.min(most));
        }
        self.late = self.late << 1 | u8::from(was_race);
        self.busy <<= 1;
    }

    /// Two gateways have said that they are busy. That teaches no more than two that are late do. It also explains
    /// the late jobs, so that a busy fleet is not asked to try harder.
    pub fn note_busy_fleet(&mut self) {
        (self.usual, self.late, self.busy) = (USUAL_MAX, 0, self.busy | 1);
    }

    pub fn has_raced_lately(&self) -> bool {
        self.late | self.busy > 0
    }

    /// Whether the last job was late, and was not the only one of late.
    pub fn is_troubled(&self) -> bool {
        self.late & 1 == 1 && self.late > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 80 << 10;
    const TRIP: Duration = Duration::from_millis(20);

    #[test]
    fn liars_that_win_every_race_just_in_time_teach_no_long_wait() {
        for has_accomplice in [false, true] {
            let mut pace = Pace::FOR_POLLS;
            for _ in 0..20 {
                let wait = pace.patience(0, BYTES);
                let any_rival = Some(if has_accomplice { wait } else { TRIP });
                pace.note(Some(Race { any_rival, new_rival: Some(TRIP) }), TRIP, wait, BYTES);
            }
            assert!(pace.patience(0, 1 << 20) < Duration::from_secs(2));
        }
    }

    #[test]
    fn a_busy_fleet_keeps_the_spare_links_and_is_no_reason_to_try_harder() {
        let mut pace = Pace::FOR_POLLS;
        for _ in 0..3 {
            pace.note_busy_fleet();
            assert!(pace.has_raced_lately());
            pace.note(Some(Race { any_rival: Some(TRIP), new_rival: None }), TRIP, TRIP, 0);
            assert!(!pace.is_troubled());
        }
    }

    #[test]
    fn a_link_on_which_every_gateway_is_slow_is_soon_given_its_time() {
        let (mut pace, takes) = (Pace::FOR_POLLS, Duration::from_secs(8));
        let tried = Some(takes - pace.patience(0, BYTES));
        pace.note(Some(Race { any_rival: tried, new_rival: tried }), TRIP, takes, BYTES);
        assert!(pace.patience(0, BYTES) > takes);
    }
}
