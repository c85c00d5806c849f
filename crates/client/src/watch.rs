//! A stream of views.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::FutureExt;
use futures_util::future::{Either, select};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use tokio::time::{Interval, MissedTickBehavior, interval};

use crate::floors::Floors;
use crate::wire::{Answer, Floor};
use crate::{Error, Format, View};

/// A heartbeat.
const CBOR_NULL: u8 = 0xf6;
/// Three of the node's heartbeats.
const SILENT_SECONDS_MAX: u32 = 15;

/// A node's certified views, each covering the last. They are not fresh scans: a node that is cut
/// off just stops sending. A watch has a connection of its own, so an unread one holds up nothing.
pub struct Watch {
    body: Incoming,
    unread: BytesMut,
    floors: Arc<Floors>,
    cluster: Option<u128>,
    /// Ticks only while `next` waits, so a reader or a runtime that was busy is not taken for silence.
    seconds: Interval,
    silent_seconds: u32,
}

impl Watch {
    pub(crate) fn new(body: Incoming, floors: Arc<Floors>, cluster: Option<u128>) -> Self {
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { body, unread: BytesMut::new(), floors, cluster, seconds, silent_seconds: 0 }
    }

    /// Waits for a view, and skips to the newest that has arrived. The stream ends only by an
    /// error, as when the node has sent not even a heartbeat for 15 s. Safe to cancel.
    pub async fn next(&mut self) -> Result<View, Error> {
        let demand = self.floors.demand();
        loop {
            let view = self.newest().await?;
            let Some(cluster) = self.cluster else { return Ok(view) };
            // A scan or an update may have overtaken this view. The node then has a later one.
            if self.floors.accept(&demand, Floor { cluster, round: view.round }).is_ok() {
                return Ok(view);
            }
        }
    }

    async fn newest(&mut self) -> Result<View, Error> {
        let mut newest = None;
        loop {
            while let Some(length) = self.item_length()? {
                if self.unread[0] == CBOR_NULL {
                    self.unread.advance(length);
                } else {
                    newest = Some(self.unread.split_to(length).freeze());
                }
            }
            let frame = match &newest {
                None => self.frame().await?,
                Some(item) => match tokio::task::unconstrained(self.body.frame()).now_or_never() {
                    Some(frame @ Some(Ok(_))) => frame,
                    _ => return Ok(Answer::decode(Format::Cbor, item)?.view),
                },
            };
            let frame = frame.ok_or_else(|| Error::Broken("the node has stopped".into()))?;
            let data = frame.map_err(Error::broken)?.into_data().unwrap_or_default();
            self.unread.extend_from_slice(&data);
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

    /// The length of the first item, if all of it has arrived.
    fn item_length(&self) -> Result<Option<usize>, Error> {
        let mut decoder = minicbor::Decoder::new(&self.unread);
        match decoder.skip() {
            Ok(()) => Ok(Some(decoder.position())),
            Err(error) if error.is_end_of_input() => Ok(None),
            Err(error) => Err(Error::garbled(error)),
        }
    }
}
