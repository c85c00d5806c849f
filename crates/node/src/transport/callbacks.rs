//! Dials peers at their request, and tells the router what it needs to know of dialling.

use std::net::IpAddr;
use std::time::Duration;

use stillframe_core::NodeId;
use stillframe_core::message::Lane;

use super::connect::CROSSING;
use super::link::LinkId;
use super::{Fault, Transport};

/// The kernel answers a dial however busy its process is.
const CONNECTS_WITHIN: Duration = Duration::from_millis(400);

pub enum Dial {
    /// The peer has dialled this node.
    From(NodeId),
    /// This node has begun to dial the peer. `is_barred`: that has failed, though the peer is up.
    To { peer: NodeId, lane: Lane, is_barred: bool },
    /// The network has broken a connection that was open, as it does all when this node moves.
    Broken,
}

impl Transport {
    /// An older connection is replaced, since the peer would not ask if it had it.
    pub fn call_back(&mut self, peer: NodeId, lane: Lane) {
        let id = LinkId { peer, lane };
        if let Some(key) = self.links[id].dialled {
            if self.now - self.connections[key].began < CROSSING {
                return;
            }
            self.note_given_up(key);
            self.close(key, Fault::Parted);
        }
        self.links[id].is_called = true;
        self.links.make_due(id);
    }

    /// Closes the connections with `peer` that have an end at `left`, an address that datagrams no longer use.
    /// Nothing else would show them dead for seconds. If it was this node's, it dials again, since the peer cannot.
    pub fn note_moved(&mut self, peer: NodeId, left: IpAddr) {
        for id in LinkId::both(peer) {
            for key in self.links[id].connections() {
                let connection = &self.connections[key];
                let local = connection.stream.socket.local_addr();
                let was_own = local.is_ok_and(|it| it.ip().to_canonical() == left);
                if was_own || connection.remote.ip() == left {
                    self.close(key, Fault::Parted);
                    self.links[id].is_called |= was_own;
                }
            }
        }
    }

    /// A request to be dialled is itself a small message, which must not cause another.
    pub(super) fn note_dialling(&mut self, id @ LinkId { peer, lane }: LinkId) {
        let (link, is_silent) = (&self.links[id], self.detours.silence.covers(peer));
        if !link.is_called && (lane == Lane::Bulk || !is_silent) {
            let is_up = !self.detours.silence.is_total(peer)
                || self.links[LinkId { peer, lane: Lane::Control }].writer.is_some();
            self.dials.push(Dial::To { peer, lane, is_barred: link.failures > 0 && is_up });
        }
    }

    pub fn take_dials(&mut self) -> Vec<Dial> {
        std::mem::take(&mut self.dials)
    }

    /// Whether the network seems to let no connection through. A slow handshake is no such sign: it
    /// shows a busy peer, to which a relay would only bring more work.
    pub fn cannot_connect(&self, peer: NodeId, lane: Lane) -> bool {
        if !self.links.peers().contains(&peer) {
            return false;
        }
        let link = &self.links[LinkId { peer, lane }];
        let is_unanswered = link.dialled.is_some_and(|key| {
            let connection = &self.connections[key];
            !connection.stream.writable && self.now - connection.began > CONNECTS_WITHIN
        });
        link.writer.is_none() && (link.failures > 0 || is_unanswered)
    }
}
