//! A voter that knows its link to be thin stays out of the rounds, whatever the load. Times are simulated.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use rayon::prelude::*;
use stillframe_core::Message;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::stalls::longest_wait;
use stillframe_sim::{Setup, Verdict, World, ms};

/// Each voter's share of 3 Mbit/s among 600.
const BITS_A_VOTER: u64 = 5000;
const VOTERS: usize = 50;
const THIN: usize = VOTERS - 1;

/// An idle fleet that has just started. Its `thin` voters' links add 150 ms, and carry `bits_a_voter`.
fn fleet(seed: u64, voters: usize, thin: Range<usize>, bits_a_voter: u64) -> World {
    let mut world = World::new(Setup { seed, grain: ms(1), ..Setup::new(voters) });
    for pid in thin {
        world.network.uplink[pid] = (ms(150), 0.01);
        world.set_link_rate(pid, Some(bits_a_voter * voters as u64));
    }
    world.start_all();
    world
}

fn begin_load(world: &mut World) {
    let load = Load { updates_per_second: 4.0, scans_per_second: 1.0, ..Load::default() };
    world.clients.loads.fill(Load { values: ValueKind::Telemetry, ..load });
    (0..world.setup.members).for_each(|pid| world.begin_load(pid));
}

/// The sender and the recipient of each such message from now on.
fn watch(world: &mut World, is_it: fn(&Message) -> bool) -> Rc<RefCell<BTreeSet<[usize; 2]>>> {
    let pairs = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = pairs.clone();
    world.filter(move |parcel, to| {
        let pair = [parcel.from, to].map(|id| id as usize);
        seen.borrow_mut().extend(is_it(parcel.message.bare()).then_some(pair));
        Verdict::Pass
    });
    pairs
}

/// Those that send such a message in this time.
fn senders(world: &mut World, for_ms: u64, is_it: fn(&Message) -> bool) -> Vec<usize> {
    let pairs = watch(world, is_it);
    world.run_for(ms(for_ms)).unwrap();
    Vec::from_iter(BTreeSet::from_iter(pairs.take().into_iter().map(|[from, _]| from)))
}

fn leaves(message: &Message) -> bool {
    matches!(message, Message::Away(true))
}

fn returns(message: &Message) -> bool {
    matches!(message, Message::Away(false))
}

fn is_of_a_round(message: &Message) -> bool {
    matches!(message, Message::Bundle(_) | Message::Seal(_) | Message::Share(_))
}

#[test]
fn it_is_on_the_feed_before_a_load_begins() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = fleet(seed, VOTERS, THIN..VOTERS, BITS_A_VOTER);
        assert_eq!(senders(&mut world, 6000, leaves), [THIN], "seed {seed}");
        assert_eq!(senders(&mut world, 20_000, returns), [0; 0], "seed {seed}");
        assert!(world.status(THIN).unwrap().ready, "seed {seed}");

        let sent = watch(&mut world, is_of_a_round);
        begin_load(&mut world);
        let longest = longest_wait(&mut world, ms(3000), |pid| pid == THIN);
        assert!(longest < ms(4750), "seed {seed}: {longest:?}");
        assert!(sent.borrow().iter().all(|[_, to]| *to != THIN), "seed {seed}");
    });
}

#[test]
fn a_link_that_is_only_long_keeps_its_voter_in() {
    let mut world = fleet(0, VOTERS, 40..VOTERS, BITS_A_VOTER * 20 / 3);
    assert_eq!(senders(&mut world, 12_000, leaves), [0; 0]);
}

#[test]
fn no_one_leaves_a_fleet_whose_links_are_all_thin() {
    let mut world = fleet(0, 16, 0..16, BITS_A_VOTER * 4);
    assert_eq!(senders(&mut world, 70_000, leaves), [0; 0]);
}

#[test]
fn it_stays_in_while_the_fleet_has_few_voters_to_spare() {
    let mut world = fleet(0, 16, 0..0, 0);
    (0..3).chain([15]).for_each(|pid| world.crash(pid));
    world.network.uplink[15] = (ms(150), 0.0);
    world.set_link_rate(15, Some(BITS_A_VOTER * 4 * 16));
    world.start(15);
    assert_eq!(senders(&mut world, 15_000, leaves), [0; 0]);
    (0..3).for_each(|pid| world.start(pid));
    assert_eq!(senders(&mut world, 15_000, leaves), [15]);
}

#[test]
fn it_returns_to_an_idle_fleet_once_its_link_has_room() {
    let mut world = fleet(0, VOTERS, THIN..VOTERS, BITS_A_VOTER);
    assert_eq!(senders(&mut world, 10_000, leaves), [THIN]);
    world.set_link_rate(THIN, Some(100_000_000));
    assert_eq!(senders(&mut world, 10_000, returns), [THIN]);
    assert_eq!(senders(&mut world, 70_000, leaves), [0; 0]);
}

/// They skip the request, as voters of 0.5.0 do.
#[test]
fn it_still_returns_among_voters_that_send_no_trains() {
    let mut world = fleet(0, 16, 15..16, BITS_A_VOTER * 4);
    assert_eq!(senders(&mut world, 10_000, leaves), [15]);
    world.transport.lost = Some(Box::new(|it| matches!(it.message.bare(), Message::Train(_))));
    world.set_link_rate(15, None);
    assert_eq!(senders(&mut world, 20_000, returns), [15]);
}

