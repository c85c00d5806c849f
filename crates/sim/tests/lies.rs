//! Runs that liars once stalled. `stillframe-sim replay SEED --lie LIES` shows one step by step.

use std::time::Duration;

use stillframe_core::Tuning;
use stillframe_liars::{Liar, Plot};
use stillframe_sim::chaos::Plan;
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

/// `is_its_case` fails if a change to the plans has given the seed another meaning.
fn passes(seed: u64, lies: &str, is_its_case: fn(&Tuning) -> bool) {
    let mut plan = Plan::new(seed, None);
    plan.lies = Some(lies.parse().unwrap());
    assert!(is_its_case(&plan.setup.tuning), "seed {seed}");
    let ending = plan.run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    assert!(ending.world.told.count() > 0, "seed {seed} tells no lie");
}

#[test]
fn rounds_that_are_quicker_than_the_waves_put_off_no_wave() {
    passes(228, "half-spread", |it| it.wave_gap_min > Tuning::default().wave_gap_min);
    passes(229, "half-spread", |it| it.least_caps);
}

#[test]
fn a_flood_of_polls_pushes_out_none_of_a_hubs_own() {
    [25, 105, 109].into_iter().for_each(|seed| passes(seed, "flood-polls", |it| it.least_caps));
}

#[test]
fn collectors_pass_on_no_certificate_that_they_have_no_room_for() {
    passes(365, "dole+stifle+half-spread", |it| it.least_caps);
}

#[test]
fn liars_in_the_first_places_of_a_standing_order_starve_no_owner() {
    passes(129, "clog", |it| it.cutter_rounds == u64::MAX);
    passes(269, "churn", |it| it.cutter_rounds == u64::MAX);
    passes(395, "climb", |it| it.cutter_rounds == u64::MAX);
}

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
fn liars_that_hurry_the_rounds_hold_up_no_update_for_five_waves() {
    for lies in ["hurry", "half-spread", "stale-seq"] {
        let mut setup = Setup::new(7);
        setup.geography.regions = 1;
        setup.tuning = Tuning { wave_gap_min: ms(120), ..Tuning::default() };
        let [update, _] = longest_waits(setup, lies);
        assert!(update < ms(600), "{lies}: {update:?}");
    }
}

#[test]
fn a_flood_holds_up_no_scan_for_a_second_with_the_least_caps() {
    let mut setup = Setup::new(4);
    setup.geography.round_trip_far = ms(150);
    setup.tuning.least_caps = true;
    let [_, scan] = longest_waits(setup, "flood-more");
    assert!(scan < ms(1000), "{scan:?}");
}
