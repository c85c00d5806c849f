//! Answers that carry views.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::ACCEPT;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::{OptionFuture, lazy};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use serde::Serialize;
use stillframe_client::wire::{CBOR, CBOR_SEQUENCE, Format, JSON};
use tokio::time::Instant;

use crate::account::{Account, Charge};
use crate::body::{endless, of_length};
use crate::encode::{Chunks, IN_MEMORY, Preamble, opening};
use crate::failure::Failure;
use crate::follower::{Follower, Item, Terms};
use crate::handle::{Handle, Interest};
use crate::outflow::{Outflow, Place};
use crate::prepared::{Encoded, Prepared, VIEW_BYTES};
use crate::sent::Held;
use crate::shown::Shown;

pub(crate) const JSON_LINES: &str = "application/x-ndjson";

/// A smaller view holds up no other, and as many as a connection can ask for stay under the caps.
const UNQUEUED_BYTES_MAX: usize = 8 << 10;

/// The client that views go to.
#[derive(Clone)]
pub(crate) struct Reader {
    pub format: Format,
    pub account: Account,
}

impl<S: Sync> FromRequestParts<S> for Reader {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let account = parts.extensions.get().cloned().expect("the server adds it to every request");
        let accepted = parts.headers.get_all(ACCEPT).iter().filter_map(|value| value.to_str().ok());
        Ok(Self { format: preferred(accepted.flat_map(|list| list.split(','))), account })
    }
}

/// CBOR if it is named and JSON is not ranked higher.
fn preferred<'a>(ranges: impl Iterator<Item = &'a str>) -> Format {
    let (mut cbor, mut json) = (0.0, 0.0);
    for range in ranges.map(str::to_ascii_lowercase) {
        let mut parts = range.split(';').map(str::trim);
        let rank = match parts.next() {
            Some(CBOR | CBOR_SEQUENCE) => &mut cbor,
            Some(JSON | JSON_LINES) => &mut json,
            _ => continue,
        };
        *rank = parts.find_map(|part| part.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0);
    }
    if cbor > 0.0 && cbor >= json { Format::Cbor } else { Format::Json }
}

impl Reader {
    /// One view, which waits for the connection for as long as that takes.
    pub fn answer(
        self,
        preamble: &Preamble,
        shown: Shown,
        held: Option<&Held>,
        prepared: &Prepared,
    ) -> Response {
        self.outgoing(preamble, shown, held, prepared).send()
    }

    /// One view, without the slots that are `held`.
    pub fn outgoing(
        self,
        preamble: &Preamble,
        shown: Shown,
        held: Option<&Held>,
        prepared: &Prepared,
    ) -> Outgoing {
        let beyond = preamble.proof.as_ref().and_then(|proof| proof.beyond.as_ref());
        let charge = beyond.map(|text| self.account.charge_beyond(text.len()));
        let is_whole = held.is_none() && beyond.is_none();
        let (length, chunks) = match prepared.get(self.format, &shown).filter(|_| is_whole) {
            Some(it) => self.shared(preamble, shown, (it.count, it.slots.len()), prepared),
            None => match self.chunks(Some(preamble), shown.clone(), held) {
                (length, _) if is_whole && VIEW_BYTES.contains(&length) => {
                    let count = shown.numbers().count();
                    let bytes = length - opening(self.format, preamble, count).len();
                    self.shared(preamble, shown, (count, bytes), prepared)
                }
                (length, chunks) => (length, chunks.boxed()),
            },
        };
        let outflow = self.outflow_for(length);
        Outgoing { format: self.format, length, chunks: holding(charge, chunks).boxed(), outflow }
    }

    /// The newest view each time that the reader has taken the last, until the [`Follower`] ends.
    /// With `changes`, a view lists only the slots that differ from the one before.
    pub fn follow(
        self,
        handle: Handle,
        terms: Terms,
        changes: bool,
        interest: Option<Interest>,
    ) -> Response {
        if let Err(stopped) = handle.check_membership() {
            return Failure::from(stopped).into_response();
        }
        let follower = Follower::new(handle.clone(), terms, interest);
        let items = stream::unfold(follower, async |mut it| Some((it.next().await?, it)));
        let (content_type, heartbeat) = match self.format {
            Format::Json => (JSON_LINES, b'\n'),
            Format::Cbor => (CBOR_SEQUENCE, 0xf6),
        };
        let mut last = None::<(String, Held, Charge)>;
        let send = move |item| match item {
            Item::View(shown) => {
                let mut preamble = Preamble::of(&shown, &handle.roster());
                let next = changes.then(|| Held::of(&shown)).map(|held| {
                    let charge = self.account.charge_bytes(held.bytes());
                    (preamble.id.clone(), held, charge)
                });
                let base =
                    std::mem::replace(&mut last, next).filter(|(_, held, _)| held.fits(&shown));
                let (since, held) = base.map(|(id, held, _)| (id, held)).unzip();
                preamble.since = since;
                self.chunks(Some(&preamble), shown, held.as_ref()).1.left_stream()
            }
            Item::Heartbeat => stream::iter([Bytes::from(vec![heartbeat])]).right_stream(),
        };
        endless(content_type, items.flat_map(send))
    }

    /// JSON of that length that is no view, and may be as large as one.
    pub fn json(
        &self,
        length: usize,
        chunks: impl Stream<Item = Bytes> + Send + 'static,
    ) -> Response {
        let outflow = self.outflow_for(length);
        Outgoing { format: Format::Json, length, chunks: chunks.boxed(), outflow }.send()
    }

