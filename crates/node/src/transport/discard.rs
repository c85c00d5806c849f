//! Throws away the bulk that is on its way between two members.
//!
//! A slow link would otherwise spend many seconds on old bundles, which sit in the senders' queues
//! and sockets. Only a reset empties a socket. A peer does that when it has read the slow end's
//! `Skipping`, which stops its bundles, so no more of them follow.

use std::time::Duration;

use socket2::SockRef;
use stillframe_core::NodeId;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;

use super::link::{Link, LinkId};
use super::{Fault, Transport};

/// A connection that the peer has not reset by then is used again.
const RESET_WITHIN: Duration = Duration::from_secs(2);
/// This node's uplink is clogged if this many peers have been waiting this long for its bytes.
const CLOGGED_LINKS_MIN: usize = 3;
const CLOGGED_AFTER: Duration = Duration::from_millis(500);

impl Transport {
    /// Call this as `peers` are told that this node skips. It may add others who must be told.
    pub fn skip(&mut self, peers: &mut Vec<NodeId>) {
        let bulk = |peer| LinkId { peer, lane: Lane::Bulk };
        // Nothing new would get out before all that the uplink holds.
        if self.links.iter().filter(|link| self.is_clogged(link)).count() >= CLOGGED_LINKS_MIN {
            for peer in self.links.peers() {
                if self.links[bulk(peer)].discarded_at.is_some() && !peers.contains(&peer) {
                    peers.push(peer);
                }
                LinkId::both(peer).into_iter().for_each(|id| self.reset(id));
            }
        }
        for &mut peer in peers {
            if self.links.peers().contains(&peer) {
                let link = &mut self.links[bulk(peer)];
                self.metrics.dropped.inc_by(link.queue.clear());
                link.discarded_at = link.writer.map(|_| self.now);
            }
        }
    }

    /// Call this once the core has read that `peer` skips. If it has gone away since, it wants what is on its way.
    pub fn handle_skipping(&mut self, peer: NodeId) {
        if !self.detours.away.contains(peer) {
            self.reset(LinkId { peer, lane: Lane::Bulk });
        }
    }

    /// Empties both lanes to the `new` ones, and dials none of `all` for the copy of a datagram.
    pub fn set_away(&mut self, all: Members, new: &Members) {
        for id in self.links.peers().filter(|it| new.contains(*it)).flat_map(LinkId::both) {
            // Where no datagram passes, this node needs that connection to say that it is away.
            let has_datagrams = self.detours.silence.address(id.peer).is_some();
            match all.contains(self.me) && id.lane != Lane::Bulk && !has_datagrams {
                true => _ = self.metrics.dropped.inc_by(self.links[id].queue.clear()),
                false => self.reset(id),
            }
        }
        self.detours.away = all;
    }

    fn is_clogged(&self, link: &Link) -> bool {
        let is_full = link.writer.is_some_and(|key| !self.connections[key].stream.writable);
        let since = link.discarded_at.or(link.queue.oldest_at().filter(|_| is_full));
        since.is_some_and(|since| self.now > since + CLOGGED_AFTER)
    }

    pub(super) fn stop_awaiting_resets(&mut self) {
        for peer in self.links.peers() {
            let id = LinkId { peer, lane: Lane::Bulk };
            let link = &mut self.links[id];
            if link.discarded_at.take_if(|at| self.now > *at + RESET_WITHIN).is_some() {
                self.links.make_due(id);
            }
        }
    }

    fn reset(&mut self, id: LinkId) {
        let link = &mut self.links[id];
        self.metrics.dropped.inc_by(link.queue.clear());
        for key in link.connections() {
            let socket = SockRef::from(&self.connections[key].stream.socket);
            socket.set_linger(Some(Duration::ZERO)).ok();
            self.close(key, Fault::Parted);
        }
    }
}
