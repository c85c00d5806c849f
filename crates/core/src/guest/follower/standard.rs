//! How long a follower expects a job to take, whoever does it.
//!
//! A member that has the job cannot raise this, or a liar could teach the follower to wait. It rises only when
//! several members in a row have been slow, and only to what the quickest of them took.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::context::doubled;

/// What they have shown holds for this many times as long as it took, since those few may all be liars.
const HOLDS_FOR: u32 = 16;
/// Each further member that is as slow doubles that, up to this. So trying one more costs little, and a slow spell is
/// forgotten.
const HOLDS_FOR_MAX: u32 = 200;

#[derive(Default)]
pub(super) struct Standard<const MEMBERS: usize> {
    /// The best that each of the last few has done, newest first.
    bests: VecDeque<Duration>,
    added_at: Time,
    /// How many members have been tried since it last rose to over double.
    witnesses: u32,
}

impl<const MEMBERS: usize> Standard<MEMBERS> {
    /// One more member has done the job in this time.
    pub fn add(&mut self, now: Time, took: Duration) {
        let before = self.least().filter(|_| self.bests.len() == MEMBERS);
        self.bests.truncate(MEMBERS - 1);
        self.bests.push_front(took);
        self.added_at = now;
        let has_risen = self.least() > before.map(|it| it * 2);
        self.witnesses = if has_risen { 0 } else { self.witnesses.saturating_add(1) };
    }

    fn least(&self) -> Option<Duration> {
        self.bests.iter().copied().min()
    }

    /// The last member has done it again.
    pub fn improve(&mut self, took: Duration) {
        self.bests.front_mut().into_iter().for_each(|best| *best = took.min(*best));
    }

    pub fn newest(&self) -> Duration {
        self.bests.front().copied().unwrap_or_default()
    }

    /// It is no more than `guess`, unless enough members have borne that out of late.
    pub fn expected(&self, now: Time, guess: Duration) -> Duration {
        let least = self.least().unwrap_or(guess);
        let holds_for = doubled(least * HOLDS_FOR, self.witnesses, least * HOLDS_FOR_MAX);
        let is_borne_out = self.bests.len() == MEMBERS && now < self.added_at + holds_for;
        if is_borne_out { least } else { least.min(guess) }
    }
}

#[test]
fn only_several_slow_members_in_a_row_raise_it_and_not_for_ever() {
    let (mut standard, ms) = (Standard::<2>::default(), Duration::from_millis);
    let mut after = |took| {
        standard.add(Time::ZERO, ms(took));
        [0, 100_000].map(|at| standard.expected(ms(at), ms(50)).as_millis())
    };
    assert_eq!([900, 20, 400, 300].map(&mut after), [[50, 50], [20, 20], [20, 20], [300, 50]]);
}

#[test]
fn a_rise_holds_briefly_until_further_members_bear_it_out() {
    let (mut standard, ms) = (Standard::<2>::default(), Duration::from_millis);
    [4, 4, 4, 4, 4, 4, 100].into_iter().for_each(|took| standard.add(Time::ZERO, ms(took)));
    let holds = [(); 6].map(|()| {
        standard.add(Time::ZERO, ms(100));
        (0..).find(|it| standard.expected(ms(100) * *it, ms(0)).is_zero()).unwrap()
    });
    assert_eq!(holds, [16, 32, 64, 128, 200, 200]);
}
