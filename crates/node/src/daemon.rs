//! Starts a node's parts, in an order that names the first thing wrong before anything is changed.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use prometheus_client::registry::Registry;
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};
use stillframe_config::Config;
use stillframe_config::keys::random;
use stillframe_core::{Machine, Site, Time, Tuning};
use tokio::sync::oneshot;

use crate::allowance::Allowances;
use crate::driver::Driver;
use crate::metrics::{self, DiskMetrics, PeerMetrics, RequestMetrics, StatusMetrics};
use crate::report::Reporter;
use crate::roster_file::RosterFile;
use crate::store::format::Identity;
use crate::store::{Found, Locked, Log, Store};
use crate::transport::Transport;
use crate::{clients, spare, volatile};

/// After a blackout, every member may dial one node at once.
const BACKLOG: i32 = 4096;
const STRANGERS_MAX: u64 = 1024;

/// Time for waiting clients to be told why the node has stopped.
const PARTING: Duration = Duration::from_millis(100);

/// Runs a node until SIGINT or SIGTERM, or until it must stop.
pub fn run(config: Config) -> Result<()> {
    run_with(config, |site| site)
}

/// [`run`], with whatever `wrap` makes of the core in its place.
pub fn run_with<P: Machine>(config: Config, wrap: impl FnOnce(Site) -> P) -> Result<()> {
    let _span = tracing::error_span!("node", slot = config.me).entered();
    let protection = clients::protection(config.api.clone());
    protection.check(config.api.listen)?;
    let folder = Locked::take(&config.folder.data())?;
    let volatile = volatile::check(&config.folder.data(), &config.roster)?;
    let peer_listener = listen(config.peer_listen, "peers")?;
    let api_listener = listen(config.api.listen, "clients")?;
    let listing = config.roster.listing();
    let member = listing.members[usize::from(config.me)].keys.signing;
    let (log, found) = Log::open(folder, Identity { cluster: listing.cluster, member })?;

    let mut registry = Registry::with_prefix("stillframe");
    let (peers, disk) = (PeerMetrics::new(&mut registry), DiskMetrics::new(&mut registry));
    let requests = RequestMetrics::new(&mut registry);
    let status = StatusMetrics::new(&mut registry, &config.roster);
    let (records, is_damaged) = match found {
        Found::Records(records) => (records, false),
        Found::Damage => (Vec::new(), true),
    };
    let Config { roster, me, keys, tuning, api, peer_listen, .. } = config.clone();
    let tuning = Tuning { has_spare_thread: true, ..tuning };
    let site = Site::new(roster.clone(), me, keys, tuning, records, random(), Time::ZERO);
    if site.has_dropped_records() {
        log.keep_unusable()?;
    }
    disk.volatile.set(volatile.is_some().into());
    disk.damaged.set((is_damaged || site.has_dropped_records()).into());

    // Clients may take half of the descriptors, and strangers an eighth.
    let strangers_max = (raise_descriptor_limit() / 8).clamp(1, STRANGERS_MAX) as usize;
    let transport = Transport::new(&config, peer_listener, strangers_max, peers)?;
    let store = Store::spawn(log, disk, transport.waker())?;
    let (handle, mut inbox) =
        stillframe_api::channel(me, roster.clone(), metrics::renderer(registry));
    inbox.set_volatile(volatile);
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        members = roster.voters().len(),
        peers = %peer_listen,
        clients = %api.listen,
        "started"
    );

    let (stop, stopped) = oneshot::channel();
    let server = std::thread::Builder::new()
        .name("clients".into())
        .spawn(move || clients::serve(api_listener, handle, protection, stopped))?;
    let driver = Driver {
        core: wrap(site),
        epoch: Instant::now(),
        spare: spare::spawn(transport.waker())?,
        transport,
        allowances: Allowances::new(&config.roster),
        store,
        inbox,
        reporter: Reporter::start(status),
        metrics: requests,
        asked: HashMap::new(),
        roster_file: RosterFile::spawn(config.folder.clone(), config.roster.clone())?,
        config,
    };
    let outcome = driver.run();
    if outcome.is_err() {
        std::thread::sleep(PARTING);
    }
    stop.send(()).ok();
    outcome.and(server.join().expect("a panic ends the process"))?;
    tracing::info!("stopped");
    Ok(())
}

pub(crate) fn listen(address: SocketAddr, whom: &str) -> Result<TcpListener> {
    let bind = |address: SocketAddr| -> std::io::Result<_> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    let listener = bind(address).or_else(|error| match Errno::from_io_error(&error) {
        // Where the kernel has no IPv6, every interface means IPv4's.
        Some(Errno::AFNOSUPPORT) if address.ip().is_unspecified() => {
            bind((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        _ => Err(error),
    });
    let advice = match &listener {
        Err(error) if error.kind() == ErrorKind::AddrInUse => ", as the port is in use",
        _ => "",
    };
    listener.with_context(|| format!("cannot listen for {whom} on {address}{advice}"))
}

/// Returns the new limit.
fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
