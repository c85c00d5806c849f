//! Hands the connections of light sites and observers to the gateway's thread, before any handshake.

use stillframe_core::message::guest::KNOCK;

use super::{Connection, Transport};
use crate::guests::Door;

impl Transport {
    pub fn set_door(&mut self, door: Door) {
        self.door = Some(door);
    }

    /// Says whether the connection was a guest's, and is gone. No TLS record begins as a knock does.
    pub(super) fn pass_to_gateway(&mut self, key: usize) -> bool {
        let (connection, mut first) = (&self.connections[key], [0]);
        let is_guest = connection.dialled_for.is_none()
            && connection.heard.is_none()
            && connection.stream.socket.peek(&mut first).is_ok_and(|_| first[0] == KNOCK[0]);
        if is_guest {
            let Connection { mut stream, remote, .. } = self.connections.remove(key);
            self.forget_stranger(key, remote);
            // A full door drops it, and the guest tries another voter.
            if let (Some(door), Ok(())) =
                (&self.door, self.poll.registry().deregister(&mut stream.socket))
            {
                door.try_send(stream.socket.into()).ok();
            }
        }
        is_guest
    }
}
