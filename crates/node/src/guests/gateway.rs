//! The thread on which a voter serves light sites and observers.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::io::{Error, Result};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use stillframe_api::Clock;
use stillframe_config::Config;
use stillframe_core::message::guest::{KNOCK, TO_GATEWAY_BYTES_MAX, ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use stillframe_core::{Gateway, GatewayOutput, SeatId, Site};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use super::frames::{self, PATIENCE};
use crate::daemon::lower_priority;
use crate::metrics::add;
use crate::transport::Tls;

/// Beyond this many handshakes at a time, the oldest gives way.
const OPENING_MAX: usize = 256;
const HANDSHAKE_COSTS: Duration = Duration::from_millis(2);
/// All guests together are read at 2,000 messages or 4 MB a second.
const MESSAGE_COSTS: Duration = Duration::from_micros(500);
const BYTE_COSTS: Duration = Duration::from_nanos(250);
const TOLL_SAVED: Duration = Duration::from_millis(500);
/// The tags, the certificate and the slots of one answer.
const MESSAGES_PER_WRITE_MAX: usize = 3;
/// An idle guest polls once a minute.
const SILENCE_MAX: Duration = Duration::from_secs(150);

/// Takes the sockets on which a guest has knocked.
pub type Door = mpsc::Sender<std::net::TcpStream>;

/// Stands between a correct gateway and its guests, so that a test can have it lie.
pub trait Meddler: Send {
    /// What the gateway is given in place of `message`.
    fn hear(&mut self, seat: SeatId, message: ToGateway) -> Option<ToGateway>;
    /// What is sent in place of `message`, and after how long.
    fn tell(&mut self, seat: SeatId, message: ToGuest) -> (Vec<ToGuest>, Duration);
}

#[derive(Default)]
struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// A budget that connections wait for in their order of arrival, and so share equally.
struct Toll(Cell<Instant>);

impl Toll {
    async fn pay(&self, cost: Duration) {
        let (now, paid_at) = (Instant::now(), self.0.get().max(Instant::now()) + cost);
        self.0.set(paid_at);
        if paid_at > now + TOLL_SAVED {
            sleep_until(paid_at - TOLL_SAVED).await;
        }
    }

    /// Whether so many wait that one more would have to give way before its turn.
    fn is_overdrawn(&self) -> bool {
        self.0.get() > Instant::now() + TOLL_SAVED + HANDSHAKE_COSTS * OPENING_MAX as u32 / 2
    }
}

/// Keeps the thread to a twentieth of a core, whatever guests find to ask of it.
#[derive(Default)]
struct Effort {
    used: Duration,
    paid_at: Duration,
}

impl Effort {
    fn rest(&mut self, now: Duration) {
        let used = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or(self.used);
        self.paid_at =
            self.paid_at.max(now) + (used - std::mem::replace(&mut self.used, used)) * 20;
        std::thread::sleep(self.paid_at.saturating_sub(now + TOLL_SAVED * 4));
    }
}

enum Event {
    Seated(SigningKey, mpsc::UnboundedSender<(ToGuest, usize)>),
    Message(ToGateway, usize),
    Sent(usize),
    Closed,
}

struct Metrics {
    guests: Gauge,
    bytes_sent: Counter,
    bytes_received: Counter,
}

/// What the connections' tasks share.
struct Hall {
    tls: TlsAcceptor,
    events: mpsc::UnboundedSender<(SeatId, Event)>,
    handshakes: Toll,
    messages: Toll,
    metrics: Metrics,
}

/// A gateway whose thread has yet to start.
pub struct GatewayThread {
    gateway: Gateway,
    bell: Arc<Bell>,
    tls: TlsAcceptor,
    metrics: Metrics,
    meddler: Option<Box<dyn Meddler>>,
    nice: u8,
}

impl GatewayThread {
    pub fn new(
        config: &Config,
        site: &Site,
        meddler: Option<Box<dyn Meddler>>,
        registry: &mut Registry,
    ) -> anyhow::Result<Self> {
        let metrics = Metrics {
            guests: add(registry, "gateway_guests", "Connections from light sites and observers"),
            bytes_sent: add(registry, "gateway_bytes_sent", "Bytes sent on those"),
            bytes_received: add(registry, "gateway_bytes_received", "Bytes received on those"),
        };
        let (bell, tls) = (Arc::<Bell>::default(), Tls::new(&config.roster, &config.keys)?);
        let gateway = site.gateway(bell.clone().into());
        Ok(Self { gateway, bell, tls: tls.server.into(), metrics, meddler, nice: config.bulk_nice })
    }

    /// It runs until the door is dropped. `wakers` are those of the site's reader, and of the rest.
    pub fn spawn(self, clock: Clock, wakers: [Waker; 2]) -> Result<Door> {
        let (door, sockets) = mpsc::channel(OPENING_MAX);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("gateway".into()).spawn(move || {
            lower_priority(self.nice);
            LocalSet::new().block_on(&runtime, self.run(clock, wakers, sockets));
        })?;
        Ok(door)
    }

    async fn run(
        self,
        clock: Clock,
        [reader, site]: [Waker; 2],
        mut sockets: mpsc::Receiver<std::net::TcpStream>,
    ) {
        let Self { mut gateway, bell, tls, metrics, mut meddler, .. } = self;
        let (events, mut arrivals) = mpsc::unbounded_channel();
        let [handshakes, messages] = [(); 2].map(|()| Toll(Instant::now().into()));
        let hall = Rc::new(Hall { tls, events, handshakes, messages, metrics });
        let (mut opening, mut seats) = (VecDeque::<(SeatId, AbortHandle)>::new(), HashMap::new());
        let (mut last_seat, mut news, mut effort) = (0, Vec::new(), Effort::default());
        loop {
            tokio::select! {
                socket = sockets.recv() => {
                    let Some(socket) = socket else { return };
                    if !hall.handshakes.is_overdrawn() {
                        last_seat += 1;
                        let task = spawn_local(hall.clone().serve(last_seat, socket));
                        opening.push_back((last_seat, task.abort_handle()));
                        let surplus = opening.len().saturating_sub(OPENING_MAX);
                        opening.drain(..surplus).for_each(|(_, task)| task.abort());
                    }
                    continue;
                }
                _ = arrivals.recv_many(&mut news, 1024) => {}
                () = bell.0.notified() => {}
                () = sleep(gateway.deadline().saturating_sub(clock.now())) => {}
            }
            let now = clock.now();
            for (seat, event) in news.drain(..) {
                match event {
                    Event::Seated(key, outbox) => {
                        // Its task may have given way since.
                        if let Some(at) = opening.iter().position(|(id, _)| *id == seat) {
                            opening.remove(at);
                            seats.insert(seat, outbox);
                            gateway.handle_seat(now, seat, key);
                        }
                    }
                    Event::Message(message, bytes) => {
                        let heard = match &mut meddler {
                            Some(meddler) => meddler.hear(seat, message),
                            None => Some(message),
                        };
                        heard.into_iter().for_each(|it| gateway.handle_message(seat, it, bytes));
                    }
                    Event::Sent(bytes) => gateway.handle_sent(now, seat, bytes),
                    Event::Closed => {
                        opening.retain(|(id, _)| *id != seat);
                        seats.remove(&seat);
                        gateway.handle_closed(seat);
                    }
                }
            }
            gateway.advance(now);
            while let Some(output) = gateway.poll_output() {
                match output {
                    GatewayOutput::Send { seat, message, bytes } => {
                        match (seats.get(&seat), &mut meddler) {
                            (None, _) => {}
                            (Some(outbox), None) => _ = outbox.send((message, bytes)),
                            (Some(outbox), Some(meddler)) => {
                                let (outbox, (told, delay)) =
                                    (outbox.clone(), meddler.tell(seat, message));
                                hall.tell(seat, Event::Sent(bytes));
                                spawn_local(async move {
                                    sleep(delay).await;
                                    told.into_iter().try_for_each(|it| outbox.send((it, 0)).ok())
                                });
                            }
                        }
                    }
                    GatewayOutput::Close(seat) => _ = seats.remove(&seat),
                    GatewayOutput::WakeReader => reader.wake_by_ref(),
                    GatewayOutput::WakeSite => site.wake_by_ref(),
                }
            }
            hall.metrics.guests.set(gateway.seats() as i64);
            effort.rest(clock.now());
        }
    }
}

impl Hall {
    fn tell(&self, seat: SeatId, event: Event) {
        self.events.send((seat, event)).ok();
    }

    async fn serve(self: Rc<Self>, seat: SeatId, socket: std::net::TcpStream) {
        if let Err(error) = self.converse(seat, socket).await {
            tracing::debug!("a guest's connection has ended: {error}");
        }
        self.tell(seat, Event::Closed);
    }

    async fn converse(&self, seat: SeatId, socket: std::net::TcpStream) -> Result<()> {
        let mut socket = TcpStream::from_std(socket)?;
        frames::prepare(&socket)?;
        let handshake = async {
            self.handshakes.pay(HANDSHAKE_COSTS).await;
            if socket.read_u16().await?.to_be_bytes() != KNOCK {
                return Err(Error::other("it speaks another version"));
            }
            self.tls.accept(socket).await
        };
        let stream = timeout(PATIENCE, handshake).await??;
        let key = Tls::key(stream.get_ref().1).ok_or(Error::other("it has shown no key"))?;
        let (outbox, mut unsent) = mpsc::unbounded_channel();
        self.tell(seat, Event::Seated(key, outbox));
        let (mut input, mut output) = tokio::io::split(stream);
        let read = async {
            loop {
                let pay = async |bytes| {
                    self.messages.pay(MESSAGE_COSTS + BYTE_COSTS * bytes as u32).await
                };
                let next = frames::read(&mut input, TO_GATEWAY_BYTES_MAX, pay);
                let (message, bytes) = timeout(SILENCE_MAX, next).await??;
                self.metrics.bytes_received.inc_by(bytes as u64);
                self.tell(seat, Event::Message(message, bytes));
            }
        };
        let write = async {
            let mut next = Vec::new();
            while unsent.recv_many(&mut next, MESSAGES_PER_WRITE_MAX).await > 0 {
                let (messages, bytes): (Vec<_>, Vec<_>) = next.drain(..).unzip();
                let sent = timeout(PATIENCE, frames::write(&mut output, messages)).await??;
                self.metrics.bytes_sent.inc_by(sent);
                self.tell(seat, Event::Sent(bytes.iter().sum()));
            }
            Ok(())
        };
        tokio::select! { outcome = read => outcome, outcome = write => outcome }
    }
}
