//! Decides when each message arrives, if it does.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::{NodeId, Time};

/// A link drops what would have to queue for longer than this.
const BACKLOG_MAX: Duration = Duration::from_secs(5);
const RESEND_TIMEOUT: Duration = Duration::from_millis(200);
const PACKET_BYTES: usize = 1460;
/// What one datagram carries of a message, and how many a message may take, as in `stillframe-node`.
const PART_BYTES: usize = 1166;
const PARTS_MAX: usize = 15;

/// Whether such a message travels as datagrams. Any other goes by TCP.
pub(crate) fn is_datagram(lane: Lane, bytes: usize) -> bool {
    lane != Lane::Bulk && bytes <= PART_BYTES * PARTS_MAX
}

pub(crate) fn packets(lane: Lane, bytes: usize) -> usize {
    bytes.div_ceil(if is_datagram(lane, bytes) { PART_BYTES } else { PACKET_BYTES })
}

/// The network when nothing is wrong with it.
#[derive(Clone, Debug)]
pub struct Geography {
    pub regions: usize,
    pub round_trip_near: Duration,
    pub round_trip_far: Duration,
}

impl Default for Geography {
    fn default() -> Self {
        let (round_trip_near, round_trip_far) =
            (Duration::from_micros(500), Duration::from_millis(20));
        Self { regions: 1, round_trip_near, round_trip_far }
    }
}

/// What may befall any one message. Each figure but the delays is a probability.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub loss: f64,
    pub duplication: f64,
    /// Every message waits up to this much longer, which reorders them.
    pub jitter: Duration,
    pub straggling: f64,
    /// The longest wait of a straggler or a duplicate.
    pub straggle_max: Duration,
    /// Of each packet. In TCP a loss holds up the message and those behind it. A message that
    /// travels as datagrams is lost with any of them.
    pub packet_loss: f64,
}

/// Stops messages from one set of members to another, one way.
#[derive(Clone, Debug)]
pub struct Cut {
    pub from: Members,
    pub to: Members,
    /// Whether they arrive when the cut is mended, or never.
    pub holds: bool,
}

/// One direction of a machine's link. Control messages overtake the bulk that is still in sockets.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pipe {
    pub bits_per_second: Option<u64>,
    /// This much of the bulk may have left its sockets for the link's own queue.
    pub queue: Duration,
    control_free: Time,
    bulk_free: Time,
}

impl Pipe {
    /// Bulk waits in its senders' sockets, and so no longer takes up the link once those are reset.
    pub(crate) fn discard_bulk(&mut self, now: Time) {
        self.bulk_free = self.bulk_free.min(self.control_free.max(now) + self.queue);
    }

    /// When the last of `bytes` has passed, unless the queue is full.
    pub(crate) fn pass(&mut self, now: Time, lane: Lane, bytes: usize) -> Option<Time> {
        let Some(rate) = self.bits_per_second else { return Some(now) };
        let takes = Duration::from_secs_f64(bytes as f64 * 8.0 / rate as f64);
        let free = if lane == Lane::Bulk { self.bulk_free } else { self.control_free };
        if free > now + BACKLOG_MAX {
            return None;
        }
        let queue_free = self.bulk_free.clamp(now, now + self.queue);
        self.bulk_free = self.bulk_free.max(now) + takes;
        if lane == Lane::Bulk {
            return Some(self.bulk_free);
        }
        self.control_free = self.control_free.max(queue_free) + takes;
        Some(self.control_free)
    }
}

#[derive(Debug)]
pub struct Network {
    pub geography: Geography,
    pub noise: Noise,
    pub cuts: Vec<Cut>,
    /// No cut applies between two of these, and no message between them is lost.
    pub healed: Members,
    /// Added to all that a member sends or receives.
    pub lag: Vec<Duration>,
    /// Added to the noise's, for all that a member sends or receives.
    pub packet_loss: Vec<f64>,
    /// Added to only what a member sends: a delay, and a loss of packets.
    pub uplink: Vec<(Duration, f64)>,
    /// So many members, in the order of their ids, share each of those uplinks, and reach each other without it.
    pub members_an_uplink: usize,
    /// When each lossy connection's last message left, and when it arrives.
    last: BTreeMap<(NodeId, NodeId, Lane), (Time, Time)>,
    rng: Rng,
}

