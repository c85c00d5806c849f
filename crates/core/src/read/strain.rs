//! How polls make way for the rounds.
//!
//! Polls go before the rest of a node's work, and each question wakes a whole block however few scans it serves. So
//! while the rounds are late, polls are gathered into fewer questions. Polls alone can fill a processor, so a scanner
//! also leaves its asks further apart for as long as it finds the rest of its own node overdue. In a large fleet whose
//! rounds are slow it does so much sooner, at the node's word.

use std::time::Duration;

use super::{LOOK_EVERY, STRAINED_GAP_MAX, tick_length};
use crate::Time;
use crate::context::Context;
use crate::timing::BUSY_ANSWER_LATE;

/// The gap grows this many times as fast as time passes while the node is overdue.
const RISE: u32 = 4;
/// This much of the level costs nothing, so that one long turn of the node holds back no poll.
const FREE: Duration = Duration::from_millis(800);
const GAP_MAX: Duration = Duration::from_secs(10);
/// While the node keeps up, the gap at least halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// For how long to gather polls while the rounds have that `delay`. Scans then wait a small part of what updates do.
pub(super) fn gathering(delay: Duration) -> Duration {
    (delay / 3).min(STRAINED_GAP_MAX)
}

#[derive(Default)]
pub(super) struct Strain {
    level: Duration,
    spacing: Duration,
    seen_at: Time,
    due_at: Option<Time>,
    /// When the read path has asked to be woken.
    wake_at: Option<Time>,
}

impl Strain {
    /// The rest of the node has looked at the board since the read path's last turn, and asks for this `spacing`.
    pub fn note_look(&mut self, now: Time, spacing: Duration) {
        self.spacing = spacing;
        (self.due_at, self.wake_at) = (Some(now + LOOK_EVERY + BUSY_ANSWER_LATE), None);
    }

    /// Whether the rest of the node has lately been overdue for more than one long turn.
    pub fn is_overdue(&self) -> bool {
        self.level > FREE
    }

    pub fn gap(&mut self, cx: &mut Context) -> Duration {
        let now = cx.now;
        let passed = now.saturating_sub(std::mem::replace(&mut self.seen_at, now));
        // After a start, polls can keep the rest of the node from its very first look.
        let due_at = self.due_at.get_or_insert(now + LOOK_EVERY + BUSY_ANSWER_LATE);
        // Time in which the read path did not run either is a pause, which fewer polls would not shorten.
        let paused = self.wake_at.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        *due_at += paused;
        let overdue = now.saturating_sub(*due_at).min(passed.saturating_sub(paused));
        self.wake_at = Some(cx.after(due_at.saturating_sub(now).max(BUSY_ANSWER_LATE)));
        let kept = self.level.mul_f64(HALF_LIFE.div_duration_f64(HALF_LIFE + passed - overdue));
        self.level = (kept + overdue * RISE).min(FREE + GAP_MAX);
        // Under two ticks would spare no question, and would still cost the scanner its further hubs.
        let spacing = self.spacing * u32::from(self.spacing >= tick_length(cx) * 2);
        self.level.saturating_sub(FREE).max(spacing.min(STRAINED_GAP_MAX * 2))
    }
}
