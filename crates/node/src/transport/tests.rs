//! Transports on loopback, all turned by the test's own thread.

mod busy;
mod guests;
mod strangers;

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::registry::Registry;
use stillframe_config::{Address, Config};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::handover::{Note, Progress};
use stillframe_core::lattice::Certificate;
use stillframe_core::message::Lane::{self, Bulk, Control};
use stillframe_core::roster::{Edit, Listing, Member};
use stillframe_core::{NodeId, Roster};

use super::caps::HELD_BYTES_MAX;
use super::link::LinkId;
use super::resolver::Resolver;
use super::roster::Directory;
use super::send::QUEUE_FRAMES_MAX;
use super::stream::Stream;
use super::{Fault, Sink, Transport, hello};
use crate::daemon::listen;
use crate::metrics::PeerMetrics;
use crate::post::Parcel;
use crate::testing::{configs, keys};

const STRANGERS_MAX: usize = 32;
const MUTE_FOR: Duration = Duration::from_secs(40);

#[derive(Default)]
struct Heard {
    frames: Vec<(NodeId, Vec<u8>)>,
    links: Vec<(NodeId, bool)>,
    notes: Vec<Note>,
}

impl Sink for Heard {
    fn handle_frame(&mut self, from: NodeId, frame: &[u8]) -> io::Result<Option<Duration>> {
        self.frames.push((from, frame.to_vec()));
        Ok((frame == b"mute").then_some(MUTE_FOR))
    }

    fn handle_link(&mut self, peer: NodeId, up: bool) {
        self.links.push((peer, up));
    }

    fn handle_note(&mut self, note: Note) {
        self.notes.push(note);
    }
}

struct End {
    transport: Transport,
    heard: Heard,
    config: Config,
}

/// Each has an address of its own, so that a call to one that has gone reaches no other test.
fn any_port() -> std::net::TcpListener {
    // It is drawn at random, since the tests run as separate processes and can share no counter.
    let byte = || fastrand::u8(1..u8::MAX);
    listen(([127, byte(), byte(), byte()], 0).into(), "peers").unwrap()
}

impl End {
    fn new(config: Config, listener: std::net::TcpListener) -> Self {
        let metrics = PeerMetrics::new(&mut Registry::default());
        let transport =
            Transport::new(&config, listener, STRANGERS_MAX, Default::default(), metrics).unwrap();
        Self { transport, heard: Heard::default(), config }
    }

    /// The same member at the same address, told otherwise.
    fn restart(self, change: impl FnOnce(&mut Listing, &mut SecretKeys)) -> Self {
        let Self { transport, mut config, .. } = self;
        // A port that is let go may be taken, or be held for a moment by another test's child process.
        let listener = transport.listener.as_fd().try_clone_to_owned().unwrap();
        drop(transport);
        let mut listing = config.roster.listing().clone();
        change(&mut listing, &mut config.keys);
        config.roster = Arc::new(Roster::new(listing, None).unwrap());
        Self::new(config, listener.into())
    }

    fn send(&mut self, to: NodeId, lane: Lane, message: &[u8]) {
        let bytes = message.to_vec();
        self.transport.send(Parcel {
            to: vec![to],
            lane,
            kind: "test",
            bytes,
            is_detour: false,
            writer: None,
            slots: None,
        });
    }

    fn turn(&mut self) {
        self.transport.flush();
        self.transport.wait(Instant::now()).unwrap();
        self.transport.receive(&mut self.heard);
        self.transport.flush();
    }

    fn has(&self, from: NodeId, message: &[u8]) -> bool {
        self.heard.frames.iter().any(|(sender, frame)| (*sender, &frame[..]) == (from, message))
    }

    fn refusals(&self) -> u64 {
        self.transport.metrics.refused.get()
    }

