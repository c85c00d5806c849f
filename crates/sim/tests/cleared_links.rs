//! Links that were full for long clear at once. What members have measured of their queues must not outlast them.

use rayon::prelude::*;
use stillframe_sim::chaos::{Plan, TIMEOUT};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, World, ms};

/// Each seed clears the links at another point of a wave.
fn assert_no_stall(members: usize, bits_per_second: u64, full_for_ms: u64) {
    (0..12).into_par_iter().for_each(|seed| {
        let mut world = World::new(Setup { seed, ..Setup::new(members) });
        let (pids, values) = (Vec::from_iter(0..members), ValueKind::Random(64 << 10));
        world.clients.loads.fill(Load { updates_per_second: 3.0, values, ..Load::default() });
        world.start_all();
        world.run_for(ms(1000)).unwrap();
        pids.iter().for_each(|pid| world.set_link_rate(*pid, Some(bits_per_second)));
        world.run_for(ms(full_for_ms + seed * 1100)).unwrap();
        pids.iter().for_each(|pid| world.set_link_rate(*pid, None));
        let since = world.now() + TIMEOUT;
        world.run_for(TIMEOUT * 2).unwrap();
        world.serve(&pids).unwrap();
        world.check_timeouts(&pids, since).unwrap_or_else(|stall| panic!("seed {seed}: {stall}"));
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
