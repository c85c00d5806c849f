//! The thread on which a voter, or a follower, serves the followers that dial it.
//!
//! Their scans wait for it, so it has the usual priority and shares no budget with light sites.

use std::collections::HashMap;
use std::io::{Error, Result};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use stillframe_api::Clock;
use stillframe_core::lattice::BODY_BYTES_MAX;
use stillframe_core::message::feed::KNOCK;
use stillframe_core::message::guest::{self, ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use stillframe_core::{Feeder, GatewayOutput, SeatId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::gateway::{Bell, Door, Porch, SILENCE_MAX};
use super::mischief::{FeedMeddler, Meddling};
use super::signpost::Signpost;
use super::{Positions, frames};
use crate::metrics::{PeerMetrics, add};
use crate::transport::Tls;

/// A follower's longest message is an entry.
const TO_FEEDER_BYTES_MAX: usize = BODY_BYTES_MAX + 1024;
/// A follower that leaves this many turns' messages unread is closed. At most two of them have views.
const UNSENT_TURNS_MAX: usize = 256;
/// A follower's calls wait for its next voter, and hostile ones all dial at once. This allows 70 handshakes a second.
const HANDSHAKE_SHARES: u32 = 4;
const MESSAGES_PER_WRITE_MAX: usize = 16;
/// Followers that send faster than the feeder reads are held back by TCP.
const EVENTS_MAX: usize = 256;

/// The connection closes when this is dropped, with whatever its socket does not take at once.
struct Seat {
    outbox: mpsc::Sender<Vec<ToGuest>>,
    _stays: oneshot::Sender<()>,
}

enum Event {
    Seated(SigningKey, Seat),
    Message(ToGateway),
    Closed,
}

/// A feeder whose thread has yet to start.
pub struct FeederThread {
    feeder: Feeder,
    bell: Arc<Bell>,
    tls: TlsAcceptor,
    metrics: PeerMetrics,
    /// Of connections, and of subscribers.
    gauges: [Gauge; 2],
    /// How many it may hold. A fifth are for those that have yet to show a key.
    sockets: usize,
    meddler: Option<FeedMeddler>,
    signpost: Option<Signpost>,
    pub positions: Positions,
}

impl FeederThread {
    /// `make` is given the feeder's waker.
    pub fn new(
        make: impl FnOnce(Waker) -> Feeder,
        tls: Tls,
        sockets: usize,
        metrics: PeerMetrics,
        registry: &mut Registry,
    ) -> Self {
        let gauges = [
            add(registry, "feed_connections", "Connections from followers"),
            add(registry, "feed_subscribers", "Followers that this node feeds"),
        ];
        let bell = Arc::<Bell>::default();
        let feeder = make(bell.clone().into()).with_seats(sockets - sockets / 5);
        let (tls, meddler, positions) = (tls.server.into(), None, Positions::default());
        Self { feeder, bell, tls, metrics, gauges, sockets, meddler, signpost: None, positions }
    }

    pub fn meddled(self, meddler: Option<FeedMeddler>) -> Self {
        Self { meddler, ..self }
    }

    pub(super) fn with_signpost(self, signpost: Signpost) -> Self {
        Self { signpost: Some(signpost), ..self }
    }

    /// It runs until the door is dropped. `wakers` are those of the site's reader, and of the rest.
    pub fn spawn(self, clock: Clock, wakers: [Waker; 2]) -> Result<Door> {
        let (door, sockets) = mpsc::channel(self.sockets.div_ceil(20));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let run = move || LocalSet::new().block_on(&runtime, self.run(clock, wakers, sockets));
        std::thread::Builder::new().name("feeder".into()).spawn(run).map(|_| door)
    }

    async fn run(
        self,
        clock: Clock,
        [reader, site]: [Waker; 2],
        mut knocks: mpsc::Receiver<std::net::TcpStream>,
    ) {
        let Self {
            mut feeder,
            bell,
            tls,
            metrics,
            gauges: [connections, subscribers],
            sockets,
            meddler,
            signpost,
            positions,
        } = self;
        let (events, mut arrivals) = mpsc::channel(EVENTS_MAX);
        let links = Rc::new(Links {
            porch: Porch::new(tls, KNOCK, sockets / 5),
            events,
            metrics,
            meddling: Meddling::new(meddler),
            signpost,
        });
        links.porch.set_shares(HANDSHAKE_SHARES);
        let (mut tasks, mut seats) = (JoinSet::new(), HashMap::new());
        let (mut last_seat, mut news) = (0, Vec::new());
        loop {
            tokio::select! {
                socket = knocks.recv(), if tasks.len() < sockets - sockets.div_ceil(20) => {
                    let Some(socket) = socket else { return };
                    last_seat += 1;
                    tasks.spawn_local(links.clone().serve(last_seat, socket));
                    continue;
                }
                Some(_) = tasks.join_next() => continue,
                _ = arrivals.recv_many(&mut news, EVENTS_MAX) => {}
                () = bell.rung() => {}
                () = sleep(feeder.deadline().saturating_sub(clock.now())) => {}
            }
            let now = clock.now();
            for (id, event) in news.drain(..) {
                match event {
                    Event::Seated(key, seat) => {
                        seats.insert(id, seat);
                        feeder.handle_seat(id, key);
                    }
                    Event::Message(message) => feeder.handle_message(now, id, message),
                    Event::Closed => {
                        seats.remove(&id);
                        feeder.handle_closed(id);
                    }
                }
            }
            feeder.advance(now);
            let (mut unsent, mut closed) = (HashMap::<_, Vec<_>>::new(), Vec::new());
            while let Some(output) = feeder.poll_output() {
                match output {
                    GatewayOutput::Send { seat, message, .. } => {
                        unsent.entry(seat).or_default().push(message)
                    }
                    GatewayOutput::Close(seat) => closed.push(seat),
                    GatewayOutput::WakeReader => reader.wake_by_ref(),
                    GatewayOutput::WakeSite => site.wake_by_ref(),
                }
            }
            for (id, messages) in unsent {
                let is_clogged =
                    seats.get(&id).is_some_and(|it| it.outbox.try_send(messages).is_err());
                closed.extend(is_clogged.then_some(id));
            }
            for id in closed {
                seats.remove(&id);
                feeder.handle_closed(id);
            }
            connections.set(feeder.seats() as i64);
            subscribers.set(feeder.subscribers() as i64);
            positions.copy_from(&feeder);
        }
    }
}

/// What the connections' tasks share.
struct Links {
    porch: Porch,
    events: mpsc::Sender<(SeatId, Event)>,
    metrics: PeerMetrics,
    meddling: Meddling,
    signpost: Option<Signpost>,
}

impl Links {
    async fn tell(&self, seat: SeatId, event: Event) {
        self.events.send((seat, event)).await.ok();
    }

    async fn serve(self: Rc<Self>, seat: SeatId, socket: std::net::TcpStream) {
        if let Err(error) = self.converse(seat, socket).await {
            tracing::debug!("a follower's connection has ended: {error}");
        }
    }

    async fn converse(&self, id: SeatId, socket: std::net::TcpStream) -> Result<()> {
        let others: &[_] = if self.signpost.is_some() { &[None, Some(guest::KNOCK)] } else { &[] };
        let (knock, mut stream) = self.porch.greet_any(id, socket, others).await?;
        let key = Tls::key(stream.get_ref().1).ok_or(Error::other("it has shown no key"))?;
        let signpost = self.signpost.as_ref().filter(|it| knock.is_none() || it.has_voted());
        let first = match (signpost.and_then(|it| it.admit(key)), knock) {
            (Some(call), None) => return call.answer_voter(&mut stream).await,
            (Some(call), Some(_)) => match call.answer_guest(&mut stream).await? {
                None => return Ok(()),
                first => first,
            },
            (None, _) => None,
        };
        if knock != Some(KNOCK) {
            return Err(Error::other("it dialled a voter"));
        }
        let ((outbox, unsent), (_stays, must_go)) =
            (mpsc::channel(UNSENT_TURNS_MAX), oneshot::channel());
        self.tell(id, Event::Seated(key, Seat { outbox, _stays })).await;
        for message in first.into_iter().flat_map(|it| self.meddling.hear(key, it)) {
            self.tell(id, Event::Message(message)).await;
        }
        let (input, output) = tokio::io::split(stream);
        let outcome = tokio::select! {
            biased;
            outcome = self.write(output, self.meddling.tell(key, unsent)) => outcome,
            _ = must_go => Ok(()),
            outcome = self.read(id, key, input) => outcome,
        };
        self.tell(id, Event::Closed).await;
        outcome
    }

    async fn read(
        &self,
        seat: SeatId,
        key: SigningKey,
        mut input: impl AsyncRead + Unpin,
    ) -> Result<()> {
        loop {
            let next = frames::read(&mut input, TO_FEEDER_BYTES_MAX, async |_, _| {});
            let (message, bytes) = timeout(SILENCE_MAX, next).await??;
            self.metrics.messages_received.inc();
            self.metrics.bytes_received.inc_by(bytes as u64);
            for message in self.meddling.hear(key, message) {
                self.tell(seat, Event::Message(message)).await;
            }
        }
    }

    async fn write(
        &self,
        mut output: impl AsyncWrite + Unpin,
        mut unsent: mpsc::Receiver<Vec<ToGuest>>,
    ) -> Result<()> {
        while let Some(messages) = unsent.recv().await {
            for some in messages.chunks(MESSAGES_PER_WRITE_MAX) {
                self.metrics.bytes_sent.inc_by(frames::write(&mut output, some).await?);
                self.metrics.messages_sent.inc_by(some.len() as u64);
            }
        }
        Ok(())
    }
}

/// A follower has no transport, so this passes on whoever dials its port.
pub(super) async fn accept(listener: std::net::TcpListener, door: Door) -> Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
            // A full door drops it, and that follower stays where it is.
            Ok(socket) => _ = door.try_send(socket),
            // With no file left, a retry at once would only spin.
            Err(_) => sleep(frames::PATIENCE / 100).await,
        }
    }
}
