//! Keeps a follower's dials out of the way of a change of the roster, which can fill a thin link for minutes.
//!
//! No poll is answered until the change has come, so the follower would go on looking for better voters. Their
//! handshakes would take half of the link, and stall the change until its voter is left as silent.
//! Nothing proves a change before its last byte, so dials only become rarer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{LinkId, Links};
use crate::Time;
use crate::context::doubled;
use crate::guest::pace::WAIT_MAX;
use crate::timing::ANSWER_WAIT_MAX;

/// Each gap between dials is four times the last, up to this.
const GAP_MAX: Duration = Duration::from_secs(60);

/// What has happened since a poll was last answered.
#[derive(Default)]
pub(super) struct News {
    /// When each link last brought a part of a change.
    parts: BTreeMap<LinkId, Time>,
    /// How many dials have met a change, and when the next may.
    dials: u32,
    dial_at: Time,
}

impl News {
    pub fn note_part(&mut self, now: Time, link: LinkId, links: &Links) {
        self.parts.insert(link, now);
        self.parts.retain(|link, _| links.is_open(*link));
    }

    /// Until then a change counts as on its way.
    fn lapses_at(&self, links: &Links) -> Time {
        let last = links.ids().filter_map(|link| self.parts.get(&link)).max();
        last.map_or(Time::ZERO, |at| *at + ANSWER_WAIT_MAX)
    }

    pub fn may_dial_at(&self, links: &Links) -> Time {
        self.dial_at.min(self.lapses_at(links))
    }

    pub fn note_dial(&mut self, now: Time, links: &Links) {
        if now < self.lapses_at(links) {
            self.dial_at = now + doubled(WAIT_MAX, self.dials * 2, GAP_MAX);
            self.dials += 1;
        }
    }
}
