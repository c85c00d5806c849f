//! How long a follower expects a job to take, whoever does it.
//!
//! A member that has the job cannot raise this, or a liar could teach the follower to wait. It rises only when
//! several members in a row have been slow, and only to what the quickest of them took.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// What they have shown holds for this many times as long as it took. So trying one more costs little, and
/// a slow spell is forgotten.
const HOLDS_FOR: u32 = 200;

#[derive(Default)]
pub(super) struct Standard<const MEMBERS: usize> {
    /// The best that each of the last few has done, newest first.
    bests: VecDeque<Duration>,
    added_at: Time,
}

impl<const MEMBERS: usize> Standard<MEMBERS> {
    /// One more member has done the job in this time.
    pub fn add(&mut self, now: Time, took: Duration) {
        self.bests.truncate(MEMBERS - 1);
        self.bests.push_front(took);
        self.added_at = now;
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
        let least = self.bests.iter().copied().min().unwrap_or(guess);
        let is_borne_out = self.bests.len() == MEMBERS && now < self.added_at + least * HOLDS_FOR;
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
