//! Accepts clients' connections.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::http::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::ledger::{Account, Ledger};
use crate::order::Line;
use crate::{Handle, ServeError, Settings, app};

/// Clients get this many connections, or half of the process's descriptors if that is fewer.
const CONNECTIONS_MAX: u64 = 1024;
/// Further requests on one HTTP/2 connection wait in the client.
const STREAMS_MAX: u32 = 1024;
/// Caps what is queued for a reader before the next chunk is encoded. An unfinished head of this
/// size is refused too, though one read can take a head past it.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// Caps what the kernel keeps for a client that is not reading.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 256 << 10;

/// Serves clients until the future is dropped. It fails only at the start, on bad settings.
pub async fn serve(
    listener: TcpListener,
    handle: Handle,
    settings: Settings,
) -> Result<Infallible, ServeError> {
    let protection = settings.load(listener.local_addr()?)?;
    let router = app::router(handle, protection.token);
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let ledger = Ledger::new(CONNECTIONS_MAX.min(descriptors / 2) as usize);
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let account = ledger.admit().await;
                let connection =
                    connect(stream, protection.tls.clone(), router.clone(), account.clone());
                tokio::spawn(async move { account.run(Box::pin(connection)).await });
                // Lets a displaced connection close, and the node work, during a flood.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
        }
    }
}

async fn connect(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    account: Account,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok();
    match tls {
        Some(tls) => {
            Box::pin(async { converse(tls.accept(stream).await?, router, account).await }).await
        }
        None => converse(stream, router, account).await,
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    account: Account,
) -> std::io::Result<()> {
    let line = Line::default();
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(account.clone());
        if !request.method().is_safe() {
            request.extensions_mut().insert(line.join());
        }
        let charge = account.charge_request();
        let response = router.clone().oneshot(request);
        async move {
            let _charge = charge;
            response.await
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(BUFFER_BYTES_MAX).writev(true);
    // A node that was paused finds its clients' cancellations queued, which is no attack.
    builder
        .http2()
        .max_concurrent_streams(STREAMS_MAX)
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .max_send_buf_size(BUFFER_BYTES_MAX);
    builder.serve_connection(TokioIo::new(stream), service).await.map_err(std::io::Error::other)
}
