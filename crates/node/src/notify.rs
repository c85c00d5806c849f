//! Tells systemd how the node is doing, and never waits for it.

use std::ffi::OsString;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

pub struct Notifier {
    manager: Option<(UnixDatagram, SocketAddr)>,
    has_told_start: bool,
    told_status: String,
}

impl Notifier {
    /// Says that the node has started.
    pub fn start() -> Self {
        let manager = std::env::var_os("NOTIFY_SOCKET").and_then(|name| {
            open(name)
                .inspect_err(|error| tracing::warn!("NOTIFY_SOCKET is unusable: {error}"))
                .ok()
        });
        let mut notifier = Self { manager, has_told_start: false, told_status: String::new() };
        notifier.report("", false);
        notifier
    }

    /// What the manager has no room for is sent with a later report.
    pub fn report(&mut self, status: &str, is_alive: bool) {
        let Some((socket, manager)) = &self.manager else { return };
        let send = |notice: &str| socket.send_to_addr(notice.as_bytes(), manager).is_ok();
        self.has_told_start = self.has_told_start || send("READY=1\n");
        if self.told_status != status && send(&format!("STATUS={status}\n")) {
            self.told_status = status.into();
        }
        if is_alive {
            send("WATCHDOG=1\n");
        }
    }
}

fn open(name: OsString) -> io::Result<(UnixDatagram, SocketAddr)> {
    let manager = match name.as_encoded_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name)?,
        _ => SocketAddr::from_pathname(name)?,
    };
    let socket = UnixDatagram::unbound()?;
    socket.set_nonblocking(true)?;
    Ok((socket, manager))
}
