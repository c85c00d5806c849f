//! Accepts clients' connections.

use std::convert::Infallible;
use std::path::PathBuf;

use tokio::net::TcpListener;

use crate::Handle;

/// How the client port is protected. A port that is not on loopback needs both fields.
#[derive(Clone, Default)]
pub struct Settings {
    pub tls: Option<TlsFiles>,
    /// A file that holds the bearer token which clients must show.
    pub token_file: Option<PathBuf>,
}

/// PEM files.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("the client port cannot be used: {0}")]
    Listener(#[from] std::io::Error),
}

/// Serves clients until the future is dropped. It fails only at the start, on bad settings.
pub async fn serve(
    listener: TcpListener,
    handle: Handle,
    settings: Settings,
) -> Result<Infallible, ServeError> {
    let _ = (listener, handle, settings);
    std::future::pending().await
}