#[test]
fn it_never_tries_the_rounds_while_its_link_is_thin() {
    let mut world = fleet(0, 7, 6..7, BITS_A_VOTER * 4);
    assert_eq!(senders(&mut world, 10_000, leaves), [6]);
    assert_eq!(senders(&mut world, 3_700_000, returns), [0; 0]);
}

/// The rest start one by one, and are a quorum only after 8 s.
#[test]
fn it_begins_on_the_feed_after_a_blackout_and_waits_there_for_the_rest() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = fleet(seed, 16, 15..16, BITS_A_VOTER * 4);
        begin_load(&mut world);
        assert_eq!(senders(&mut world, 10_000, leaves), [15], "seed {seed}");
        (0..16).for_each(|pid| world.crash(pid));
        let sent = watch(&mut world, returns);
        for pid in (0..16).rev() {
            world.start(pid);
            world.run_for(ms(700)).unwrap();
        }
        let longest = longest_wait(&mut world, ms(3000), |pid| pid == 15);
        assert!(longest < ms(4750) && sent.borrow().is_empty(), "seed {seed}: {longest:?}");
    });
}

#[test]
fn one_that_begins_on_the_feed_comes_in_if_a_quorum_needs_it() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = fleet(seed, 16, 15..16, BITS_A_VOTER * 4);
        assert_eq!(senders(&mut world, 10_000, leaves), [15], "seed {seed}");
        (0..16).for_each(|pid| world.crash(pid));
        (5..16).for_each(|pid| world.start(pid));
        let update = world.update(5);
        let is_saved = |world: &World| world.clients.answer(update).is_some();
        assert!(world.run_until(ms(8000), is_saved).unwrap(), "seed {seed}");
    });
}

/// No call reaches it, and its polls show it no quorum. It has yet to see who is missing.
#[test]
fn one_that_comes_back_uncalled_stays_until_a_round_ends_without_it() {
    let mut world = fleet(0, 16, 15..16, BITS_A_VOTER * 4);
    assert_eq!(senders(&mut world, 10_000, leaves), [15]);
    world.transport.lost = Some(Box::new(|it| matches!(it.message.bare(), Message::Lifeline(_))));
    (0..6).for_each(|pid| world.crash(pid));
    let sent = watch(&mut world, returns);
    assert!(world.run_until(ms(10_000), |_| !sent.borrow().is_empty()).unwrap());
    assert_eq!(senders(&mut world, 10_000, leaves), [0; 0]);
}

#[test]
fn a_minority_that_is_cut_off_does_not_bring_it_back_but_a_lost_quorum_does() {
    let mut world = fleet(0, 200, 199..200, BITS_A_VOTER);
    assert_eq!(senders(&mut world, 13_000, leaves), [199]);
    let is_inside = |id| id >= 170;
    let has_returned = Rc::new(RefCell::new(false));
    let seen = has_returned.clone();
    world.filter(move |parcel, to| {
        *seen.borrow_mut() |= returns(parcel.message.bare());
        if is_inside(parcel.from) == is_inside(to) { Verdict::Pass } else { Verdict::Drop }
    });
    world.run_for(ms(9000)).unwrap();
    assert!(!has_returned.take());
    (0..66).for_each(|pid| world.crash(pid));
    assert_eq!(senders(&mut world, 4000, returns), [199]);
}

/// It tells all after 0, 1, 3, 7 and 15 s, and the cut ends between the last two. Among hundreds, few peers send it
/// anything that would prompt a reminder, and here none does from just before then.
#[test]
fn every_peer_hears_that_it_is_away_soon_after_a_cut_has_lost_its_words() {
    let mut world = fleet(0, 16, 0..0, 0);
    begin_load(&mut world);
    world.run_for(ms(3000)).unwrap();
    world.set_link_rate(15, Some(BITS_A_VOTER * 16));
    let has_left = Rc::new(RefCell::new(false));
    let seen = has_left.clone();
    world.filter(move |parcel, _| {
        *seen.borrow_mut() |= leaves(parcel.message.bare());
        if parcel.from == 15 { Verdict::Drop } else { Verdict::Pass }
    });
    assert!(world.run_until(ms(10_000), |_| *has_left.borrow()).unwrap());
    world.set_link_rate(15, None);
    world.run_for(ms(7500)).unwrap();

    let (told, is_cut) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(RefCell::new(true)));
    let (seen, is_lost) = (told.clone(), is_cut.clone());
    world.filter(move |parcel, to| {
        if parcel.from == 15 && *is_lost.borrow() || to == 15 && !parcel.message.passes_while_away()
        {
            return Verdict::Drop;
        }
        seen.borrow_mut().extend(leaves(parcel.message.bare()).then_some(to));
        Verdict::Pass
    });
    world.run_for(ms(1200)).unwrap();
    is_cut.replace(false);
    world.run_for(ms(2000)).unwrap();
    assert_eq!(told.borrow().len(), 15);
}
