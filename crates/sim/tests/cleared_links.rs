//! Links that were full for long clear at once. What members have measured of their queues must not outlast them.

use rayon::prelude::*;
use stillframe_sim::chaos::{Plan, TIMEOUT};
use stillframe_sim::load::ValueKind;
use stillframe_sim::stalls::links::fill_and_clear;
use stillframe_sim::{Setup, World, ms};

/// The first operation that is late, if any is.
fn stall(world: &mut World, down: usize) -> Option<String> {
    let (pids, seed) = (Vec::from_iter(down..world.setup.members), world.setup.seed);
    let since = world.now() + TIMEOUT;
    world.run_for(TIMEOUT * 2).unwrap();
    world.serve(&pids).unwrap();
    world.check_timeouts(&pids, since).err().map(|stall| format!("seed {seed}: {stall}"))
}

fn assert_in_time(world: &mut World, down: usize) {
    assert_eq!(stall(world, down), None);
}

fn assert_no_stall(members: usize, bits_per_second: u64, full_for_ms: u64) {
    (0..12).into_par_iter().for_each(|seed| {
        let setup = Setup { seed, ..Setup::new(members) };
        assert_in_time(&mut fill_and_clear(setup, 0, bits_per_second, full_for_ms), 0);
    });
}

#[test]
fn no_update_stalls_among_few() {
    assert_no_stall(7, 1_400_000, 60_000);
}

#[test]
fn no_update_stalls_among_many() {
    assert_no_stall(14, 1_000_000, 15_000);
}

#[test]
fn no_update_stalls_in_a_bare_quorum_whose_links_had_kept_changing() {
    Plan::new(540_485, Some(14)).run(None).unwrap_or_else(|stall| panic!("{stall}"));
}

fn stalls_once_values_are_small(setup: Setup, round_trip_ms: u64, seeds: u64) -> Vec<String> {
    let stalls = (0..seeds).into_par_iter().filter_map(|seed| {
        let mut setup = Setup { seed, ..setup.clone() };
        setup.geography.round_trip_near = ms(round_trip_ms);
        let mut world = fill_and_clear(setup, 0, 1_000_000, 15_000);
        world.clients.loads.iter_mut().for_each(|load| load.values = ValueKind::Random(100));
        stall(&mut world, 0)
    });
    stalls.collect()
}

#[test]
fn no_small_update_stalls_on_far_links_that_large_ones_had_filled() {
    assert_eq!(stalls_once_values_are_small(Setup::new(13), 300, 12), [""; 0]);
}

/// An update takes 4.5 s here in any case, so one stand-in makes it late. That befalls about one seed in
/// twelve, and must not grow back towards the three in four that it once was. A seed that never finishes
/// panics with other words, and so fails the test.
#[test]
#[should_panic(expected = "a few seeds are late")]
fn known_issue_very_far_links_stay_slow_after_they_clear() {
    let stalls = stalls_once_values_are_small(Setup::new(13).under_version_8(), 600, 96);
    let count = stalls.len();
    assert!(count <= 12, "the known issue has grown to {count} seeds");
    assert!(count == 0, "a few seeds are late, {count} in all: {stalls:?}");
}

#[test]
fn no_update_stalls_in_a_bare_quorum_whose_links_clear() {
    (0..12).into_par_iter().for_each(|seed| {
        let mut setup = Setup { seed, ..Setup::new(13) };
        setup.geography.round_trip_near = ms(200);
        assert_in_time(&mut fill_and_clear(setup, 4, 500_000, 22_000), 4);
    });
}

/// The seeds of `known_issue_very_far_links_stay_slow_after_they_clear`, and the count that it allows.
#[test]
fn very_far_links_are_no_slower_under_wire_version_9() {
    let count = stalls_once_values_are_small(Setup::new(13), 600, 96).len();
    assert!(count <= 12, "more seeds are late, {count} in all");
}
