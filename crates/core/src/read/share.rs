//! How long the rounds wait for a processor that the read path can get.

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
    /// The rest of the node last looked at the board at `looked_at`.
    pub fn measure(&mut self, cx: &mut Context, looked_at: Time) -> Duration {
        if std::mem::replace(&mut self.looked_at, looked_at) != looked_at {
            let since = self.overdue_since.take().unwrap_or(looked_at);
            self.lateness.note_timer(looked_at.saturating_sub(since));
        }
        if cx.is_due(looked_at + LOOK_EVERY) {
            self.overdue_since.get_or_insert(cx.now);
        }
        let overdue = self.overdue_since.map_or(Duration::ZERO, |at| cx.now.saturating_sub(at + GRACE));
        (overdue * crate::knob("over", 100) / 100).max(self.lateness.level()).max(self.lateness.mean() * crate::knob("mean", 1)).saturating_sub(Duration::from_millis(crate::knob("dead", 50).into()))
    }
}
