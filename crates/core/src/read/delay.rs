//! Measures how far the slowest voter that a quorum needs has fallen behind. Every repeat backs off by that.
//!
//! Only an answer that comes late shows a queue, which repeats would lengthen. One that never comes may have
//! been lost, and then only a repeat helps: see `journal/backing-off.md`. Liars count only if a quorum needs them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::RoundTrips;
use super::poll::SLACK;
use crate::members::Members;
use crate::{NodeId, Roster, Time};

/// No delay counts for more than this. Each is kept for this long, and for twice its own length.
pub(super) const DELAY_MAX: Duration = Duration::from_secs(1);
/// A voter that is always slower for this long has moved further off.
const QUICKEST_FOR: Duration = Duration::from_secs(8);
/// An answer shows the queue that its question met. One that is still growing may be this many times as long.
const GROWTH_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct QuorumDelay {
    /// Each voter's quickest answer, and until when that counts. What it always takes is distance, and no queue.
    quickest: BTreeMap<NodeId, (Duration, Time)>,
    /// The most by which each voter's answers have lately been overdue, and until when that counts.
    late: BTreeMap<NodeId, (Duration, Time)>,
    /// The absent voters, and how many more a quorum can do without.
    absent: Members,
    spare: usize,
    /// When the first poll that no quorum has answered becomes overdue.
    pub(super) overdue_at: Option<Time>,
}

impl QuorumDelay {
    pub fn set_absent(&mut self, roster: &Roster, absent: &Members) {
        self.absent = absent.clone();
        // With no quorum there is no one to wait for, and the first to return should be found soon.
        let spare = roster.voters().len().checked_sub(absent.len() + roster.quorum());
        self.spare = spare.unwrap_or(usize::MAX);
    }

    /// `voter` has answered a question that this node put at `asked_at`.
    pub(super) fn note_answer(
        &mut self,
        now: Time,
        trips: RoundTrips,
        (voter, asked_at): (NodeId, Time),
    ) {
        let took = now.saturating_sub(asked_at);
        let (quickest, until) = self.quickest.entry(voter).or_default();
        if took <= *quickest || now >= *until {
            (*quickest, *until) = (took, now + QUICKEST_FOR);
        }
        let usual = trips.far.max(trips.near).max(*quickest) * 5 / 4 + SLACK;
        let overdue = took.saturating_sub(usual * 2).min(DELAY_MAX);
        let outweighs = |(most, until): &(Duration, Time)| overdue >= *most || now >= *until;
        if !overdue.is_zero() && self.late.get(&voter).is_none_or(outweighs) {
            self.late.insert(voter, (overdue, now + DELAY_MAX + overdue * 2));
        }
    }

    /// It is zero while a quorum answers in time.
    pub fn measure(&mut self, now: Time) -> Duration {
        if self.late.len() > self.spare {
            self.late.retain(|id, (_, until)| now < *until && !self.absent.contains(*id));
        }
        if self.late.len() <= self.spare {
            return Duration::ZERO;
        }
        let mut all = Vec::from_iter(self.late.values().map(|(overdue, _)| Reverse(*overdue)));
        let Reverse(shown) = *all.select_nth_unstable(self.spare).1;
        let silence = now.saturating_sub(self.overdue_at.unwrap_or(now));
        silence.clamp(shown, shown * GROWTH_MAX).min(DELAY_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// Each voter's answer comes at 1 s, and is overdue by so many milliseconds.
    fn after(spare: usize, overdue: &[u64]) -> QuorumDelay {
        let mut delay = QuorumDelay { spare, ..QuorumDelay::default() };
        for (voter, millis) in (0..).zip(overdue) {
            delay.note_answer(ms(0), RoundTrips::default(), (voter, ms(0)));
            let asked_at = ms(1000 - millis) - SLACK * 2;
            delay.note_answer(ms(1000), RoundTrips::default(), (voter, asked_at));
        }
        delay
    }

    #[test]
    fn only_voters_that_a_quorum_needs_count_and_only_for_a_while() {
        let delays = [0, 1, 2].map(|spare| after(spare, &[0, 900, 100]).measure(ms(1000)));
        assert_eq!(delays, [ms(900), ms(100), ms(0)]);
        assert_eq!(after(0, &[100]).measure(ms(2200)), ms(0));
    }

    #[test]
    fn a_voter_that_is_only_far_is_not_behind() {
        let mut delay = QuorumDelay::default();
        for at in [1000, 2000] {
            delay.note_answer(ms(at + 500), RoundTrips::default(), (0, ms(at)));
        }
        assert_eq!(delay.measure(ms(2500)), ms(0));
    }

    #[test]
    fn silence_adds_to_a_delay_that_an_answer_has_shown_and_is_none_by_itself() {
        let delays = [0, 50, 200].map(|overdue| {
            let mut delay = after(0, &[overdue]);
            delay.overdue_at = Some(ms(1000));
            delay.measure(ms(1500))
        });
        assert_eq!(delays, [ms(0), ms(200), ms(500)]);
    }
}
