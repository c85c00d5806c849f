//! Throws away the bulk that is on its way between two members.
//!
//! When one goes away, its slow link would otherwise spend many seconds on old bundles, which sit in the
//! senders' queues and sockets. Only a reset empties a socket.

use std::io;
use std::time::Duration;

use socket2::SockRef;
use stillframe_core::NodeId;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;

use super::link::LinkId;
use super::{Connection, Fault, Stage, Transport, UNACKNOWLEDGED_MAX};

/// A connection with an end that is away has so many times the usual time for its acknowledgments.
const AWAY_PATIENCE: u32 = 3;

impl Transport {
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
        let last = std::mem::replace(&mut self.detours.away, all);
        let has_moved = |peer: &NodeId| last.contains(*peer) != self.detours.away.contains(*peer);
        for id in self.links.peers().filter(has_moved).flat_map(LinkId::both) {
            self.links[id].connections().for_each(|key| _ = self.set_user_timeout(key));
        }
    }

    /// Tells the kernel when to give a connection up. What no reset can empty may keep the link of one that is away
    /// full for longer than the usual time, and its tunnels notice a dead peer by themselves.
    pub(super) fn set_user_timeout(&self, key: usize) -> io::Result<()> {
        let Connection { stage, stream, .. } = &self.connections[key];
        let is_away = matches!(stage, Stage::Open(id) if self.detours.away.contains(id.peer));
        let least = UNACKNOWLEDGED_MAX * if is_away { AWAY_PATIENCE } else { 1 };
        SockRef::from(&stream.socket).set_tcp_user_timeout(Some(least.max(self.exchange_time())))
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
