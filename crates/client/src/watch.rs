//! A stream of views.

use bytes::{Buf, BytesMut};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;

use crate::wire::Answer;
use crate::{Error, Format, View};

/// A heartbeat.
const CBOR_NULL: u8 = 0xf6;

/// A node's certified views, each covering the last. They are not fresh scans: a node that is cut
/// off just stops sending.
pub struct Watch {
    body: Incoming,
    unread: BytesMut,
}

impl Watch {
    pub(crate) fn new(body: Incoming) -> Self {
        Self { body, unread: BytesMut::new() }
    }

    /// Waits for a view, and skips to the newest that has arrived. The stream ends only by an
    /// error. Safe to cancel.
    pub async fn next(&mut self) -> Result<View, Error> {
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
                None => self.body.frame().await,
                Some(item) => match tokio::task::unconstrained(self.body.frame()).now_or_never() {
                    Some(frame @ Some(Ok(_))) => frame,
                    _ => return Ok(Answer::decode(Format::Cbor, item)?.view),
                },
            };
            let frame = frame.ok_or_else(|| Error::Broken("the node has stopped".into()))?;
            let data = frame.map_err(Error::broken)?.into_data().unwrap_or_default();
            self.unread.extend_from_slice(&data);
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
