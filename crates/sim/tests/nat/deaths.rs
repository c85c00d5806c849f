//! Many sites die at once.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use rayon::prelude::*;
use stillframe_core::NodeId;
use stillframe_core::nat::Nat;
use stillframe_sim::changes::Step;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, ms};

use crate::model::{fleet, serves};

/// Forty sites on round trips of 40 ms, of which the first 14 are public.
fn loaded(seed: u64) -> World {
    let geography = Geography { regions: 3, round_trip_near: ms(40), round_trip_far: ms(40) };
    let setup = Setup { seed, geography, measuring: true, ..Setup::new(40) };
    let (mut world, _) = fleet(setup, &(14..40).collect());
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 2.0, scans_per_second: 2.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    (0..40).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(3000 + seed * 137)).unwrap();
    world
}

#[test]
fn operations_under_way_meet_the_timeout() {
    for seed in 0..4 {
        let mut world = loaded(seed);
        (0..13).for_each(|pid| world.crash(pid));
        world.run_for(ms(7000)).unwrap();
        let live = world.clients.operations.iter().filter(|it| it.pid >= 13);
        let waits = live.map(|it| it.answer.as_ref().map_or(world.now(), |it| it.at) - it.start);
        let longest = waits.max().unwrap();
        assert!(longest < ms(5000), "seed {seed}: {longest:?}");
    }
}

/// One relay takes up to 1.6 s to miss. Finding the live one must not take as long again.
#[test]
fn hidden_sites_turn_to_the_live_relay_as_soon_as_they_miss_their_own() {
    let mut world = loaded(0);
    (0..13).for_each(|pid| world.crash(pid));
    let died_at = world.now();
    let writers = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = writers.clone();
    world.filter(move |parcel, relay| {
        let nat = Nat::within(&parcel.message).filter(|_| relay == 13);
        if matches!(nat, Some(Nat::Forward { to, .. }) if to[0].1.place.is_some()) {
            seen.borrow_mut().insert(parcel.from);
        }
        Verdict::Pass
    });
    world.run_until(ms(5000), |_| writers.borrow().len() == 26).unwrap();
    let took = world.now() - died_at;
    assert!(took < ms(2400), "{took:?}");
}

/// Whether hidden voters that are away serve in time, once their relays have died and a quorum needs them.
fn are_called(seed: u64, wire_version: u16) -> bool {
    let (mut world, _) = fleet(Setup { seed, wire_version, ..Setup::new(16) }, &(6..16).collect());
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 4.0, scans_per_second: 1.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    (0..16).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(2000)).unwrap();
    (12..16).for_each(|pid| world.set_link_rate(pid, Some(300_000)));
    world.run_for(ms(15_000)).unwrap();
    assert_eq!(world.status(0).unwrap().margin(&world.roster), 1, "seed {seed}");
    (1..6).for_each(|pid| world.crash(pid));
    (12..16).for_each(|pid| world.set_link_rate(pid, None));
    serves(&mut world, 6..12, ms(5000))
}

#[test]
fn hidden_voters_that_are_away_are_called_back_once_their_relays_have_died() {
    for version in [8, 9] {
        assert_eq!([0, 1, 2, 3].map(|seed| are_called(seed, version)), [true; 4], "{version}");
    }
}

#[test]
fn hidden_voters_whose_relays_have_died_are_called_back_in_time_on_many_seeds() {
    let late: Vec<u64> = (4..64).into_par_iter().filter(|seed| !are_called(*seed, 9)).collect();
    assert!(late.is_empty(), "they are called back late in seeds {late:?}");
}

/// The blackout strikes as the bid spreads. With one site down, the rest are too few to deny the larger roster's quorum.
fn changes_after_a_blackout(public: NodeId) -> bool {
    let (mut world, _) = fleet(Setup { spare: 6, ..Setup::new(19) }, &(public..13).collect());
    assert!(serves(&mut world, 0..13, ms(5000)));
    let next = world.sign(&world.roster, &[Step::Add; 6]).unwrap();
    world.submit(0, &next);
    world.run_for(ms(4)).unwrap();
    (0..13).for_each(|pid| world.crash(pid));
    world.processes.iter_mut().for_each(|process| process.listed = next.clone());
    (0..12).for_each(|pid| world.start(pid));
    // Sites that have run `join` start only once the change is made.
    let has_changed = |world: &World| world.status(5).unwrap().round >= next.first_round();
    assert!(!has_changed(&world));
    world.run_until(ms(20_000), has_changed).unwrap()
}

#[test]
fn hidden_sites_that_hold_a_bid_end_their_doubt() {
    assert!(changes_after_a_blackout(13));
    assert!(changes_after_a_blackout(4), "the hidden sites stay in doubt");
}
