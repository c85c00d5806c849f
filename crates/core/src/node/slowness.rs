//! A member whose own link is slow says so. It still owns, votes and scans, but no one waits for it.
//!
//! All must agree on whose turn it is, so they go by its own word and not by what each has measured.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::Base;
use crate::{Message, NodeId, Time};

/// A link is slow if even its quickest round trip takes this long.
const SLOW_FROM: Duration = Duration::from_millis(50);
const SAID_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Slowness {
    /// Until when each member's word holds.
    said_until: BTreeMap<NodeId, Time>,
    say_at: Time,
}

impl Slowness {
    pub fn handle_slow(&mut self, base: &mut Base, from: NodeId) {
        self.said_until.insert(from, base.cx.now + SAID_FOR);
        self.count(base);
    }

    /// Call this when a round begins, so that an idle fleet says nothing.
    pub fn note_round(&mut self, base: &mut Base) {
        let (trips, now) = (base.pace.trips, base.cx.now);
        if trips.least >= SLOW_FROM && now >= self.say_at {
            self.say_at = now + SAID_FOR / 3;
            base.cx.send_all(base.cx.roster.voters().iter().collect(), Message::Slow);
        }
        self.said_until.retain(|_, until| now < *until);
        self.count(base);
    }

    /// If a quorum needs some of them, it is the fleet that is slow.
    fn count(&self, base: &mut Base) {
        let spare = base.cx.roster.voters().len() - base.cx.roster.quorum();
        let slow = self.said_until.keys().copied().filter(|_| self.said_until.len() <= spare);
        base.peers.slow = slow.collect();
    }
}
