//! Gets the kernel what it needs to come back: answers to its inquiry, shards, and new rounds (R11, R12).

mod inquiry;
mod shards;

use std::time::Duration;

use stillframe_kernel::Standing;

use self::inquiry::{Inquiry, is_large};
use self::shards::Shards;
use crate::base::Base;
use crate::{NodeId, Time};

/// R11 gets this long, and the node's patience, before a sound disk is trusted instead.
const MUSTER_AFTER: Duration = Duration::from_millis(200);

pub(crate) struct Restart {
    pub started_at: Time,
    pub inquiry: Inquiry,
    pub shards: Shards,
    muster_at: Time,
    /// It has had to catch up under this roster.
    has_waited: bool,
}

impl Restart {
    pub fn new(now: Time) -> Self {
        let (inquiry, shards) = Default::default();
        Self { started_at: now, inquiry, shards, muster_at: now, has_waited: false }
    }

    /// Whether a fleet that is large, or must fetch shards, is on its way back, and this node has no fresh view yet,
    /// so that no poll can succeed, or has no processor time for one.
    /// It ends if answers and shards stop, since only polls then show who runs.
    pub fn is_fleet_starting(&self, base: &Base, silence_max: Duration) -> bool {
        let kernel = &base.kernel;
        let news_at = self.started_at.max(self.inquiry.news_at).max(self.shards.gained_at);
        let needs_shards = kernel.is_rebuilding() || self.shards.gained_at > self.started_at;
        // The last to rebuild sign nothing before R11 ends, so their updates wait for these rounds.
        let is_rejoining =
            needs_shards && kernel.standing() != Standing::Voting && base.pace.is_pressed();
        (kernel.floor().is_none() || is_rejoining)
            && !kernel.awaits_first_poll()
            && (is_large(base) || needs_shards && !base.cx.grid.is_flat())
            && base.cx.now < news_at + silence_max + base.pace.crowding() * 12
    }

    /// Says whether the node needs the current round to end.
    pub fn advance(
        &mut self,
        base: &mut Base,
        neighbours: impl FnOnce(&Base) -> Vec<NodeId>,
    ) -> bool {
        let has_rebuilt = base.pace.is_returning || base.kernel.is_rebuilding();
        base.pace.is_returning =
            has_rebuilt && !base.kernel.has_settled(base.cx.now) && !base.cx.grid.is_flat();
        self.inquiry.answer_again(base);
        if base.kernel.standing() == Standing::Voting {
            base.kernel.advance_settling(base.cx.now);
            // H12: one that has voted at once still asks for the rounds that pass an earlier life.
            let kernel = &base.kernel;
            return !self.has_waited && kernel.floor().is_some() && !kernel.are_earlier_cuts_dead();
        }
        self.has_waited = true;
        self.inquiry.advance(base);
        // After a lone restart, a running peer has a whole view that is cheaper to take.
        if base.kernel.is_rebuilding() && base.cx.is_due(self.started_at + base.pace.patience() / 2)
        {
            self.shards.advance(base, neighbours);
        }
        let progress_at =
            if base.kernel.floor().is_some() { base.pace.round_at } else { self.started_at };
        let stalled_at = progress_at + MUSTER_AFTER + base.pace.patience();
        if base.kernel.standing() == Standing::CatchingUp
            && !base.kernel.is_in_doubt()
            && base.cx.is_due(stalled_at.max(self.muster_at))
        {
            self.muster_at = base.cx.after(base.pace.step() / 2);
            if base.kernel.muster() {
                self.inquiry.note_mustered(base, self.muster_at);
            }
        }
        // A quorum's answers may be above every certificate, and only a later round passes those.
        let is_blocked = base.kernel.horizon_from().is_some_and(|from| from.round <= base.round());
        base.kernel.rejoin_round().is_some() || is_blocked
    }
}
