//! Timeouts, and the caps that keep memory and descriptors bounded whatever peers do.

use std::cmp::Reverse;
use std::io;
use std::time::{Duration, Instant};

use super::{Connection, Fault, HELD_BYTES_MAX, Stage, Transport};

const UPKEEP_GAP: Duration = Duration::from_millis(500);

/// The kernel's own retries grow too far apart to notice a healed partition soon.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(2200);
const OPENING_TIME_MAX: Duration = Duration::from_secs(10);
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

/// A message that has waited this long, for a connection or behind others on a slow one, is of no
/// more use.
const UNSENT_TIME_MAX: Duration = Duration::from_secs(3);

impl Connection {
    fn overdue(&self, now: Instant) -> Option<Fault> {
        let timed_out = |what| Fault::Io(io::Error::new(io::ErrorKind::TimedOut, what));
        if let Stage::Open(_) = self.stage {
            let active = self.used.max(self.heard.unwrap_or(self.began));
            return (now - active > IDLE_TIME_MAX).then_some(Fault::Parted);
        }
        if !self.stream.writable && now - self.began > CONNECT_TIME_MAX {
            return Some(timed_out("it does not answer"));
        }
        (now - self.began > OPENING_TIME_MAX).then(|| timed_out("the handshake timed out"))
    }
}

impl Transport {
    pub(super) fn keep_up(&mut self) {
        let now = self.now;
        if now < self.upkeep_at {
            return;
        }
        self.upkeep_at = now + UPKEEP_GAP;
        self.listener_is_ready = true;
        let overdue: Vec<_> = (self.connections.iter())
            .filter_map(|(key, connection)| Some((key, connection.overdue(now)?)))
            .collect();
        overdue.into_iter().for_each(|(key, fault)| self.close(key, fault));
        for (key, connection) in &mut self.connections {
            if connection.muted_until.take_if(|until| *until <= now).is_some() {
                connection.line_up(key, &mut self.lines);
            }
        }
        self.stop_awaiting_resets();
        for link in &mut self.links {
            let dropped = link.queue.shed(|_, frame| now - frame.made > UNSENT_TIME_MAX);
            if dropped > 0 {
                self.metrics.dropped.inc_by(dropped);
            }
        }
        self.metrics.connections.set(self.connections.len() as i64);
        self.metrics.queued_bytes.set(self.queued.bytes() as i64);
    }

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
            let queues = self.links.iter_mut().map(|link| &mut link.queue);
            let longest = queues.max_by_key(|queue| queue.bytes());
            let Some(longest) = longest.filter(|queue| !queue.is_empty()) else { return };
            let half = longest.bytes() / 2;
            self.metrics.dropped.inc_by(longest.shed(|queue, _| queue.bytes() > half));
        }
    }
}

/// Warnings that others can provoke, so only a few a minute are logged.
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
