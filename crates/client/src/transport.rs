//! One HTTP/2 connection to a node, made on demand.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::select_all;
use http::uri::{Authority, Scheme};
use http::{Request, Response, Uri};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::client::conn::TrySendError;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tower_service::Service;

use crate::error::{Error, causes};
use crate::gather::Gathering;
use crate::unanswered::Unanswered;
use crate::wire::pem_in;

type Sender = SendRequest<Payload>;
type SendFailure = TrySendError<Request<Payload>>;
type Failure = Box<dyn std::error::Error + Send + Sync>;

/// Lets a node send several whole views of 600 slots before it hears back.
const WINDOW_BYTES: u32 = 8 << 20;
const FRAME_BYTES_MAX: u32 = 256 << 10;
/// A connection is given up when a ping has had no answer for this long.
const PING_GAP: Duration = Duration::from_secs(10);
/// Or when a call has had none in its time, if that was at least this long. A node answers every
/// call before its deadline, if only to say why it failed.
const SILENCE_MIN: Duration = Duration::from_secs(1);
const DIAL_GAP: Duration = Duration::from_millis(50);
const DIALS_MAX: u32 = 16;
/// How often in a row a request may be turned away.
const TRIES_MAX: u32 = 32;

const ADVICE: &str = "check that the node is running, that the URL has its client port and the \
    right one of http and https, and that any proxy there speaks HTTP/2, as nginx does with `http2`";

pub(crate) struct Transport {
    origin: String,
    authority: Authority,
    tls: Option<TlsConnector>,
    /// The lock is fair, so requests are sent in the order in which they were begun. The
    /// instant is when the connection was made.
    connection: Mutex<Option<(Sender, Instant)>>,
    unanswered: Unanswered,
}

impl Transport {
    /// `authorities` is PEM. Without it, HTTPS trusts what the system does.
    pub fn new(url: &str, authorities: Option<&[u8]>) -> Result<Self, Error> {
        let bad = || Error::Settings(format!("{url:?} is not a URL like http://127.0.0.1:7400"));
        let uri: Uri = url.trim().parse().map_err(|_| bad())?;
        let scheme = uri.scheme().cloned().unwrap_or(Scheme::HTTP);
        let authority = uri.authority().ok_or_else(bad)?.clone();
        let port = authority.port().map(|port| format!(":{port}")).unwrap_or_default();
        let is_plain = authority == format!("{}{port}", authority.host());
        // A proxy may serve the node under a path, but the node's own routes are no part of its URL.
        let path = uri.path().trim_end_matches('/');
        if uri.query().is_some() || path.split('/').any(|part| part == "v1") || !is_plain {
            return Err(bad());
        }
        let tls = match scheme.as_str() {
            "http" if authorities.is_some() => {
                return Err(Error::Settings(format!("{url} must be https to use a certificate")));
            }
            "http" => None,
            "https" => Some(connector(authorities)?),
            _ => return Err(bad()),
        };
        let origin = format!("{scheme}://{authority}{path}");
        Ok(Self {
            origin,
            authority,
            tls,
            connection: Mutex::new(None),
            unanswered: Unanswered::default(),
        })
    }

    /// Another connection to the same node.
    pub fn another(&self) -> Self {
        let Self { origin, authority, tls, .. } = self;
        let (origin, authority, tls) = (origin.clone(), authority.clone(), tls.clone());
        Self {
            origin,
            authority,
            tls,
            connection: Mutex::new(None),
            unanswered: Unanswered::default(),
        }
    }

    pub fn origin(&self) -> &str {
        &self.origin
    }

    /// The node's host, port and path, as the name of a file.
    pub fn file_name(&self) -> String {
        let port = self.authority.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let is_odd = |it: char| !it.is_ascii_alphanumeric() && !".-".contains(it);
        let path = self.origin.splitn(4, '/').nth(3).unwrap_or_default();
        let path = String::from_iter(path.bytes().map(|byte| format!("{byte:02x}")));
        let gap = if path.is_empty() { "" } else { "+" };
        format!("{}_{port}{gap}{path}", self.host().to_ascii_lowercase().replace(is_odd, "_"))
    }

    fn host(&self) -> &str {
        self.authority.host().trim_matches(['[', ']'])
    }

