//! Endpoints on loopback with a fake clock. Every datagram passes through the test's hands.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::task::Waker;
use std::time::Instant;

use prometheus_client::registry::Registry;
use stillframe_config::Config;
use stillframe_core::{NodeId, Time};

use crate::datagram::wire::{Header, Kind};
use crate::datagram::{Endpoint, Host, Sender};
use crate::metrics::PeerMetrics;
use crate::testing::configs;

/// The time that a datagram takes.
pub const HOP: Time = Time::from_millis(10);

#[derive(Default)]
pub struct Heard {
    pub says: Vec<u8>,
    pub meetings: Vec<(NodeId, Vec<u8>)>,
    pub round_trips: Vec<Time>,
    pub messages: Vec<(NodeId, Vec<u8>)>,
    pub moves: Vec<(NodeId, IpAddr)>,
}

impl Host for Heard {
    fn greeting(&mut self, _: NodeId) -> Vec<u8> {
        self.says.clone()
    }

    fn accepts(&mut self, greeting: &[u8]) -> bool {
        greeting != b"another roster"
    }

    fn handle_meeting(&mut self, peer: NodeId, _: [u8; 32], greeting: &[u8], took: Time) -> bool {
        self.round_trips.push(took);
        self.meetings.push((peer, greeting.to_vec()));
        false
    }

    fn handle_message(&mut self, from: NodeId, _: [u8; 32], message: &[u8]) {
        self.messages.push((from, message.to_vec()));
    }

    fn handle_move(&mut self, peer: NodeId, left: IpAddr) {
        self.moves.push((peer, left));
    }
}

pub struct End {
    pub endpoint: Endpoint,
    pub sender: Sender,
    pub heard: Heard,
    pub metrics: PeerMetrics,
    pub config: Config,
    /// Its datagrams seem to come from here, and those for it are taken here.
    pub front: UdpSocket,
    pub is_up: bool,
}

