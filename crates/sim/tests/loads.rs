//! What an update costs under loads of other shapes than the usual. Times are simulated.

use std::time::Duration;

use stillframe_core::VALUE_BYTES_MAX;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, World, ms};

const MEMBERS: usize = 49;
/// Members from this one on have the usual load.
const OTHERS: usize = 5;
const ROUND_TRIP: Duration = ms(20);

fn quiet(members: usize) -> World {
    let geography = Geography { regions: 4, round_trip_far: ROUND_TRIP, ..Geography::default() };
    let mut world = World::new(Setup { geography, ..Setup::new(members) });
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    world
}

/// The median and p99 of the others' updates, with `step` done before each second.
fn waits(change: impl Fn(&mut Load), step: impl Fn(&mut World)) -> [Duration; 2] {
    let mut world = quiet(MEMBERS);
    let values = ValueKind::Random(2048);
    world.clients.loads.fill(Load { updates_per_second: 10.0, values, ..Load::default() });
    world.clients.loads[..OTHERS].iter_mut().for_each(change);
    (0..MEMBERS).for_each(|pid| world.begin_load(pid));
    let span = world.now() + ms(1000)..world.now() + ms(6000);
    for _ in 0..7 {
        step(&mut world);
        world.run_for(ms(1000)).unwrap();
    }
    world.check_history().unwrap();
    let updates = world.clients.operations.iter().filter(|op| op.value.is_some());
    let updates = updates.filter(|op| op.pid >= OTHERS && span.contains(&op.start));
    let mut waits = Vec::from_iter(updates.map(|op| op.answer.as_ref().unwrap().at - op.start));
    waits.sort_unstable();
    [50, 99].map(|percent| waits[waits.len() * percent / 100])
}

#[test]
fn a_lone_update_takes_four_round_trips_and_two_syncs_at_most() {
    for members in [4, MEMBERS] {
        let mut world = quiet(members);
        // One at a time, which leaves the fleet quiet.
        (0..members).for_each(|pid| world.take_slots(&[pid]).unwrap());
        world.run_for(ms(2000)).unwrap();
        let most = ROUND_TRIP * 4 + world.setup.disk_latency * 2;
        let mut longest = Duration::ZERO;
        for turn in 0..20 {
            let (start, request) = (world.now(), world.update(turn * 11 % members));
            world.run_for(ms(2000)).unwrap();
            longest = longest.max(world.clients.answer(request).unwrap().at - start);
        }
        println!("{members} members: {longest:?}");
        assert!(longest <= most, "{longest:?} among {members}");
    }
}

#[test]
fn hot_slots_large_values_and_bids_at_one_instant_slow_the_others_by_a_quarter_at_most() {
    let bid =
        |world: &mut World| (0..MEMBERS).for_each(|pid| _ = (world.update(pid), world.scan(pid)));
    let calm = waits(|_| {}, |_| {});
    let shapes = [
        ("hot slots", waits(|load| load.updates_per_second = 1000.0, |_| {})),
        ("large values", waits(|load| load.values = ValueKind::Random(VALUE_BYTES_MAX), |_| {})),
        ("bids", waits(|_| {}, bid)),
    ];
    println!("{shapes:?} against {calm:?}");
    for (shape, waits) in shapes {
        assert!(waits.iter().zip(calm).all(|(wait, calm)| *wait <= calm * 5 / 4), "{shape}");
    }
}

/// The limit of `a_lone_update_takes_four_round_trips_and_two_syncs_at_most`, with no write beforehand.
#[test]
#[should_panic(expected = "a first update takes")]
fn known_issue_a_lone_first_update_takes_over_four_round_trips() {
    let longest = [4, MEMBERS].map(|members| {
        let mut world = quiet(members);
        let waits = (0..20).map(|turn| {
            let request = world.update(turn * 11 % members);
            world.run_for(ms(2000)).unwrap();
            world.clients.operations[request as usize].wait()
        });
        waits.max().unwrap()
    });
    let most = ROUND_TRIP * 4 + Setup::new(4).disk_latency * 2;
    assert!(longest.iter().all(|it| *it <= most * 3), "the known issue has grown to {longest:?}");
    assert!(longest.iter().all(|it| *it <= most), "a first update takes {longest:?}");
}
