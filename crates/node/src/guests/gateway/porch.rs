//! Takes a connection from its knock to the end of its handshake, while nobody knows whose it is.
//!
//! It passes three rooms: it has yet to speak, it waits for its turn, and it shakes hands. Only the last costs
//! work, and newcomers reach that no faster than handshakes can end. So a crowd is turned away before it has
//! cost anything, and undoes nothing that has been paid for.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{Error, Result};
use std::net::IpAddr;
use std::time::Duration;

use futures_util::FutureExt;
use stillframe_api::source_of;
use stillframe_core::SeatId;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::budgets::{Effort, Turns};
use crate::guests::frames::{self, PATIENCE};

pub type Knock = Option<[u8; 2]>;

/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 22;

/// Which connection a full room loses, of those from the address that has the most there.
#[derive(Clone, Copy)]
enum Loses {
    Oldest,
    Newest,
}

/// Dropping a sender sends its connection away.
type Crowd = BTreeMap<SeatId, oneshot::Sender<()>>;

struct Room {
    places: usize,
    loses: Loses,
    crowds: RefCell<BTreeMap<IpAddr, Crowd>>,
}

/// Frees a connection's place when dropped.
struct Place<'a>(&'a Room, IpAddr, SeatId);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut crowds = self.0.crowds.borrow_mut();
        let crowd = crowds.entry(self.1).or_default();
        crowd.remove(&self.2);
        if crowd.is_empty() {
            crowds.remove(&self.1);
        }
    }
}

impl Room {
    fn new(places: usize, loses: Loses) -> Self {
        Self { places: places.max(1), loses, crowds: RefCell::default() }
    }

    /// Runs `work`, unless the connection has to give way first.
    async fn stay<T>(
        &self,
        (source, id): (IpAddr, SeatId),
        work: impl Future<Output = T>,
    ) -> Result<T> {
        let wait = async {
            let (_place, (stays, must_go)) = (Place(self, source, id), oneshot::channel());
            self.crowds.borrow_mut().entry(source).or_default().insert(id, stays);
            drop(self.surplus());
            must_go.await.ok();
        };
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            () = wait => Err(Error::other("too many connections have yet to show a key")),
        }
    }

    fn surplus(&self) -> Option<Place<'_>> {
        let crowds = self.crowds.borrow();
        (crowds.values().map(Crowd::len).sum::<usize>() > self.places).then_some(())?;
        let ends = crowds.iter().flat_map(|(source, crowd)| {
            Some((*source, crowd.len(), *crowd.keys().next()?, *crowd.keys().next_back()?))
        });
        let (source, id) = match self.loses {
            Loses::Oldest => ends
                .max_by_key(|(_, count, oldest, _)| (*count, Reverse(*oldest)))
                .map(|(source, _, oldest, _)| (source, oldest))?,
            Loses::Newest => ends
                .max_by_key(|(_, count, _, newest)| (*count, *newest))
                .map(|(source, _, _, newest)| (source, newest))?,
        };
        Some(Place(self, source, id))
    }
}

pub struct Porch {
    tls: TlsAcceptor,
    knock: [u8; 2],
    silent: Room,
    line: Room,
    turns: Turns,
    shaking: Room,
}

impl Porch {
    /// It holds up to seven eighths of `sockets`, which leaves the rest for the door.
    pub fn new(tls: TlsAcceptor, knock: [u8; 2], sockets: usize) -> Self {
        let shaking = Room::new(sockets / 2, Loses::Oldest);
        // The turns need about two seconds to fill that room, so only a handshake that has stalled gives way.
        // The line moves up in half of that, long before a guest gives its dial up.
        let places = shaking.places as u32;
        let turns = Turns::new(places.div_ceil(4), PATIENCE / 4 / places);
        let silent = Room::new(sockets / 8, Loses::Oldest);
        Self { tls, knock, silent, line: Room::new(sockets / 4, Loses::Newest), turns, shaking }
    }

    /// It begins so many times as many handshakes.
    pub fn set_shares(&self, shares: u32) {
        self.turns.shares.set(shares);
    }

    /// The thread has had no time for so long, so few handshakes have become due. Those who are seated go first.
    pub fn skip(&self, rest: Duration) {
        self.turns.skip(rest * 7 / 8);
    }

    /// The handshake is charged to the `payer` that there is when it begins.
    pub(super) async fn greet<'a>(
        &self,
        id: SeatId,
        socket: std::net::TcpStream,
        payer: impl FnOnce() -> Option<&'a Effort>,
    ) -> Result<TlsStream<TcpStream>> {
        Ok(self.pass(id, socket, &[], payer).await?.1)
    }

    /// It also takes those whose knock is among `others`, and says which knock it was. A voter has none.
    pub async fn greet_any(
        &self,
        id: SeatId,
        socket: std::net::TcpStream,
        others: &[Knock],
    ) -> Result<(Knock, TlsStream<TcpStream>)> {
        self.pass(id, socket, others, || None).await
    }

    async fn pass<'a>(
        &self,
        id: SeatId,
        socket: std::net::TcpStream,
        others: &[Knock],
        payer: impl FnOnce() -> Option<&'a Effort>,
    ) -> Result<(Knock, TlsStream<TcpStream>)> {
        let caller = (source_of(socket.peer_addr()?.ip()), id);
        // Most have sent their greeting with the knock, and so cannot be displaced by those who stay silent.
        let has_spoken = socket.peek(&mut [0; 3]).is_ok_and(|it| it > self.knock.len());
        let handshake = async {
            let mut socket = TcpStream::from_std(socket)?;
            let heard = hear_knock(&mut socket, self.knock, others);
            let knock = match has_spoken {
                true => heard.await?,
                false => self.silent.stay(caller, heard).await??,
            };
            if !self.line.stay(caller, self.turns.take_if(|| !has_hung_up(&socket))).await? {
                return Err(Error::other("it has hung up before its turn"));
            }
            frames::prepare(&socket)?;
            let shaken = self.shaking.stay(caller, self.tls.accept(socket));
            let stream = match payer() {
                Some(effort) => effort.pay_for(shaken).await,
                None => shaken.await,
            };
            Ok((knock, stream??))
        };
        timeout(PATIENCE, handshake).await?
    }
}

fn has_hung_up(socket: &TcpStream) -> bool {
    let state = socket.ready(Interest::READABLE).now_or_never();
    state.is_some_and(|it| it.is_err() || it.is_ok_and(|it| it.is_read_closed()))
}

/// Reads the knock, and waits for what follows it.
async fn hear_knock(socket: &mut TcpStream, own: [u8; 2], others: &[Knock]) -> Result<Knock> {
    let mut first = [0];
    if others.contains(&None) && socket.peek(&mut first).await? > 0 && first == [TLS_HANDSHAKE] {
        return Ok(None);
    }
    let knock = Some(socket.read_u16().await?.to_be_bytes());
    if knock != Some(own) && !others.contains(&knock) {
        return Err(Error::other("it speaks another version"));
    }
    match socket.peek(&mut [0]).await? {
        0 => Err(Error::other("it only knocked")),
        _ => Ok(knock),
    }
}
