//! Who stands for lead, and whom a voter serves, as its impatience lasts.
//!
//! An impatient node counts steps. It stands when its count reaches its place after the lead, and
//! serves no one more than a place beyond its count. So liars cannot pick the term that comes next.

use std::time::Duration;

use crate::message::Call;
use crate::timing::doubled;
use crate::{Node, Time};

/// A successor stands for only a few steps on end, so that a long partition does not end in a storm.
const TURN_MIN: u64 = 3;
const TURN_MAX: u64 = 8;
/// A proven liar, or a member on a slow link, lets this many steps pass, in which others stand.
pub(super) const PASSED_OVER_STEPS: u64 = 6;
const STEP_MAX: Duration = Duration::from_secs(1);
/// While leads keep coming from further down, the first steps double, up to this.
const DOUBLED_STEP_MAX: Duration = Duration::from_secs(4);
const SKIPS_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Succession {
    /// Zero while this node is patient.
    pub steps: u64,
    stepped_at: Time,
    /// When a successor whom it serves last called.
    pub heard_at: Time,
    /// The highest term of any such successor.
    served: u64,
    /// This node served the lead while it stood, and has not been paused or restarted since.
    has_kept_up: bool,
    /// How many leads have lately come from further down than the first place.
    skips: u32,
    awake_at: Time,
}

impl Succession {
    pub fn has_tried_some(&self) -> bool {
        self.steps > TURN_MIN
    }

    pub fn note_call(&mut self, term: u64, now: Time) {
        (self.heard_at, self.served) = (now, self.served.max(term));
    }

    /// The lead has `lasted` so long, and the one of `term` follows from `place`.
    pub fn start_over(&mut self, term: u64, place: u64, lasted: Duration) {
        (self.steps, self.has_kept_up) = (0, self.served >= term);
        self.skips =
            if lasted < SKIPS_FORGOTTEN_AFTER { self.skips + u32::from(place > 1) } else { 0 };
    }

    /// Slow voters count behind the rest, and the more so the further down. So turns there are
    /// longer, and every successor has further turns.
    fn is_turn_of(&self, place: u64, last_place: u64) -> bool {
        let turn = place.clamp(TURN_MIN, TURN_MAX);
        let rest = last_place.min(turn * place / 2);
        let since = self.steps.checked_sub(place);
        since.is_some_and(|since| since % (turn + rest) < turn)
    }
}

impl Node {
    pub(super) fn count_steps(&mut self, is_impatient: bool) {
        let (is_due, pause) = (self.cx.now >= self.next_step_at(), self.quorum_silence_max());
        let succession = &mut self.follower.succession;
        if self.cx.now > std::mem::replace(&mut succession.awake_at, self.cx.now) + pause {
            succession.has_kept_up = false;
        }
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
        let Succession { steps, stepped_at, heard_at, skips, .. } = self.follower.succession;
        let Some(before) = steps.checked_sub(1) else { return Time::ZERO };
        // The first few start close together, since any of them may be dead too.
        let patience = self.patience();
        let wait = patience / 3 * (1 + before / TURN_MIN).min(8).pow(2) as u32;
        // But one that is calling needs time to find the liars, and rivals would only slow it.
        let is_calling = self.cx.now < heard_at + patience;
        let to_win = (patience + self.cx.time_to_reach_all()) * u32::from(is_calling);
        // With liars' votes a liar wins sooner than a correct successor, which may need slow voters.
        // So the others wait for those.
        let is_recent = stepped_at < self.follower.term_at() + SKIPS_FORGOTTEN_AFTER;
        let doubles = is_recent && steps <= TURN_MIN && !self.peers.pings.is_link_slow();
        let times = if doubles { skips } else { 0 };
        stepped_at + doubled(wait.max(to_win).min(STEP_MAX), times, DOUBLED_STEP_MAX)
    }

    /// Whether the call is the lead's, or that of a successor whom this node is ready to serve.
    pub(crate) fn is_followed(&self, call: &Call) -> bool {
        let Succession { steps, has_kept_up, .. } = self.follower.succession;
        let place_max = match steps {
            0 => 0,
            ..=PASSED_OVER_STEPS if self.peers.is_proven_liar(call.proposer) => 0,
            // It missed this lead's coming, so the others may have counted for long without it. Liars
            // cannot make a quorum of such voters, since any quorum has one who voted for this lead.
            _ if steps > PASSED_OVER_STEPS && !has_kept_up => self.last_place(),
            _ => self.last_place().min(steps + 1),
        };
        let place = call.term.checked_sub(self.follower.term);
        self.cx.grid.lead(call.term) == call.proposer && place.is_some_and(|it| it <= place_max)
    }

    /// The term for which this node stands.
    pub(super) fn candidacy(&self) -> Option<u64> {
        let (term, succession) = (self.follower.term, &self.follower.succession);
        let mut places = 1..=self.last_place().min(succession.steps);
        let place = places.find(|place| self.cx.grid.lead(term + place) == self.cx.me)?;
        let stands = succession.is_turn_of(place, self.last_place())
            && !self.declines_to_stand(succession.steps);
        stands.then_some(term + place)
    }

    /// Every voter but the lead has one place.
    fn last_place(&self) -> u64 {
        self.cx.roster.voters().len() as u64 - 1
    }
}
