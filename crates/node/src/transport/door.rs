//! Hands the connections of guests to the gateway's thread or the feeder's, before any handshake.

use mio::net::TcpStream;

use super::{Connection, Transport};
use crate::guests::Door;

impl Transport {
    /// Connections that begin with `knock` go to `door`.
    pub fn add_door(&mut self, knock: [u8; 2], door: Door) {
        self.doors.insert(knock[0], door);
    }

    /// The door at which a guest has knocked on that socket. No TLS record begins as a knock does.
    pub(super) fn door_for(&self, socket: &TcpStream) -> Option<Door> {
        let mut first = [0];
        socket.peek(&mut first).ok()?;
        self.doors.get(&first[0]).cloned()
    }

    /// Says whether the connection was that of a guest who knocked late, and is gone.
    pub(super) fn pass_to_gateway(&mut self, key: usize) -> bool {
        let connection = &self.connections[key];
        let is_new = connection.dialled_for.is_none() && connection.heard.is_none();
        let Some(door) = is_new.then(|| self.door_for(&connection.stream.socket)).flatten() else {
            return false;
        };
        let Connection { mut stream, remote, .. } = self.connections.remove(key);
        self.forget_stranger(key, remote);
        if self.poll.registry().deregister(&mut stream.socket).is_ok() {
            let_in(&door, stream.socket);
        }
        true
    }
}

/// A full door drops it, and the guest tries another voter.
pub(super) fn let_in(door: &Door, socket: TcpStream) {
    door.try_send(socket.into()).ok();
}
