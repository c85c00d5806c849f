//! Members that lie as relays, as testers, or about who is hidden.

use std::ops::Range;
use std::time::Duration;

use stillframe_core::NodeId;
use stillframe_core::members::Members;
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, ms};

use crate::model::{Lie, Net, fleet, serves};

const RELAYS_LIES: [Lie; 4] = [
    Lie::Sits(Duration::from_millis(470)),
    Lie::Sits(Duration::ZERO),
    Lie::Delays(Duration::from_millis(900)),
    Lie::Delays(Duration::from_millis(450)),
];

/// The times of twenty rounds of operations, with pauses between, sorted.
fn times(world: &mut World, members: Range<usize>) -> Vec<Duration> {
    let took = |turn: u64| {
        world.run_for(ms(200 + 170 * (turn % 7))).unwrap();
        let began = world.now();
        serves(world, members.clone(), ms(20_000));
        world.now() - began
    };
    let mut times = Vec::from_iter((0..20).map(took));
    times.sort();
    times
}

fn times_with_one_correct_relay(count: NodeId, liars: NodeId, lie: Lie) -> Vec<Duration> {
    let (mut world, net) = fleet(Setup::new(count as usize), &(liars + 1..count).collect());
    (0..liars).for_each(|id| net.lie(id, lie));
    times(&mut world, liars as usize..count as usize)
}

#[test]
fn relays_that_pass_probes_and_sit_on_letters_are_left() {
    for (count, liars) in [(4, 1), (7, 2), (13, 4)] {
        for lie in RELAYS_LIES {
            let times = times_with_one_correct_relay(count, liars, lie);
            assert!(times[19] < ms(5000) && times[10] < ms(1500), "{count}, {lie:?}: {times:?}");
        }
    }
}

/// Of sixty rounds of operations at four sites, how many take over a second, and the longest time.
fn rounds_with_a_lure(round_trip: u64, seed: u64, framed: Option<NodeId>) -> (usize, Duration) {
    let geography = Geography { round_trip_near: ms(round_trip), ..Geography::default() };
    let (mut world, net) = fleet(Setup { geography, seed, ..Setup::new(4) }, &(2..4).collect());
    net.lie(0, Lie::Lures(framed));
    let times = Vec::from_iter((0..3).flat_map(|_| times(&mut world, 1..4)));
    (times.iter().filter(|it| **it > ms(1000)).count(), times.into_iter().max().unwrap())
}

#[test]
fn a_reader_that_speaks_ill_of_the_correct_relay_does_not_win_back_the_ways_that_left_it() {
    let mut all = Vec::new();
    for round_trip in [1, 5, 20, 28, 60] {
        for seed in 0..2 {
            let [plain, framed] =
                [None, Some(1)].map(|it| rounds_with_a_lure(round_trip, seed, it));
            println!("{round_trip} ms, seed {seed}: {plain:?}, and with forged echoes {framed:?}");
            all.push(framed);
        }
    }
    assert!(all.iter().all(|&(slow, longest)| slow <= 6 && longest < ms(5000)), "{all:?}");
}

/// Each takes about a second to find out, so there is no time for one after another.
#[test]
fn many_lying_relays_are_found_out_together() {
    let times = times_with_one_correct_relay(25, 8, RELAYS_LIES[0]);
    println!("{times:?}");
    assert!(times[10] < ms(1500), "they were never left: {times:?}");
    assert!(times[19] < ms(5000), "an operation stalled: {times:?}");
}

/// Four public members, after an outage in which only member 0 answered the others' tests.
fn captured(lie: Lie) -> (World, Net) {
    let (mut world, net) = fleet(Setup::new(4), &Members::default());
    net.lie(0, lie);
    world.filter(
        |parcel, to| if parcel.from == 0 || to == 0 { Verdict::Pass } else { Verdict::Drop },
    );
    (1..4).for_each(|pid| _ = world.update(pid));
    // By then their own tests are minutes apart.
    world.run_for(ms(120_000)).unwrap();
    assert!((1..4).all(|pid| net.hidden_at(pid) == (1..4).collect()));
    world.filter(|_, _| Verdict::Pass);
    (world, net)
}

#[test]
fn sites_that_a_liar_has_made_hidden_leave_it_for_the_direct_way() {
    for lie in RELAYS_LIES {
        let (mut world, _) = captured(lie);
        world.run_for(ms(5000)).unwrap();
        let times = times(&mut world, 1..4);
        assert!(times[19] < ms(5000) && times[10] < ms(100), "{lie:?}: {times:?}");
    }
}

#[test]
fn sites_that_a_liar_has_made_hidden_find_out_that_they_are_public() {
    for lie in [Lie::Promises, Lie::Lists] {
        let (mut world, net) = captured(lie);
        world.run_for(ms(40_000)).unwrap();
        assert!((1..4).all(|pid| net.hidden_at(pid).is_empty()), "{lie:?}");
    }
}

#[test]
fn a_liar_that_lists_a_public_site_as_hidden_does_not_keep_it_unknown() {
    let (mut world, net) = fleet(Setup::new(4), &(2..4).collect());
    net.lie(0, Lie::Lists);
    world.filter(
        |parcel, to| if parcel.from == 1 || to == 1 { Verdict::Drop } else { Verdict::Pass },
    );
    world.run_for(ms(100_000)).unwrap();
    assert!(net.hidden_at(2).contains(1));
    world.filter(|_, _| Verdict::Pass);
    world.run_for(ms(20_000)).unwrap();
    assert!((2..4).all(|pid| !net.hidden_at(pid).contains(1)));
}

/// All 18 are tried at once. With only the first 16 tried, the first two rounds took 35 s.
#[test]
fn no_number_of_lying_relays_hides_the_correct_one() {
    let times = times_with_one_correct_relay(55, 18, RELAYS_LIES[0]);
    assert!(times[18] < ms(5000) && times[19] < ms(10_000), "{times:?}");
}

#[test]
#[should_panic(expected = "an operation stalled")]
fn known_issue_many_lying_relays_stall_the_first_operations() {
    let geography = Geography { round_trip_near: ms(150), ..Geography::default() };
    let (mut world, net) = fleet(Setup { geography, ..Setup::new(40) }, &(14..40).collect());
    assert!(serves(&mut world, 13..40, ms(5000)), "the fleet is slow with no lie");
    (0..13).for_each(|id| net.lie(id, RELAYS_LIES[0]));
    assert!(serves(&mut world, 13..40, ms(5000)), "an operation stalled");
}
