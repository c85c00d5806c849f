//! How late a thread's own timers keep firing, which shows that its processor is full.
//!
//! No peer can stretch it, and a pause or a jump of the clock makes only one timer late.

use std::collections::VecDeque;
use std::time::Duration;

use crate::samples::Samples;

/// A machine that is only busy can be this late every time.
const GRACE: Duration = Duration::from_millis(30);

/// A thread is judged by this many spans between looks.
const SPANS: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct Lateness {
    timers: Samples<2>,
    level: Duration,
    /// For how long work has been overdue in the present span.
    lost: Duration,
    /// The same for the last few spans, each with its length.
    spans: VecDeque<(Duration, Duration)>,
}

impl Lateness {
    pub fn note_timer(&mut self, late_by: Duration) {
        self.timers.add(late_by);
        // A full processor has its lulls, and the waits must outlast them.
        let fading = (self.level / 2).saturating_sub(Duration::from_millis(1));
        self.level = self.timers.usual().saturating_sub(GRACE).max(fading);
    }

    /// Call this in every turn, with how long after its deadline the turn began.
    pub fn note_turn(&mut self, late_by: Duration) {
        if late_by > GRACE {
            self.lost += late_by;
        }
    }

    pub fn end_span(&mut self, length: Duration) {
        self.spans.truncate(SPANS - 1);
        self.spans.push_front((std::mem::take(&mut self.lost), length));
    }

    /// Whether the thread keeps standing still, for over a quarter of the time. One pause does not count.
    pub fn is_part_time(&self) -> bool {
        let worst = self.spans.iter().copied().max().unwrap_or_default();
        let lost = self.spans.iter().map(|(lost, _)| *lost).sum::<Duration>() - worst.0;
        let length = self.spans.iter().map(|(_, length)| *length).sum::<Duration>() - worst.1;
        self.spans.len() == SPANS && lost * 4 > length
    }

    /// Zero unless the processor is full.
    pub fn level(&self) -> Duration {
        self.level
    }
}
