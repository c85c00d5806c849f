//! A member whose link is much slower than most leaves the lead to another.
//!
//! Every step of a wave goes through the lead, so its link sets the pace of all. It stands aside by
//! falling silent, and voters then turn to its successors as they would if it had died.

use std::time::Duration;

use super::succession::PASSED_OVER_STEPS;
use crate::timing::doubled;
use crate::{Node, Time};

/// Longer than a busy moment makes a link seem slow.
const SLOW_FOR: Duration = Duration::from_millis(500);
/// If no successor has taken over by then, a slow lead is better than none.
const ASIDE_FOR: Duration = Duration::from_secs(3);
const AGAIN_AFTER: Duration = Duration::from_secs(15);
const AGAIN_AFTER_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Aside {
    slow_since: Option<Time>,
    until: Time,
    times: u32,
    again_at: Time,
}

impl Node {
    pub(super) fn advance_aside(&mut self) {
        let (now, is_lead) = (self.cx.now, self.lead() == self.cx.me);
        let aside = &mut self.follower.aside;
        aside.slow_since = self.peers.pings.is_link_slow().then(|| aside.slow_since.unwrap_or(now));
        let is_slow = aside.slow_since.is_some_and(|since| now >= since + SLOW_FOR);
        if is_lead && is_slow && now >= aside.again_at {
            aside.until = self.cx.after(ASIDE_FOR);
            aside.again_at = now + doubled(AGAIN_AFTER, aside.times, AGAIN_AFTER_MAX);
            aside.times += 1;
        }
    }

    pub(super) fn is_standing_aside(&self) -> bool {
        self.lead() == self.cx.me && self.cx.now < self.follower.aside.until
    }

    /// Whether this node passes up its turn to stand, after `steps` of impatience.
    pub(super) fn declines_to_stand(&self, steps: u64) -> bool {
        steps <= PASSED_OVER_STEPS && self.peers.pings.is_link_slow()
    }
}
