//! Throws away the bulk that is on its way between two members.
//!
//! When one goes away, its slow link would otherwise spend many seconds on old bundles, which sit in the
//! senders' queues and sockets. Only a reset empties a socket.

use std::time::Duration;

use socket2::SockRef;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;

use super::link::LinkId;
use super::{Fault, Transport};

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
        self.detours.away = all;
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