    /// Sends plaintext with no framing, as only a faulty member would.
    fn send_raw(&mut self, peer: NodeId, lane: Lane, bytes: &[u8]) {
        let link = &self.transport.links[LinkId { peer, lane }];
        let key = link.writer.unwrap();
        self.transport.connections[key].stream.session.writer().write_all(bytes).unwrap();
        self.transport.write(key, None);
    }
}

fn ends(count: usize) -> Vec<End> {
    let listeners: Vec<_> = (0..count).map(|_| any_port()).collect();
    let addresses: Vec<SocketAddr> = listeners.iter().map(|at| at.local_addr().unwrap()).collect();
    configs(&addresses)
        .into_iter()
        .zip(listeners)
        .map(|(config, at)| End::new(config, at))
        .collect()
}

#[track_caller]
fn run_until(ends: &mut [End], mut is_done: impl FnMut(&mut [End]) -> bool) {
    let start = Instant::now();
    while !is_done(ends) {
        assert!(start.elapsed() < Duration::from_secs(30), "stuck");
        ends.iter_mut().for_each(End::turn);
        std::thread::sleep(Duration::from_micros(100));
    }
}

/// Ends in which everyone has dialled member 0 on `lane`, and nothing has been heard yet.
fn connected(count: usize, lane: Lane) -> Vec<End> {
    let mut ends = ends(count);
    for from in 1..count {
        ends[from].send(0, lane, b"hi");
        run_until(&mut ends, |ends| {
            ends[0].has(from as NodeId, b"hi") && ends[from].heard.links == [(0, true)]
        });
    }
    ends.iter_mut().for_each(|end| end.heard = Heard::default());
    ends
}

#[test]
fn a_flood_that_is_forwarded_pushes_out_only_its_writers_messages() {
    let mut ends = ends(2);
    let forward = |end: &mut End, writer, bytes: &[u8]| {
        let (to, bytes, writer) = (vec![1], bytes.to_vec(), Some(writer));
        end.transport.send(Parcel {
            to,
            lane: Control,
            kind: "test",
            bytes,
            is_detour: false,
            writer,
            slots: None,
        });
    };
    ends[0].send(1, Control, b"its own");
    forward(&mut ends[0], 2, b"another's");
    (0..2 * QUEUE_FRAMES_MAX).for_each(|_| forward(&mut ends[0], 3, b"flood"));
    (0..8).for_each(|_| forward(&mut ends[0], 4, &[0; 1 << 19]));
    let queue = &mut ends[0].transport.links[LinkId { peer: 1, lane: Control }].queue;
    assert!(queue.len() <= QUEUE_FRAMES_MAX / 2 && queue.bytes() < 1 << 20);
    assert_eq!(
        [(); 2].map(|()| queue.pop().unwrap().body.clone()),
        [&b"its own"[..], b"another's"]
    );
}

#[test]
fn messages_of_every_size_arrive_in_order_over_one_connection() {
    let mut ends = ends(2);
    let sizes = [0, 1, 16_380, 5, 131_072, ends[0].transport.directory.frame_bytes_max, 0, 70_000];
    let messages = sizes.map(|size| (0..size).map(|_| fastrand::u8(..)).collect::<Vec<_>>());
    for (from, to) in [(0, 1), (1, 0)] {
        messages.iter().for_each(|message| ends[from].send(to as NodeId, Bulk, message));
        run_until(&mut ends, |ends| ends[to].heard.frames.len() == sizes.len());
        assert!(ends[to].heard.frames.iter().map(|(_, frame)| frame).eq(&messages));
        assert_eq!(ends[to].heard.links, [(from as NodeId, true)]);
    }
    assert_eq!(ends[0].transport.connections.len(), 1);
    assert_eq!((ends[0].transport.inbox_bytes, ends[0].transport.queued.bytes()), (0, 0));
}

