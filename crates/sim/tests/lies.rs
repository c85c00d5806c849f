//! What lies may cost correct members, in simulated time. Each test keeps a gap shut that a lie once found.

use std::time::Duration;

use stillframe_core::Tuning;
use stillframe_liars::{Liar, Plot};
use stillframe_sim::chaos::Plan;
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

/// The longest update and the longest scan at a correct member, from the first of f liars' lies on.
fn longest_waits(setup: Setup, lies: &str) -> [Duration; 2] {
    let mut world = World::new(setup);
    let load = Load { updates_per_second: 10.0, scans_per_second: 5.0, ..Load::default() };
    world.start_all();
    world.run_for(ms(1500)).unwrap();
    world.clients.loads.fill(load);
    (0..world.setup.members).for_each(|pid| world.begin_load(pid));
    world.run_for(ms(1000)).unwrap();

    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot = Plot::new(roster, tuning, &lies.parse().unwrap(), world.faults_max, 0);
    for &id in plot.cast.keys() {
        let (keys, told) = (world.keys[usize::from(id)].clone(), world.told.clone());
        world.turn_liar(id.into(), |node| Box::new(Liar::new(node, id, keys, &plot, told)));
    }
    let first = world.clients.operations.len();
    world.run_for(ms(3000)).unwrap();
    world.check_history().unwrap();
    assert!(world.told.count() > 0, "{lies} was never told");
    [true, false].map(|is_update| {
        let correct =
            world.clients.operations[first..].iter().filter(|op| !plot.cast.contains_key(&op.node));
        let ops = correct.filter(|op| op.value.is_some() == is_update);
        ops.map(|op| op.answer.as_ref().map_or(world.now(), |it| it.at) - op.start).max().unwrap()
    })
}

#[test]
fn rounds_that_are_quicker_than_the_waves_put_off_no_wave() {
    for lies in ["hurry", "half-spread", "stale-seq"] {
        let mut setup = Setup::new(7);
        setup.geography.regions = 1;
        setup.tuning = Tuning { wave_gap_min: ms(120), ..Tuning::default() };
        let [update, _] = longest_waits(setup, lies);
        assert!(update < ms(600), "{lies}: {update:?}");
    }
}

#[test]
fn a_flood_of_polls_pushes_out_none_of_a_hubs_own() {
    let mut setup = Setup::new(4);
    setup.geography.round_trip_far = ms(150);
    setup.tuning.least_caps = true;
    let [_, scan] = longest_waits(setup, "flood-more");
    assert!(scan < ms(1000), "{scan:?}");
}

/// In seed 365 two collectors learn of certificates that they have no room for. In the others one order
/// stands for ever, and liars in its first places end every round.
#[test]
fn seeds_that_liars_once_stalled_pass() {
    for (seed, lies) in
        [(365, "dole+stifle+half-spread"), (129, "clog"), (269, "churn"), (395, "climb")]
    {
        let mut plan = Plan::new(seed, None);
        plan.lies = Some(lies.parse().unwrap());
        plan.run(None).map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
