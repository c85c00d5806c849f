//! Who stands for lead, and whom a voter serves, as its impatience lasts.
//!
//! An impatient node counts steps. It stands when its count reaches its place after the lead, and
//! serves no one more than a place beyond its count. So no liar can pass a correct successor by.

use std::time::Duration;

use crate::message::Call;
use crate::{Node, Time};

/// A successor stands for this many steps on end, so that a long partition does not end in a storm.
const STANDING_STEPS: u64 = 3;
/// A proven liar, or a member on a slow link, lets this many steps pass, in which others stand.
pub(super) const PASSED_OVER_STEPS: u64 = 6;
const STEP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Succession {
    /// None while this node is patient.
    pub steps: u64,
    stepped_at: Time,
    /// When a successor whom it serves last called.
    pub heard_at: Time,
}

impl Succession {
    pub fn has_tried_some(&self) -> bool {
        self.steps > STANDING_STEPS
    }

    /// Voters that began to count later have missed the successor's first turn, so it has more.
    fn is_turn_of(&self, place: u64) -> bool {
        let rest = 2 * place;
        let since = self.steps.checked_sub(place);
        since.is_some_and(|since| since % (STANDING_STEPS + rest) < STANDING_STEPS)
    }
}

impl Node {
    pub(super) fn count_steps(&mut self, is_impatient: bool) {
        let is_due = self.cx.now >= self.next_step_at();
        let succession = &mut self.follower.succession;
        if !is_impatient {
            succession.steps = 0;
            return;
        }
        if is_due {
            (succession.steps, succession.stepped_at) = (succession.steps + 1, self.cx.now);
        }
        self.cx.is_due(self.next_step_at());
    }

    fn next_step_at(&self) -> Time {
        let Succession { steps, stepped_at, heard_at } = self.follower.succession;
        let Some(before) = steps.checked_sub(1) else { return Time::ZERO };
        // The first few start close together, since any of them may be dead too.
        let patience = self.patience();
        let wait = patience / 3 * (1 + before / STANDING_STEPS).min(8).pow(2) as u32;
        // But one that is calling needs time to find the liars, and rivals would only slow it.
        let is_calling = self.cx.now < heard_at + patience;
        stepped_at + wait.max(self.cx.time_to_reach_all() * u32::from(is_calling)).min(STEP_MAX)
    }

    /// Whether the call is the lead's, or that of a successor whom this node is ready to serve.
    pub(crate) fn is_followed(&self, call: &Call) -> bool {
        let place_max = match self.follower.succession.steps {
            0 => 0,
            ..=PASSED_OVER_STEPS if self.peers.is_proven_liar(call.proposer) => 0,
            steps => self.last_place().min(steps + 1),
        };
        let place = call.term.checked_sub(self.follower.term);
        self.cx.grid.lead(call.term) == call.proposer && place.is_some_and(|it| it <= place_max)
    }

    /// The term for which this node stands.
    pub(super) fn candidacy(&self) -> Option<u64> {
        let (term, succession) = (self.follower.term, &self.follower.succession);
        let mut places = 1..=self.last_place().min(succession.steps);
        let place = places.find(|place| self.cx.grid.lead(term + place) == self.cx.me)?;
        let stands = succession.is_turn_of(place) && !self.declines_to_stand(succession.steps);
        stands.then_some(term + place)
    }

    /// Every voter but the lead has one place.
    fn last_place(&self) -> u64 {
        self.cx.roster.voters().len() as u64 - 1
    }
}