#[test]
fn crossed_dials_lose_nothing_and_a_restart_is_noticed() {
    let mut ends = ends(2);
    ends[0].send(1, Control, b"a");
    ends[1].send(0, Control, b"b");
    run_until(&mut ends, |ends| ends[1].has(0, b"a") && ends[0].has(1, b"b"));

    let restarted = ends.pop().unwrap().restart(|_, _| {});
    run_until(&mut ends, |ends| ends[0].heard.links.last() == Some(&(1, false)));
    ends[0].send(1, Control, b"again");
    ends.push(restarted);
    run_until(&mut ends, |ends| ends[1].has(0, b"again"));
}

#[test]
fn a_node_that_goes_away_gets_none_of_the_old_bulk_and_loses_no_later_message() {
    let mut ends = connected(2, Bulk);
    (0..64).for_each(|_| ends[1].send(0, Bulk, &[0; 128 << 10]));
    ends[1].turn();
    let [gone, peer] = [0, 1].map(|id| stillframe_core::members::Members::from_iter([id]));
    ends[0].transport.set_away([0, 1].into_iter().collect(), &peer);
    ends[0].send(1, Bulk, b"want");
    ends[0].transport.flush();
    ends[1].transport.set_away(gone.clone(), &gone);
    assert_eq!(ends[1].transport.queued.bytes(), 0);
    run_until(&mut ends, |ends| ends[1].has(0, b"want"));
    ends[1].send(0, Bulk, b"view");
    run_until(&mut ends, |ends| ends[0].has(1, b"view"));
    assert!(ends[0].heard.frames.len() < 64, "only what had already arrived is handed on");
    assert!(ends.iter().flat_map(|end| &end.heard.links).all(|(_, up)| *up));
}

#[test]
fn a_peer_has_longer_to_acknowledge_just_while_it_is_away() {
    let seconds = |end: &End| {
        let (_, connection) = end.transport.connections.iter().next().unwrap();
        let socket = socket2::SockRef::from(&connection.stream.socket);
        socket.tcp_user_timeout().unwrap().unwrap().as_secs()
    };
    let (mut ends, gone) = (connected(2, Bulk), stillframe_core::members::Members::from_iter([0]));
    assert_eq!(seconds(&ends[1]), 4);
    ends[1].transport.set_away(gone.clone(), &gone);
    run_until(&mut ends, |ends| ends[0].transport.connections.is_empty());
    ends[0].send(1, Bulk, b"want");
    run_until(&mut ends, |ends| ends[1].has(0, b"want"));
    assert_eq!(seconds(&ends[1]), 12);
    ends[1].transport.set_away(Default::default(), &Default::default());
    assert_eq!(seconds(&ends[1]), 4);
}

#[test]
fn a_node_that_has_left_an_address_replaces_its_connections_at_once_and_no_others() {
    let mut ends = connected(2, Bulk);
    ends[0].transport.note_moved(1, [192, 0, 2, 1].into());
    assert_eq!(ends[0].transport.connections.len(), 1);
    let own = ends[0].transport.listener.local_addr().unwrap().ip();
    ends[0].transport.note_moved(1, own);
    assert!(ends[0].transport.connections.is_empty());
    let id = LinkId { peer: 1, lane: Bulk };
    run_until(&mut ends, |ends| ends[0].transport.links[id].writer.is_some());
    ends[1].send(0, Bulk, b"later");
    run_until(&mut ends, |ends| ends[0].has(1, b"later"));
    assert!(ends.iter().flat_map(|end| &end.heard.links).all(|(_, up)| *up));
}

#[test]
fn an_idle_connection_closes_without_alarm() {
    let mut ends = connected(2, Control);
    ends[0].transport.now += Duration::from_secs(61);
    ends[0].transport.keep_up();
    run_until(&mut ends, |ends| ends.iter().all(|end| end.transport.connections.is_empty()));
    ends[1].send(0, Control, b"later");
    run_until(&mut ends, |ends| ends[0].has(1, b"later"));
    assert!(ends.iter().flat_map(|end| &end.heard.links).all(|(_, up)| *up));
}

