//! A guest's connection to one gateway.

#[cfg(test)]
mod tests;

use std::io::{Error, Result};
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;

use socket2::SockRef;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::kernel::budget;
use stillframe_core::message::feed;
use stillframe_core::message::guest::{KNOCK, TO_ANY_GUEST_BYTES_MAX, ToGateway, ToGuest};
use stillframe_core::roster::{Member, SigningKey};
use stillframe_core::{Guest, LinkId, NodeId, Roster, Time};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::dial_pace::DialPace;
use super::frames::{self, PATIENCE, PIECE_BYTES};
use super::routes::Routes;
use crate::metrics::PeerMetrics;
use crate::transport::Tls;

/// A gateway that leaves this many messages unread is given up.
const UNSENT_MAX: usize = 64;
/// A gateway that sends faster than the guest checks is held back by TCP.
const ARRIVALS_MAX: usize = 4;

pub enum Arrival {
    Opened,
    /// So many more bytes of a change have come.
    PartOfChange(usize),
    /// More of another long message has, or a handshake has begun.
    Part,
    /// A message has begun that only a large roster allows. It waits to be told how long one may be, which is
    /// known once the changes before it have been taken.
    Long(oneshot::Sender<usize>),
    Message(ToGuest),
    Closed,
}

impl Arrival {
    /// `now` must have been read after it came.
    pub fn hand_to(self, core: &mut Guest, now: Time, link: LinkId) {
        match self {
            Self::Opened => core.handle_opened(link),
            Self::PartOfChange(bytes) => core.handle_part_of_change(now, link, bytes),
            Self::Part => core.handle_part(now, link),
            Self::Long(reply) => _ = reply.send(ToGuest::bytes_max(core.roster())),
            Self::Message(message) => core.handle_message(now, link, message),
            Self::Closed => core.handle_closed(link),
        }
    }
}

/// Whom a guest dials: a voter, or a follower that is to feed it.
#[derive(Clone)]
pub struct Callee {
    address: String,
    key: SigningKey,
}

impl Callee {
    pub fn of(roster: &Roster, id: NodeId) -> Self {
        match roster.location(id).zip(roster.guest(id)) {
            Some((location, guest)) => {
                Self { address: location.address.clone(), key: guest.keys.signing }
            }
            None => roster.listing().members[id as usize].clone().into(),
        }
    }
}

impl From<Member> for Callee {
    fn from(voter: Member) -> Self {
        Self { address: voter.address, key: voter.keys.signing }
    }
}

/// What all of a guest's links share.
#[derive(Clone)]
pub struct Dialler {
    pub knock: [u8; 2],
    pub tls: TlsConnector,
    pub arrivals: mpsc::Sender<(LinkId, Arrival)>,
    pub metrics: PeerMetrics,
    pub routes: Rc<Routes>,
    /// Only the dials of a search need one.
    pub pace: Option<Rc<DialPace>>,
}

/// The connection closes when this is dropped.
pub struct Link {
    outbox: mpsc::Sender<ToGateway>,
    task: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Link {
    /// Says whether it had room.
    pub fn send(&self, message: ToGateway) -> bool {
        self.outbox.try_send(message).is_ok()
    }
}

impl Dialler {
    /// The dialler for `core`, which holds `keys`, and what its links bring.
    pub fn of_guest(
        core: &Guest,
        keys: &SecretKeys,
        routes: Routes,
        metrics: PeerMetrics,
    ) -> anyhow::Result<(Self, mpsc::Receiver<(LinkId, Arrival)>)> {
        let (arrivals, arrived) = mpsc::channel(ARRIVALS_MAX);
        let mut tls = Arc::unwrap_or_clone(Tls::new(core.roster(), keys)?.client);
        tls.alpn_protocols = vec![super::old::PROTOCOL.into()];
        let dialler = Self {
            knock: KNOCK,
            tls: Arc::new(tls).into(),
            arrivals,
            pace: Some(DialPace::new().into()),
            metrics,
            routes: routes.into(),
        };
        Ok((dialler, arrived))
    }

