//! How long a round trip takes. Every timeout follows it, so liars must not be able to stretch it.

use std::time::Duration;

use rand_chacha::rand_core::Rng;

use crate::lattice::{Certificate, Height};
use crate::{Message, Node, NodeId, Time};

const PING_EVERY: Duration = Duration::from_millis(200);
/// The estimate is the lower quartile over this many peers. With a third of all members lying, they
/// hold it at about one node in 600.
const PINGED_PEERS: usize = 13;
/// As many more are in this node's own row. The quickest of them counts, unless most are far.
const PINGED_IN_ROW: usize = 3;
const NEAR_MAX: Duration = Duration::from_millis(25);
pub(super) const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);

/// A wave's hashing and pairings keep a healthy node from its timers for about this long.
const STALL_USUAL: Duration = Duration::from_millis(8);
/// A stall is recent for so many spans between pings.
const RECENT_SPANS: usize = 6;
/// A link is slow if its round trips are half as long again as other members', and this much more.
pub(super) const SLOW_MARGIN: Duration = Duration::from_millis(30);
/// That takes the word of this many peers, or of all in a smaller cluster.
const WITNESSES_MIN: usize = 7;

struct Pinged {
    peer: NodeId,
    is_in_row: bool,
    /// The number and time of a ping that has had no pong.
    sent: Option<(u64, Time)>,
    round_trip: Option<Duration>,
    /// The last round trip that had no handshake in it, and what the peer says is usual for it.
    compared: Option<(Duration, Duration)>,
}

#[derive(Default)]
pub(crate) struct Pings {
    pinged: Vec<Pinged>,
    ping_at: Time,
    /// The round trips across the fleet and within the row.
    pub(super) far: Duration,
    pub near: Duration,
    /// The median round trip across the fleet, for peers to compare theirs with.
    usual: Duration,
    is_slower_than_most: bool,
    /// The most by which this node was woken late, in each of the last few spans between pings.
    stalls: [Duration; 24],
    stall: Duration,
}

impl Pings {
    /// How long this node's turns are being kept waiting, by its own work or by its machine. The
    /// two longest stalls are left out, so that a pause changes nothing.
    pub fn stall(&self) -> Duration {
        self.stall
    }

    /// The same, unless the last second has had no stall as long.
    pub fn recent_stall(&self) -> Duration {
        let longest = self.stalls[..RECENT_SPANS].iter().copied().max().unwrap_or_default();
        self.stall.min(longest.saturating_sub(STALL_USUAL))
    }

    /// Whether this node is short of processor.
    pub fn is_strained(&self) -> bool {
        !self.stall.is_zero()
    }

    /// Whether even this node's row is far away, as over a cellular link.
    pub fn is_row_far(&self) -> bool {
        self.near > NEAR_MAX && !self.is_strained()
    }

    /// Whether this node's link is much slower than most members'. Where all are slow, none is.
    pub fn is_link_slow(&self) -> bool {
        self.is_slower_than_most && !self.is_strained()
    }

    /// Whether every hop is slow, and not only this node's.
    pub fn is_fleet_far(&self) -> bool {
        self.is_row_far() && !self.is_slower_than_most
    }

    /// Sets this node's quicker round trips against its peers' medians, so that a fleet whose regions
    /// are unevenly far apart finds no one slow.
    fn compare_with_peers(&mut self) {
        let far = || self.pinged.iter().filter(|pinged| !pinged.is_in_row);
        let (own, usual): (Vec<_>, Vec<_>) = far().flat_map(|pinged| pinged.compared).unzip();
        let is_known = own.len() >= WITNESSES_MIN.min(far().count());
        let both = quartile(own, 1).zip(quartile(usual, 2));
        self.is_slower_than_most = is_known && both.is_some_and(|(own, usual)| is_slow(own, usual));
    }

    /// From a proposer through a head to a voter, and back.
    fn round_trip(&self) -> Duration {
        self.far + self.near + self.stall
    }

    fn end_span(&mut self) {
        let mut stalls = self.stalls;
        stalls.sort_unstable();
        self.stall = stalls[stalls.len() - 3].saturating_sub(STALL_USUAL).min(ROUND_TRIP_MAX / 4);
        self.stalls.rotate_right(1);
        self.stalls[0] = Duration::ZERO;
    }

    pub fn note_late(&mut self, by: Duration) {
        self.stalls[0] = self.stalls[0].max(by);
    }
}

fn quartile(mut samples: Vec<Duration>, quarters: usize) -> Option<Duration> {
    samples.sort_unstable();
    samples.get(samples.len() * quarters / 4).copied()
}

fn is_slow(round_trip: Duration, usual: Duration) -> bool {
    round_trip > usual * 3 / 2 + SLOW_MARGIN
}

impl Node {
    pub(crate) fn advance_pings(&mut self) {
        self.peers.laggards.note(&self.cx.grid, &self.chain.best);
        if !self.cx.is_due(self.peers.pings.ping_at) {
            return;
        }
        self.peers.pings.ping_at = self.cx.after(PING_EVERY);
        // Pings slip past busy peers' work far more often than calls do. A node that is short of
        // processor takes its peers to be so too, or the work of going around them sinks them all.
        let pings = &mut self.peers.pings;
        pings.end_span();
        self.peers.round_trip = pings.round_trip();
        self.drop_pinged();
        self.add_pinged();
        self.ping_next();
        self.advance_roll();
    }

