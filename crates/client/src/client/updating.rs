//! An update's way to the node: its ticket, its turn, and its request.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::{Either, join, select};
use http::Method;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Client;
use crate::order::{Line, Place, Room, Series, Ticket, Turn};
use crate::sink::Sink;
use crate::transport::Payload;
use crate::wire::{Issued, JSON};
use crate::{Ack, Error};

impl Client {
    /// Writes this node's slot, and returns once the value, or a newer one, is saved.
    ///
    /// While the connection is full, or 512 updates are under way, a value is not sent if the next update can be saved in its place.
    pub async fn update(&self, value: impl Into<Bytes>) -> Result<Ack, Error> {
        let (place, turn, mut line) = self.order.begin(self.series());
        let (client, value, deadline) = (self.clone(), value.into(), Instant::now() + self.timeout);
        alone(async move {
            let ack = client.save(&place, turn, &mut line, value, deadline).await?;
            client.floors.raise_seqs([(ack.slot, ack.seq)]);
            line.acknowledge(ack);
            Ok(ack)
        })
        .await
    }

    async fn save(
        &self,
        place: &Place,
        mut turn: Turn,
        line: &mut Line,
        value: Bytes,
        deadline: Instant,
    ) -> Result<Ack, Error> {
        let timed_out = |_| self.transport.timed_out();
        let own = match place.is_crowded {
            true => None,
            false => Some(self.take_ticket(place, deadline).await?),
        };
        let wait = timeout_at(deadline, turn.wait_or_yield(place, value.len(), line));
        let room = match wait.await.map_err(timed_out)? {
            Either::Left(room) => room,
            Either::Right(newer) => return Ok(Ack { superseded: true, ..newer }),
        };
        let ticket = match own {
            Some(own) => own,
            None => self.take_ticket(place, deadline).await?,
        };
        self.put(room, value, &self.order_keys(&ticket), deadline).await
    }

    async fn put(
        &self,
        room: Room,
        value: Bytes,
        keys: &str,
        deadline: Instant,
    ) -> Result<Ack, Error> {
        let call = async |rest: Self, body| {
            let target = format!("/v1/slot?timeout_ms={}{keys}", rest.node_timeout_ms());
            rest.call(Method::PUT, &target, JSON, body).await
        };
        let body = self.leave(room, value, deadline, call).await?;
        serde_json::from_slice(&body).map_err(|it| Error::garbled(it).after_update())
    }

    /// Takes a ticket, and sends `value` with it. `target` is given a client with the time that is left.
    pub(super) async fn send_update<S: Sink>(
        &self,
        method: Method,
        target: impl FnOnce(&Self) -> String + Send + 'static,
        accept: &'static str,
        value: Bytes,
        sink: S,
    ) -> Result<S, Error> {
        let (place, mut turn, _) = self.order.begin(None);
        let (client, deadline) = (self.clone(), Instant::now() + self.timeout);
        alone(async move {
            let ticket = client.take_ticket(&place, deadline).await?;
            let room = timeout_at(deadline, turn.wait(value.len())).await;
            let room = room.map_err(|_| client.transport.timed_out())?;
            let keys = client.order_keys(&ticket);
            let call = |rest: Self, body| async move {
                rest.call_into(method, &(target(&rest) + &keys), accept, body, sink).await
            };
            client.leave(room, value, deadline, call).await
        })
        .await
    }

    async fn take_ticket(&self, place: &Place, deadline: Instant) -> Result<Ticket, Error> {
        let issued = self.open(Method::POST, "/v1/ticket", JSON, Payload::NONE, deadline);
        let issued = self.read(issued.await?.0, deadline).await?;
        let issued: Issued = serde_json::from_slice(&issued).map_err(Error::garbled)?;
        place.ticket(&issued)
    }

    /// Makes the `call` that sends `value`, with a client that has the time that is left.
    async fn leave<T, F: Future<Output = Result<T, Error>>>(
        &self,
        Room { bytes, turn }: Room,
        value: Bytes,
        deadline: Instant,
        call: impl FnOnce(Self, Payload) -> F,
    ) -> Result<T, Error> {
        let left = deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Err(self.transport.timed_out());
        }
        let has_left = Arc::<Notify>::default();
        let call = call(self.clone().with_timeout(left), Payload::noting(value, has_left.clone()));
        // The call joins the connection's queue when it is first polled.
        let call = join(call, async { drop(turn) });
        let (outcome, ()) = match select(pin!(call), pin!(has_left.notified())).await {
            Either::Left((ended, _)) => ended,
            Either::Right(((), call)) => {
                drop(bytes);
                call.await
            }
        };
        outcome.map_err(Error::after_update)
    }

    /// `None` if only the node can judge the update.
    fn series(&self) -> Option<Series> {
        match (self.fence, self.stamp) {
            (None, None) => Some(Series::Plain),
            (None, Some((writer, step @ 1.., false))) => Some(Series::Stamped { writer, step }),
            _ => None,
        }
    }

    /// The query's keys that order the update.
    fn order_keys(&self, ticket: &Ticket) -> String {
        let fence = self.fence.map(|fence| format!("&fence={fence}"));
        let stamp = self.stamp.map(|(writer, step, keeps)| {
            format!("&stamp={writer}.{step}{}", if keeps { "&keep=true" } else { "" })
        });
        fence.into_iter().chain(stamp).chain([format!("&ticket={ticket}")]).collect()
    }
}

/// Runs an update as a task, which ends if the caller goes. Later updates wait for this one to leave,
/// though its caller may not poll it meanwhile.
async fn alone<T: Send + 'static>(
    update: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let ended = JoinSet::from_iter([update]).join_next().await.expect("it has one task");
    ended.map_err(|error| Error::OutcomeUnknown(error.to_string()))?
}