#[test]
fn a_dial_that_is_called_off_is_not_taken_for_an_outsider() {
    let mut ends = ends(2);
    ends[0].send(1, Bulk, b"never mind");
    run_until(&mut ends[..1], |ends| ends[0].transport.metrics.bytes_sent.get() > 0);
    run_until(&mut ends[1..], |ends| ends[0].transport.metrics.bytes_sent.get() > 0);
    let key = ends[0].transport.links[LinkId { peer: 1, lane: Bulk }].dialled.unwrap();
    ends[0].transport.close(key, Fault::Parted);
    run_until(&mut ends[1..], |ends| ends[0].transport.connections.is_empty());
    assert_eq!(ends[1].refusals(), 0);
}

#[test]
fn an_outsider_neither_hears_nor_is_heard() {
    let wrong_key = |listing: &mut Listing, secret: &mut SecretKeys| {
        *secret = keys(99);
        listing.members[2].keys = secret.public();
    };
    let another_members_key = |_: &mut Listing, secret: &mut SecretKeys| *secret = keys(1);
    let wrong_cluster = |listing: &mut Listing, _: &mut SecretKeys| listing.cluster = [2; 16];
    type Change = fn(&mut Listing, &mut SecretKeys);
    let cases: [(Change, &[usize]); 3] =
        [(wrong_key, &[0, 2]), (wrong_cluster, &[0, 2]), (another_members_key, &[0])];
    for (change, diallers) in cases {
        for &from in diallers {
            let mut ends = ends(3);
            let outsider = ends.pop().unwrap().restart(change);
            ends.push(outsider);
            ends[from].send(2 - from as NodeId, Control, b"secret");
            run_until(&mut ends, |ends| ends[0].refusals() > 0);
            assert!(ends.iter().all(|end| end.heard.frames.is_empty()));
            assert!(!ends[0].heard.links.contains(&(2, true)));
        }
    }
}

#[test]
fn only_a_key_that_was_once_listed_is_shown_a_later_roster() {
    for (dialler, is_stranger) in [(2, false), (2, true), (0, false)] {
        let (mut ends, operator) = (ends(3), keys(50));
        let listing = ends[0].config.roster.listing().clone();
        let first = Arc::new(Roster::new(listing, Some(operator.public().signing)).unwrap());
        // Member 0 gets a new key, or member 2 is retired.
        let new = Member { keys: keys(60).public(), ..first.listing().members[0].clone() };
        let edit = if dialler == 0 { Edit::Replace(0, new) } else { Edit::Retire(2) };
        let next = Arc::new(first.follow(&[first.propose(vec![edit]).sign(&operator)]).unwrap());
        let secrets = [if dialler == 0 { 60 } else { 0 }, if is_stranger { 99 } else { 2 }];
        for ((at, roster), seed) in [(0, &next), (2, &first)].into_iter().zip(secrets) {
            let End { transport, config, .. } = &mut ends[at];
            config.keys = keys(seed);
            transport.set_directory(Directory::new(roster, config).unwrap());
        }
        ends[0].transport.tidings.in_force = Some((next.clone(), Certificate::genesis(&next)));
        ends[dialler].send(2 - dialler as NodeId, Control, b"secret");
        run_until(&mut ends, |ends| ends[0].refusals() > 0 && ends[2].refusals() > 0);
        let is_shown = ends[2].heard.notes.iter().any(|it| matches!(it, Note::Shown(..)));
        assert_eq!(is_shown, !is_stranger);
        assert!(ends.iter().all(|end| end.heard.frames.is_empty()));
    }
}

/// Member 0 has a new key, under a roster that member 1 has missed.
fn member_and_latecomer() -> Vec<End> {
    let (mut ends, operator) = (ends(3), keys(50));
    let listing = ends[0].config.roster.listing().clone();
    let first = Arc::new(Roster::new(listing, Some(operator.public().signing)).unwrap());
    let new = Member { keys: keys(60).public(), ..first.listing().members[0].clone() };
    let change = first.propose(vec![Edit::Replace(0, new)]).sign(&operator);
    let next = Arc::new(first.follow(&[change]).unwrap());
    ends[0].config.keys = keys(60);
    for (End { transport, config, .. }, roster) in ends.iter_mut().zip([&next, &first]) {
        transport.set_directory(Directory::new(roster, config).unwrap());
    }
    ends[0].transport.tidings.in_force = Some((next.clone(), Certificate::genesis(&next)));
    ends
}

