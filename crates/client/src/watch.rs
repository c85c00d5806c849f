//! A stream of views.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::cbor::Item;
use crate::changes::Held;
use crate::floors::Floors;
use crate::items::Items;
use crate::wire::Floor;
use crate::{Client, Error, View};

/// A heartbeat.
const CBOR_NULL: u8 = 0xf6;
/// Three of the node's heartbeats.
const SILENT_SECONDS_MAX: u32 = 15;
const ENDED: &str = "the node ended the watch, because it has no quorum, is stopping or is behind";

/// A node's certified views, each covering the last. Only the first is as fresh as a scan.
/// A watch has a connection of its own, so an unread one holds up nothing.
pub struct Watch {
    client: Client,
    floors: Arc<Floors>,
    interval: Duration,
    /// There is none once its end has been reported.
    connection: Option<Connection>,
}

struct Connection {
    views: watch::Receiver<Option<View>>,
    /// It reads all the while. Otherwise a late caller would get old views from the connection's buffers.
    reader: JoinSet<Error>,
    cluster: Option<u128>,
}

struct Stream {
    body: Incoming,
    items: Items,
    /// The node sends only the slots that differ from this view.
    last: Option<Held>,
    /// It skips the ticks that it has missed, so a runtime that was busy is not taken for silence.
    seconds: Interval,
    silent_seconds: u32,
}

impl Watch {
    pub(crate) async fn open(
        client: Client,
        floors: Arc<Floors>,
        interval: Duration,
    ) -> Result<Self, Error> {
        let connection = Some(Connection::open(&client, interval).await?);
        Ok(Self { client, floors, interval, connection })
    }

    /// Waits for a view, and skips to the newest that has arrived. Safe to cancel.
    ///
    /// An error means that the last view may be stale: the node has lost its quorum, has stopped, or
    /// has sent not even a heartbeat for 15 s. The next call connects again, and gives
    /// a fresh view or another error.
    pub async fn next(&mut self) -> Result<View, Error> {
        let demand = self.floors.demand();
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(Connection::open(&self.client, self.interval).await?),
        };
        let error = loop {
            let view = match connection.newest().await {
                Ok(view) => view,
                Err(error) => break error,
            };
            let Some(cluster) = connection.cluster else { return Ok(view) };
            // A scan or an update may have overtaken this view. The node then has a later one.
            let shown = Floor { cluster, round: view.round };
            let accepted = self.floors.accept(&demand, shown);
            match accepted.and_then(|()| self.floors.accept_seqs(&demand, &view)) {
                Err(_) if !demand.is_below(shown) => {}
                accepted => return accepted.map(|()| view),
            }
        };
        self.connection = None;
        Err(error)
    }
}

impl Connection {
    async fn open(client: &Client, gap: Duration) -> Result<Self, Error> {
        let (body, cluster) = client.open_watch(gap).await?;
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stream =
            Stream { body, items: Items::default(), last: None, seconds, silent_seconds: 0 };
        let (newest, views) = watch::channel(None);
        let read = async move {
            loop {
                match stream.next().await {
                    Ok(view) => drop(newest.send_replace(Some(view))),
                    Err(error) => return error,
                }
            }
        };
        Ok(Self { views, reader: JoinSet::from_iter([read]), cluster })
    }

    async fn newest(&mut self) -> Result<View, Error> {
        if self.views.changed().await.is_ok() {
            return Ok(self.views.borrow_and_update().clone().expect("only views are sent"));
        }
        let ended = self.reader.join_next().await.and_then(Result::ok);
        Err(ended.unwrap_or_else(|| Error::Broken("the watch has ended".into())))
    }
}

impl Stream {
    async fn next(&mut self) -> Result<View, Error> {
        loop {
            let unless_heartbeat = |item: Item, bytes: &Bytes| {
                (bytes[0] != CBOR_NULL).then(|| item.answer(bytes)).transpose()
            };
            while let Some(item) = self.items.next(unless_heartbeat)? {
                if let Some(answer) = item {
                    let (view, held) = Held::complete(self.last.as_ref(), answer)?;
                    self.last = Some(held);
                    return Ok(view);
                }
            }
            let frame = self.frame().await?;
            let frame = frame.ok_or_else(|| Error::Broken(ENDED.into()))?;
            let data = frame.map_err(ended)?.into_data().unwrap_or_default();
            self.items.push(data);
            self.silent_seconds = 0;
        }
    }

    async fn frame(&mut self) -> Result<Option<Result<Frame<Bytes>, hyper::Error>>, Error> {
        loop {
            match select(self.body.frame(), pin!(self.seconds.tick())).await {
                Either::Left((frame, _)) => return Ok(frame),
                Either::Right(_) => self.silent_seconds += 1,
            }
            if self.silent_seconds > SILENT_SECONDS_MAX {
                let message = format!("the node has sent nothing for {SILENT_SECONDS_MAX} s");
                return Err(Error::TimedOut(message));
            }
        }
    }
}

/// The node ends a watch by resetting its stream.
fn ended(error: hyper::Error) -> Error {
    let cause = std::error::Error::source(&error).and_then(|it| it.downcast_ref::<h2::Error>());
    if cause.is_some_and(h2::Error::is_reset) {
        Error::Broken(ENDED.into())
    } else {
        Error::broken(error)
    }
}
