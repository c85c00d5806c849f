//! A token bucket for things that all cost the same.

use std::time::Duration;

/// Allows `burst` things at once, and then one each `gap`. Times are measured from any one instant.
#[derive(Clone, Copy)]
pub struct Budget {
    gap: Duration,
    burst: u32,
    spent: stillframe_core::Budget,
}

impl Budget {
    pub const fn new(burst: u32, gap: Duration) -> Self {
        Self { gap, burst, spent: stillframe_core::Budget::FULL }
    }

    /// When [`Budget::take`] will next succeed.
    pub fn ready_at(&self) -> Duration {
        self.spent.ready_at(self.gap * (self.burst - 1))
    }

    pub fn take(&mut self, now: Duration) -> bool {
        self.spent.try_spend(now, self.gap, self.gap * (self.burst - 1))
    }
}