    /// Fails with [`Error::Unreachable`] only if the request has had no effect. One that is turned
    /// away is sent again: a proxy ends each connection after so many requests.
    pub async fn send(
        self: &Arc<Self>,
        request: Request<Payload>,
        deadline: Instant,
    ) -> Result<Response<Incoming>, Error> {
        // One with a body may already have waited for its ticket.
        if request.body().0.is_none() && self.unanswered.is_too_long_for(deadline) {
            let cause = "this client has more calls under way than the node answers in time";
            return Err(self.unreachable(cause.into()));
        }
        let (_entry, mut tries, mut closed) = (self.unanswered.add(), 0, None);
        loop {
            tries += 1;
            let (answer, sent) = self.send_once(request.clone(), closed, deadline).await?;
            let failure = match answer {
                Ok(response) => return Ok(response),
                Err(failure) => failure,
            };
            let cause = causes(failure.error());
            if !is_refused(&failure) && !is_closing(&failure) {
                let origin = &self.origin;
                return Err(Error::Broken(format!(
                    "the connection to {origin} failed ({cause}): {ADVICE}"
                )));
            }
            if tries == TRIES_MAX {
                return Err(self.unreachable(format!("{cause}: {ADVICE}")));
            }
            if is_refused(&failure) {
                timeout_at(deadline, sleep(DIAL_GAP)).await.map_err(|_| self.unreachable(cause))?;
                continue;
            }
            // It may not know yet that it is closed. Calls that it has taken go on.
            closed = Some(sent);
        }
    }

    /// What the connection said, and when it was given the request. One that was made by the instant
    /// `closed` is not used.
    async fn send_once(
        self: &Arc<Self>,
        request: Request<Payload>,
        closed: Option<Instant>,
        deadline: Instant,
    ) -> Result<(Result<Response<Incoming>, SendFailure>, Instant), Error> {
        let this = self.clone();
        let mut begin = Box::pin(timeout_at(deadline, async move {
            // A task that has used up its turn would otherwise yield before it joins the queue.
            let mut connection = tokio::task::unconstrained(this.connection.lock()).await;
            let is_open =
                |(sender, made): &(Sender, _)| !sender.is_closed() && Some(*made) > closed;
            let open = match connection.take().filter(is_open) {
                Some(open) => open,
                None => (this.connect(deadline).await?, Instant::now()),
            };
            let response = connection.insert(open).0.try_send_request(request);
            Ok::<_, Failure>((response, Instant::now()))
        }));
        let begun = match (&mut begin).now_or_never() {
            Some(begun) => begun,
            // Other calls wait behind this one, though its caller may not poll it meanwhile.
            None => {
                let ended = JoinSet::from_iter([begin]).join_next().await;
                ended.expect("it has one task").map_err(Error::broken)?
            }
        };
        let (response, sent) = begun
            .map_err(|_| self.unreachable("it did not accept a connection in time".into()))?
            .map_err(|failure| self.unreachable(causes(&*failure)))?;
        let Ok(answer) = timeout_at(deadline, response).await else {
            // Calls that are still on it go on. If it is locked, the next to fail gives it up.
            if deadline >= sent + SILENCE_MIN
                && let Ok(mut connection) = self.connection.try_lock()
            {
                connection.take_if(|(_, made)| *made <= sent);
            }
            return Err(self.timed_out());
        };
        Ok((answer, sent))
    }

    fn unreachable(&self, cause: String) -> Error {
        Error::Unreachable { url: self.origin.clone(), cause }
    }

    pub fn timed_out(&self) -> Error {
        Error::TimedOut(format!("the node at {} did not answer in time", self.origin))
    }

    async fn connect(&self, deadline: Instant) -> Result<Sender, Failure> {
        let mut tries = Vec::new();
        loop {
            let stream = dial(self.origin.parse()?, deadline).await?;
            let Some(tls) = &self.tls else { return handshake(stream).await };
            let name = ServerName::try_from(self.host().to_owned())?;
            // No ping guards a connection yet, so a silent try gets another beside it. It is kept,
            // since it may be near the front of a busy node's line. Only the newest's failure counts.
            tries.push(tls.connect(name, stream));
            while let Ok((secured, place)) =
                timeout(PING_GAP, select_all(&mut tries).map(|it| (it.0, it.1))).await
            {
                drop(tries.remove(place));
                if secured.is_ok() || place == tries.len() {
                    return handshake(secured.map_err(explain_tls)?).await;
                }
            }
        }
    }
}

/// A request's body. An update's head never ends its request, even if the value is empty: hyper does
/// not say whether the head of a request that failed has left.
#[derive(Clone)]
pub(crate) struct Payload(Option<(Bytes, Arc<Notify>)>);

impl Payload {
    pub const NONE: Self = Self(None);

    pub fn of(bytes: Bytes) -> Self {
        Self::noting(bytes, Arc::default())
    }