#[test]
fn a_member_sends_a_latecomer_its_changes_by_one_connection_at_a_time() {
    let mut ends = member_and_latecomer();
    // A visit stays open at the end that was dialled until the other says its word.
    let tls = &ends[1].transport.directory.tls;
    let dial = |_| {
        let socket = TcpStream::connect(ends[0].config.peer_listen).unwrap();
        socket.set_nonblocking(true).unwrap();
        let socket = mio::net::TcpStream::from_std(socket);
        let mut stream = Stream::new(socket, tls.dial().unwrap(), Instant::now()).unwrap();
        stream.greet(&ends[1].transport.greeter.greeting(None, Control)).unwrap();
        stream
    };
    let mut streams = [(); 3].map(dial);
    let visits = |end: &End| {
        let visits = end.transport.connections.iter().filter_map(|(_, it)| it.visit.as_ref());
        Vec::from_iter(visits.map(|visit| visit.bears_changes))
    };
    ends[0].transport.upkeep_at += Duration::from_secs(3600);
    run_until(&mut ends[..1], |ends| {
        streams.iter_mut().for_each(|it| _ = it.session.complete_io(&mut it.socket));
        visits(&ends[0]).len() == 3
    });
    assert_eq!(visits(&ends[0]).into_iter().filter(|it| *it).count(), 1);
}

#[test]
fn a_visit_is_cut_off_only_once_nothing_arrives() {
    let mut ends = member_and_latecomer();
    ends[0].transport.call_back(1, Control);
    let visit = |end: &End| {
        end.transport.connections.iter().find_map(|(key, it)| it.visit.as_ref().map(|_| key))
    };
    run_until(&mut ends, |ends| visit(&ends[1]).is_some());
    let (key, transport) = (visit(&ends[1]).unwrap(), &mut ends[1].transport);
    let began = transport.connections[key].began;
    transport.connections[key].heard = Some(began + Duration::from_secs(55));
    for (seconds, is_kept) in [(60, true), (70, false)] {
        (transport.now, transport.upkeep_at) = (began + Duration::from_secs(seconds), began);
        transport.keep_up();
        assert_eq!(transport.connections.contains(key), is_kept);
    }
}

#[test]
fn another_wire_version_is_named() {
    let hello = || hello::Hello {
        ahead: None,
        is_bulk: true,
        cards: Some(Default::default()),
        lineage: Default::default(),
        progress: Progress::UNKNOWN,
    };
    let mut greeting = hello::encode(&[1; 16], hello());
    assert_eq!(hello::check(&[1; 16], &greeting).unwrap(), hello());
    // A later release that still speaks this version is met, whatever it adds to its greeting.
    greeting[..2].copy_from_slice(&999u16.to_le_bytes());
    greeting.extend(b"a later field");
    assert_eq!(hello::check(&[1; 16], &greeting).unwrap(), hello());
    let stillframe_core::message::Versions { oldest, newest } = super::OWN_VERSIONS;
    for (newest, oldest) in [(999, newest + 1), (oldest - 1, 0)] {
        greeting[..4].copy_from_slice([newest, oldest].map(u16::to_le_bytes).as_flattened());
        let refusal = hello::check(&[1; 16], &greeting).unwrap_err().to_string();
        assert!(refusal.contains(&format!("wire version {newest},")), "{refusal}");
    }
}

