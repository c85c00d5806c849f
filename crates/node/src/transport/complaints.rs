//! Warnings that others can provoke, so only a few a minute are logged.

use std::time::{Duration, Instant};

#[derive(Default)]
pub struct Complaints {
    since: Option<Instant>,
    count: u64,
}

impl Complaints {
    const LOGGED_MAX: u64 = 10;
    const PERIOD: Duration = Duration::from_secs(60);

    pub fn log(&mut self, now: Instant, complaint: impl FnOnce() -> String) {
        if self.since.is_none_or(|since| now - since > Self::PERIOD) {
            if self.count > Self::LOGGED_MAX {
                tracing::warn!("left out {} warnings about peers", self.count - Self::LOGGED_MAX);
            }
            (self.since, self.count) = (Some(now), 0);
        }
        self.count += 1;
        if self.count <= Self::LOGGED_MAX {
            tracing::warn!("{}", complaint());
        }
    }
}
