//! How far the slowest voters that a quorum needs have fallen behind, as their answers to polls show.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{NodeId, Time};

#[derive(Clone, Default)]
pub(crate) struct QuorumDelay {
    /// By how much each voter's answer was lately overdue, and until when that counts.
    late: BTreeMap<NodeId, (Duration, Time)>,
    /// How many voters a quorum can do without, besides those that are absent.
    pub spare: usize,
    pub stalled_for: Duration,
    /// When the first poll that no quorum has answered becomes overdue.
    pub overdue_at: Option<Time>,
}

impl QuorumDelay {
    pub fn note_answer(&mut self, now: Time, voter: NodeId, overdue_by: Duration) {
        if !overdue_by.is_zero() {
            let held = self.late.entry(voter).or_default();
            if overdue_by >= held.0 || now >= held.1 {
                *held = (overdue_by, now + Duration::from_millis(crate::knob("for", 1000).into()) + overdue_by.min(Duration::from_secs(1)) * 2);
            }
        }
    }

    pub fn at(&mut self, now: Time, who: &str) -> Duration {
        if self.late.len() > self.spare {
            self.late.retain(|_, (_, until)| now < *until);
        }
        let mut all = Vec::from_iter(self.late.values().map(|it| it.0));
        let shown = if all.len() <= self.spare { Duration::ZERO } else { *all.select_nth_unstable_by(self.spare, |a, b| b.cmp(a)).1 };
        let open = self.overdue_at.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        open.clamp(shown * crate::knob("least", 100) / 100, (shown * crate::knob("open", 4)).max(Duration::from_millis(crate::knob(who, 0).into()))).max(self.stalled_for * crate::knob("st", 1)).min(Duration::from_millis(crate::knob("max", 1000).into()))
    }
}