    /// An observer takes the feed or asks, by the wire version that is in force.
    pub fn for_links_of(self: &Rc<Self>, core: &Guest) -> Rc<Self> {
        let for_feed = || Self { knock: feed::KNOCK, pace: None, ..(**self).clone() }.into();
        if core.is_fed() { for_feed() } else { self.clone() }
    }

    pub fn dial(self: Rc<Self>, id: LinkId, voter: impl Into<Callee>) -> Link {
        let voter = voter.into();
        let (outbox, mut unsent) = mpsc::channel(UNSENT_MAX);
        let task = tokio::task::spawn_local(async move {
            if let Err(error) = self.converse(id, &voter, &mut unsent).await {
                tracing::debug!("the connection to {} has ended: {error}", voter.address);
            }
            self.arrivals.send((id, Arrival::Closed)).await.ok();
        });
        Link { outbox, task: task.abort_handle() }
    }

    async fn greet(
        &self,
        id: LinkId,
        address: SocketAddr,
        voter: &Callee,
    ) -> Result<TlsStream<TcpStream>> {
        let connect = self.routes.connect(address);
        let socket = match &self.pace {
            Some(pace) => pace.connect(connect).await?,
            None => connect.await?,
        };
        // The dial may be old by now, but its handshake needs all its time.
        self.arrivals.try_send((id, Arrival::Part)).ok();
        let Some(pace) = &self.pace else { return self.shake_hands(socket, voter).await };
        pace.shake_hands(self.shake_hands(socket, voter)).await
    }

    async fn shake_hands(
        &self,
        mut socket: TcpStream,
        voter: &Callee,
    ) -> Result<TlsStream<TcpStream>> {
        frames::prepare(&socket)?;
        socket.write_all(&self.knock).await?;
        // Keys identify voters, not names.
        let stream = self.tls.connect(Ipv4Addr::UNSPECIFIED.into(), socket).await?;
        if Tls::key(stream.get_ref().1) != Some(voter.key) {
            return Err(Error::other("it does not hold the key that the roster gives it"));
        }
        Ok(stream)
    }

    async fn converse(
        &self,
        id: LinkId,
        voter: &Callee,
        unsent: &mut mpsc::Receiver<ToGateway>,
    ) -> Result<()> {
        let greet = async |address| self.greet(id, address, voter).await;
        let race = self.routes.race(&voter.address, lookup_host(&voter.address), greet);
        let stream = timeout(PATIENCE, race).await??;
        let segment_bytes = SockRef::from(stream.get_ref().0).tcp_mss()?;
        self.arrivals.send((id, Arrival::Opened)).await.ok();
        let (mut input, mut output) = tokio::io::split(stream);
        let note_piece = async |body: &[u8], bytes| {
            if ToGuest::begins_change(body) {
                self.arrivals.send((id, Arrival::PartOfChange(bytes))).await.ok();
            } else if bytes == PIECE_BYTES && self.knock != feed::KNOCK {
                self.arrivals.try_send((id, Arrival::Part)).ok();
            }
        };
        let fits = async |length| {
            if length <= TO_ANY_GUEST_BYTES_MAX {
                return true;
            }
            let (reply, bytes_max) = oneshot::channel();
            self.arrivals.send((id, Arrival::Long(reply))).await.ok();
            bytes_max.await.is_ok_and(|most| length <= most)
        };
        let read = async {
            loop {
                let body = frames::read_body(&mut input, &fits, &note_piece).await?;
                if !ToGuest::may_follow(self.knock, &body) {
                    return Err(Error::other("it sent a kind of message that has no use here"));
                }
                let (message, bytes) = (budget::decode(&body)?, frames::bytes_of(&body));
                drop(body);
                self.routes.note_message(segment_bytes, bytes);
                self.metrics.messages_received.inc();
                self.metrics.bytes_received.inc_by(bytes as u64);
                self.arrivals.send((id, Arrival::Message(message))).await.ok();
            }
        };
        let write = async {
            while let Some(message) = unsent.recv().await {
                self.metrics.bytes_sent.inc_by(frames::write(&mut output, [message]).await?);
                self.metrics.messages_sent.inc();
            }
            Ok(())
        };
        tokio::select! { outcome = read => outcome, outcome = write => outcome }
    }
}
