//! Tells a voter that keeps answering late from a fleet or a follower that is slow.
//!
//! A poll that goes to both voters at once is a **heat**. A pause of the follower's, or a slow hub, holds up both
//! answers alike. So a voter that loses by much has been held up on its own machine.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_kernel::Nonce;

use crate::Time;

/// A heat that is lost by much counts this many times as much as one that is not. So a voter's count grows once it is
/// late for one poll in nine.
const LATE_WEIGHT: u32 = 8;
const SLOW_FROM: u32 = 4 * LATE_WEIGHT;
const OPEN_MAX: usize = 8;

/// One voter's part in the heats.
#[derive(Default)]
pub(super) struct Heats {
    /// Those that it has yet to answer, newest first, and when the other voter did.
    open: VecDeque<(Nonce, Option<Time>)>,
    count: u32,
}

impl Heats {
    pub fn begin(&mut self, nonce: Nonce) {
        self.open.truncate(OPEN_MAX - 1);
        self.open.push_front((nonce, None));
    }

    /// A quorum's answers have come, through either voter.
    pub fn note_won(&mut self, now: Time, nonce: Nonce) {
        self.open.iter_mut().filter(|it| it.0 == nonce).for_each(|it| it.1 = Some(now));
    }

    /// It is late if it comes over `slack` after the winner's.
    pub fn note_answer(&mut self, now: Time, nonce: Nonce, slack: Duration) {
        let at = self.open.iter().position(|it| it.0 == nonce);
        let Some((_, won_at)) = at.and_then(|at| self.open.remove(at)) else { return };
        self.count = match won_at.is_some_and(|at| now > at + slack) {
            true => (self.count + LATE_WEIGHT).min(SLOW_FROM * 2),
            false => self.count.saturating_sub(1),
        };
    }

    /// Gives up on those that were won over `wait` ago, and says whether there was one.
    pub fn take_missed(&mut self, now: Time, wait: Duration) -> bool {
        let before = self.open.len();
        self.open.retain(|(_, won_at)| won_at.is_none_or(|at| now <= at + wait));
        let has_missed = self.open.len() < before;
        self.count = (self.count + LATE_WEIGHT * u32::from(has_missed)).min(SLOW_FROM * 2);
        has_missed
    }

    pub fn is_slow(&self) -> bool {
        self.count >= SLOW_FROM
    }
}

#[test]
fn a_voter_is_slow_if_it_loses_one_heat_in_four_by_much_but_not_one_in_twelve() {
    let is_slow_with = |every: u64| {
        let (mut heats, ms) = (Heats::default(), Time::from_millis);
        (1..=200).any(|poll| {
            let (nonce, won_at) = (Nonce([poll as u8; 12]), ms(poll * 200));
            heats.begin(nonce);
            heats.note_won(won_at, nonce);
            heats.note_answer(won_at + ms(if poll % every == 0 { 11 } else { 10 }), nonce, ms(10));
            heats.is_slow()
        })
    };
    assert_eq!([4, 12].map(is_slow_with), [true, false]);
}
