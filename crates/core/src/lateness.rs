//! How late a thread's own timers keep firing, which shows that its processor is full.
//!
//! No peer can stretch it, and a pause or a jump of the clock makes only one timer late.

use std::time::Duration;

use crate::samples::Samples;

/// A machine that is only busy can be this late every time.
const GRACE: Duration = Duration::from_millis(30);

#[derive(Clone, Default)]
pub(crate) struct Lateness {
    timers: Samples<2>,
    level: Duration,
    fades_slowly: bool,
}

impl Lateness {
    /// A prompt timer takes half off the level, or an eighth if it `fades_slowly`.
    pub fn new(fades_slowly: bool) -> Self {
        Self { fades_slowly, ..Self::default() }
    }

    pub fn note_timer(&mut self, late_by: Duration) {
        self.timers.add(late_by);
        // A full processor has its lulls, and the waits must outlast them.
        let kept = if self.fades_slowly { self.level * 7 / 8 } else { self.level / 2 };
        let fading = kept.saturating_sub(Duration::from_millis(1));
        self.level = self.timers.usual().saturating_sub(GRACE).max(fading);
    }

    /// Zero unless the processor is full.
    pub fn level(&self) -> Duration {
        self.level
    }
}
