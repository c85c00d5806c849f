//! The thread that serves clients, and that hears the signals to stop and to reload.

use std::net::TcpListener;

use anyhow::Result;
use stillframe_api::{Handle, Server, TlsFiles};
use stillframe_config::ApiSettings;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

pub fn protection(api: ApiSettings) -> stillframe_api::Settings {
    let tls = api.tls_certificate.zip(api.tls_key);
    stillframe_api::Settings {
        tls: tls.map(|(certificate, key)| TlsFiles { certificate, key }),
        token_file: api.token_file,
        read_token_file: api.read_token_file,
    }
}

/// Returning drops every [`Handle`], which is what stops the driver.
pub fn serve(
    listener: TcpListener,
    handle: Handle,
    settings: stillframe_api::Settings,
    stopped: oneshot::Receiver<()>,
) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut hangups = signal(SignalKind::hangup())?;
        let server = Server::new(tokio::net::TcpListener::from_std(listener)?, handle, settings)?;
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
            () = interruption()? => Ok(()),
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
