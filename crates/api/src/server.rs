//! The client port, and the reloading of what protects it.

use std::convert::Infallible;
use std::sync::Arc;

use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::account::Accounts;
use crate::connection::Port;
use crate::entrance::Entrance;
use crate::guard::Rights;
use crate::pass::Challenges;
use crate::service::Routes;
use crate::settings::Protection;
use crate::totals::Exports;
use crate::{Handle, ServeError, Settings, app};

/// Caps what the kernel keeps for a client that sends faster than it is heard. Linux doubles this,
/// and would otherwise allow each connection megabytes, all of which count against a memory limit.
#[cfg(target_os = "linux")]
const UNREAD_BYTES_MAX: usize = 16 << 10;

/// How many sockets clients may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// Those that are served.
    pub connections: usize,
    /// Those that wait to be heard.
    pub waiting: usize,
}

impl Capacity {
    /// For a process that has open files to spare.
    pub const MAX: Self = Self { connections: 1024, waiting: 4096 };
}

/// Serves clients until the future is dropped. It fails only at the start, on bad settings.
pub async fn serve(
    listener: TcpListener,
    handle: Handle,
    settings: Settings,
) -> Result<Infallible, ServeError> {
    Ok(Server::new(listener, handle, settings, Capacity::MAX)?.run().await)
}

/// The client port.
pub struct Server {
    listener: TcpListener,
    settings: Settings,
    protection: watch::Sender<Protection>,
    accounts: Arc<Accounts>,
    entrance: Arc<Entrance>,
}

impl Server {
    pub fn new(
        listener: TcpListener,
        handle: Handle,
        settings: Settings,
        capacity: Capacity,
    ) -> Result<Self, ServeError> {
        let challenges = Challenges::new();
        let routes =
            app::routes(handle.clone(), challenges.clone(), Exports::new(&settings.totals)?);
        Self::open(listener, routes, Some((handle, challenges)), settings, capacity)
    }

    /// The port of a service that is no node.
    pub fn for_routes(
        listener: TcpListener,
        routes: Routes,
        settings: Settings,
        capacity: Capacity,
    ) -> Result<Self, ServeError> {
        Self::open(listener, routes, None, settings, capacity)
    }

    fn open(
        listener: TcpListener,
        routes: Routes,
        passes: Option<(Handle, Challenges)>,
        settings: Settings,
        capacity: Capacity,
    ) -> Result<Self, ServeError> {
        // Connections inherit it before they announce a window.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&listener).set_recv_buffer_size(UNREAD_BYTES_MAX)?;
        let protection = watch::Sender::new(settings.load(listener.local_addr()?)?);
        let port = Port { routers: routes.into(), passes, protection: protection.subscribe() };
        let accounts = Accounts::new(capacity.connections);
        let entrance = Entrance::new(port, accounts.clone(), capacity.waiting);
        Ok(Self { listener, settings, protection, accounts, entrance })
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
        self.entrance.accept(&self.listener).await
    }
}
