//! Measures how long the rounds wait for a processor that the read path can get.
//!
//! Polls go before the rest of a node's work, and unchecked they can take all of the processor. Time in which
//! the read path does not run either counts for nothing: it is a pause, which fewer polls would not shorten.

use std::time::Duration;

use super::LOOK_EVERY;
use crate::Time;
use crate::context::Context;
use crate::lateness::{GRACE, Lateness};

#[derive(Default)]
pub(super) struct RoundsLag {
    looked_at: Time,
    /// Since when the read path has been running with the node's next look overdue.
    overdue_since: Option<Time>,
    lateness: Lateness,
}

impl RoundsLag {
    /// The rest of the node last looked at the board at `looked_at`. The lag is zero on a processor that is only
    /// busy while each wave passes.
    pub fn measure(&mut self, cx: &mut Context, looked_at: Time) -> Duration {
        if std::mem::replace(&mut self.looked_at, looked_at) != looked_at {
            let since = self.overdue_since.take().unwrap_or(looked_at);
            self.lateness.note_timer(looked_at.saturating_sub(since));
        }
        if cx.is_due(looked_at + LOOK_EVERY) {
            self.overdue_since.get_or_insert(cx.now);
        }
        let overdue = cx.now.saturating_sub(self.overdue_since.unwrap_or(cx.now) + GRACE);
        overdue.max(self.lateness.level()).max(self.lateness.mean()).saturating_sub(GRACE / 2)
    }
}