#[test]
fn strangers_cannot_lock_out_a_member() {
    let mut ends = ends(2);
    let mut strangers = Vec::new();
    let mut crowd = |ends: &mut [End]| {
        for says in [&b""[..], b"\x16"] {
            let mut stranger = TcpStream::connect(ends[0].config.peer_listen).unwrap();
            stranger.write_all(says).unwrap();
            strangers.push(stranger);
        }
        assert!(ends[0].transport.connections.len() <= STRANGERS_MAX + 1);
        strangers.len()
    };
    run_until(&mut ends, |ends| crowd(ends) > 4 * STRANGERS_MAX);
    ends[1].send(0, Control, b"member");
    run_until(&mut ends, |ends| crowd(ends) > 0 && ends[0].has(1, b"member"));
    assert!(!ends[1].heard.links.contains(&(0, false)));
    assert_eq!(strangers[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_flood_does_not_delay_other_peers() {
    let mut ends = connected(3, Control);
    (0..QUEUE_FRAMES_MAX).for_each(|_| ends[1].send(0, Control, b"flood"));
    ends[1].turn();
    ends[2].send(0, Control, b"polite");
    run_until(&mut ends, |ends| ends[0].has(2, b"polite"));
    assert!(ends[0].heard.frames.len() < QUEUE_FRAMES_MAX / 4);
    run_until(&mut ends, |ends| ends[0].heard.frames.len() == QUEUE_FRAMES_MAX + 1);
}

#[test]
fn many_floods_share_one_budget() {
    let mut ends = connected(22, Control);
    for end in &mut ends[2..] {
        (0..QUEUE_FRAMES_MAX).for_each(|_| end.send(0, Control, b"flood"));
    }
    run_until(&mut ends, |ends| (2..22).all(|from| ends[0].has(from, b"flood")));
    ends[0].heard.frames.clear();
    ends[0].turn();
    assert!(ends[0].heard.frames.len() < 100);

    ends[1].send(0, Control, b"polite");
    run_until(&mut ends, |ends| {
        let frames = std::mem::take(&mut ends[0].heard.frames);
        frames.iter().position(|(from, _)| *from == 1).inspect(|at| assert_eq!(*at, 0)).is_some()
    });
}

#[test]
fn a_muted_connection_costs_nothing_and_loses_nothing() {
    let mut ends = connected(3, Bulk);
    ends[1].send(0, Bulk, b"mute");
    (0..32).for_each(|_| ends[1].send(0, Bulk, &[0; 128 << 10]));
    run_until(&mut ends, |ends| ends[0].has(1, b"mute"));
    ends[0].send(1, Bulk, b"outward");
    ends[2].send(0, Bulk, b"polite");
    run_until(&mut ends, |ends| ends[1].has(0, b"outward") && ends[0].has(2, b"polite"));
    (0..100).for_each(|_| ends.iter_mut().for_each(End::turn));
    let transport = &mut ends[0].transport;
    assert!(transport.metrics.bytes_received.get() < 256 << 10);
    assert!(transport.lines.iter().all(|line| line.is_empty()), "the driver may sleep");

    transport.now += MUTE_FOR;
    transport.keep_up();
    run_until(&mut ends, |ends| ends[0].heard.frames.len() == 34);
}

#[test]
fn peers_that_do_not_read_cost_bounded_memory_and_get_the_newest() {
    let mut ends = connected(9, Bulk);
    let (sender, readers) = ends.split_first_mut().unwrap();
    for _ in 0..30 {
        (1..9).for_each(|to| sender.send(to, Bulk, &[0; 500_000]));
        sender.turn();
        assert!(sender.transport.queued.bytes() < HELD_BYTES_MAX + (3 << 20));
    }
    assert!(sender.transport.metrics.dropped.get() > 0);
    sender.send(1, Bulk, b"newest");
    sender.send(1, Control, b"urgent");
    assert!(readers[0].heard.frames.is_empty());
    run_until(&mut ends[..2], |ends| ends[1].has(0, b"newest"));
    assert!(ends[1].has(0, b"urgent"));
}

#[test]
fn oversized_and_unfinished_messages_cost_bounded_memory() {
    let mut ends = connected(50, Bulk);
    let bytes_max = ends[0].transport.directory.frame_bytes_max;
    ends[1].send_raw(0, Bulk, &(bytes_max as u32 + 1).to_le_bytes());
    run_until(&mut ends, |ends| ends[0].refusals() == 1);

    let unfinished = [&(bytes_max as u32).to_le_bytes()[..], &vec![0; bytes_max - 1]].concat();
    ends[2..].iter_mut().for_each(|end| end.send_raw(0, Bulk, &unfinished));
    run_until(&mut ends, |ends| {
        assert!(ends[0].transport.inbox_bytes <= HELD_BYTES_MAX + 2 * bytes_max);
        ends[0].refusals() > 10
    });
    assert!(ends[0].heard.frames.is_empty());
}

/// Member 0 finds every other silent by UDP, and has a message for each.
fn detour_to_all(ends: &mut [End], count: usize) {
    let to = Vec::from_iter(1..count as NodeId);
    ends[0].transport.detours.silence.set_all(count, true);
    let bytes = b"detour".to_vec();
    ends[0].transport.send(Parcel {
        to,
        lane: Control,
        kind: "test",
        bytes,
        is_detour: true,
        writer: None,
        slots: None,
    });
}

#[test]
fn hundreds_of_silent_members_are_dialled_a_few_a_second_and_not_at_all_once_they_answer() {
    let mut ends = ends(200);
    // Their ports stay open, and nothing answers there.
    let (ends, _hung) = ends.split_at_mut(1);
    let began = Instant::now();
    detour_to_all(ends, 200);
    run_until(ends, |ends| ends[0].transport.connections.len() >= 20);
    let dialled = ends[0].transport.connections.len();
    assert!(dialled as u128 <= 17 + began.elapsed().as_millis() / 100);

    ends[0].transport.detours.silence.set_all(200, false);
    run_until(ends, |ends| ends[0].transport.detours.deadline().is_none());
    assert!(ends[0].transport.connections.len() <= dialled);
}

#[test]
fn members_that_answer_only_by_tcp_earn_more_dials() {
    let (mut ends, mut now) = (ends(200), Instant::now());
    let began = now;
    detour_to_all(&mut ends, 200);
    let reached = |ends: &[End]| ends.iter().filter(|end| end.has(0, b"detour")).count();
    // Member 0's clock leaps, and its upkeep never runs.
    while reached(&ends) < 199 {
        let end = &mut ends[0].transport;
        end.upkeep_at = now + Duration::from_secs(3600);
        end.flush();
        now += Duration::from_secs(2);
        end.now = now;
        end.give_turns();
        end.flush();
        let dialled = end.connections.len();
        run_until(&mut ends, |ends| {
            reached(ends) >= dialled && ends[0].heard.links.len() >= dialled
        });
    }
    assert!(now - began <= Duration::from_secs(8), "the budget alone would take 20 s");
}

#[test]
fn a_call_is_answered_past_dead_and_mute_addresses_and_the_one_that_worked_stays_first() {
    let (listener, mute) = loop {
        let at = |last, port| listen(([127, 0, 0, last], port).into(), "peers");
        let listener = at(3, 0).unwrap();
        if let Ok(mute) = at(2, listener.local_addr().unwrap().port()) {
            break (listener, mute);
        }
    };
    let (other, folder) = (any_port(), tempfile::tempdir().unwrap());
    let good = listener.local_addr().unwrap();
    let [mut caller, called] =
        configs(&[other.local_addr().unwrap(), good]).try_into().ok().unwrap();
    // Looking this name up fails with no word to any server, so the saved addresses stand.
    let host = "quay\0";
    caller.routes.insert(1, Address { host: host.into(), port: good.port() });
    let mut ends = [End::new(caller, other), End::new(called, listener)];
    let file = folder.path().join("addresses");
    std::fs::write(&file, format!("{host} 127.0.0.4 127.0.0.2 127.0.0.3\n")).unwrap();
    ends[0].transport.resolver = Resolver::new(file, std::task::Waker::noop().clone());

    ends[0].transport.call_back(1, Control);
    run_until(&mut ends, |ends| ends[0].heard.links.contains(&(1, true)));
    assert!(mute.accept().is_ok());
    assert_eq!(ends[0].transport.resolver.known(host).unwrap()[0], good.ip());

    // The other lane missed the old first address, and must not go back to it in its new place.
    let (bulk, transport) = (LinkId { peer: 1, lane: Bulk }, &mut ends[0].transport);
    transport.links[bulk].missed.push([127, 0, 0, 4].into());
    transport.call_back(1, Bulk);
    transport.flush();
    assert_eq!(transport.connections[transport.links[bulk].dialled.unwrap()].remote, good);
}

#[test]
fn a_first_try_on_a_slow_link_has_time_for_its_handshake() {
    let (mute, own, folder) = (any_port(), any_port(), tempfile::tempdir().unwrap());
    let (host, at) = ("quay\0", mute.local_addr().unwrap());
    let mut config = configs(&[own.local_addr().unwrap(), at]).swap_remove(0);
    config.routes.insert(1, Address { host: host.into(), port: at.port() });
    let mut transport = End::new(config, own).transport;
    let file = folder.path().join("addresses");
    std::fs::write(&file, format!("{host} {} ::1\n", at.ip())).unwrap();
    transport.resolver = Resolver::new(file, std::task::Waker::noop().clone());
    transport.call_back(1, Control);
    transport.flush();

    // As if connecting had taken 1.6 s.
    let key = transport.links[LinkId { peer: 1, lane: Control }].dialled.unwrap();
    run_until(&mut [], |_| transport.connections[key].stream.socket.peer_addr().is_ok());
    transport.connections[key].began -= Duration::from_millis(1600);
    transport.wait(Instant::now()).unwrap();
    let (began, took) =
        (transport.connections[key].began, transport.now - transport.connections[key].began);
    for (round_trips, is_kept) in [(3, true), (5, false)] {
        transport.now = began + took * round_trips;
        transport.keep_up();
        assert_eq!(transport.connections.contains(key), is_kept);
    }
}

#[test]
fn a_slow_handshake_is_no_reason_to_seek_a_relay_and_a_failed_dial_is() {
    let mut ends = ends(2);
    let (transport, id) = (&mut ends[0].transport, LinkId { peer: 1, lane: Bulk });
    transport.call_back(1, Bulk);
    transport.flush();
    let key = transport.links[id].dialled.unwrap();
    run_until(&mut [], |_| transport.connections[key].stream.socket.peer_addr().is_ok());
    transport.wait(Instant::now()).unwrap();
    transport.now += Duration::from_secs(3);
    assert!(!transport.cannot_connect(1, Bulk));
    transport.close(key, Fault::Closed);
    assert!(transport.cannot_connect(1, Bulk));
}

#[test]
fn without_datagrams_a_connection_that_a_router_has_forgotten_is_replaced_before_it_times_out() {
    let mut ends = connected(2, Control);
    // One end loses every packet, and the other's kernel would never give up.
    let lose_all = [socket2::SockFilter::new(0x06, 0, 0, 0)];
    let (_, deaf) = ends[0].transport.connections.iter().next().unwrap();
    socket2::SockRef::from(&deaf.stream.socket).attach_filter(&lose_all).unwrap();
    let (_, forgotten) = ends[1].transport.connections.iter_mut().next().unwrap();
    socket2::SockRef::from(&forgotten.stream.socket).set_tcp_user_timeout(None).unwrap();
    forgotten.began -= super::packets::YOUNG;
    ends[1].send(0, Control, b"lost");
    run_until(&mut ends, |ends| ends[1].heard.links.contains(&(0, false)));
    ends[1].send(0, Control, b"anew");
    run_until(&mut ends, |ends| ends[0].has(1, b"anew"));
    assert_eq!(ends[1].transport.links[LinkId { peer: 0, lane: Control }].segment_bytes, None);
}
