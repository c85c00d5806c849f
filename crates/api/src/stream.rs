//! Answers that carry views.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::ACCEPT;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use stillframe_client::wire::{CBOR, CBOR_SEQUENCE, Format, JSON};
use stillframe_core::lattice::{Height, Round};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::account::{Account, Charge};
use crate::body::{of_length, unbuffered};
use crate::chosen::Chosen;
use crate::encode::{Chunks, Preamble, opening};
use crate::failure::Failure;
use crate::handle::{Handle, Interest, Newest};
use crate::prepared::{Encoded, Prepared};
use crate::sent::Held;
use crate::shown::Shown;

const JSON_LINES: &str = "application/x-ndjson";

/// A quiet watch sends a heartbeat this often, so that each end notices when the other is gone.
const HEARTBEAT_GAP: Duration = Duration::from_secs(5);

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
    /// One view, without the slots that are `held`.
    pub fn answer(
        self,
        preamble: &Preamble,
        shown: Shown,
        held: Option<&Held>,
        prepared: &Prepared,
    ) -> Response {
        let beyond = preamble.proof.as_ref().and_then(|proof| proof.beyond.as_ref());
        let charge = beyond.map(|text| self.account.charge_beyond(text.len()));
        let (length, chunks) = match prepared.get(self.format, &shown) {
            Some(encoded) if held.is_none() && beyond.is_none() => {
                let opening = opening(self.format, preamble, encoded.count);
                let length = opening.len() + encoded.slots.len();
                (length, stream::iter([opening.into()]).chain(self.slices(encoded)).left_stream())
            }
            _ => {
                let (length, chunks) = self.chunks(preamble, shown, held);
                (length, chunks.right_stream())
            }
        };
        let chunks = self
            .account
            .turn_to_answer()
            .map(|turn| holding((turn, charge), chunks))
            .flatten_stream();
        of_length(self.format.media_type(), length, chunks)
    }

    /// The newest view each time that the reader has taken the last, until the node stops or is retired.
    /// It also ends if the node has caught up, and yet stays below the client's `floor`.
    /// With `changes`, a view lists only the slots that differ from the one before.
    pub fn follow(
        self,
        handle: Handle,
        interval: Duration,
        floor: Round,
        changes: bool,
        chosen: Chosen,
        interest: Option<Interest>,
    ) -> Response {
        if let Err(stopped) = handle.check_membership() {
            return Failure::from(stopped).into_response();
        }
        let (newest, member) = (handle.newest(), (handle.clone(), chosen.clone()));
        let lowest = Height { round: floor, weight: 0 }.max(*handle.scanned());
        let is_behind = move |newest: &Newest| newest.is_known() && newest.snapshot.round() < floor;
        let last_chosen = chosen.as_ref().and_then(|chosen| chosen.iter().last()).unwrap_or(0);
        let is_fit = move |newest: &Newest, chosen: &Chosen| {
            let has_slots = usize::from(last_chosen) < newest.snapshot.view.slots()
                && newest.snapshot.has(chosen.as_deref());
            newest.is_known() && newest.snapshot.height() >= lowest && has_slots
        };
        // Equal slots are sent again in a later round, since a scan may have raised the client's floor.
        let gist = |shown: &Shown| (shown.name(), shown.snapshot.round());
        let (content_type, heartbeat) = match self.format {
            Format::Json => (JSON_LINES, b'\n'),
            Format::Cbor => (CBOR_SEQUENCE, 0xf6),
        };
        type State<Gist> = ((Handle, Chosen), watch::Receiver<Newest>, Instant, Option<Gist>);
        let next = move |(member, mut newest, due, sent): State<_>| async move {
            let change = async {
                // Even a sleep that is due lasts until the timer's next millisecond.
                if Instant::now() < due {
                    sleep_until(due).await;
                }
                newest
                    .wait_for(|newest| {
                        is_fit(newest, &member.1) && Some(gist(&newest.shown())) != sent
                    })
                    .await
                    .map(|newest| newest.shown())
            };
            let change = tokio::select! {
                biased;
                () = member.0.retired() => return None,
                change = timeout(HEARTBEAT_GAP, change) => change,
            };
            match change {
                Ok(Ok(shown)) => {
                    let sent = Some(gist(&shown));
                    Some((Some(shown), (member, newest, Instant::now() + interval, sent)))
                }
                Ok(Err(_stopped)) => None,
                Err(_quiet) if is_behind(&newest.borrow()) => None,
                Err(_quiet) => Some((None, (member, newest, due, sent))),
            }
        };
        let mut last = None::<(String, Held, Charge)>;
        let send = move |shown: Option<Shown>| match shown {
            Some(shown) => {
                let shown = shown.only(&chosen);
                let mut preamble = Preamble::of(&shown, &handle.roster());
                let next = changes.then(|| Held::of(&shown)).map(|held| {
                    let charge = self.account.charge_bytes(held.bytes());
                    (preamble.id.clone(), held, charge)
                });
                let base =
                    std::mem::replace(&mut last, next).filter(|(_, held, _)| held.fits(&shown));
                let (since, held) = base.map(|(id, held, _)| (id, held)).unzip();
                preamble.since = since;
                self.chunks(&preamble, shown, held.as_ref()).1.left_stream()
            }
            None => stream::iter([Bytes::from(vec![heartbeat])]).right_stream(),
        };
        let views = stream::unfold((member, newest, Instant::now(), None), next)
            .inspect(move |_| _ = &interest);
        unbuffered(content_type, views.flat_map(send).map(|chunk| (chunk, false)))
    }

    fn slices(&self, encoded: Arc<Encoded>) -> impl Stream<Item = Bytes> + use<> {
        let account = self.account.clone();
        let mut rest =
            Bytes::from_owner(Lent { _charge: account.charge_encoded(&encoded), encoded });
        stream::iter(std::iter::from_fn(move || {
            let size = rest.len().min(account.slice_bytes());
            (size > 0).then(|| rest.split_to(size))
        }))
    }

    fn chunks(
        &self,
        preamble: &Preamble,
        shown: Shown,
        held: Option<&Held>,
    ) -> (usize, impl Stream<Item = Bytes> + use<>) {
        let account = self.account.clone();
        let view_charge = account.charge_view(&shown.snapshot);
        let mut chunks = Chunks::new(self.format, Some(preamble), shown, held);
        let length = chunks.remaining();
        let next = move || chunks.next(account.chunk_bytes()).map(Bytes::from);
        (length, holding(view_charge, stream::iter(std::iter::from_fn(next))))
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
