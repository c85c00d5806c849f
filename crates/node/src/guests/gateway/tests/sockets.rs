//! The gateway's thread, over loopback.

use std::net::{Ipv4Addr, TcpListener};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use futures_util::future::{FutureExt, select_all};
use stillframe_api::Clock;
use stillframe_core::message::guest::{KNOCK, TO_GATEWAY_BYTES_MAX, ToGuest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::files::Shares;
use crate::guests::{Door, GatewayThread, frames};
use crate::transport::Tls;

/// Far longer than anything here takes, and shorter than the faults that the tests look for would last.
const SOON: Duration = Duration::from_secs(40);
const LONGEST: [u8; 4] = (TO_GATEWAY_BYTES_MAX as u32).to_le_bytes();

type Link = TlsStream<TcpStream>;

struct Port {
    voter: Voter,
    door: Door,
    listener: TcpListener,
    /// The name in /proc of each socket that the gateway was given, and what that pointed to.
    given: Vec<(String, PathBuf)>,
}

impl Port {
    fn new() -> Self {
        let (voter, files) = (Voter::new(), Shares::of_process(1));
        let thread =
            GatewayThread::new(&voter.config, &voter.site, files, None, &mut Default::default());
        let wakers = [(); 2].map(|()| std::task::Waker::noop().clone());
        let door = thread.unwrap().spawn(Clock::start(), wakers, Default::default()).unwrap();
        Self { voter, door, listener: TcpListener::bind("127.0.0.1:0").unwrap(), given: vec![] }
    }

    /// Connects from 127.0.0.`host`, and sends `more` with the knock.
    async fn knock(&mut self, host: u8, more: &[u8]) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let mut stream = socket.connect(self.listener.local_addr().unwrap()).await.unwrap();
        stream.set_nodelay(true).unwrap();
        stream.write_all(&[&KNOCK, more].concat()).await.unwrap();
        let (accepted, _) = self.listener.accept().unwrap();
        accepted.set_nonblocking(true).unwrap();
        let name = format!("/proc/self/fd/{}", accepted.as_raw_fd());
        self.given.push((name.clone(), std::fs::read_link(name).unwrap()));
        self.door.send(accepted).await.unwrap();
        stream
    }

    fn tls(&self, seed: usize) -> TlsConnector {
        Tls::new(&self.voter.config.roster, &keys(seed)).unwrap().client.into()
    }

    /// `first` leaves together with the end of the handshake.
    async fn dial(&mut self, seed: usize, first: &[u8]) -> Link {
        let (socket, name) = (self.knock(1, b"").await, Ipv4Addr::UNSPECIFIED.into());
        let queue = |session: &mut rustls::ClientConnection| {
            std::io::Write::write_all(&mut session.writer(), first).unwrap()
        };
        self.tls(seed).connect_with(name, socket, queue).await.unwrap()
    }

    fn open_sockets(&self) -> usize {
        let is_open = |it: &&(_, PathBuf)| std::fs::read_link(&it.0).is_ok_and(|to| to == it.1);
        self.given.iter().filter(is_open).count()
    }
}

async fn begin_view(link: &mut Link) {
    frames::write(link, [watch(1)]).await.unwrap();
    let answer = timeout(SOON, frames::read(link, usize::MAX, async |_, _| {})).await;
    assert!(matches!(answer, Ok(Ok((ToGuest::View { .. }, _)))), "{answer:?}");
}

#[tokio::test]
async fn messages_that_were_only_announced_leave_no_debt() {
    for seed in [STRANGER, OBSERVERS.start] {
        let mut port = Port::new();
        for _ in 0..400 {
            let mut link = port.dial(seed, &LONGEST).await;
            link.shutdown().await.ok();
        }
        begin_view(&mut port.dial(LIGHT, b"").await).await;
    }
}

#[tokio::test]
async fn a_handshake_that_has_begun_outlasts_a_crowd() {
    let mut port = Port::new();
    let socket = port.knock(1, b"").await;
    let mut handshake = port.tls(LIGHT).connect(Ipv4Addr::UNSPECIFIED.into(), socket);
    assert!((&mut handshake).now_or_never().is_none());
    handshake.get_ref().unwrap().readable().await.unwrap();
    let mut crowd = Vec::new();
    for greeting in [&b""[..], b"\x16"].repeat(400) {
        crowd.push(port.knock(2, greeting).await);
    }
    assert!(port.open_sockets() <= 512);
    begin_view(&mut handshake.await.unwrap()).await;
    begin_view(&mut port.dial(OBSERVERS.start, b"").await).await;
}

#[tokio::test]
async fn a_seat_that_has_given_way_keeps_no_socket_for_its_unread_answers() {
    let (mut port, mut links) = (Port::new(), Vec::new());
    for _ in 0..12 {
        let mut link = port.dial(OBSERVERS.start, b"").await;
        frames::write(&mut link, [ask(2, Errand::Reach(0))]).await.unwrap();
        begin_view(&mut link).await;
        links.push(link);
    }
    assert!(port.open_sockets() <= 3, "{} are open", port.open_sockets());
}

#[tokio::test]
async fn unfinished_messages_give_way_when_they_hold_too_much() {
    let (mut port, mut links) = (Port::new(), Vec::new());
    for seed in OBSERVERS {
        let mut link = port.dial(seed, &LONGEST).await;
        link.write_all(&vec![0; TO_GATEWAY_BYTES_MAX - 1]).await.ok();
        link.flush().await.ok();
        links.push(link);
    }
    let ends = select_all(links.iter_mut().map(|link| Box::pin(link.read_u8())));
    assert!(timeout(SOON, ends).await.expect("every link is still open").0.is_err());
    begin_view(&mut port.dial(LIGHT, b"").await).await;
}