    /// `left` is notified once a connection has written the bytes, or has dropped them.
    pub fn noting(bytes: Bytes, left: Arc<Notify>) -> Self {
        Self(Some((bytes, left)))
    }
}

/// A body that a connection has taken.
struct Leaving(Bytes, Arc<Notify>);

impl AsRef<[u8]> for Leaving {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        self.1.notify_one();
    }
}

impl Body for Payload {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let leaving = self.0.take().map(|(bytes, left)| Bytes::from_owner(Leaving(bytes, left)));
        Poll::Ready(leaving.map(|bytes| Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        match self.0.as_ref().map(|(bytes, _)| bytes.len()) {
            // A proxy that is told a length of 0 need not wait for the body.
            Some(0) => SizeHint::new(),
            length => SizeHint::with_exact(length.unwrap_or(0) as u64),
        }
    }
}

fn remote_frame(failure: &SendFailure) -> Option<&h2::Error> {
    let source = std::error::Error::source(failure.error())?;
    source.downcast_ref::<h2::Error>().filter(|it| it.is_remote())
}

/// Whether the request has surely had no effect, because its connection was closing.
fn is_closing(failure: &SendFailure) -> bool {
    failure.message().is_some()
        || failure.error().is_canceled()
        || remote_frame(failure).is_some_and(h2::Error::is_go_away)
}

/// Whether the other end said that it had no room for the request, and did nothing with it.
fn is_refused(failure: &SendFailure) -> bool {
    remote_frame(failure)
        .is_some_and(|it| it.is_reset() && it.reason() == Some(h2::Reason::REFUSED_STREAM))
}

/// A node whose port is flooded drops some attempts unseen, and TCP repeats one only after a second.
/// So further attempts run beside the first, and whichever ends first decides.
async fn dial(origin: Uri, deadline: Instant) -> Result<TcpStream, Failure> {
    let attempt = |number| {
        let origin = origin.clone();
        Box::pin(async move {
            if number > 0 {
                sleep(DIAL_GAP * number).await;
            }
            // It tries IPv6 and IPv4 side by side, and shares the time among the addresses of each.
            let mut connector = HttpConnector::new();
            connector.set_connect_timeout(Some(deadline - Instant::now()));
            connector.enforce_http(false);
            connector.set_nodelay(true);
            connector.call(origin).await
        })
    };
    Ok(select_all((0..DIALS_MAX).map(attempt)).await.0?.into_inner())
}

/// What to do about a certificate that OpenSSL makes by default and accepts, given the error of TLS.
pub fn certificate_remedy(cause: &str) -> Option<&'static str> {
    let remedies = [
        ("CaUsedAsEndEntity", "make its certificate with basicConstraints=CA:FALSE"),
        ("UnsupportedCertVersion", "make its certificate of version 3, with a subjectAltName"),
    ];
    remedies.iter().find(|(sign, _)| cause.contains(sign)).map(|it| it.1)
}

/// Adds what to do about the usual mistakes, whose own messages say little.
fn explain_tls(error: std::io::Error) -> Failure {
    let advice = [
        (
            "certificate",
            "it must name this host in its subjectAltName and be trusted, as with --ca-file",
        ),
        ("NoApplicationProtocol", "a proxy there must speak HTTP/2, as nginx does with `http2`"),
        ("InvalidContentType", "the port does not use TLS, so try http"),
    ];
    let cause = error.to_string();
    let advice = advice.iter().find(|(sign, _)| cause.contains(sign)).map(|it| it.1);
    match certificate_remedy(&cause).or(advice) {
        Some(advice) => format!("{cause}: {advice}").into(),
        None => error.into(),
    }
}

async fn handshake(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Sender, Failure> {
    let (sender, connection) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        // Until the other end has stated its limit.
        .initial_max_send_streams(1)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(4 * WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        .keep_alive_interval(PING_GAP)
        .keep_alive_timeout(PING_GAP)
        .handshake(TokioIo::new(Gathering::new(stream)))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

fn connector(authorities: Option<&[u8]>) -> Result<TlsConnector, Error> {
    let mut config = tls_config(authorities)?;
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}

/// Trusts the PEM certificates in `authorities`, or else what the system does.
pub fn tls_config(authorities: Option<&[u8]>) -> Result<ClientConfig, Error> {
    let certificates = match authorities {
        Some(pem) => CertificateDer::pem_slice_iter(&pem_in(pem)).flatten().collect(),
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        let message = "no certificate to trust: give the node's, or its authority's, as PEM";
        return Err(Error::Settings(message.into()));
    }
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but needs only a C compiler"
    )]
    let provider = Arc::new(ring::default_provider());
    Ok(ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth())
}
