//! Ports that no other cluster on this machine will take.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// Below the ports that the kernel gives to outgoing connections.
const PORTS: Range<u16> = 14_000..20_000;
const BLOCK: u16 = 24;

/// Consecutive ports: one for each node's clients, and then one for each node's peers.
pub struct Ports {
    first: u16,
    room: u16,
    _claims: Vec<UnixDatagram>,
}

impl Ports {
    /// For `room` nodes. An abstract socket claims each block, so a node's port is safe while it is down.
    pub fn claim(room: u16) -> Self {
        let blocks = (2 * room).div_ceil(BLOCK);
        let claim = |port| {
            let name = SocketAddr::from_abstract_name(format!("stillframe-ports-{port}")).ok()?;
            UnixDatagram::bind_addr(&name).ok()
        };
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        let attempt = |_| {
            let first = PORTS.start + BLOCK * fastrand::u16(..=PORTS.len() as u16 / BLOCK - blocks);
            let mut ports = first..first + blocks * BLOCK;
            let _claims = ports.clone().step_by(BLOCK.into()).map(claim).collect::<Option<_>>()?;
            ports.all(is_free).then_some(Self { first, room, _claims })
        };
        (0..1000).find_map(attempt).expect("no ports are free")
    }

    pub fn api(&self, node: usize) -> u16 {
        self.first + node as u16
    }

    pub fn peer(&self, node: usize) -> u16 {
        self.api(node) + self.room
    }

    /// The flags of `stillframe init`.
    pub fn args(&self) -> [String; 2] {
        [format!("--api-port={}", self.api(0)), format!("--peer-port={}", self.peer(0))]
    }
}

#[test]
fn claims_of_different_sizes_never_overlap() {
    let claims = [100, 12, 30].repeat(4).into_iter().map(Ports::claim).collect::<Vec<_>>();
    let mut taken = std::collections::BTreeSet::new();
    for ports in &claims {
        assert!((ports.api(0)..ports.peer(ports.room.into())).all(|port| taken.insert(port)));
    }
}
