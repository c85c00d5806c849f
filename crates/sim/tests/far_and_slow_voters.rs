//! A voter that is far, or has a slow disk, among quick ones. Times are simulated.

use std::time::Duration;

use stillframe_sim::load::Load;
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, World, ms};

const LAST: usize = 3;

fn busy(setup: Setup) -> World {
    let mut world = World::new(setup);
    world.clients.loads.fill(Load { updates_per_second: 30.0, ..Load::default() });
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world
}

#[test]
fn a_disk_that_is_so_slow_that_it_hangs_on_and_off_stays_listed_as_slow() {
    let listings = |sync: Duration| {
        let mut world = busy(Setup::new(4));
        world.set_disk(LAST, sync, false);
        world.run_for(ms(30_000)).unwrap();
        let is_listed = |_: &usize| {
            world.run_for(ms(500)).unwrap();
            world.status(0).unwrap().slow.contains(&(LAST as _))
        };
        (0..60).filter(is_listed).count()
    };
    assert_eq!(listings(ms(700)), 60, "in the control");
    assert_eq!([1300, 2000].map(|sync| listings(ms(sync))), [60; 2]);
}

/// Three voters end rounds sooner than the fourth can fetch their views.
#[test]
fn a_far_voter_with_the_least_caps_votes() {
    let votes = |least_caps, (round_trip, lag)| {
        let geography =
            Geography { regions: 1, round_trip_near: ms(round_trip), ..Geography::default() };
        let mut setup = Setup { geography, ..Setup::new(4) };
        setup.tuning.least_caps = least_caps;
        let mut world = busy(setup);
        world.network.lag[LAST] = ms(lag);
        world.run_for(ms(5000)).unwrap();
        let outcome = world.check_all_vote(&[LAST]);
        outcome.inspect_err(|it| assert_eq!(it.kind, "absent", "{it}")).is_ok()
    };
    let links = [(8, 110), (15, 110), (8, 200)];
    assert!(links.iter().all(|it| votes(false, *it)), "in the control");
    assert!(links.iter().all(|it| votes(true, *it)), "it never votes");
}
