//! A thin voter whose link or upstream fails, and what it does afterwards. Times are simulated.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use rayon::prelude::*;
use stillframe_core::message::feed::Up;
use stillframe_core::message::{Frame, Lane, Lifeline, Tunnel, Way};
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::Load;
use stillframe_sim::process::Parcel;
use stillframe_sim::stalls::links::{
    THIN, cut_off, first_wait_after_a_restart, frame, is_piece, new_thin_link,
    scan_after_large_values, with_new_thin_link as fleet,
};
use stillframe_sim::{Setup, Verdict, World, ms};

/// Each message of the thin voter's, with its recipient.
type Sent = Rc<RefCell<Vec<(Message, NodeId)>>>;

fn record(world: &mut World) -> Sent {
    let sent = Sent::default();
    let seen = sent.clone();
    world.filter(move |parcel, to| {
        if parcel.from as usize == THIN {
            seen.borrow_mut().push((parcel.message.clone(), to));
        }
        Verdict::Pass
    });
    sent
}

/// Runs until the thin voter sends such a message, and returns the first recipient.
fn next(world: &mut World, within_ms: u64, is_it: fn(&Message) -> bool) -> Option<NodeId> {
    let sent = record(world);
    let find = || sent.borrow().iter().find(|(it, _)| is_it(it)).map(|(_, to)| *to);
    (0..within_ms / 10).find_map(|_| world.run_for(ms(10)).map(|()| find()).unwrap())
}

fn leaves(message: &Message) -> bool {
    matches!(message, Message::Away(true))
}

fn subscribes(message: &Message) -> bool {
    matches!(frame(message), Some(Frame::Up(_, Up::Subscribe { .. })))
}

fn polls(message: &Message) -> bool {
    matches!(frame(message), Some(Frame::Up(_, Up::Poll { .. })))
}

#[test]
fn one_that_was_behind_as_an_outage_began_does_not_leave_as_it_ends() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = fleet(seed);
        world.set_link_rate(THIN, None);
        world.network.lag[THIN] = ms(50);
        world.run_for(ms(5000)).unwrap();
        let is_lost = |it: &Parcel, to| it.lane == Lane::Bulk && to as usize == THIN;
        world.filter(move |it, to| if is_lost(it, to) { Verdict::Drop } else { Verdict::Pass });
        world.run_for(ms(600 + 60 * seed)).unwrap();
        cut_off(&mut world, 15_000);
        assert_eq!(next(&mut world, 5000, leaves), None, "seed {seed}");
    });
}

#[test]
fn pieces_that_a_blip_has_taken_are_soon_asked_for_again() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = fleet(seed);
        // Its first view, which it has the most patience for.
        world.transport.lost = Some(Box::new(|it| is_piece(&it.message)));
        world.transport.log = Some(Vec::new());
        let has_asked =
            |world: &World| world.transport.log.iter().flatten().any(|it| is_piece(&it.message));
        assert!(world.run_until(ms(20_000), has_asked).unwrap());
        (world.transport.lost, world.transport.log) = (None, None);
        world.set_link_rate(THIN, None);
        let round = world.status(THIN).unwrap().round;
        world.run_for(ms(2500)).unwrap();
        assert!(world.status(THIN).unwrap().round > round, "seed {seed}");
    });
}

#[test]
fn a_peer_that_is_away_too_is_asked_for_nothing_more() {
    let mut world = fleet(0);
    world.run_for(ms(15_000)).unwrap();
    let gateway = next(&mut world, 5000, polls).unwrap();
    world.send(gateway as usize, &[THIN as NodeId], Message::Away(true));
    world.run_for(ms(100)).unwrap();
    let sent = record(&mut world);
    world.run_for(ms(5000)).unwrap();
    let asked =
        Vec::from_iter(sent.take().into_iter().filter(|(it, _)| polls(it) || subscribes(it)));
    assert!(!asked.is_empty() && asked.iter().all(|(_, to)| *to != gateway));
}

#[test]
fn one_that_is_called_back_without_a_view_stays_while_a_quorum_needs_it() {
    let mut world = fleet(0);
    world.transport.lost = Some(Box::new(|Parcel { from, message, .. }| {
        is_piece(message) || matches!(message, Message::Want { .. }) && *from as usize == THIN
    }));
    world.run_for(ms(15_000)).unwrap();
    world.set_link_rate(THIN, None);
    (9..13).for_each(|pid| world.crash(pid));
    next(&mut world, 20_000, |it| matches!(it, Message::Away(false))).unwrap();
    assert_eq!(next(&mut world, 5000, leaves), None);
}

