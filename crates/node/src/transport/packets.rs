//! Keeps packets small enough for paths that lose large ones without a word, as tunnels and
//! cellular networks do. See `journal/packet-size.md`.
//!
//! TCP agrees on a segment size only as it connects, and takes the smaller offer for both ways. So
//! the end that dials decides alone.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};

use super::link::LinkId;
use super::{Dial, Fault, Stage, Transport};

/// Makes packets of at most 1,280 bytes, which every IPv6 path must carry and IPv4 paths do.
const SAFE_SEGMENT_BYTES: u32 = 1220;
/// What fits a packet of 1,500 bytes. Only loopback and jumbo frames have more.
const ORDINARY_SEGMENT_BYTES: u32 = 1460;

/// A connection that stalls this soon after its handshake got through has lost only large packets.
const YOUNG: Duration = Duration::from_secs(10);

impl Transport {
    pub(super) fn dial_socket(&self, id: LinkId, remote: SocketAddr) -> io::Result<TcpStream> {
        let socket = Socket::new(Domain::for_address(remote), Type::STREAM.nonblocking(), None)?;
        if self.has_ordinary_links || self.links[id].loses_large_packets {
            socket.set_tcp_mss(SAFE_SEGMENT_BYTES)?;
        }
        match socket.connect(&remote.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
            _ => Ok(TcpStream::from_std(socket.into())),
        }
    }

    /// Call this once a dialled socket has connected. If it shows an ordinary link, it is dialled
    /// again with small packets, as all are from then on.
    pub(super) fn check_packet_size(&mut self, key: usize) {
        let socket = SockRef::from(&self.connections[key].stream.socket);
        let at_risk = SAFE_SEGMENT_BYTES + 1..=ORDINARY_SEGMENT_BYTES;
        if socket.tcp_mss().is_ok_and(|bytes| at_risk.contains(&bytes)) {
            self.has_ordinary_links = true;
            let id = self.connections.remove(key).dialled_for.expect("it was dialled");
            self.lines.iter_mut().for_each(|line| line.retain(|waiting| *waiting != key));
            self.links[id].dialled = None;
            self.links.make_due(id);
        }
    }

    /// Jumbo frames save too much work to give up before they fail.
    pub(super) fn note_stall(&mut self, key: usize, fault: &Fault) {
        let connection = &self.connections[key];
        let (Stage::Open(id), Fault::Io(error)) = (connection.stage, fault) else { return };
        self.dials.push(Dial::Broken);
        if error.kind() == ErrorKind::TimedOut && self.now - connection.began < YOUNG {
            self.links[id].loses_large_packets = true;
        }
    }
}
