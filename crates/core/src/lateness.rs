//! How late a thread's own timers keep firing, which shows that its processor is full.
//!
//! No peer can stretch it, and a pause or a jump of the clock makes only one timer late.

use std::time::Duration;

use crate::samples::Samples;
use crate::timing::BUSY_TIMER_LATE;

#[derive(Clone, Default)]
pub(crate) struct Lateness {
    timers: Samples<2>,
    level: Duration,
    mean: Duration,
}

impl Lateness {
    pub fn note_timer(&mut self, late_by: Duration) {
        self.timers.add(late_by);
        // A full processor has its lulls, and the waits must outlast them.
        let fading = (self.level / 2).saturating_sub(Duration::from_millis(1));
        self.level = self.timers.usual().saturating_sub(BUSY_TIMER_LATE).max(fading);
        // A timer counts for only a few times the mean, so that one pause adds little.
        let sample = late_by.min(self.mean * 4 + BUSY_TIMER_LATE).min(BUSY_TIMER_LATE * 16);
        let weight = if sample > self.mean { 4 } else { 8 };
        self.mean = (self.mean * (weight - 1) + sample) / weight;
    }

    /// Zero unless the processor is full.
    pub fn level(&self) -> Duration {
        self.level
    }

    /// How much later the timers are on average than a busy machine's, which are a quarter of its worst. A processor that is full only while each
    /// wave passes shows here, and hardly in the level.
    pub fn mean(&self) -> Duration {
        self.mean.saturating_sub(BUSY_TIMER_LATE / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(millis: &[u64]) -> Lateness {
        let mut lateness = Lateness::default();
        millis.iter().for_each(|it| lateness.note_timer(Duration::from_millis(*it)));
        lateness
    }

    #[test]
    fn the_mean_shows_a_processor_that_is_full_half_the_time_and_no_single_pause() {
        let waves = after(&[0, 100].repeat(8));
        assert!(waves.level().is_zero() && waves.mean() > Duration::from_millis(40));
        assert!(after(&[0, 0, 60_000]).mean().is_zero());
    }
}