/// Disks are slow, so an entry takes over a second to be certified.
#[test]
fn an_entry_that_is_slow_to_be_certified_costs_it_no_more_than_a_further_view() {
    let mut world = fleet(0);
    world.run_for(ms(15_000)).unwrap();
    (0..13).for_each(|pid| world.set_disk(pid, ms(450), false));
    world.run_for(ms(10_000)).unwrap();
    let from = world.now();
    world.run_for(ms(60_000)).unwrap();
    let own = world.clients.operations.iter().filter(|it| it.pid == THIN && it.start >= from);
    let longest = own.map(|it| it.answer.as_ref().map_or(world.now(), |it| it.at) - it.start).max();
    assert!(longest.unwrap() < ms(8000), "{longest:?}");
}

#[test]
fn it_soon_leaves_an_upstream_that_has_gone_deaf_in_mid_view() {
    let mut world = fleet(0);
    // Its first view, which it has the most patience for.
    let upstream = next(&mut world, 20_000, subscribes).unwrap();
    world.run_for(ms(50)).unwrap();
    let is_deaf = move |it: &Parcel| it.from == upstream && frame(&it.message).is_some();
    world.transport.lost = Some(Box::new(is_deaf));
    world.run_for(ms(1000)).unwrap();
    world.send(if upstream == 0 { 2 } else { 0 }, &[THIN as NodeId], Lifeline::Needed.into());
    assert!(next(&mut world, 2000, subscribes).is_some_and(|it| it != upstream));
}

/// Its log has only shards of the values, so it needs a whole view, which never gets past the rounds' messages.
#[test]
fn one_that_restarts_on_its_thin_link_leaves_the_rounds_and_serves() {
    (0..8).into_par_iter().for_each(|seed| {
        let wait = first_wait_after_a_restart(seed, 400_000);
        assert!(wait < ms(15_000), "seed {seed}: {wait:?}");
    });
}

#[test]
#[should_panic(expected = "its first calls took")]
fn known_issue_first_calls_time_out_after_a_restart_on_a_thin_link() {
    assert!(first_wait_after_a_restart(0, 100_000_000) < ms(5000), "the control is late");
    let wait = first_wait_after_a_restart(0, 250_000);
    assert!(wait < ms(5000), "its first calls took {wait:?}");
}

/// The link needs 14.4 s for those values. With no further rounds, the voter stays and fetches them from its peers.
#[test]
fn large_values_that_come_too_late_for_their_requests_are_still_a_gain() {
    let took = [0, 1, 2, 3].map(|seed| scan_after_large_values(seed, 200_000, 0..0));
    assert!(took.iter().all(|it| *it < ms(20_000)), "{took:?}");
}

/// With further rounds it leaves, and no upstream can send the whole view before it is late.
#[test]
fn large_values_of_an_unfinished_view_are_not_fetched_again() {
    let took = [0, 1, 2, 3].map(|seed| scan_after_large_values(seed, 200_000, 8..10));
    assert!(took.iter().all(|it| *it < ms(30_000)), "{took:?}");
}

/// This link needs 22 s for a view, and one upstream must send all of it.
#[test]
fn large_values_that_keep_changing_come_one_at_a_time() {
    let took = [0, 1, 2, 3].map(|seed| scan_after_large_values(seed, 130_000, 2..8));
    assert!(took.iter().all(|it| *it < ms(90_000)), "{took:?}");
}

#[test]
fn a_view_of_large_values_takes_little_more_than_its_links_time() {
    let took = scan_after_large_values(0, 200_000, 2..8);
    assert!(took < ms(20_000), "a scan took {took:?}");
}

/// A router that queues each flow apart holds seconds of the rounds' datagrams, and lets a new connection pass.
#[test]
fn it_serves_while_all_datagrams_are_stuck_behind_those_of_the_rounds() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = new_thin_link(Setup { seed, ..Setup::new(13) });
        next(&mut world, 20_000, leaves).unwrap();
        world.transport.lost =
            Some(Box::new(|it| it.lane != Lane::Bulk && frame(&it.message).is_some()));
        let calls = [world.update(THIN), world.scan(THIN)];
        let are_done = |world: &World| calls.iter().all(|it| world.clients.answer(*it).is_some());
        assert!(world.run_until(ms(10_000), are_done).unwrap(), "seed {seed}");
        assert_eq!(next(&mut world, 20_000, |it| matches!(it, Message::Away(false))), None);
    });
}

/// A fleet whose thin voter has left the rounds a while ago, and has no load of its own.
fn settled(seed: u64) -> World {
    let mut world = new_thin_link(Setup { seed, wire_version: 9, ..Setup::new(13) });
    next(&mut world, 20_000, leaves).unwrap();
    world.clients.loads[THIN] = Load::default();
    world.run_for(ms(10_000)).unwrap();
    world
}

