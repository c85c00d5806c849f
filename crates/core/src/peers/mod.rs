//! What this node believes about each peer.
//!
//! Here are who has been heard from, who has been caught lying, and who has strikes. `pings` measures
//! the round trip, `roll` that of a slow quorum, and `laggards` finds the members that are slower
//! than their rows. `proofs` keeps the evidence against equivocators, and `abstainers` knows who
//! cannot vote.

mod abstainers;
mod laggards;
mod pings;
mod proofs;
mod roll;

use std::cmp::Reverse;
use std::time::Duration;

pub(crate) use proofs::PROOFS_PER_NOTICE_MAX;

use self::abstainers::Abstainers;
use self::laggards::Laggards;
use self::pings::Pings;
use self::proofs::Proofs;
use self::roll::Roll;
use crate::members::Members;
use crate::node::Context;
use crate::{Message, Node, NodeId, Time};

/// Long enough that a liar gains little by lying again; short enough that a repaired site returns.
const SHUN_FOR: Duration = Duration::from_secs(600);
/// Long enough to replace a lead that has lied to all. One that the rest still follow after that has
/// to be heard, or this node alone would be cut off.
const SHUN_LEAD_FOR: Duration = Duration::from_secs(1);
const HEARD_WITHIN: Duration = Duration::from_secs(5);
/// One strike is forgiven in this time.
const STRIKE_FOR: Duration = Duration::from_secs(300);
const STRIKES_MAX: u32 = 12;
const LAGGING_STRIKES: u64 = 3;

#[derive(Clone, Default)]
struct Peer {
    /// When it last sent this node a message, or a head passed on its signature.
    heard_at: Option<Time>,
    /// When the lead last said that it had heard from it, unless that was in the last report.
    reported_at: Option<Time>,
    /// Since when its link has been down, with no sign of the peer.
    down_at: Option<Time>,
    shunned_until: Time,
    /// It was last shunned for a bad share while it led. As lead, it loses only its shares.
    is_shunned_for_share: bool,
    /// Until then its accusations are not read, since one was false.
    disbelieved_until: Time,
    /// When its last strike will be forgiven.
    forgiven_at: Time,
}

pub(crate) struct Peers {
    peers: Vec<Peer>,
    /// Those whom the lead last said that it had heard from, and when. It seldom changes.
    report: (Members, Time),
    /// The lead as of the follower's last step. A new one is excused from shunning only from then.
    pub lead: Option<NodeId>,
    pub abstainers: Abstainers,
    pub pings: Pings,
    pub proofs: Proofs,
    pub roll: Roll,
    pub laggards: Laggards,
    /// It passes through the peers' event loops, so it grows with load.
    pub round_trip: Duration,
}

impl Peers {
    pub fn new(cx: &Context) -> Self {
        let peers = vec![Peer::default(); cx.roster.slots()];
        let laggards = Laggards::new(peers.len());
        Self {
            peers,
            report: Default::default(),
            lead: None,
            laggards,
            abstainers: Abstainers::default(),
            pings: Pings::default(),
            proofs: Proofs::default(),
            roll: Roll::default(),
            round_trip: Duration::ZERO,
        }
    }

    /// Notes a message from `peer`, and says whether to read it.
    pub fn admit(&mut self, peer: NodeId, message: &Message, now: Time) -> bool {
        let state = &mut self.peers[usize::from(peer)];
        (state.heard_at, state.down_at) = (Some(now), None);
        match message {
            _ if message.is_read_from_shunned() => true,
            // Even a lead's shares are not worth the search for a bad one.
            Message::Share { .. } => state.shunned_until <= now,
            _ => !self.is_shunned(peer, now),
        }
    }

    pub fn set_link(&mut self, peer: NodeId, up: bool, now: Time) {
        let down_at = &mut self.peers[usize::from(peer)].down_at;
        *down_at = (!up).then(|| down_at.unwrap_or(now));
    }

    pub fn note_signers(&mut self, signers: &Members, now: Time) {
        for id in signers.iter() {
            if let Some(peer) = self.peers.get_mut(usize::from(id)) {
                (peer.heard_at, peer.down_at) = (Some(now), None);
            }
        }
    }

    pub fn note_report(&mut self, heard: &Members, now: Time) {
        let (before, at) = std::mem::replace(&mut self.report, (heard.clone(), now));
        if !before.is_subset(heard) {
            let peers = (0..).zip(&mut self.peers).filter(|(id, _)| before.contains(*id));
            peers.for_each(|(_, peer)| peer.reported_at = Some(at));
        }
    }

    fn reported_at(&self, peer: NodeId) -> Option<Time> {
        let (heard, at) = &self.report;
        if heard.contains(peer) { Some(*at) } else { self.peers[usize::from(peer)].reported_at }
    }

    pub fn heard(&self, now: Time) -> Members {
        let is_heard = |peer: &Peer| peer.heard_at.is_some_and(|at| now < at + HEARD_WITHIN / 2);
        (0..).zip(&self.peers).filter(|(_, peer)| is_heard(peer)).map(|(id, _)| id).collect()
    }

