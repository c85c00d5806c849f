//! Throws away the bulk that is on its way between two members.
//!
//! A slow link would otherwise spend many seconds on old bundles, which sit in the senders' queues
//! and sockets. Only a reset empties a socket. The slow end asks for one with an empty frame on the
//! control lane, right behind the message that stops its bundles, so no more of them follow.

use std::time::Duration;

use socket2::SockRef;
use stillframe_core::NodeId;
use stillframe_core::message::Lane;

use super::link::LinkId;
use super::{Fault, Transport};

/// A connection that the peer has not reset by then is used again.
const RESET_WITHIN: Duration = Duration::from_secs(2);

impl Transport {
    pub(super) fn ask_to_discard(&mut self, peers: &[NodeId]) {
        self.send(peers, Lane::Control, "discard", Vec::new());
        for &peer in peers {
            if let Some(link) = self.links.get_mut(LinkId { peer, lane: Lane::Bulk }.index()) {
                self.metrics.dropped.inc_by(link.queue.shed(|_, _| true));
                link.discarded_at = link.writer.map(|_| self.now);
            }
        }
    }

    pub(super) fn stop_awaiting_resets(&mut self) {
        for peer in 0..self.directory.addresses.len() as NodeId {
            let id = LinkId { peer, lane: Lane::Bulk };
            let link = &mut self.links[id.index()];
            if link.discarded_at.take_if(|at| self.now > *at + RESET_WITHIN).is_some() {
                link.make_due(id, &mut self.due);
            }
        }
    }

    pub(super) fn discard_bulk(&mut self, peer: NodeId) {
        let link = &mut self.links[LinkId { peer, lane: Lane::Bulk }.index()];
        self.metrics.dropped.inc_by(link.queue.shed(|_, _| true));
        for key in [link.dialled, link.accepted].into_iter().flatten() {
            let socket = SockRef::from(&self.connections[key].stream.socket);
            socket.set_linger(Some(Duration::ZERO)).ok();
            self.close(key, Fault::Parted);
        }
    }
}
