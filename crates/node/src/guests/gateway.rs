//! The thread on which a voter serves light sites and observers.

mod budgets;
mod hall;
mod porch;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io::Result;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Wake, Waker};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use stillframe_api::{Clock, Invitation};
use stillframe_config::Config;
use stillframe_core::lattice::Certificate;
use stillframe_core::message::guest::{KNOCK, ToGuest};
use stillframe_core::{Gateway, GatewayOutput, Roster, SeatId, Site};
use tokio::sync::{Notify, mpsc};
use tokio::task::{JoinSet, LocalSet, spawn_local};
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use self::budgets::{Allowance, processor_time};
pub(super) use self::hall::SILENCE_MAX;
use self::hall::{Event, Hall, Payer, Seat};
pub(super) use self::porch::Porch;
use super::frames::PIECE_BYTES;
use super::mischief::Meddler;
use super::old::{self, OldGuests};
use crate::daemon::lower_priority;
use crate::files::Shares;
use crate::metrics::add;
use crate::transport::Tls;

/// Takes the sockets on which a guest has knocked.
pub type Door = mpsc::Sender<std::net::TcpStream>;

#[derive(Default)]
pub(super) struct Bell(Notify);

impl Bell {
    pub async fn rung(&self) {
        self.0.notified().await
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

#[derive(Clone, Default)]
struct Metrics {
    guests: Gauge,
    bytes_sent: Counter,
    bytes_received: Counter,
}

/// A gateway whose thread has yet to start.
pub struct GatewayThread {
    gateway: Gateway,
    bell: Arc<Bell>,
    tls: TlsAcceptor,
    metrics: Metrics,
    meddler: Option<Box<dyn Meddler<SeatId>>>,
    nice: u8,
    files: Shares,
    pub old_guests: OldGuests,
}

impl GatewayThread {
    pub fn new(
        config: &Config,
        site: &Site,
        files: Shares,
        meddler: Option<Box<dyn Meddler<SeatId>>>,
        registry: &mut Registry,
    ) -> anyhow::Result<Self> {
        let metrics = Metrics {
            guests: add(registry, "gateway_guests", "Connections from light sites and observers"),
            bytes_sent: add(registry, "gateway_bytes_sent", "Bytes sent on those"),
            bytes_received: add(registry, "gateway_bytes_received", "Bytes received on those"),
        };
        let (bell, tls) = (Arc::<Bell>::default(), Tls::new(&config.roster, &config.keys)?);
        let gateway = site.gateway(bell.clone().into()).with_seats(files.seats);
        // A guest can read only whole records, and on a thin link it must see that an answer is coming.
        let mut tls = Arc::unwrap_or_clone(tls.server);
        tls.max_fragment_size = Some(PIECE_BYTES * 2);
        tls.alpn_protocols = vec![old::PROTOCOL.into()];
        Ok(Self {
            gateway,
            bell,
            tls: Arc::new(tls).into(),
            metrics,
            meddler,
            nice: config.bulk_nice,
            files,
            old_guests: OldGuests::default(),
        })
    }

    fn door_sockets(&self) -> usize {
        self.files.porch.div_ceil(10)
    }

    /// It runs until the door is dropped. `wakers` are those of the site's reader, and of the rest.
    pub fn spawn(self, clock: Clock, wakers: [Waker; 2], invitation: Invitation) -> Result<Door> {
        let (door, sockets) = mpsc::channel(self.door_sockets());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("gateway".into()).spawn(move || {
            lower_priority(self.nice);
            LocalSet::new().block_on(&runtime, self.run(clock, wakers, invitation, sockets));
        })?;
        Ok(door)
    }

    async fn run(
        self,
        clock: Clock,
        [reader, site]: [Waker; 2],
        invitation: Invitation,
        mut sockets: mpsc::Receiver<std::net::TcpStream>,
    ) {
        let sockets_max = self.files.seats + self.files.porch - self.door_sockets();
        let Self { mut gateway, bell, tls, metrics, mut meddler, files, old_guests, .. } = self;
        let (events, mut arrivals) = mpsc::unbounded_channel();
        let porch = Porch::new(tls, KNOCK, files.porch);
        let hall = Rc::new(Hall::new(porch, events, metrics, old_guests));
        // A task holds its socket for a moment longer than its seat, or its place in the porch.
        let (mut tasks, mut seats) = (JoinSet::new(), HashMap::new());
        let (mut last_seat, mut invited, mut news) = (0, None, Vec::new());
        loop {
            let keys_due_at = gateway.prepare_keys(clock.now());
            let turn = async {
                hall.effort.next_turn().await;
                tokio::select! {
                    _ = arrivals.recv_many(&mut news, 1024) => {}
                    () = bell.rung() => {}
                    () = sleep(gateway.deadline().min(keys_due_at).saturating_sub(clock.now())) => {}
                }
            };
            tokio::select! {
                socket = sockets.recv(), if tasks.len() < sockets_max => {
                    let Some(socket) = socket else { return };
                    last_seat += 1;
                    tasks.spawn_local(hall.clone().serve(last_seat, socket));
                    continue;
                }
                Some(_) = tasks.join_next() => continue,
                () = turn => {}
            }
            news.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
            let (now, before) = (clock.now(), processor_time());
            for (seat, event) in news.drain(..) {
                match event {
                    Event::Seated(key, connection) => {
                        if let Some(next) = invitation.roster_for(&key) {
                            invite(&connection, &next);
                            invited.replace(seat).and_then(|last| seats.remove(&last));
                            seats.insert(seat, connection);
                            continue;
                        }
                        seats.insert(seat, connection);
                        gateway.handle_seat(now, seat, key);
                        set_payer(&seats, seat, &gateway);
                    }
                    Event::Message(message, bytes) => {
                        set_payer(&seats, seat, &gateway);
                        let heard = match &mut meddler {
                            Some(meddler) => meddler.hear(seat, message),
                            None => vec![message],
                        };
                        heard.into_iter().for_each(|it| gateway.handle_message(seat, it, bytes));
                    }
                    Event::Sent(bytes) => gateway.handle_sent(now, seat, bytes),
                    Event::Closed => {
                        seats.remove(&seat);
                        gateway.handle_closed(seat);
                    }
                }
            }
            let (slept, rest) = (hall.effort.slept(), hall.effort.take_rest());
            // A healthy voter rests only by choice, and seated guests that flood must not keep others out by that.
            hall.porch.skip(if hall.is_strained.get() { rest } else { rest.saturating_sub(slept) });
            hall.eager_turns.skip(rest);
            gateway.handle_rest(now, rest);
            gateway.advance(now);
            while let Some(output) = gateway.poll_output() {
                match output {
                    GatewayOutput::Send { seat, message, bytes } => {
                        match (seats.get(&seat).map(|it| &it.outbox), &mut meddler) {
                            (None, _) => {}
                            (Some(outbox), None) => _ = outbox.send((message, bytes).into()),
                            (Some(outbox), Some(meddler)) => {
                                let (outbox, told) = (outbox.clone(), meddler.tell(seat, message));
                                hall.tell(seat, Event::Sent(bytes));
                                spawn_local(async move {
                                    sleep(told.first()?.0).await;
                                    told.into_iter()
                                        .try_for_each(|it| outbox.send((it.1, 0).into()).ok())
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
            hall.is_strained.set(gateway.is_strained(now));
            let allowance =
                Allowance::of(gateway.guests_expected(), gateway.seats(), hall.is_strained.get());
            hall.porch.set_shares(allowance.handshakes);
            hall.effort.set_shares(allowance.effort);
            hall.effort.pay_for_turn(before, rest);
        }
    }
}

/// Shows a roster that is not in force. Nothing is read from that seat, so it gets all the changes.
fn invite(seat: &Seat, next: &Roster) {
    let changes = next.changes().iter().map(|it| ToGuest::Change(it.clone().into()));
    for message in changes.chain([ToGuest::InForce(Certificate::genesis(next).into())]) {
        seat.outbox.send((message, 0).into()).ok();
    }
}

/// Tells the seat's task what the gateway now makes of its key.
fn set_payer(seats: &HashMap<SeatId, Seat>, id: SeatId, gateway: &Gateway) {
    if let Some((seat, is_retired)) = seats.get(&id).zip(gateway.is_retired(id)) {
        let payer = if is_retired { Payer::Retired } else { Payer::Listed };
        seat.payer.send_if_modified(|last| std::mem::replace(last, payer) != payer);
    }
}
