//! Knows how much of a node's bulk has yet to arrive, and tells the core whether its link has room.
//!
//! It does no I/O. Whatever carries the bulk, be it TCP or the simulator, says what it has written
//! and what is still unacknowledged. The peer's kernel acknowledges, so a pause at either end does
//! not pass for a queue, and no message is spent on measuring.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::samples::LAPSE_AFTER;
use crate::{NodeId, Time};

/// A kernel that puts off its acknowledgment, on a busy machine, can take this long.
const SLACK: Duration = Duration::from_millis(80);

const CLEARED_FROM_SPEED_UP: f64 = 3.0;

/// What the core is told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// How long the bulk for at least half of its recipients has queued so far. Zero if there is room.
    pub delay: Duration,
    /// Since bulk last queued, some has passed several times as fast as it did then.
    pub has_cleared: bool,
}

/// The state of the connection to one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// Of the bytes written.
    pub unacknowledged: usize,
    /// With no queue.
    pub round_trip: Duration,
    /// The peer is not reading, so it is not the link that holds the bytes up.
    pub is_refused: bool,
}

struct Write {
    at: Time,
    /// How long its oldest message had waited for the connection to take it.
    waited: Duration,
    bytes: usize,
}

/// The bulk for one peer that is not known to have arrived.
#[derive(Default)]
struct Flight {
    /// The oldest is first.
    writes: VecDeque<Write>,
    bytes: usize,
    last: Reading,
    used_at: Time,
}

impl Flight {
    /// When its oldest bytes are acknowledged, if they meet no queue.
    fn due_at(&self) -> Option<Time> {
        self.writes.front().map(|write| write.at + self.last.round_trip * 5 / 4 + SLACK)
    }

    fn delay(&self, now: Time) -> Option<Duration> {
        let overdue = now.checked_sub(self.due_at()?).filter(|_| !self.last.is_refused)?;
        Some(overdue + self.writes.front()?.waited)
    }

    /// Returns the bytes that have newly been acknowledged.
    fn take(&mut self, reading: Reading) -> usize {
        let before = self.bytes;
        self.last = reading;
        while let Some(write) =
            self.writes.pop_front_if(|write| self.bytes - write.bytes >= reading.unacknowledged)
        {
            self.bytes -= write.bytes;
        }
        before - self.bytes
    }
}

#[derive(Default)]
pub struct Link {
    /// For each peer that has lately been sent bulk.
    flights: BTreeMap<NodeId, Flight>,
    look_at: Option<Time>,
    told: Room,
    /// What was acknowledged while bulk last queued, and how long it queued.
    queued: (usize, Duration),
    looked_at: Time,
}

impl Link {
    /// `bytes` have gone into the connection to `peer`. The oldest of their messages had `waited`.
    pub fn note_written(&mut self, now: Time, peer: NodeId, bytes: usize, waited: Duration) {
        let flight = self.flights.entry(peer).or_default();
        flight.writes.push_back(Write { at: now, waited, bytes });
        (flight.bytes, flight.used_at) = (flight.bytes + bytes, now);
        self.look_at = self.look_at.or(flight.due_at());
    }

    /// When to call [`Link::look`].
    pub fn deadline(&self) -> Option<Time> {
        self.look_at
    }

    /// Reads the connections whose bytes should have arrived. Returns what to tell the core, if anything.
    pub fn look(&mut self, now: Time, mut read: impl FnMut(NodeId) -> Reading) -> Option<Room> {
        self.look_at.filter(|at| *at <= now)?;
        let (mut delays, mut passed, mut since) = (Vec::new(), 0, now);
        self.flights.retain(|peer, flight| {
            if flight.due_at().is_some_and(|at| at <= now) {
                since = flight.writes.front().map_or(since, |write| since.min(write.at));
                passed += flight.take(read(*peer));
            }
            delays.push(flight.delay(now).unwrap_or_default());
            !flight.writes.is_empty() || now < flight.used_at + LAPSE_AFTER
        });
        let due_at = self.flights.values().filter_map(Flight::due_at).min();
        self.look_at = due_at.map(|at| at.max(now + SLACK * 3 / 4));
        // Fewer than half may be on slow links of their own, or lying.
        delays.sort_unstable();
        let mut room = self.told;
        room.delay = delays.get(delays.len() / 2).copied().unwrap_or_default();
        let (span, (bytes, took)) =
            (now - std::mem::replace(&mut self.looked_at, now), self.queued);
        if !self.told.delay.is_zero() {
            self.queued = (bytes + passed, took + span);
        } else if !room.delay.is_zero() {
            (self.queued, room.has_cleared) = ((passed, now - since), false);
        } else {
            let would_pass = bytes as f64 * (now - since).div_duration_f64(took);
            room.has_cleared |= passed as f64 > would_pass * CLEARED_FROM_SPEED_UP;
        }
        (std::mem::replace(&mut self.told, room) != room).then_some(room)
    }
}
