//! Carries messages between members, on the bulk thread, without ever blocking.
//!
//! Each turn of that thread calls [`Transport::wait`], [`Transport::receive`], any number of
//! [`Transport::send`]s, and [`Transport::flush`].

mod callbacks;
mod caps;
mod complaints;
mod connect;
mod crowding;
mod detours;
mod discard;
mod door;
mod greeter;
mod hello;
mod history;
mod lineage;
mod link;
mod packets;
mod probe;
mod queue;
mod receive;
mod resolver;
mod roster;
mod send;
mod stream;
#[cfg(test)]
mod tests;
mod tls;
mod twins;
mod upkeep;
mod versions;
mod visit;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use stillframe_config::Config;
use stillframe_core::handover::{Note, Tidings};
use stillframe_core::message::{Lane, OWN_VERSIONS};
use stillframe_core::{NodeId, Roster};

pub use self::callbacks::Dial;
use self::complaints::Complaints;
use self::crowding::Crowding;
use self::detours::Detours;
pub use self::greeter::{Greeter, Meeting};
use self::history::Ahead;
use self::link::{LinkId, Links};
pub(crate) use self::packets::{LEAST_SEGMENT_BYTES, SAFE_SEGMENT_BYTES};
pub use self::probe::can_dial_a_correct_one;
pub(crate) use self::probe::probe;
use self::queue::Gauge;
use self::resolver::Resolver;
pub(crate) use self::resolver::saved_addresses;
use self::roster::Directory;
use self::stream::Stream;
pub use self::stream::UNACKNOWLEDGED_MAX;
pub use self::tls::Tls;
pub use self::twins::{PROBATION, Twin};
use self::visit::Visit;
pub(crate) use self::visit::Visitor;
use crate::datagram::Silence;
use crate::metrics::PeerMetrics;

const LANES: [Lane; 2] = [Lane::Control, Lane::Bulk];
const LISTENER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);

/// Takes what the transport receives.
pub trait Sink {
    /// Returns how long to mute the connection, if at all. An error ends it.
    fn handle_frame(&mut self, from: NodeId, frame: &[u8]) -> io::Result<Option<Duration>>;
    fn handle_link(&mut self, peer: NodeId, up: bool);
    /// What a meeting has shown about rosters, whoever was met.
    fn handle_note(&mut self, note: Note);
}

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
enum Fault {
    /// One end no longer needs it, which says nothing about the peer's health.
    #[error("it was closed by agreement")]
    Parted,
    #[error("the other end closed it")]
    Closed,
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error(
        "it speaks wire version {0}, and this node speaks {own}: run the same release on both",
        own = OWN_VERSIONS
    )]
    OtherVersion(u16),
    #[error("{0}")]
    Refused(String),
}

impl Fault {
    /// Whether a key or some data was bad, as opposed to the network.
    fn is_refusal(&self) -> bool {
        matches!(self, Self::Tls(_) | Self::OtherVersion(_) | Self::Refused(_))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The other end could be anyone.
    Handshake,
    /// The other end is this member, and its hello has yet to come.
    Proven(NodeId),
    Open(LinkId),
    /// The other end holds a key that the roster lacks, and its hello has yet to come.
    Unlisted,
    /// See [`visit`].
    Visit,
}

struct Connection {
    stream: Stream,
    stage: Stage,
    visit: Option<Box<Visit>>,
    /// The link that this node dialled it for.
    dialled_for: Option<LinkId>,
    remote: SocketAddr,
    began: Instant,
    /// When bytes last arrived, if ever.
    heard: Option<Instant>,
    /// When a message was last due to leave by it.
    used: Instant,
    /// Whether it is in line to be read.
    is_in_line: bool,
    /// It is not read before the first upkeep after this, so TCP holds the sender back.
    muted_until: Option<Instant>,
}

pub struct Transport {
    me: NodeId,
    directory: Directory,
    /// What this node says of rosters to whomever it meets.
    tidings: Tidings,
    ahead: Ahead,
    poll: Poll,
    events: Events,
    waker: Waker,
    listener: TcpListener,
    spare_listener: Option<TcpListener>,
    listener_is_ready: bool,
    doors: std::collections::HashMap<u8, crate::guests::Door>,
    resolver: Resolver,
    /// Whether any connection has had packets of 1,500 bytes or a little less.
    has_ordinary_links: bool,
    connections: Slab<Connection>,
    links: Links,
    /// Accepted connections that are not open yet, by the address that they came from.
    strangers: HashMap<std::net::IpAddr, Vec<usize>>,
    strangers_max: usize,
    /// Connections with input, in the order in which they will be read: see [`receive::Line`].
    lines: [VecDeque<usize>; 5],
    /// How many more links may be dialled in this turn, and those that must wait for a later one.
    dials_left: usize,
    undialled: VecDeque<LinkId>,
    redials: BTreeSet<(Instant, LinkId)>,
    hints: Vec<(NodeId, bool)>,
    dials: Vec<Dial>,
    queued: Gauge,
    inbox_bytes: usize,
    scratch: Vec<u8>,
    now: Instant,
    upkeep_at: Instant,
    greeter: Greeter,
    detours: Detours,
    /// By peer.
    crowding: Vec<Crowding>,
    /// Members whose addresses [`Transport::take_addresses`] has yet to give.
    relocated: Vec<NodeId>,
    other_versions: BTreeMap<NodeId, u16>,
    /// A typical round trip, by the core's pings. A very long one stretches the times that a connection is given.
    pub round_trip: Duration,
    complaints: Complaints,
    /// Those that anybody can provoke, who could otherwise crowd out the ones about members.
    strangers_complaints: Complaints,
    metrics: PeerMetrics,
}

struct Alarm(mio::Waker);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("an eventfd takes any write");
    }
}

