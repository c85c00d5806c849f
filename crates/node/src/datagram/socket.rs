//! The system calls, each of which moves many datagrams.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use rustix::io::Errno;
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};
use socket2::SockRef;

use super::wire::DATAGRAM_BYTES_MAX;
use crate::metrics::PeerMetrics;

/// The most datagrams in one call. A long burst starts to leave while its end is being sealed.
pub const BATCH_MAX: usize = 32;
/// What the kernel charges a buffer for one datagram, with most network cards.
const CHARGE_BYTES: usize = 2304;
const BUFFER_BYTES: usize = 8 << 20;

/// Asks for room for several bursts from all members, and warns if there is not room for one.
pub fn enlarge_buffers(socket: &UdpSocket, members: usize) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    let bytes = socket.recv_buffer_size()?.min(socket.send_buffer_size()?);
    if bytes < members * CHARGE_BYTES {
        tracing::warn!(
            "the kernel gives the UDP socket {bytes} bytes, so a burst from {members} members may \
             lose datagrams: set net.core.rmem_max and net.core.wmem_max to {BUFFER_BYTES}"
        );
    }
    Ok(())
}

/// One thread's datagrams that have yet to be sent.
pub struct Batch {
    socket: Arc<UdpSocket>,
    bytes: Vec<u8>,
    datagrams: Vec<(SocketAddr, Range<usize>)>,
    metrics: PeerMetrics,
}

impl Batch {
    pub fn new(socket: Arc<UdpSocket>, metrics: PeerMetrics) -> Self {
        Self { socket, bytes: Vec::new(), datagrams: Vec::new(), metrics }
    }

    /// The place for another datagram.
    pub fn reserve(&mut self, to: SocketAddr, length: usize) -> &mut [u8] {
        if self.datagrams.len() == BATCH_MAX {
            self.flush();
        }
        let start = self.bytes.len();
        self.bytes.resize(start + length, 0);
        self.datagrams.push((to, start..start + length));
        &mut self.bytes[start..]
    }

    pub fn push(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.reserve(to, datagram.len()).copy_from_slice(datagram);
    }

    /// Never blocks. What the kernel refuses is lost, as it could be on the way.
    pub fn flush(&mut self) {
        let mut pieces = Vec::from_iter(self.datagrams.drain(..).map(|(to, place)| {
            (to.as_any(), [IoSlice::new(&self.bytes[place])], SendAncillaryBuffer::default())
        }));
        let headers = pieces.iter_mut();
        let mut headers =
            Vec::from_iter(headers.map(|(to, data, none)| MMsgHdr::new_with_addr(to, data, none)));
        let mut left = &mut headers[..];
        while !left.is_empty() {
            let done = match sendmmsg(&self.socket, left, SendFlags::DONTWAIT) {
                Ok(sent) => {
                    let bytes = left[..sent].iter().map(MMsgHdr::bytes_sent).sum::<usize>();
                    self.metrics.bytes_sent.inc_by(bytes as u64);
                    self.metrics.datagrams_sent.inc_by(sent as u64);
                    sent
                }
                Err(error) => {
                    let lost = if error == Errno::AGAIN { left.len() } else { 1 };
                    self.metrics.datagrams_unsent.inc_by(lost as u64);
                    lost
                }
            };
            left = &mut left[done..];
        }
        self.bytes.clear();
    }
}

pub type Buffers = [[u8; DATAGRAM_BYTES_MAX]; BATCH_MAX];

/// Fills the first buffers with what is waiting. Returns each datagram's source and length.
pub fn receive(socket: &UdpSocket, buffers: &mut Buffers) -> Vec<(SocketAddr, usize)> {
    let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH_MAX, None);
    let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
    let flags = MsgFlags::MSG_DONTWAIT;
    let received = recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, flags, None);
    let source = |address: SockaddrStorage| match address.as_sockaddr_in6() {
        Some(six) => match six.ip().to_ipv4_mapped() {
            Some(four) => Some((four, six.port()).into()),
            None => Some(SocketAddr::from(*six)),
        },
        None => address.as_sockaddr_in().map(|four| SocketAddr::from(*four)),
    };
    let received = received.into_iter().flatten();
    received.map_while(|datagram| Some((source(datagram.address?)?, datagram.bytes))).collect()
}
