//! A slow link: proxies on loopback whose connections and datagrams all share one rate in each direction.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, UdpSocket};
use tokio::runtime::Runtime;
use tokio::time::Instant;

const PACKET_BYTES: usize = 1448;
/// Small, so that a backlog builds up at the sender, as it would behind a real link.
const BUFFER_BYTES: u32 = 8 << 10;

/// One direction: its rate in bytes a second, if it has one, and when it is next free.
type Direction = Arc<Mutex<(Option<f64>, Instant)>>;

pub(crate) struct Throttle {
    runtime: Runtime,
    /// Towards the slow node, and away from it.
    directions: [Direction; 2],
}

impl Throttle {
    pub fn new() -> Result<Self> {
        Ok(Self {
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()?,
            directions: std::array::from_fn(|_| Arc::new(Mutex::new((None, Instant::now())))),
        })
    }

    pub fn set_rate(&self, bytes_per_second: Option<f64>) {
        for direction in &self.directions {
            *direction.lock().expect("no holder panics") = (bytes_per_second, Instant::now());
        }
    }

    /// An address that leads to `target`, which is the slow node or one of its peers.
    pub fn proxy(&self, target: SocketAddr, is_slow_node: bool) -> Result<SocketAddr> {
        let _runtime = self.runtime.enter();
        let (socket, datagrams) = loop {
            let socket = socket()?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            match datagram_socket(socket.local_addr()?) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
                datagrams => break (socket, datagrams?),
            }
        };
        let listener = socket.listen(1024)?;
        let (address, mut directions) = (listener.local_addr()?, self.directions.clone());
        directions.rotate_left(usize::from(!is_slow_node));
        tokio::spawn(serve_datagrams(datagrams, target, directions.clone()));
        tokio::spawn(serve(listener, target, directions));
        Ok(address)
    }
}

fn socket() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

async fn serve(listener: TcpListener, target: SocketAddr, directions: [Direction; 2]) {
    while let Ok((caller, _)) = listener.accept().await {
        let [there, back] = directions.clone();
        tokio::spawn(async move {
            let (callee, caller) =
                (socket()?.connect(target).await?.into_split(), caller.into_split());
            tokio::try_join!(carry(caller.0, callee.1, there), carry(callee.0, caller.1, back))
        });
    }
}

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    direction: Direction,
) -> std::io::Result<()> {
    let mut packet = [0; PACKET_BYTES];
    while let length @ 1.. = from.read(&mut packet).await? {
        transmit(&direction, length).await;
        to.write_all(&packet[..length]).await?;
    }
    Ok(())
}

/// Waits until the link has carried a packet.
async fn transmit(direction: &Direction, length: usize) {
    let arrives_at = {
        let (rate, free_at) = &mut *direction.lock().expect("no holder panics");
        rate.map(|rate| {
            *free_at = Instant::now().max(*free_at) + Duration::from_secs_f64(length as f64 / rate);
            *free_at
        })
    };
    if let Some(at) = arrives_at {
        tokio::time::sleep_until(at).await;
    }
}

fn datagram_socket(address: SocketAddr) -> std::io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    Ok(Arc::new(UdpSocket::from_std(socket)?))
}

/// Like a router, it gives each caller a port of its own. What outgrows a socket's buffer is lost.
async fn serve_datagrams(
    front: Arc<UdpSocket>,
    target: SocketAddr,
    [there, back]: [Direction; 2],
) -> std::io::Result<()> {
    let (mut ports, mut packet) = (HashMap::new(), [0; PACKET_BYTES]);
    loop {
        let (length, caller) = front.recv_from(&mut packet).await?;
        let port = match ports.entry(caller) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let port = datagram_socket((Ipv4Addr::LOCALHOST, 0).into())?;
                tokio::spawn(carry_back(port.clone(), front.clone(), caller, back.clone()));
                new.insert(port)
            }
        };
        transmit(&there, length).await;
        port.send_to(&packet[..length], target).await?;
    }
}

async fn carry_back(
    port: Arc<UdpSocket>,
    front: Arc<UdpSocket>,
    caller: SocketAddr,
    direction: Direction,
) -> std::io::Result<()> {
    let mut packet = [0; PACKET_BYTES];
    loop {
        let length = port.recv(&mut packet).await?;
        transmit(&direction, length).await;
        front.send_to(&packet[..length], caller).await?;
    }
}
