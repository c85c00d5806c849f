//! What this node believes about each peer, and how long a round trip takes.

use std::time::Duration;

use crate::lattice::{Certificate, Height};
use crate::members::Members;
use crate::node::Context;
use crate::{Message, Node, NodeId, Time};

/// Long enough that a liar gains little by lying again; short enough that a repaired site returns.
const SHUN_FOR: Duration = Duration::from_secs(600);
const HEARD_WITHIN: Duration = Duration::from_secs(5);
const PING_EVERY: Duration = Duration::from_millis(200);
/// Enough that liars seldom hold the median.
const PINGED_PEERS: usize = 7;
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Peer {
    /// When it last sent this node a message, or a head passed on its signature.
    heard_at: Option<Time>,
    /// When the lead last said that it had heard from it.
    reported_at: Option<Time>,
    down: bool,
    shunned_until: Time,
}

struct Pinged {
    peer: NodeId,
    /// The number and time of a ping that has had no pong.
    sent: Option<(u64, Time)>,
    round_trip: Option<Duration>,
}

pub(crate) struct Peers {
    peers: Vec<Peer>,
    pinged: Vec<Pinged>,
    pings: u64,
    ping_at: Time,
    /// The median over a few peers. It passes through their event loops, so it grows with load.
    pub round_trip: Duration,
}

impl Peers {
    pub fn new(cx: &Context) -> Self {
        let peers = vec![Peer::default(); cx.roster.slots()];
        Self { peers, pinged: Vec::new(), pings: 0, ping_at: cx.now, round_trip: Duration::ZERO }
    }

    /// Notes a message from `peer`, and says whether to read it.
    pub fn admit(&mut self, peer: NodeId, now: Time) -> bool {
        let state = &mut self.peers[usize::from(peer)];
        (state.heard_at, state.down) = (Some(now), false);
        state.shunned_until <= now
    }

    pub fn set_link(&mut self, peer: NodeId, up: bool) {
        self.peers[usize::from(peer)].down = !up;
    }

    pub fn note_signers(&mut self, signers: &Members, now: Time) {
        for id in signers.iter() {
            if let Some(peer) = self.peers.get_mut(usize::from(id)) {
                (peer.heard_at, peer.down) = (Some(now), false);
            }
        }
    }

    pub fn note_report(&mut self, heard: &Members, now: Time) {
        for (_, peer) in (0..).zip(&mut self.peers).filter(|(id, _)| heard.contains(*id)) {
            peer.reported_at = Some(now);
        }
    }

    pub fn heard(&self, now: Time) -> Members {
        let is_heard = |peer: &Peer| peer.heard_at.is_some_and(|at| now < at + HEARD_WITHIN / 2);
        (0..).zip(&self.peers).filter(|(_, peer)| is_heard(peer)).map(|(id, _)| id).collect()
    }

    /// Whether this node, or by its own account the lead, has lately heard from `peer`.
    pub fn is_heard_of(&self, peer: NodeId, now: Time) -> bool {
        let peer = &self.peers[usize::from(peer)];
        peer.heard_at.max(peer.reported_at).is_some_and(|at| now < at + HEARD_WITHIN / 2)
    }

    pub fn is_shunned(&self, peer: NodeId, now: Time) -> bool {
        self.peers[usize::from(peer)].shunned_until > now
    }

    pub fn is_down(&self, peer: NodeId) -> bool {
        self.peers[usize::from(peer)].down
    }

    pub fn is_usable(&self, peer: NodeId, now: Time) -> bool {
        !self.is_down(peer) && !self.is_shunned(peer, now)
    }
}

impl Node {
    /// Ignores a peer that sent something that no correct member sends.
    pub(crate) fn shun(&mut self, peer: NodeId) {
        if peer != self.cx.me {
            self.peers.peers[usize::from(peer)].shunned_until = self.cx.now + SHUN_FOR;
            self.on_source_link(peer, false);
        }
    }

    /// One of `among` other than this node, at random, and if possible one that seems alive.
    pub(crate) fn pick_peer(&mut self, among: &[NodeId]) -> Option<NodeId> {
        let now = self.cx.now;
        let mut best: Vec<_> = among.iter().copied().filter(|id| *id != self.cx.me).collect();
        let rank = |id: &NodeId| (self.peers.is_usable(*id, now), self.peers.is_heard_of(*id, now));
        let top = best.iter().map(rank).max()?;
        best.retain(|id| rank(id) == top);
        self.cx.pick(&best)
    }

    pub(crate) fn pick_voter(&mut self) -> Option<NodeId> {
        let voters: Vec<_> = self.cx.roster.voters().iter().collect();
        self.pick_peer(&voters)
    }

    pub(crate) fn advance_pings(&mut self) {
        if !self.cx.is_due(self.peers.ping_at) {
            return;
        }
        self.peers.ping_at = self.cx.after(PING_EVERY);
        let now = self.cx.now;
        let is_lost = |(_, at): (u64, Time)| now > at + ROUND_TRIP_MAX;
        self.peers.pinged.retain(|pinged| !pinged.sent.is_some_and(is_lost));
        let starved = self.is_starved();
        // A starved node tries new peers, since those that it knows may all be hiding certificates.
        if starved && self.peers.pinged.len() == PINGED_PEERS && self.cx.below(4) == 0 {
            self.peers.pinged.swap_remove(self.cx.below(PINGED_PEERS));
        }
        if self.peers.pinged.len() < PINGED_PEERS
            && let Some(peer) = self.pick_voter()
            && self.peers.pinged.iter().all(|pinged| pinged.peer != peer)
        {
            self.peers.pinged.insert(0, Pinged { peer, sent: None, round_trip: None });
        }
        let Some(next) = self.peers.pinged.iter().position(|pinged| pinged.sent.is_none()) else {
            return;
        };
        self.peers.pings += 1;
        let number = self.peers.pings;
        let pinged = Pinged { sent: Some((number, now)), ..self.peers.pinged.remove(next) };
        // A node that is being served is often a certificate behind, and needs no second copy.
        let mut above = self.chain.best.height();
        above.round += if starved { 0 } else { 2 };
        self.cx.send(pinged.peer, Message::Ping { number, above });
        self.peers.pinged.push(pinged);
    }

    pub(crate) fn on_ping(&mut self, from: NodeId, number: u64, above: Height) {
        let best = &self.chain.best;
        let certificate = (best.height() > above).then(|| Box::new(best.clone()));
        self.cx.send(from, Message::Pong { number, certificate });
    }

    pub(crate) fn on_pong(&mut self, from: NodeId, number: u64, newer: Option<Box<Certificate>>) {
        let peers = &mut self.peers;
        let Some(pinged) = peers.pinged.iter_mut().find(|pinged| pinged.peer == from) else {
            return;
        };
        let Some((_, sent_at)) = pinged.sent.take_if(|(sent, _)| *sent == number) else { return };
        let sample = self.cx.now.saturating_sub(sent_at).min(ROUND_TRIP_MAX);
        // The first sample includes a handshake, so a fall counts at once and a rise by halves.
        pinged.round_trip =
            Some(pinged.round_trip.map_or(sample, |old| sample.min((old + sample) / 2)));
        let mut samples: Vec<_> =
            peers.pinged.iter().flat_map(|pinged| pinged.round_trip).collect();
        samples.sort_unstable();
        peers.round_trip = samples[(samples.len() - 1) / 2];
        if let Some(certificate) = newer {
            self.learn(from, &certificate);
        }
    }
}
