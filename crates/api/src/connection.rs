//! Serves one connection, and charges it for every request and every answer.
//!
//! Its requests run inside its own task. So it gets one share of the thread however many it has,
//! and closing it frees all that they hold at once.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};

use axum::body::Body;
use axum::http::{Request, Response, Uri};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::rt::Executor;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use stillframe_client::wire::Pass;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{mpsc, watch};
use tower::ServiceExt;

use crate::account::{Account, Charge};
use crate::app::Routers;
use crate::frames::PREFACE;
use crate::guard::{self, Rights};
use crate::line::Line;
use crate::meter::Meter;
use crate::settings::Protection;

/// Further requests on one HTTP/2 connection wait in the client.
const STREAMS_MAX: u32 = 1024;
/// Caps what is queued for a reader before the next chunk is encoded. An unfinished head of this
/// size is refused too, though one read can take a head past it.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// About what the server keeps for a request, for a field of its head, and for a chunk that is queued.
const REQUEST_BYTES: usize = 4096;
const FIELD_BYTES: usize = 128;
const CHUNK_BYTES: usize = 512;

/// What all connections share.
#[derive(Clone)]
pub(crate) struct Port {
    pub routers: Routers,
    /// What checks the operator's passes. Only a node takes any.
    pub passes: Option<(crate::Handle, crate::pass::Challenges)>,
    pub protection: watch::Receiver<Protection>,
}

pub(crate) async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Send + Unpin,
    port: Port,
    account: Account,
) {
    let mut opening = [0; 4];
    let Ok(_) = stream.read_exact(&mut opening).await else { return };
    let is_http2 = PREFACE.starts_with(&opening);
    if is_http2 {
        account.open_own_line();
    }
    let (meter, open) = (Meter::new(is_http2), Arc::new(()));
    let stream = TokioIo::new(meter.around(opening.to_vec(), stream, account.clone()));
    let requests = Arc::downgrade(&open);
    let desk = Desk { port, account: account.clone(), line: Line::default(), open };
    let service = service_fn(move |request| desk.answer(request));
    let (spawner, mut spawned) = mpsc::unbounded_channel();
    let mut socket = if is_http2 {
        http2::Builder::new(Spawner(spawner))
            .max_concurrent_streams(STREAMS_MAX)
            // A node that was paused finds its clients' cancellations queued, which is no attack.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .max_send_buf_size(BUFFER_BYTES_MAX)
            .header_table_size(0)
            .serve_connection(stream, service)
            .boxed()
    } else {
        let mut builder = http1::Builder::new();
        builder
            .max_buf_size(BUFFER_BYTES_MAX)
            .writev(true)
            .serve_connection(stream, service)
            .boxed()
    };
    let mut streams = FuturesUnordered::new();
    let account = &account;
    poll_fn(|context| {
        ready!(account.poll_room(context));
        meter.turn(account, requests.strong_count().saturating_sub(1), || {
            if socket.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            while let Ok(mut stream) = spawned.try_recv() {
                streams.push(poll_fn(move |context| {
                    ready!(account.poll_room(context));
                    // This ends the turn, and the rest keep their order. Polled with no budget, each would
                    // do nothing, and be woken in reverse, so that some waited for many turns.
                    if !tokio::task::coop::has_budget_remaining() {
                        context.waker().wake_by_ref();
                        return Poll::Pending;
                    }
                    stream.poll_unpin(context)
                }));
            }
            while let Poll::Ready(Some(())) = streams.poll_next_unpin(context) {}
            Poll::Pending
        })
    })
    .await;
}

/// Takes the task that the HTTP/2 library makes for each request.
#[derive(Clone)]
struct Spawner(mpsc::UnboundedSender<BoxFuture<'static, ()>>);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Spawner {
    fn execute(&self, task: F) {
        self.0.send(task.boxed()).ok();
    }
}

struct Desk {
    port: Port,
    account: Account,
    line: Line,
    /// Counts the requests that are [`Held`].
    open: Arc<()>,
}

impl Desk {
    fn answer(
        &self,
        mut request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response<Body>, Infallible>> + use<> {
        let account = self.account.clone();
        let Port { routers, passes, protection } = &self.port;
        let (protection, by_pass) = (protection.borrow(), Cell::new(false));
        let route = Pass::route(request.uri().path_and_query().map_or("/", |it| it.as_str()));
        let is_pass = |token: &str| {
            let Some((handle, challenges)) = passes else { return false };
            let (certificate, now) = (protection.certificate.as_ref(), crate::clock::since_boot());
            let route = (request.method(), route);
            by_pass.set(challenges.admits(&handle.roster(), now, token, certificate, route));
            by_pass.get()
        };
        let (rights, refusal) = guard::judge(protection.tokens, &request, is_pass);
        if by_pass.get() && route != Pass::CHOSEN_SCAN {
            request.extensions_mut().insert(crate::pass::ByPass);
        }
        account.show(rights);

        // A copy, so that the request does not keep the connection's buffer alive.
        let target = request.uri().path_and_query().map_or("/", |target| target.as_str());
        let fields = request
            .headers()
            .iter()
            .map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len());
        let size = REQUEST_BYTES + target.len() + fields.sum::<usize>();
        *request.uri_mut() = Uri::try_from(target).unwrap_or_default();
        let held: Held = Arc::new((account.charge_bytes(size), self.open.clone()));

        if !request.method().is_safe() {
            request.extensions_mut().insert(self.line.join());
        }
        let extensions = request.extensions_mut();
        extensions.insert(account.clone());
        extensions.insert(held.clone());
        extensions.insert(account.arrival());
        let is_probe = request.method().is_safe() && request.uri().path() == "/readyz";
        let router = match refusal {
            Some(refusal) => {
                request.extensions_mut().insert(refusal);
                &routers.refusing
            }
            None if is_probe && rights == Rights::None => &routers.probing,
            None => &routers.usual,
        };
        let response = router.clone().oneshot(request);
        let wait = account.charge_wait();
        response.map(move |response| {
            drop(wait);
            let charged = move |chunk: Bytes| {
                let (size, chunk) = match chunk.try_into_mut() {
                    Ok(own) => (own.capacity(), own.freeze()),
                    Err(shared) => (shared.len(), shared),
                };
                let _charge = account.charge_chunk(CHUNK_BYTES + size);
                Bytes::from_owner(Unsent { chunk, _charge, _request: held.clone() })
            };
            Ok(response?.map(|body| Body::new(body.map_frame(move |it| it.map_data(&charged)))))
        })
    }
}

/// The charge for a request, which lasts until its body has been read and its answer sent.
pub(crate) type Held = Arc<(Charge, Arc<()>)>;

/// A part of an answer, charged for until it has been sent.
struct Unsent {
    chunk: Bytes,
    _charge: Charge,
    _request: Held,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}
