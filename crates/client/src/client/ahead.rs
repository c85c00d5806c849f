//! A scan whose values arrive while the node waits for its quorum.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::{Arc, MutexGuard};

use bytes::Bytes;
use http::Method;
use http_body_util::{BodyExt, Full};
use hyper::body::Body;
use tokio::time::{Instant, timeout_at};

use super::Client;
use crate::cbor::Item;
use crate::items::Items;
use crate::stock::{Intake, Stock};
use crate::transport::Payload;
use crate::wire::{Belated, CBOR, Floor};
use crate::{Error, View};

impl Client {
    pub(super) async fn scan_ahead(&self) -> Result<View, Error> {
        let (deadline, demand) = (Instant::now() + self.timeout, self.floors.demand());
        let stock = self.stock().clone();
        let asker = Self { held: Some(stock.token()), ..self.clone() };
        let target = self.scan_target("/v1/scan", stock.since());
        let (body, named) = asker.open(Method::GET, &target, CBOR, Payload::NONE, deadline).await?;

        // A small view comes whole. So do all items together, through a proxy that buffers them.
        let ended = if body.size_hint().exact().is_some() {
            let bytes = self.read(body, deadline).await?;
            self.take_items(Full::new(bytes).map_err(|never| match never {}), Intake::new(&stock))
                .await?
        } else {
            let items = timeout_at(deadline, self.take_items(body, Intake::new(&stock)));
            items.await.map_err(|_| self.transport.timed_out())??
        };
        let (view, stock) = ended.unzip();
        *self.stock() = stock.unwrap_or_default();
        let Some(view) = view else {
            // The node has named a value that this client lacks.
            let rest = self.clone().with_timeout(deadline - Instant::now());
            return Ok(rest.scan_since(None).await?.view);
        };
        // The answer's head was sent before its round was known.
        if let Some(named) = named {
            self.floors.accept(&demand, Floor { round: view.round, ..named })?;
        }
        Ok(view)
    }

    async fn take_items(
        &self,
        mut body: impl Body<Data = Bytes, Error = hyper::Error> + Unpin,
        mut intake: Intake<'_>,
    ) -> Result<Option<(View, Arc<Stock>)>, Error> {
        let mut items = Items::default();
        while let Some(frame) = body.frame().await {
            let bytes = frame.map_err(Error::broken)?.into_data().unwrap_or_default();
            crate::sharing::note_progress(bytes.len());
            items.push(bytes);
            let mut take = |item: Item, bytes: &Bytes| match item {
                Item { status: Some(_), .. } => Err(self.failure_in(bytes)?),
                Item { round: Some(_), .. } => intake.finish(item, bytes).map(Break),
                values => intake.add(values, bytes).map(Continue),
            };
            while let Some(taken) = items.next(&mut take)? {
                if let Break(ended) = taken {
                    return Ok(ended);
                }
            }
        }
        Err(Error::garbled("it has no end"))
    }

    fn failure_in(&self, bytes: &Bytes) -> Result<Error, Error> {
        let Belated { status, error, message } =
            minicbor_serde::from_slice(bytes).map_err(Error::garbled)?;
        Ok(Error::Refused { status, message: self.floors.explain(&error, message), code: error })
    }

    fn stock(&self) -> MutexGuard<'_, Arc<Stock>> {
        self.stock.lock().expect("nothing panics under this lock")
    }
}
