//! The system calls, each of which moves many datagrams.

use std::cell::RefCell;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread::LocalKey;

use nix::cmsg_space;
use nix::errno::Errno;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::sockopt::{Ipv4PacketInfo, Ipv6RecvPacketInfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg,
    sendmmsg, setsockopt,
};
use socket2::SockRef;

use super::wire::DATAGRAM_BYTES_MAX;
use crate::metrics::PeerMetrics;

/// The most datagrams in one call. A long burst starts to leave while its end is being sealed.
pub const BATCH_MAX: usize = 32;
/// The most that a call receives outside a burst. Most find one, and each further place costs time.
pub const BATCH_MIN: usize = 4;
/// What the kernel charges a buffer for one datagram, with most network cards.
const CHARGE_BYTES: usize = 2304;
const BUFFER_BYTES: usize = 8 << 20;

type Headers = RefCell<MultiHeaders<SockaddrStorage>>;

fn headers(space: Option<Vec<u8>>) -> Headers {
    MultiHeaders::preallocate(BATCH_MAX, space).into()
}

// To make these for each call took a fifteenth of the read thread's time.
thread_local! {
    // The kernel cuts their lengths down to those of the socket's family.
    static TO_IPV4: Headers = headers(Some(cmsg_space!(in_pktinfo)));
    static TO_IPV6: Headers = headers(Some(cmsg_space!(in6_pktinfo)));
    static FROM_IPV4: Headers = headers(Some(cmsg_space!(in_pktinfo)));
    static FROM_IPV6: Headers = headers(Some(cmsg_space!(in6_pktinfo)));
    static FROM_ANY: Headers = headers(None);
}

/// The two addresses of a datagram. A NAT or a firewall passes an answer only from the one that was asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ends {
    pub remote: SocketAddr,
    /// Without it, the kernel picks one.
    pub local: Option<IpAddr>,
}

/// Asks to be told each datagram's local address, and for room for several bursts from all members.
/// Warns if there is not room for one.
pub fn prepare(socket: &UdpSocket, members: usize) -> io::Result<()> {
    match socket.local_addr()? {
        SocketAddr::V4(_) => setsockopt(socket, Ipv4PacketInfo, &true)?,
        SocketAddr::V6(_) => setsockopt(socket, Ipv6RecvPacketInfo, &true)?,
    }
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
    datagrams: Vec<(Ends, Range<usize>)>,
    metrics: PeerMetrics,
}

impl Batch {
    pub fn new(socket: Arc<UdpSocket>, metrics: PeerMetrics) -> Self {
        Self { socket, bytes: Vec::new(), datagrams: Vec::new(), metrics }
    }

    /// The place for another datagram.
    pub fn reserve(&mut self, to: Ends, length: usize) -> &mut [u8] {
        if self.datagrams.len() == BATCH_MAX {
            self.flush();
        }
        let start = self.bytes.len();
        self.bytes.resize(start + length, 0);
        self.datagrams.push((to, start..start + length));
        &mut self.bytes[start..]
    }

    pub fn push(&mut self, to: Ends, datagram: &[u8]) {
        self.reserve(to, datagram.len()).copy_from_slice(datagram);
    }

    /// Never blocks. What the kernel refuses is lost, as it could be on the way.
    pub fn flush(&mut self) {
        for mut left in self.datagrams.chunk_by(|a, b| a.0.local == b.0.local) {
            while !left.is_empty() {
                let done = match self.send(left) {
                    Ok(sent) => {
                        let bytes = left[..sent].iter().map(|(_, place)| place.len() as u64).sum();
                        self.metrics.bytes_sent.inc_by(bytes);
                        self.metrics.datagrams_sent.inc_by(sent as u64);
                        sent
                    }
                    Err(error) => {
                        let lost = if error == Errno::EAGAIN { left.len() } else { 1 };
                        self.metrics.datagrams_unsent.inc_by(lost as u64);
                        lost
                    }
                };
                left = &left[done..];
            }
        }
        self.datagrams.clear();
        self.bytes.clear();
    }

    /// The `datagrams` have one local address. Returns how many were sent.
    fn send(&self, datagrams: &[(Ends, Range<usize>)]) -> nix::Result<usize> {
        let (four, six);
        let (source, headers) = match datagrams[0].0.local {
            Some(IpAddr::V4(ip)) => {
                let ip = in_addr { s_addr: ip.to_bits().to_be() };
                four = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: ip, ipi_addr: ip };
                (Some(ControlMessage::Ipv4PacketInfo(&four)), &FROM_IPV4)
            }
            Some(IpAddr::V6(ip)) => {
                six = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
                (Some(ControlMessage::Ipv6PacketInfo(&six)), &FROM_IPV6)
            }
            None => (None, &FROM_ANY),
        };
        let (to, slices): (Vec<_>, Vec<_>) = (datagrams.iter())
            .map(|(ends, at)| (Some(ends.remote.into()), [IoSlice::new(&self.bytes[at.clone()])]))
            .unzip();
        let (socket, flags) = (self.socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
        headers.with_borrow_mut(|headers| {
            stillframe_core::trace::sending(|| {
                Ok(sendmmsg(socket, headers, &slices, to, source.as_slice(), flags)?.count())
            })
        })
    }
}

/// Where one socket's datagrams are received.
pub struct Buffers {
    pub bytes: [[u8; DATAGRAM_BYTES_MAX]; BATCH_MAX],
    headers: &'static LocalKey<Headers>,
}

impl Buffers {
    pub fn new(socket: &UdpSocket) -> io::Result<Box<Self>> {
        let headers = if socket.local_addr()?.is_ipv4() { &TO_IPV4 } else { &TO_IPV6 };
        Ok(Box::new(Self { bytes: [[0; _]; _], headers }))
    }
}

/// Fills up to `count` buffers with what is waiting. Returns each datagram's addresses and length.
pub fn receive(socket: &UdpSocket, buffers: &mut Buffers, count: usize) -> Vec<(Ends, usize)> {
    let (socket, flags) = (socket.as_raw_fd(), MsgFlags::MSG_DONTWAIT);
    let source = |address: SockaddrStorage| match address.as_sockaddr_in6() {
        Some(six) => match six.ip().to_ipv4_mapped() {
            Some(four) => Some((four, six.port()).into()),
            None => Some(SocketAddr::from(*six)),
        },
        None => address.as_sockaddr_in().map(|four| SocketAddr::from(*four)),
    };
    let local = |control| match control {
        ControlMessageOwned::Ipv4PacketInfo(it) => {
            Some(it.ipi_spec_dst.s_addr.to_ne_bytes().into())
        }
        ControlMessageOwned::Ipv6PacketInfo(it) => {
            Some(Ipv6Addr::from(it.ipi6_addr.s6_addr).to_canonical())
        }
        _ => None,
    };
    buffers.headers.with_borrow_mut(|headers| {
        let mut slices = buffers.bytes.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        (recvmmsg(socket, headers, &mut slices[..count], flags, None).into_iter().flatten())
            .map_while(|datagram| {
                let local = datagram.cmsgs().into_iter().flatten().find_map(local);
                Some((Ends { remote: source(datagram.address?)?, local }, datagram.bytes))
            })
            .collect()
    })
}
