//! One task for each guest's connection, which reads and writes for the gateway's core.

use std::cell::{Cell, RefCell};
use std::io::{Error, Result};
use std::rc::Rc;
use std::time::Duration;

use stillframe_core::SeatId;
use stillframe_core::kernel::budget;
use stillframe_core::message::guest::{TO_GATEWAY_BYTES_MAX, ToGateway, ToGuest};
use stillframe_core::roster::SigningKey;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Mutex, Notify, mpsc, watch};
use tokio::time::timeout;

use super::Metrics;
use super::budgets::{Effort, Pauses, Turns, Unfinished};
use super::porch::Porch;
use crate::guests::{OldGuests, frames};
use crate::transport::Tls;

/// All listed keys together are read at 2,000 pieces of messages a second, and save up for half a second.
const PIECE_COSTS: Duration = Duration::from_micros(500);
const PIECES_SAVED: u32 = 1000;
/// Retired keys together are read this many times more slowly.
const RETIRED_DIVIDED_BY: u32 = 20;
/// The tags, the certificate and the slots of one answer.
const MESSAGES_PER_WRITE_MAX: usize = 3;
/// A connection ends after this long with no message either way. An idle guest polls once a minute.
pub const SILENCE_MAX: Duration = Duration::from_secs(150);

/// Whose turns a connection is read in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Payer {
    /// It is not read at all.
    Unknown,
    Listed,
    Retired,
}

/// The connection closes when this is dropped, with whatever its socket does not take at once.
pub struct Seat {
    /// Messages are boxed, since even an empty channel has room for 32.
    pub outbox: mpsc::UnboundedSender<Box<(ToGuest, usize)>>,
    pub payer: watch::Sender<Payer>,
}

pub enum Event {
    Seated(SigningKey, Seat),
    Message(ToGateway, usize),
    Sent(usize),
    Closed,
}

/// What the connections' tasks share.
pub struct Hall {
    pub porch: Porch,
    events: mpsc::UnboundedSender<(SeatId, Event)>,
    listed: Turns,
    retired: Turns,
    /// Connections that send without pause join the rest one at a time, so they all count as one. The lock is fair.
    eager: Mutex<()>,
    /// They need one of these too. None becomes due while the thread rests, so only they are read more slowly.
    pub eager_turns: Turns,
    unfinished: RefCell<Unfinished>,
    pub effort: Effort,
    /// See [`Gateway::is_strained`](stillframe_core::Gateway::is_strained).
    pub is_strained: Cell<bool>,
    pub metrics: Metrics,
    old_guests: OldGuests,
}

impl Hall {
    pub fn new(
        porch: Porch,
        events: mpsc::UnboundedSender<(SeatId, Event)>,
        metrics: Metrics,
        old_guests: OldGuests,
    ) -> Self {
        Self {
            porch,
            events,
            listed: Turns::new(PIECES_SAVED, PIECE_COSTS),
            retired: Turns::new(
                PIECES_SAVED / RETIRED_DIVIDED_BY,
                PIECE_COSTS * RETIRED_DIVIDED_BY,
            ),
            eager: Mutex::default(),
            eager_turns: Turns::new(PIECES_SAVED, PIECE_COSTS),
            unfinished: RefCell::default(),
            effort: Effort::new(),
            is_strained: false.into(),
            metrics,
            old_guests,
        }
    }

    pub fn tell(&self, seat: SeatId, event: Event) {
        self.events.send((seat, event)).ok();
    }

    pub async fn serve(self: Rc<Self>, seat: SeatId, socket: std::net::TcpStream) {
        let greet = async {
            let payer = || self.is_strained.get().then_some(&self.effort);
            let stream = self.porch.greet(seat, socket, payer).await?;
            let key = Tls::key(stream.get_ref().1).ok_or(Error::other("it has shown no key"))?;
            if stream.get_ref().1.alpn_protocol().is_none() {
                self.old_guests.seats().insert(seat, key);
            }
            // The stream takes over a kilobyte, and its halves are only pointers.
            Ok::<_, Error>(Box::pin(self.converse(seat, key, tokio::io::split(stream))))
        };
        let visit = async { self.effort.pay_for(Box::pin(greet).await?).await };
        if let Err(error) = visit.await {
            tracing::debug!("a guest's connection has ended: {error}");
        }
        self.old_guests.seats().remove(&seat);
    }

    async fn converse(
        &self,
        seat: SeatId,
        key: SigningKey,
        (input, output): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    ) -> Result<()> {
        let ((outbox, unsent), (payer, mut verdict)) =
            (mpsc::unbounded_channel(), watch::channel(Payer::Unknown));
        self.tell(seat, Event::Seated(key, Seat { outbox, payer }));
        let traffic = Notify::new();
        let payer = verdict.clone();
        let outcome = tokio::select! {
            biased;
            outcome = self.write(seat, output, unsent, &traffic) => outcome,
            () = async { while verdict.changed().await.is_ok() {} } => Ok(()),
            outcome = self.read(seat, input, payer, &traffic) => outcome,
            () = async { while timeout(SILENCE_MAX, traffic.notified()).await.is_ok() {} } => Ok(()),
        };
        self.unfinished.borrow_mut().end(seat);
        self.tell(seat, Event::Closed);
        outcome
    }

    async fn read(
        &self,
        seat: SeatId,
        mut input: impl AsyncRead + Unpin,
        mut payer: watch::Receiver<Payer>,
        traffic: &Notify,
    ) -> Result<()> {
        payer.wait_for(|it| *it != Payer::Unknown).await.map_err(Error::other)?;
        let pauses = RefCell::new(Pauses::new());
        let pay = async |body: &[u8], _| {
            let wasteful = self.unfinished.borrow_mut().grow(seat, body.len());
            wasteful.into_iter().for_each(|it| self.tell(it, Event::Closed));
            let is_listed = *payer.borrow() == Payer::Listed;
            let is_eager = is_listed && !pauses.borrow_mut().allow_piece();
            let _place = if is_eager { Some(self.eager.lock().await) } else { None };
            if is_eager {
                self.eager_turns.take().await;
            }
            if is_listed { &self.listed } else { &self.retired }.take().await;
            pauses.borrow_mut().begin();
        };
        loop {
            let fits = async |length| length <= TO_GATEWAY_BYTES_MAX;
            let body = frames::read_body(&mut input, fits, &pay).await?;
            let (message, weight) = budget::decode_weighed(&body)?;
            traffic.notify_one();
            self.unfinished.borrow_mut().end(seat);
            self.metrics.bytes_received.inc_by(frames::bytes_of(&body) as u64);
            self.tell(seat, Event::Message(message, weight));
        }
    }

    async fn write(
        &self,
        seat: SeatId,
        mut output: impl AsyncWrite + Unpin,
        mut unsent: mpsc::UnboundedReceiver<Box<(ToGuest, usize)>>,
        traffic: &Notify,
    ) -> Result<()> {
        let mut next = Vec::new();
        while unsent.recv_many(&mut next, MESSAGES_PER_WRITE_MAX).await > 0 {
            let (messages, bytes): (Vec<_>, Vec<_>) = next.drain(..).map(|it| *it).unzip();
            let sent = frames::write(&mut output, messages).await?;
            traffic.notify_one();
            self.metrics.bytes_sent.inc_by(sent);
            self.tell(seat, Event::Sent(bytes.iter().sum()));
        }
        Ok(())
    }
}
