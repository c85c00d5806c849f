//! Keeps memory and descriptors bounded, whatever peers do.

use std::cmp::Reverse;

use super::{Connection, Fault, Transport};

/// Caps all queues together, and all inboxes together. Each sum also has room for two messages of
/// the largest size.
pub const HELD_BYTES_MAX: usize = 32 << 20;

impl Transport {
    /// Makes room for one more unproven connection. The address with the most loses one of
    /// its older ones, a silent one first. So a crowd of strangers displaces itself, not a member.
    pub(super) fn limit_strangers(&mut self) {
        if self.strangers.values().map(Vec::len).sum::<usize>() < self.strangers_max {
            return;
        }
        let age = |keys: &[usize]| keys.first().map(|key| Reverse(self.connections[*key].began));
        let crowd = self.strangers.values().max_by_key(|keys| (keys.len(), age(keys)));
        let has_spoken = |key: &&usize| {
            let connection = &self.connections[**key];
            connection.heard.is_some() || connection.is_in_line
        };
        if let Some(&key) =
            crowd.and_then(|keys| keys[..keys.len().div_ceil(2)].iter().min_by_key(has_spoken))
        {
            self.close(key, Fault::Refused("too many connections are shaking hands".into()));
        }
    }

    fn held_bytes_max(&self) -> usize {
        HELD_BYTES_MAX + 2 * self.directory.frame_bytes_max
    }

    /// Drops the connections that have held the most bytes of a message for the longest.
    pub(super) fn limit_inboxes(&mut self) {
        while self.inbox_bytes > self.held_bytes_max() {
            let cost = |(_, Connection { stream, .. }): &(usize, &Connection)| {
                stream.held_bytes() as u128 * ((self.now - stream.front_since).as_millis() + 1)
            };
            let Some((key, _)) = self.connections.iter().max_by_key(cost) else { return };
            self.close(key, Fault::Refused("its unfinished message holds too much memory".into()));
        }
    }

    /// Halves the longest queues.
    pub(super) fn limit_queues(&mut self) {
        while self.queued.bytes() > self.held_bytes_max() {
            let longest = self.links.queues().max_by_key(|queue| queue.bytes());
            let Some(longest) = longest.filter(|queue| !queue.is_empty()) else { return };
            let half = longest.bytes() / 2;
            self.metrics.dropped.inc_by(longest.shed(|queue, _| queue.bytes() > half));
        }
    }
}