/// The other ends close the thin voter's tunnels.
fn close_tunnels(world: &mut World) {
    let sent = record(world);
    world.run_for(ms(1000)).unwrap();
    let id_of = |it: &Message| if let Message::Tunnel(it) = it.bare() { Some(it.id) } else { None };
    let tunnels =
        BTreeMap::from_iter(sent.take().iter().flat_map(|it| Some((it.1, id_of(&it.0)?))));
    for (voter, id) in tunnels {
        world.send(voter as usize, &[THIN as NodeId], Tunnel { id, frame: Frame::Close }.into());
    }
}

/// The rounds' old datagrams keep coming out of their queues meanwhile.
fn run_while_queues_drain(world: &mut World, for_ms: u64) {
    for _ in 0..for_ms / 100 {
        world.send(0, &[THIN as NodeId], Message::Pass(1));
        world.run_for(ms(100)).unwrap();
    }
}

#[test]
fn old_datagrams_make_it_reset_no_connection_on_which_it_asks_for_a_tunnel() {
    let mut world = settled(0);
    close_tunnels(&mut world);
    world.transport.lost =
        Some(Box::new(|it| matches!(frame(&it.message), Some(Frame::Accept(_)))));
    let asks = |it: &Message| matches!(frame(it), Some(Frame::Open(Way::Stream)));
    let voter = next(&mut world, 3000, asks).unwrap();
    world.processes[THIN].reset = Default::default();
    let other = (0..13).find(|id| ![voter, THIN as NodeId].contains(id)).unwrap();
    for from in [voter, other] {
        world.send(from as usize, &[THIN as NodeId], Message::Pass(1));
    }
    world.run_for(ms(1500)).unwrap();
    assert_eq!(Vec::from_iter(world.processes[THIN].reset.iter()), [other]);
}

#[test]
fn a_tunnel_that_is_accepted_late_still_has_its_time_for_a_handshake() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = settled(seed);
        close_tunnels(&mut world);
        // The frames for its first new tunnel are held, and later all but the acceptance.
        let (first, is_closed) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(false)));
        let is_accepted = Rc::new(Cell::new(false));
        let (opened, closed, accepts) = (first.clone(), is_closed.clone(), is_accepted.clone());
        world.filter(move |parcel, to| {
            let Message::Tunnel(it) = parcel.message.bare() else { return Verdict::Pass };
            opened.set(opened.get().or(matches!(it.frame, Frame::Open(_)).then_some(it.id)));
            match it.frame {
                Frame::Open(_) if opened.get() != Some(it.id) => Verdict::Drop,
                Frame::Close if opened.get() == Some(it.id) => {
                    closed.set(true);
                    Verdict::Pass
                }
                Frame::Accept(_) if accepts.get() => Verdict::Pass,
                _ if to as usize == THIN && opened.get() == Some(it.id) => Verdict::Hold,
                _ => Verdict::Pass,
            }
        });
        assert!(world.run_until(ms(5000), |_| first.get().is_some()).unwrap());
        run_while_queues_drain(&mut world, 900);
        is_accepted.set(true);
        world.release();
        run_while_queues_drain(&mut world, 7600);
        assert!(!is_closed.get(), "seed {seed}");
    });
}

/// Each voter's stream loses what is sent in its first two seconds, as a transport does while a handshake lasts.
#[test]
fn a_slow_handshake_is_not_begun_again_with_the_next_voter() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = settled(seed);
        close_tunnels(&mut world);
        let now = Rc::new(Cell::new(world.now()));
        let (clock, mut began_at) = (now.clone(), BTreeMap::new());
        world.filter(move |parcel, to| {
            let is_lost = parcel.lane == Lane::Bulk
                && to as usize == THIN
                && clock.get() < *began_at.entry(parcel.from).or_insert(clock.get()) + ms(2000);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        world.run_for(ms(1000)).unwrap();
        let (scan, asked_at) = (world.scan(THIN), world.now());
        while world.clients.answer(scan).is_none() {
            assert!(world.now() < asked_at + ms(7000), "seed {seed}");
            now.set(world.now());
            run_while_queues_drain(&mut world, 100);
        }
    });
}

/// A poll dates only a certificate that has come within 5 s of it (R17).
#[test]
fn a_view_of_six_seconds_is_dated_while_all_datagrams_are_stuck() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = settled(seed);
        world.set_link_rate(THIN, Some(45_000));
        world.transport.lost =
            Some(Box::new(|it| it.lane != Lane::Bulk && frame(&it.message).is_some()));
        world.run_for(ms(10_000)).unwrap();
        let scan = world.scan(THIN);
        let is_done = |world: &World| world.clients.answer(scan).is_some();
        assert!(world.run_until(ms(25_000), is_done).unwrap(), "seed {seed}");
    });
}

#[test]
fn it_does_not_save_every_view_that_it_is_fed() {
    let mut world = settled(0);
    let before = world.processes[THIN].disk.durable.clone();
    world.run_for(ms(10_000)).unwrap();
    assert!(world.processes[THIN].disk.durable == before);
}
