//! Accepts clients' connections, and reloads what protects them.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::account::{Account, Accounts};
use crate::connection::{Port, converse};
use crate::guard::Rights;
use crate::settings::Protection;
use crate::turns::Turns;
use crate::{Handle, ServeError, Settings, app};

/// Clients get this many connections, or half of the process's descriptors if that is fewer.
const CONNECTIONS_MAX: u64 = 1024;
/// Caps what the kernel keeps for a client that is not reading.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// Caps what it keeps for one that sends faster than it is heard. Linux doubles this, and would
/// otherwise allow each connection megabytes, all of which count against a memory limit.
#[cfg(target_os = "linux")]
const UNREAD_BYTES_MAX: usize = 16 << 10;

/// Serves clients until the future is dropped. It fails only at the start, on bad settings.
pub async fn serve(
    listener: TcpListener,
    handle: Handle,
    settings: Settings,
) -> Result<Infallible, ServeError> {
    Ok(Server::new(listener, handle, settings)?.run().await)
}

/// The client port.
pub struct Server {
    listener: TcpListener,
    settings: Settings,
    protection: watch::Sender<Protection>,
    port: Port,
    accounts: Arc<Accounts>,
}

impl Server {
    pub fn new(
        listener: TcpListener,
        handle: Handle,
        settings: Settings,
    ) -> Result<Self, ServeError> {
        // Connections inherit it before they announce a window.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&listener).set_recv_buffer_size(UNREAD_BYTES_MAX)?;
        let protection = watch::Sender::new(settings.load(listener.local_addr()?)?);
        let port = Port { router: app::router(handle), protection: protection.subscribe() };
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let accounts = Accounts::new(CONNECTIONS_MAX.min(descriptors / 2) as usize);
        Ok(Self { listener, settings, protection, port, accounts })
    }

    /// Reads the tokens and the certificate again. If any file is bad, nothing changes.
    pub fn reload(&self) -> Result<(), ServeError> {
        let new = self.settings.load(self.listener.local_addr()?)?;
        let (tokens, old) = (new.tokens, self.protection.send_replace(new).tokens);
        // Otherwise a watch would outlive the token that opened it.
        if tokens.write != old.write {
            self.accounts.ledger().revoke(Rights::Write);
        }
        if tokens.read != old.read {
            self.accounts.ledger().revoke(Rights::Read);
        }
        Ok(())
    }

    /// Serves clients until the future is dropped.
    pub async fn run(&self) -> Infallible {
        let turns = Arc::new(Turns::default());
        loop {
            match self.listener.accept().await {
                Ok((stream, address)) => self.admit(stream, address, &turns).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
            }
        }
    }

    async fn admit(&self, stream: TcpStream, address: SocketAddr, turns: &Arc<Turns>) {
        let account = self.accounts.admit(address.ip()).await;
        let connection = Box::pin(connect(stream, self.port.clone(), account.clone()));
        let pacer = turns.clone();
        tokio::spawn(async move { account.run(pacer.pace(&account, connection)).await });
        // Newcomers come no faster than they are heard, or they would displace each other unheard.
        turns.follow_newcomers().await;
    }
}

async fn connect(stream: TcpStream, port: Port, account: Account) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok();
    let tls = port.protection.borrow().tls.clone();
    match tls {
        Some(tls) => {
            let stream = Box::pin(tls.accept(stream)).await?;
            Box::pin(converse(stream, port, account)).await;
        }
        None => Box::pin(converse(stream, port, account)).await,
    }
    Ok(())
}