    /// Makes room for other peers, in place of those that may give a false picture.
    fn drop_pinged(&mut self) {
        let now = self.cx.now;
        // Those that it knows may all be hiding certificates, or answering late.
        let is_in_doubt =
            self.may_lack_news() || self.peers.round_trip > self.cx.tuning.patience_min;
        let pinged = &mut self.peers.pings.pinged;
        pinged.retain(|pinged| pinged.sent.is_none_or(|(_, at)| now <= at + ROUND_TRIP_MAX));
        // A few slow neighbours would otherwise pass for a slow link of this node's own.
        let laggards = &self.peers.laggards;
        let could_stand_in = |id: &NodeId| {
            !laggards.contains(*id) && *id != self.cx.me && pinged.iter().all(|it| it.peer != *id)
        };
        if self.cx.grid.row_members(self.cx.row()).iter().any(could_stand_in) {
            pinged.retain(|pinged| !(pinged.is_in_row && laggards.contains(pinged.peer)));
        }
        if is_in_doubt && pinged.len() >= PINGED_PEERS && self.cx.below(4) == 0 {
            pinged.swap_remove(self.cx.below(PINGED_PEERS));
        }
    }

    /// Adds one peer, if there are too few in the row or beyond it.
    fn add_pinged(&mut self) {
        let pinged = &self.peers.pings.pinged;
        let in_row = pinged.iter().filter(|pinged| pinged.is_in_row).count();
        let beyond = pinged.len() - in_row;
        let near = (in_row < PINGED_IN_ROW.min(beyond)).then(|| self.pick_unpinged(true)).flatten();
        let far =
            (beyond < PINGED_PEERS && near.is_none()).then(|| self.pick_unpinged(false)).flatten();
        if let Some(peer) = near.or(far) {
            let is_in_row = near.is_some();
            let new = Pinged { peer, is_in_row, sent: None, round_trip: None, compared: None };
            self.peers.pings.pinged.insert(0, new);
        }
    }

    fn ping_next(&mut self) {
        // A node that is being served is often a certificate behind, and needs no second copy.
        let mut above = self.chain.best.height();
        above.round += if self.may_lack_news() { 0 } else { 2 };
        let pinged = &mut self.peers.pings.pinged;
        let Some(next) = pinged.iter().position(|pinged| pinged.sent.is_none()) else { return };
        // Random, so that no pong can be sent ahead of its ping.
        let number = self.cx.rng.next_u64();
        let next = Pinged { sent: Some((number, self.cx.now)), ..pinged.remove(next) };
        self.cx.send(next.peer, Message::Ping { number, above });
        pinged.push(next);
    }

    /// A peer in the row, or else in another region, unless this node's own can make a quorum.
    fn pick_unpinged(&mut self, is_in_row: bool) -> Option<NodeId> {
        let (roster, pinged) = (&self.cx.roster, &self.peers.pings.pinged);
        let (near, mut among): (Vec<_>, Vec<_>) =
            roster.voters().iter().partition(|id| self.cx.grid.share_region(*id, self.cx.me));
        if is_in_row {
            among = self.cx.grid.row_members(self.cx.row()).to_vec();
        } else if near.len() >= roster.quorum() {
            among = near;
        }
        among.retain(|id| pinged.iter().all(|pinged| pinged.peer != *id));
        self.pick_peer(&among)
    }

    pub(crate) fn on_ping(&mut self, from: NodeId, number: u64, above: Height) {
        let best = &self.chain.best;
        let certificate = (best.height() > above).then(|| Box::new(best.clone()));
        let usual_micros = self.peers.pings.usual.as_micros() as u32;
        self.cx.send(from, Message::Pong { number, certificate, usual_micros });
    }

    pub(crate) fn on_pong(
        &mut self,
        from: NodeId,
        number: u64,
        newer: Option<Box<Certificate>>,
        usual_micros: u32,
    ) {
        if let Some(certificate) = newer {
            self.learn(from, &certificate);
        }
        self.note_roll_answer(from, number);
        let pings = &mut self.peers.pings;
        let Some(pinged) = pings.pinged.iter_mut().find(|pinged| pinged.peer == from) else {
            return;
        };
        let Some((_, sent_at)) = pinged.sent.take_if(|(sent, _)| *sent == number) else { return };
        let sample = self.cx.now.saturating_sub(sent_at).min(ROUND_TRIP_MAX);
        let usual = Duration::from_micros(usual_micros.into());
        pinged.compared = pinged.round_trip.and((!usual.is_zero()).then_some((sample, usual)));
        let has_risen = pinged.round_trip.is_some_and(|old| sample > old * 2 + PING_EVERY / 20);
        let seems_slow = pinged.compared.is_some() && is_slow(sample, usual);
        // A real rise shows at every peer, so the next is asked at once.
        if has_risen || (seems_slow && !pings.is_slower_than_most) {
            pings.ping_at = self.cx.now;
        }
        // The first sample includes a handshake, so a fall counts at once and a rise by halves.
        pinged.round_trip =
            Some(pinged.round_trip.map_or(sample, |old| sample.min((old + sample) / 2)));
        let samples = |is_in_row| {
            pings
                .pinged
                .iter()
                .filter(move |pinged| pinged.is_in_row == is_in_row)
                .flat_map(|pinged| pinged.round_trip)
        };
        let (far, near): (Vec<_>, Vec<_>) = (samples(false).collect(), samples(true).collect());
        pings.usual = quartile(far.clone(), 2).unwrap_or(pings.usual);
        pings.far = quartile(far, 1).unwrap_or(pings.far);
        pings.compare_with_peers();
        let [quickest, median] =
            [0, 2].map(|at| quartile(near.clone(), at).unwrap_or_default().min(pings.far));
        // One neighbour on the same machine does not make a row near.
        pings.near = if median > NEAR_MAX * 2 && !pings.is_strained() { median } else { quickest };
        self.peers.round_trip = pings.round_trip();
    }
}