    /// JSON of about `size` bytes, which is made only once the connection can take it. Without a
    /// `deadline`, it is never refused.
    pub async fn json_in_turn<T: Serialize>(
        &self,
        size: usize,
        deadline: Option<Instant>,
        make: impl AsyncFnOnce() -> Result<T, Failure>,
    ) -> Result<Response, Failure> {
        let place = match (self.outflow_for(size), deadline) {
            (Some(outflow), Some(deadline)) => Some(outflow.join_by(deadline).await?),
            (outflow, _) => OptionFuture::from(outflow.map(Outflow::join)).await,
        };
        let answer = match &place {
            Some(place) => place.during(make()).await?,
            None => make().await?,
        };
        let text = charged(serde_json::to_vec(&answer).expect(IN_MEMORY), &self.account);
        Ok(of_length(JSON, text.len(), sent_from(place, slices(text, self.account.clone()))))
    }

    /// The line that an answer of that length must pass.
    fn outflow_for(&self, length: usize) -> Option<Outflow> {
        (length > UNQUEUED_BYTES_MAX).then(|| self.account.outflow())
    }

    /// A whole view with `count` slots in so many `bytes`, which other answers may have encoded by the time that it begins.
    fn shared(
        &self,
        preamble: &Preamble,
        shown: Shown,
        (count, bytes): (usize, usize),
        prepared: &Prepared,
    ) -> (usize, BoxStream<'static, Bytes>) {
        let (opening, prepared) = (opening(self.format, preamble, count), prepared.clone());
        let (reader, charge) = (self.clone(), self.account.charge_view(&shown.snapshot));
        // An answer that waits keeps no encoded view, since those share no memory.
        let slots = lazy(move |_| {
            let _charge = charge;
            match prepared.share(reader.format, &shown) {
                Some(encoded) => reader.slices(encoded).left_stream(),
                None => reader.chunks(None, shown, None).1.right_stream(),
            }
        });
        (
            opening.len() + bytes,
            stream::iter([opening.into()]).chain(slots.flatten_stream()).boxed(),
        )
    }

    fn slices(&self, encoded: Arc<Encoded>) -> impl Stream<Item = Bytes> + use<> {
        let account = self.account.clone();
        let lent = Lent { _charge: account.charge_encoded(&encoded), encoded };
        slices(Bytes::from_owner(lent), account)
    }

    fn chunks(
        &self,
        preamble: Option<&Preamble>,
        shown: Shown,
        held: Option<&Held>,
    ) -> (usize, impl Stream<Item = Bytes> + use<>) {
        let account = self.account.clone();
        let view_charge = account.charge_view(&shown.snapshot);
        let mut chunks = Chunks::new(self.format, preamble, shown, held);
        let length = chunks.remaining();
        let next = move || chunks.next(account.chunk_bytes()).map(Bytes::from);
        (length, holding(view_charge, stream::iter(std::iter::from_fn(next))))
    }
}

/// An answer with one view, of which nothing has been sent.
pub(crate) struct Outgoing {
    format: Format,
    length: usize,
    chunks: BoxStream<'static, Bytes>,
    /// The line that it must pass.
    outflow: Option<Outflow>,
}

impl Outgoing {
    /// For a call that may have had an effect, or has no deadline.
    pub fn send(self) -> Response {
        let place = OptionFuture::from(self.outflow.map(Outflow::join));
        let chunks = place.map(|place| sent_from(place, self.chunks)).flatten_stream();
        of_length(self.format.media_type(), self.length, chunks)
    }

    /// Refuses the call unless its view can be begun well before the `deadline`.
    pub async fn send_by(self, deadline: Instant) -> Result<Response, Failure> {
        let place = OptionFuture::from(self.outflow.map(|it| it.join_by(deadline))).await;
        let chunks = sent_from(place.transpose()?, self.chunks);
        Ok(of_length(self.format.media_type(), self.length, chunks))
    }
}

/// Keeps `place` until the last chunk has been taken.
fn sent_from(place: Option<Place>, chunks: impl Stream<Item = Bytes>) -> impl Stream<Item = Bytes> {
    chunks.inspect(move |_| place.iter().for_each(Place::note_progress))
}

/// `rest`, in slices of the size that suits the connection when each is taken.
pub(crate) fn slices(mut rest: Bytes, account: Account) -> impl Stream<Item = Bytes> {
    stream::iter(std::iter::from_fn(move || {
        let size = rest.len().min(account.slice_bytes());
        (size > 0).then(|| rest.split_to(size))
    }))
}

/// `text`, which the connection is charged for until the last slice of it has been sent.
pub(crate) fn charged(mut text: Vec<u8>, account: &Account) -> Bytes {
    text.shrink_to_fit();
    Bytes::from_owner(Charged { _charge: account.charge_bytes(text.capacity()), text })
}

struct Charged {
    text: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// An encoded view, charged for until the last slice of it has been sent.
struct Lent {
    encoded: Arc<Encoded>,
    _charge: Charge,
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        &self.encoded.slots
    }
}

/// Keeps `held` until the last chunk has been taken.
fn holding<T, S: Stream<Item = Bytes>>(held: T, chunks: S) -> impl Stream<Item = Bytes> {
    chunks.inspect(move |_| {
        let _captured = &held;
    })
}
