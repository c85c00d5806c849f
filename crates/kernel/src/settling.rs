//! Says when a member that has started stops counting among the f (R17, H11).
//!
//! No start is spared the wait, for no disk can show that it is the newest, or that no life since
//! has mustered.

use std::time::Duration;

use crate::{Kernel, NodeId, Roster, Standing, Time};

/// A member has settled this long after R11 ends. That is longer than a date holds, by enough to
/// allow for the rates of clocks.
const SETTLES_AFTER: Duration = Duration::from_secs(6);

/// H12: whether `earlier` can answer after its end only if more members are faulty than `later`
/// allows. Those who are in both its closing quorum and the one that answers must be faulty.
pub(crate) fn rules_out_overrun(later: &Roster, earlier: &Roster) -> bool {
    let has_left =
        |id: &NodeId| !later.voters().contains(*id) || later.keys(*id) != earlier.keys(*id);
    let (voters, left) = (earlier.voters().len(), earlier.voters().iter().filter(has_left).count());
    2 * earlier.quorum() > voters + left + later.faults()
}

impl Kernel {
    /// Begins the wait, if it may begin. To call this late only makes the member settle late.
    pub fn advance_settling(&mut self, now: Time) {
        if self.settled_at.is_some() || self.standing() != Standing::Voting {
            return;
        }
        // H11: an earlier life may have voted to hand over, so the next roster must certify a view first.
        let is_changing = self.is_wary();
        self.settled_at = match self.roster.faults() {
            0 => Some(now),
            _ if is_changing => None,
            // H12: one that has voted at once waits for the round that would have ended R11.
            _ if self.rejoin_round().is_none_or(|it| self.snapshot().round() < it) => None,
            _ => Some(now + SETTLES_AFTER),
        };
    }

    /// Whether no owner or scan can still take a vote that this member has forgotten for good.
    pub fn has_settled(&self, now: Time) -> bool {
        self.settled_at.is_some_and(|at| now >= at)
    }
}
