//! Hands the connections of guests to the gateway's thread or the feeder's, before any handshake.

use super::{Connection, Transport};
use crate::guests::Door;

impl Transport {
    /// Connections that begin with `knock` go to `door`.
    pub fn add_door(&mut self, knock: [u8; 2], door: Door) {
        self.doors.insert(knock[0], door);
    }

    /// Says whether the connection was a guest's, and is gone. No TLS record begins as a knock does.
    pub(super) fn pass_to_gateway(&mut self, key: usize) -> bool {
        let (connection, mut first) = (&self.connections[key], [0]);
        let is_guest = connection.dialled_for.is_none()
            && connection.heard.is_none()
            && connection.stream.socket.peek(&mut first).is_ok()
            && self.doors.contains_key(&first[0]);
        if is_guest {
            let Connection { mut stream, remote, .. } = self.connections.remove(key);
            self.forget_stranger(key, remote);
            // A full door drops it, and the guest tries another voter.
            if self.poll.registry().deregister(&mut stream.socket).is_ok() {
                self.doors[&first[0]].try_send(stream.socket.into()).ok();
            }
        }
        is_guest
    }
}
