//! The one budget from which a voter polls for all its guests. It is less than hubs can always serve.
//!
//! Each poll has a **reach**: how far into the budget's savings it may draw. One of a short reach cannot touch
//! what lies beyond, so no number of those holds up a poll of a longer reach.

use std::time::Duration;

use super::guest_line::GUESTS_PER_QUESTION_MAX;
use super::tick_length;
use crate::Time;
use crate::context::{Budget, Context};
use crate::gateway::{self, GuestPoll};

/// What all gateways together may ask of each block. Light sites' polls may be half of it, and never wait for it.
pub(super) const FLEET_POLLS_PER_SECOND: u32 = 2 * gateway::FLEET_POLLS_PER_SECOND;
/// The reach of a poll beyond its guest's share. Such polls pay this many times the cost, and so leave most of the
/// budget unused.
pub(crate) const SPARE_REACH: Duration = Duration::from_millis(100);
const SPARE_COSTS: u32 = 3;
/// That of the further hubs of a poll whose own is the whole of the savings. Others' is less in proportion.
pub(crate) const FURTHER_REACH: Duration = Duration::from_millis(400);
/// The budget has room while polls take under three quarters of it, but for a burst of this much.
const ROOMY_BURST: Duration = Duration::from_millis(300);
/// The read path empties the list in each turn, so this is reached only if its thread hangs.
const WAITING_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Admission {
    budget: Budget,
    /// The same at a third more of each cost, so that it runs out well before any poll has to wait.
    room: Budget,
    /// What it takes of the budget to send one poll to one hub of each block.
    cost: Duration,
    /// For the read path, each with its reach.
    pub(super) admitted: Vec<(GuestPoll, Duration)>,
}

impl Admission {
    /// Shares the fleet's budget among the voters that are not `hidden` from guests.
    pub fn share_among(&mut self, cx: &Context, hidden: usize) {
        let gateways = cx.roster.voters().len().saturating_sub(hidden).max(1) as u32;
        // A block's hubs may ask two full questions a tick, besides their turns.
        let of_hubs = tick_length(cx) * gateways / (2 * GUESTS_PER_QUESTION_MAX as u32);
        self.cost = (Duration::from_secs(gateways.into()) / FLEET_POLLS_PER_SECOND).max(of_hubs);
    }

    pub fn cost(&self) -> Duration {
        self.cost
    }

    /// When a poll of that reach may leave.
    pub fn ready_at(&self, reach: Duration) -> Time {
        self.budget.ready_at(reach)
    }

    /// Whether there is room for polls that a guest could do without.
    pub fn has_room(&self, now: Time) -> bool {
        self.room.ready_at(ROOMY_BURST) <= now
    }

    fn spend(&mut self, now: Time, cost: Duration) {
        self.budget.spend(now, cost);
        self.room.spend(now, cost * 4 / 3);
        self.room.forgive_beyond(now + Budget::SAVED);
    }

    /// Pays for the poll, and says whether the read path must be woken. One with no reach is never repeated.
    pub fn admit(&mut self, now: Time, poll: GuestPoll, reach: Duration) -> bool {
        self.spend(now, self.cost * if reach == SPARE_REACH { SPARE_COSTS } else { 1 });
        self.budget.forgive_beyond(now + Budget::SAVED + self.cost);
        self.admitted.extend((self.admitted.len() < WAITING_MAX).then_some((poll, reach)));
        self.admitted.len() == 1
    }

    /// Pays `times` the cost for further hubs, if their poll's `reach` allows.
    pub fn try_further(&mut self, now: Time, times: f64, reach: Duration) -> bool {
        let reach = FURTHER_REACH.mul_f64(reach.div_duration_f64(Budget::SAVED));
        let is_allowed = !reach.is_zero() && self.ready_at(reach) <= now;
        is_allowed.then(|| self.spend(now, self.cost.mul_f64(times)));
        is_allowed
    }
}

#[test]
fn room_runs_out_while_no_poll_has_to_wait_yet() {
    let ms = Duration::from_millis;
    let has_room_at = |gap: u64| {
        let mut admission = Admission { cost: ms(10), ..Admission::default() };
        for now in (0..1000).map(|poll| ms(poll * gap)) {
            assert!(admission.try_further(now, 1.0, SPARE_REACH));
        }
        admission.has_room(ms(1000 * gap))
    };
    assert_eq!([14, 12].map(has_room_at), [true, false]);
}
