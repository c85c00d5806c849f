//! Charges a machine for its work. A node that is working handles nothing else.
//!
//! The costs are those of one core of the machine in `journal/processor.md`. The core's own logic
//! and the clients' HTTP are free.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::crypto::Work;
use stillframe_core::message::Lane;
use stillframe_core::{Chore, NodeId, Time};

use crate::process::Parcel;

const PAIRING: Duration = Duration::from_micros(1100);
const SHARE: Duration = Duration::from_micros(140);
const SIGNATURE: Duration = Duration::from_micros(25);
/// Every shard is hashed, so this pays for coding too.
const HASHED_BYTE_NANOS: u64 = 1;
/// Each of these is paid at both ends.
const HANDSHAKE: Duration = Duration::from_micros(400);
const MESSAGE: Duration = Duration::from_micros(8);
const MESSAGE_BYTE_NANOS: u64 = 1;

/// What a machine has done since this was last reset.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub driver: Duration,
    pub spare: Duration,
    pub pairings: u64,
    pub handshakes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Processor {
    /// Multiplies every cost. At zero, work is free and connections are always open.
    factor: f64,
    /// When the driver's thread, and the spare one, will have done all that they were given.
    driver_free: Time,
    spare_free: Time,
    /// For messages that wait for the next turn.
    owed: Duration,
    /// When each connection opens. One a lane serves both ways.
    connections: BTreeMap<(NodeId, Lane), Time>,
    pub usage: Usage,
}

impl Processor {
    pub fn new(factor: f64) -> Self {
        Self { factor, ..Self::default() }
    }

    pub fn is_charged(&self) -> bool {
        self.factor > 0.0
    }

    /// When the work given so far is done, and so when its outputs appear.
    pub fn free_at(&self, now: Time) -> Time {
        self.driver_free.max(now)
    }

    fn spend(&mut self, now: Time, cost: Duration) {
        let takes = cost.mul_f64(self.factor);
        self.driver_free = self.free_at(now) + takes;
        self.usage.driver += takes;
    }

    fn cost(&mut self, work: Work) -> Duration {
        self.usage.pairings += work.pairings;
        PAIRING * work.pairings as u32
            + SHARE * work.shares as u32
            + SIGNATURE * work.signatures as u32
            + Duration::from_nanos(HASHED_BYTE_NANOS * work.hashed_bytes)
    }

    /// The cost of one end of a message, and when its connection is open.
    fn connect(&mut self, peer: NodeId, parcel: &Parcel, opens_at: Time) -> (Duration, Time) {
        let mut cost = MESSAGE + Duration::from_nanos(MESSAGE_BYTE_NANOS * parcel.bytes as u64);
        let opens_at = *self.connections.entry((peer, parcel.lane)).or_insert_with(|| {
            self.usage.handshakes += 1;
            cost += HANDSHAKE;
            opens_at
        });
        (cost, opens_at)
    }

    /// Returns when its connection is open. TCP and TLS take a round trip each.
    pub fn send(&mut self, now: Time, to: NodeId, parcel: &Parcel, round_trip: Duration) -> Time {
        if !self.is_charged() {
            return now;
        }
        let (cost, opens_at) = self.connect(to, parcel, self.free_at(now) + 2 * round_trip);
        self.spend(now, cost);
        opens_at
    }

    pub fn receive(&mut self, now: Time, parcel: &Parcel) {
        if self.is_charged() {
            let (cost, _) = self.connect(parcel.from, parcel, now);
            self.owed += cost;
        }
    }

    pub fn end_turn(&mut self, now: Time, work: Work) {
        let cost = self.cost(work) + std::mem::take(&mut self.owed);
        self.spend(now, cost);
    }

    /// When a new chore is done. Its cost is unknown until it has run, so it counts as a pairing.
    pub fn plan_chore(&mut self, now: Time) -> Time {
        self.spare_free = self.spare_free.max(self.free_at(now)) + PAIRING.mul_f64(self.factor);
        self.spare_free
    }

    /// A chore that takes longer than was planned holds up those after it.
    pub fn run_chore(&mut self, chore: Chore) {
        let takes = self.cost(Work::of(|| chore.run())).mul_f64(self.factor);
        self.spare_free = (self.spare_free + takes).saturating_sub(PAIRING.mul_f64(self.factor));
        self.usage.spare += takes;
    }
}

#[cfg(test)]
mod tests {
    use stillframe_core::Message;

    use super::*;
    use crate::ms;

    fn parcel(from: NodeId) -> Parcel {
        let message = Message::Crowded;
        Parcel { from, kind: String::new(), lane: message.lane(), bytes: 0, message }
    }

    #[test]
    fn work_queues_up_and_only_a_first_message_shakes_hands() {
        let mut processor = Processor::new(2.0);
        processor.receive(ms(5), &parcel(1));
        processor.end_turn(ms(5), Work { pairings: 3, ..Work::default() });
        let turn_ends = ms(5) + 2 * (HANDSHAKE + MESSAGE + 3 * PAIRING);
        assert_eq!(processor.free_at(ms(5)), turn_ends);

        assert_eq!(processor.send(ms(5), 1, &parcel(0), ms(20)), ms(5));
        assert_eq!(processor.send(ms(5), 2, &parcel(0), ms(20)), turn_ends + 2 * MESSAGE + ms(40));
        assert_eq!(processor.free_at(ms(5)), turn_ends + 2 * (2 * MESSAGE + HANDSHAKE));
        assert_eq!((processor.usage.pairings, processor.usage.handshakes), (3, 2));
    }
}
