//! A token bucket.

use std::time::Duration;

/// Allows `burst` things at once, and then one each `gap`. Times are measured from any one instant.
#[derive(Clone, Copy)]
pub struct Budget {
    gap: Duration,
    burst: u32,
    /// When the bucket will be full again.
    full_at: Duration,
}

impl Budget {
    pub const fn new(burst: u32, gap: Duration) -> Self {
        Self { gap, burst, full_at: Duration::ZERO }
    }

    /// When [`Budget::take`] will next succeed.
    pub fn ready_at(&self) -> Duration {
        self.full_at.saturating_sub(self.gap * (self.burst - 1))
    }

    pub fn take(&mut self, now: Duration) -> bool {
        let is_ready = self.ready_at() <= now;
        if is_ready {
            self.full_at = self.full_at.max(now) + self.gap;
        }
        is_ready
    }
}