impl Network {
    pub(crate) fn new(members: usize, geography: Geography, rng: Rng) -> Self {
        Self {
            geography,
            noise: Noise::default(),
            cuts: Vec::new(),
            healed: Members::default(),
            lag: vec![Duration::ZERO; members],
            packet_loss: vec![0.0; members],
            uplink: vec![(Duration::ZERO, 0.0); members],
            members_an_uplink: 1,
            last: BTreeMap::new(),
            rng,
        }
    }

    fn is_healed(&self, from: NodeId, to: NodeId) -> bool {
        self.healed.contains(from) && self.healed.contains(to)
    }

    pub(crate) fn cut_between(&self, from: NodeId, to: NodeId) -> Option<&Cut> {
        let cut = self.cuts.iter().find(|cut| cut.from.contains(from) && cut.to.contains(to));
        cut.filter(|_| !self.is_healed(from, to))
    }

    pub(crate) fn one_way(&self, from: NodeId, to: NodeId) -> Duration {
        let (from, to) = (from as usize, to as usize);
        let Geography { regions, round_trip_near, round_trip_far } = self.geography;
        let region = |id| id * regions / self.lag.len();
        let round_trip = if region(from) == region(to) { round_trip_near } else { round_trip_far };
        round_trip / 2 + self.lag[from] + self.lag[to] + self.uplink_between(from, to).0
    }

    fn uplink_between(&self, from: usize, to: usize) -> (Duration, f64) {
        let is_inside = from / self.members_an_uplink == to / self.members_an_uplink;
        if is_inside { Default::default() } else { self.uplink[from] }
    }

    pub(crate) fn round_trip(&self, a: NodeId, b: NodeId) -> Duration {
        self.one_way(a, b) + self.one_way(b, a)
    }

    /// When the message and its duplicate arrive, given when it left.
    pub(crate) fn arrivals(
        &mut self,
        left: Time,
        connection @ (from, to, lane): (NodeId, NodeId, Lane),
        bytes: usize,
    ) -> [Option<Time>; 2] {
        let (noise, one_way) = (self.noise, self.one_way(from, to));
        if self.rng.f64() < noise.loss && !self.is_healed(from, to) {
            return [None, None];
        }
        let mut at = left + one_way + noise.jitter.mul_f64(self.rng.f64());
        let own_loss = |id: NodeId| self.packet_loss[id as usize];
        let packet_loss = noise.packet_loss
            + own_loss(from)
            + own_loss(to)
            + self.uplink_between(from as usize, to as usize).1;
        if packet_loss > 0.0 && is_datagram(lane, bytes) {
            if self.rng.f64() > (1.0 - packet_loss).powi(packets(lane, bytes) as i32) {
                return [None, None];
            }
        } else if packet_loss > 0.0 {
            let (last_left, last_at) = self.last.get(&connection).copied().unwrap_or_default();
            let gap = left.saturating_sub(last_left);
            let wait = self.resend_wait(packet_loss, bytes, self.round_trip(from, to), gap);
            at = last_at.max(at + wait);
            self.last.insert(connection, (left, at));
        }
        let mut late = |chance| {
            (self.rng.f64() < chance)
                .then(|| at + noise.straggle_max.mul_f64(self.rng.f64().powi(2)))
        };
        [late(noise.straggling).or(Some(at)), late(noise.duplication)]
    }

    /// TCP notices a loss a round trip after the next packet leaves, or else by timeout. The next
    /// message is taken to follow after the same `gap` as this one did.
    fn resend_wait(
        &mut self,
        loss: f64,
        bytes: usize,
        round_trip: Duration,
        gap: Duration,
    ) -> Duration {
        let arrives = 1.0 - loss;
        if self.rng.f64() > arrives {
            round_trip + gap.min(RESEND_TIMEOUT)
        } else if self.rng.f64() > arrives.powf((bytes / PACKET_BYTES) as f64) {
            round_trip
        } else {
            Duration::ZERO
        }
    }
}
