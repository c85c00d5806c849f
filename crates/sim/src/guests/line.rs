//! One direction of a site's line, which all its connections with guests share.

use std::time::Duration;

use fastrand::Rng;
use stillframe_core::Time;

const PACKET_BYTES: usize = 1400;

#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    /// With none, it carries anything at once.
    pub mbit: Option<f64>,
    /// The share of packets that TCP has to send again.
    pub loss: f64,
    /// All that it has carried, in messages and in bytes.
    pub carried: (usize, usize),
    free_at: Time,
}

impl Line {
    pub fn new(mbit: f64, loss: f64) -> Self {
        Self { mbit: Some(mbit), loss, ..Self::default() }
    }

    /// When a message that reaches the line `at` has left it. All wait in one queue, as in a router.
    pub(super) fn carry(&mut self, at: Time, bytes: usize) -> Time {
        self.carried = (self.carried.0 + 1, self.carried.1 + bytes);
        let Some(mbit) = self.mbit else { return at };
        // Headers add about a twentieth.
        self.free_at = self.free_at.max(at) + Duration::from_secs_f64(bytes as f64 * 8.4e-6 / mbit);
        self.free_at
    }

    /// The same for the sender's own line, whose connections take turns: a packet does not wait for views.
    pub(super) fn send(&mut self, at: Time, bytes: usize) -> Time {
        let left_at = self.carry(at, bytes);
        if bytes <= PACKET_BYTES { at } else { left_at }
    }

    /// What a loss adds to a message's way. A lone packet is missed only after a second round trip.
    pub(super) fn repair(&self, rng: &mut Rng, bytes: usize, round_trip: Duration) -> Duration {
        let packets = bytes.div_ceil(PACKET_BYTES) as i32;
        let is_lost = self.loss > 0.0 && rng.f64() > (1.0 - self.loss).powi(packets);
        round_trip * u32::from(is_lost) * if packets == 1 { 2 } else { 1 }
    }
}
