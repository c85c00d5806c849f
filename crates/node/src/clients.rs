//! The thread that serves clients, and that hears the signals to stop and to reload.

use std::net::TcpListener;
use std::pin::Pin;

use anyhow::Result;
use stillframe_api::service::Routes;
use stillframe_api::{Capacity, Handle, ServeError, Server, TlsFiles};
use stillframe_config::ApiSettings;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;

use crate::daemon::listen;
use crate::files::Shares;

pub fn protection(api: ApiSettings) -> stillframe_api::Settings {
    let tls = api.tls_certificate.zip(api.tls_key);
    stillframe_api::Settings {
        tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }),
        token_file: api.token_file,
        read_token_file: api.read_token_file,
        totals: api.totals,
    }
}

/// Finds what would keep a node from serving clients, and opens no port.
pub fn check_api(api: &ApiSettings) -> Result<()> {
    Ok(protection(api.clone()).check(api.listen)?)
}

/// The signals that have come since this was made, which would otherwise end the process.
pub struct Signals {
    runtime: Runtime,
    hangups: Signal,
    interruption: Pin<Box<dyn Future<Output = ()> + Send>>,
}

impl Signals {
    pub fn catch() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let entered = runtime.enter();
        let (hangups, interruption) = (signal(SignalKind::hangup())?, Box::pin(interruption()?));
        drop(entered);
        Ok(Self { runtime, hangups, interruption })
    }
}

/// Returning drops every [`Handle`], which is what stops the driver.
pub fn serve(
    listener: TcpListener,
    handle: Handle,
    settings: stillframe_api::Settings,
    capacity: Capacity,
    signals: Signals,
    stopped: oneshot::Receiver<()>,
) -> Result<()> {
    let open = |listener| Server::new(listener, handle, settings, capacity);
    serve_port(listener, open, signals, stopped)
}

/// Serves the routes that `start` gives on a port like a node's, until a signal ends it.
pub fn serve_routes(api: ApiSettings, start: impl FnOnce() -> Result<Routes>) -> Result<()> {
    check_api(&api)?;
    let (signals, capacity) = (Signals::catch()?, Shares::of_process(0).clients);
    let (listener, (_running, stopped)) = (listen(api.listen, "clients")?, oneshot::channel());
    let routes = start()?;
    let open = |listener| Server::for_routes(listener, routes, protection(api), capacity);
    serve_port(listener, open, signals, stopped)
}

/// Runs the server that `open` makes, until a signal or `stopped` ends it. SIGHUP reloads it.
fn serve_port(
    listener: TcpListener,
    open: impl FnOnce(tokio::net::TcpListener) -> Result<Server, ServeError>,
    Signals { runtime, mut hangups, interruption }: Signals,
    stopped: oneshot::Receiver<()>,
) -> Result<()> {
    runtime.block_on(async {
        let server = open(tokio::net::TcpListener::from_std(listener)?)?;
        let reloads = async {
            while hangups.recv().await.is_some() {
                match server.reload() {
                    Ok(()) => tracing::info!("reloaded the tokens and the certificate"),
                    Err(error) => tracing::error!(%error, "kept the old tokens and certificate"),
                }
            }
        };
        tokio::select! {
            (never, ()) = async { tokio::join!(server.run(), reloads) } => match never {},
            () = interruption => Ok(()),
            _ = stopped => Ok(()),
        }
    })
}

/// Completes at the first SIGINT or SIGTERM after this call, which needs a Tokio runtime.
pub fn interruption() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