impl Transport {
    /// `strangers_max` caps the connections whose other end has yet to prove itself.
    pub fn new(
        config: &Config,
        listener: std::net::TcpListener,
        strangers_max: usize,
        silence: Silence,
        metrics: PeerMetrics,
    ) -> Result<Self> {
        let poll = Poll::new()?;
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let waker = Waker::from(Arc::new(Alarm(mio::Waker::new(poll.registry(), WAKER)?)));
        let now = Instant::now();
        Ok(Self {
            me: config.me,
            directory: Directory::new(&config.roster, config)?,
            tidings: Tidings::default(),
            ahead: Ahead::default(),
            poll,
            events: Events::with_capacity(1024),
            resolver: Resolver::new(config.folder.addresses(), waker.clone()),
            has_ordinary_links: false,
            waker,
            listener,
            spare_listener: None,
            listener_is_ready: true,
            doors: Default::default(),
            connections: Slab::new(),
            links: Links::new(config.roster.peer_slots()),
            strangers: HashMap::new(),
            strangers_max,
            lines: Default::default(),
            dials_left: receive::OPENINGS_MAX,
            undialled: VecDeque::new(),
            redials: BTreeSet::new(),
            hints: Vec::new(),
            dials: Vec::new(),
            queued: Gauge::default(),
            inbox_bytes: 0,
            scratch: vec![0; receive::READ_BYTES],
            now,
            upkeep_at: now,
            greeter: Greeter::new(config),
            detours: Detours::new(silence, now),
            crowding: Vec::new(),
            relocated: (0..config.roster.peer_slots() as NodeId).collect(),
            other_versions: BTreeMap::new(),
            round_trip: Duration::ZERO,
            complaints: Complaints::default(),
            strangers_complaints: Complaints::default(),
            metrics,
        })
    }

    /// Takes connections at a second address too.
    pub fn also_listen(&mut self, listener: std::net::TcpListener) -> Result<()> {
        let listener = self.spare_listener.insert(TcpListener::from_std(listener));
        Ok(self.poll.registry().register(listener, LISTENER, Interest::READABLE)?)
    }

    /// Ends [`Transport::wait`] from another thread.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// The roster whose keys it knows its peers by.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.directory.roster
    }

    pub fn greeter(&self) -> Greeter {
        self.greeter.clone()
    }

    pub fn set_tidings(&mut self, tidings: Tidings) {
        self.greeter.0.lock().progress = tidings.progress;
        self.tidings = tidings;
    }

    /// Whether its last turn has left work.
    pub fn is_busy(&self) -> bool {
        self.listener_is_ready
            || !self.hints.is_empty()
            || !self.undialled.is_empty()
            || self.lines.iter().any(|line| !line.is_empty())
    }

    /// Sleeps until there is something to do, or at most until `deadline`. Fails with [`Twin`] if
    /// this process must give way to another.
    pub fn wait(&mut self, deadline: Instant) -> Result<()> {
        self.greeter.check_for_twin()?;
        let is_busy = self.is_busy();
        let redial_at = self.redials.first().map_or(deadline, |(at, _)| *at);
        let turn_at = self.detours.deadline().unwrap_or(deadline);
        let until = deadline.min(redial_at).min(turn_at).min(self.upkeep_at);
        let timeout =
            if is_busy { Duration::ZERO } else { until.saturating_duration_since(Instant::now()) };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            outcome => outcome?,
        }
        self.now = Instant::now();
        let mut connected = Vec::new();
        for event in &self.events {
            self.listener_is_ready |= event.token() == LISTENER;
            let Token(key) = event.token();
            let Some(connection) = self.connections.get_mut(key) else { continue };
            let was_blocked = !connection.stream.writable;
            connection.stream.handle_event(event);
            match connection.stage {
                Stage::Open(id) if was_blocked => self.links.make_due(id),
                Stage::Handshake if was_blocked && connection.dialled_for.is_some() => {
                    connected.push(key)
                }
                _ => {}
            }
            connection.line_up(key, &mut self.lines);
        }
        for key in connected {
            self.time_connecting(key);
            self.check_packet_size(key);
        }
        self.accept();
        self.dial_those_that_waited();
        self.redial();
        self.give_turns();
        self.keep_up();
        Ok(())
    }
}