    /// Whether this node, or by its own account the lead, has lately heard from `peer`.
    pub fn is_heard_of(&self, peer: NodeId, now: Time) -> bool {
        let heard_at = self.peers[usize::from(peer)].heard_at;
        heard_at.max(self.reported_at(peer)).is_some_and(|at| now < at + HEARD_WITHIN / 2)
    }

    /// For operators. Once a link has failed, the lead's word counts only if it cannot be older.
    pub fn seems_alive(&self, peer: NodeId, now: Time) -> bool {
        let (down_at, reported_at) =
            (self.peers[usize::from(peer)].down_at, self.reported_at(peer));
        let is_lost = down_at.is_some_and(|at| reported_at < Some(at + HEARD_WITHIN * 3 / 5));
        self.is_heard_of(peer, now) && !is_lost
    }

    pub fn is_shunned(&self, peer: NodeId, now: Time) -> bool {
        let Peer { shunned_until, is_shunned_for_share, .. } = self.peers[usize::from(peer)];
        if self.lead == Some(peer) {
            !is_shunned_for_share && shunned_until > now + (SHUN_FOR - SHUN_LEAD_FOR)
        } else {
            shunned_until > now
        }
    }

    /// A false accusation wastes two checks and says nothing about the peer's votes. To shun f peers
    /// for it would leave a bare quorum, and to shun the lead would stop the waves.
    pub fn disbelieve(&mut self, peer: NodeId, now: Time) {
        self.peers[usize::from(peer)].disbelieved_until = now + SHUN_FOR;
        self.strike(peer, now);
    }

    pub fn is_disbelieved(&self, peer: NodeId, now: Time) -> bool {
        self.peers[usize::from(peer)].disbelieved_until > now
    }

    /// Whether `peer` has lately sent anything false, even if it is still read.
    pub fn is_caught(&self, peer: NodeId, now: Time) -> bool {
        self.peers[usize::from(peer)].shunned_until > now || self.is_disbelieved(peer, now)
    }

    /// Every node is shown the proof, so all take the peer's posts from it at once.
    pub fn is_proven_liar(&self, peer: NodeId) -> bool {
        self.proofs.against(peer).is_some()
    }

    /// `peer` seems to have let this node down. That proves nothing, so it only sends the node to
    /// peers with fewer strikes.
    pub fn strike(&mut self, peer: NodeId, now: Time) {
        let at = &mut self.peers[usize::from(peer)].forgiven_at;
        *at = (now.max(*at) + STRIKE_FOR).min(now + STRIKE_FOR * STRIKES_MAX);
    }

    pub fn strikes(&self, peer: NodeId, now: Time) -> u64 {
        let left = self.peers[usize::from(peer)].forgiven_at.saturating_sub(now);
        left.as_secs().div_ceil(STRIKE_FOR.as_secs())
    }

    /// What speaks against relying on `peer`. Lagging counts for more than a few strikes.
    pub fn demerits(&self, peer: NodeId, now: Time) -> u64 {
        self.strikes(peer, now) + LAGGING_STRIKES * u64::from(self.laggards.contains(peer))
    }

    pub fn is_down(&self, peer: NodeId) -> bool {
        self.peers[usize::from(peer)].down_at.is_some()
    }

    /// Whether to rely on `peer` as a relay, a head or a portal.
    pub fn is_usable(&self, peer: NodeId, now: Time) -> bool {
        !self.is_down(peer) && !self.is_shunned(peer, now) && !self.is_proven_liar(peer)
    }
}

impl Node {
    /// Reads only requests and its own entries from a peer that sent what no correct member sends.
    pub(crate) fn shun(&mut self, peer: NodeId) {
        if peer != self.cx.me {
            let state = &mut self.peers.peers[usize::from(peer)];
            (state.shunned_until, state.is_shunned_for_share) = (self.cx.now + SHUN_FOR, false);
            self.on_source_link(peer, false);
        }
    }

    /// Only its head sees a bad share. That could not replace a lead, and would only cut the row off.
    pub(crate) fn shun_for_share(&mut self, peer: NodeId) {
        if peer == self.lead() && peer != self.cx.me {
            let state = &mut self.peers.peers[usize::from(peer)];
            (state.shunned_until, state.is_shunned_for_share) = (self.cx.now + SHUN_FOR, true);
        } else {
            self.shun(peer);
        }
    }

    /// One of `among` other than this node, at random, and if possible one that seems alive
    /// and quick, and has the fewest strikes.
    pub(crate) fn pick_peer(&mut self, among: &[NodeId]) -> Option<NodeId> {
        let now = self.cx.now;
        let mut best: Vec<_> = among.iter().copied().filter(|id| *id != self.cx.me).collect();
        let peers = &self.peers;
        let rank = |&id: &NodeId| {
            (peers.is_usable(id, now), peers.is_heard_of(id, now), Reverse(peers.demerits(id, now)))
        };
        let top = best.iter().map(rank).max()?;
        best.retain(|id| rank(id) == top);
        self.cx.pick(&best)
    }

    pub(crate) fn pick_voter(&mut self) -> Option<NodeId> {
        let voters: Vec<_> = self.cx.roster.voters().iter().collect();
        self.pick_peer(&voters)
    }
}