#[derive(Clone)]
pub struct Datagram {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

impl Datagram {
    pub fn kind(&self) -> Kind {
        Header::split(&self.bytes).unwrap().0.kind
    }
}

pub struct Net {
    pub now: Time,
    pub ends: Vec<End>,
    /// What the next step delivers.
    pub flying: Vec<Datagram>,
    pub log: Vec<Datagram>,
    pub loses: Box<dyn FnMut(&Datagram) -> bool>,
    /// Addresses that lead nowhere any more.
    abandoned: Vec<UdpSocket>,
    pub listed: Vec<SocketAddr>,
}

pub fn socket(ip: IpAddr) -> UdpSocket {
    let socket = UdpSocket::bind((ip, 0)).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

impl End {
    pub fn new(config: Config, front: UdpSocket, listed: &[SocketAddr]) -> Self {
        let metrics = PeerMetrics::new(&mut Registry::default());
        let socket = socket(front.local_addr().unwrap().ip());
        let mut endpoint =
            Endpoint::new(&config, socket, Waker::noop().clone(), metrics.clone()).unwrap();
        (0..).zip(listed).for_each(|(id, address)| endpoint.set_addresses(id, vec![*address]));
        let (sender, heard) = (endpoint.sender(), Heard::default());
        Self { endpoint, sender, heard, metrics, config, front, is_up: true }
    }

    pub fn address(&self) -> SocketAddr {
        self.endpoint.socket.local_addr().unwrap()
    }
}

impl Net {
    pub fn new(count: usize) -> Self {
        Self::at(Ipv4Addr::LOCALHOST.into(), count)
    }

    pub fn at(ip: IpAddr, count: usize) -> Self {
        let fronts = Vec::from_iter((0..count).map(|_| socket(ip)));
        let listed = Vec::from_iter(fronts.iter().map(|front| front.local_addr().unwrap()));
        let ends = configs(&listed).into_iter().zip(fronts);
        let ends = ends.map(|(config, front)| End::new(config, front, &listed)).collect();
        let (flying, log, abandoned) = Default::default();
        Self { now: Time::ZERO, ends, flying, log, loses: Box::new(|_| false), abandoned, listed }
    }

    /// With every session open, and an empty log.
    pub fn settled(count: usize) -> Self {
        let mut net = Self::new(count);
        net.run(2000);
        net.log.clear();
        net
    }

    pub fn restart(&mut self, id: usize, change: impl FnOnce(&mut Config)) {
        let End { mut config, front, .. } = self.ends.remove(id);
        change(&mut config);
        self.ends.insert(id, End::new(config, front, &self.listed));
    }

    /// Gives the member an address that the roster does not show, as a router would.
    pub fn hide(&mut self, id: usize) {
        let front = socket(self.listed[id].ip());
        self.abandoned.push(std::mem::replace(&mut self.ends[id].front, front));
    }

    /// Returns whether the message must also go another way.
    pub fn send(&mut self, from: usize, to: usize, message: &[u8]) -> bool {
        !self.ends[from].sender.send(self.now, &[to as NodeId], "test", message).is_empty()
    }

    pub fn got(&mut self, id: usize) -> Vec<Vec<u8>> {
        self.ends[id].heard.messages.drain(..).map(|(_, message)| message).collect()
    }

    /// Whether a message gets there in one hop.
    pub fn passes(&mut self, from: usize, to: usize) -> bool {
        self.got(to);
        self.send(from, to, b"passes");
        self.run(20);
        self.got(to).contains(&b"passes".into())
    }

    pub fn run(&mut self, ms: u64) {
        let end = self.now + Time::from_millis(ms);
        while self.now < end {
            self.step();
        }
    }

    /// Delivers what is flying, gives each end a turn, and takes what they send.
    pub fn step(&mut self) {
        self.now += HOP;
        for datagram in std::mem::take(&mut self.flying) {
            if self.ends[datagram.to].is_up && !(self.loses)(&datagram) {
                let front = self.ends[datagram.from].front.try_clone().unwrap();
                self.deliver(&front, datagram.to, &datagram.bytes);
            }
        }
        for from in 0..self.ends.len() {
            let End { endpoint, sender, heard, metrics, is_up: true, .. } = &mut self.ends[from]
            else {
                continue;
            };
            endpoint.advance(self.now, heard);
            sender.flush();
            endpoint.flush();
            let count =
                metrics.datagrams_sent.inner().swap(0, std::sync::atomic::Ordering::Relaxed);
            self.collect(from, count);
        }
    }

    pub fn deliver(&mut self, source: &UdpSocket, to: usize, bytes: &[u8]) {
        let (end, began) = (&mut self.ends[to], Instant::now());
        let before = end.metrics.datagrams_received.get();
        source.send_to(bytes, end.address()).unwrap();
        while end.metrics.datagrams_received.get() == before {
            end.endpoint.receive(self.now, &mut end.heard);
            assert!(began.elapsed().as_secs() < 30, "loopback lost a datagram");
        }
    }

    /// A socket at an address that is no member's.
    pub fn stranger(&mut self) -> UdpSocket {
        self.abandoned.push(socket(self.listed[0].ip()));
        self.abandoned.last().unwrap().try_clone().unwrap()
    }

    /// Those for no member's address are logged as going to `usize::MAX`.
    fn collect(&mut self, from: usize, mut count: u64) {
        let (mut buffer, began) = ([0; 2000], Instant::now());
        while count > 0 {
            let fronts = self.ends.iter().map(|end| &end.front).enumerate();
            for (to, front) in fronts.chain(self.abandoned.iter().map(|it| (usize::MAX, it))) {
                while let Ok(length) = front.recv(&mut buffer) {
                    assert!(length <= 1200);
                    let datagram = Datagram { from, to, bytes: buffer[..length].to_vec() };
                    self.flying.extend((to != usize::MAX).then(|| datagram.clone()));
                    self.log.push(datagram);
                    count -= 1;
                }
            }
            assert!(began.elapsed().as_secs() < 30, "loopback lost a datagram");
        }
    }
}
