//! Runs that liars once stalled. `stillframe-sim replay SEED --lie LIES` shows one step by step.

use std::time::Duration;

use stillframe_core::grid::Grid;
use stillframe_core::{Order, Tuning};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::chaos::Plan;
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

/// Runs `seed`, and then later seeds whose settings `fit`, until one has reached the case. All must pass.
/// A change to the plans or the core gives a seed another course, so no one seed can be relied on.
fn passes(
    seed: u64,
    lies: &str,
    fit: fn(&Tuning) -> bool,
    reached: impl Fn(&Plan, &World) -> bool,
) {
    assert!(fit(&Plan::new(seed, None).setup.tuning), "seed {seed}");
    let plans = (seed..).map(|seed| Plan::new(seed, None));
    let is_small = |it: &Plan| (4..=16).contains(&it.setup.members);
    let plans = plans.filter(|it| it.setup.seed == seed || (fit(&it.setup.tuning) && is_small(it)));
    let mut plans = plans.map(|plan| Plan { lies: Some(lies.parse().unwrap()), ..plan }).take(60);
    let reaching = plans.find(|plan| {
        let world = run(plan);
        assert!(world.told.count() > 0 || plan.setup.seed != seed, "seed {seed} tells no lie");
        world.told.count() > 0 && reached(plan, &world)
    });
    println!("{lies}: seed {}", reaching.expect("no seed reaches the case").setup.seed);
}

fn run(plan: &Plan) -> World {
    let seed = plan.setup.seed;
    plan.run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")).world
}

/// Whether the run goes another way when a cap in `file` has its usual size.
fn fills_a_cap_in(file: &str) -> impl Fn(&Plan, &World) -> bool {
    move |plan, world| {
        let (_, caps) = Tuning::sparing(None, || run(plan));
        let mut caps = caps.into_iter().filter(|cap| cap.file().ends_with(file));
        caps.any(|cap| {
            Tuning::sparing(Some(cap), || run(plan)).0.bytes_sent() != world.bytes_sent()
        })
    }
}

/// Whether clients first saw three successive rounds within one gap between waves.
fn rounds_outrun_waves(plan: &Plan, world: &World) -> bool {
    let answers = world.clients.operations.iter().flat_map(|op| &op.answer);
    let mut seen = Vec::from_iter(answers.map(|it| (it.round, it.at)));
    seen.sort_unstable();
    seen.dedup_by_key(|(round, _)| *round);
    seen.windows(3)
        .any(|it| it[0].1 < it[2].1 && it[2].1 - it[0].1 < plan.setup.tuning.wave_gap_min)
}

fn a_liar_is_first_cutter(plan: &Plan, world: &World) -> bool {
    let (roster, tuning) = (&world.roster, &plan.setup.tuning);
    let order = Order::new(roster, &Grid::new(roster, tuning), tuning, 0);
    world.watch.dishonest.contains(order.members()[0])
}

#[test]
fn rounds_that_are_quicker_than_the_waves_put_off_no_wave() {
    let has_rare_waves = |it: &Tuning| it.wave_gap_min > Tuning::default().wave_gap_min;
    passes(228, "half-spread", has_rare_waves, rounds_outrun_waves);
    passes(229, "half-spread", |it| it.least_caps, rounds_outrun_waves);
}

#[test]
fn a_flood_of_polls_pushes_out_none_of_a_hubs_own() {
    for seed in [25, 105, 109] {
        passes(seed, "flood-polls", |it| it.least_caps, fills_a_cap_in("read/hub.rs"));
    }
}

#[test]
fn collectors_pass_on_no_certificate_that_they_have_no_room_for() {
    passes(365, "dole+stifle+half-spread", |it| it.least_caps, fills_a_cap_in("fetch/views.rs"));
}

#[test]
fn liars_in_the_first_places_of_a_standing_order_starve_no_owner() {
    for (seed, lie) in [(129, "clog"), (269, "churn"), (395, "climb")] {
        passes(seed, lie, |it| it.cutter_rounds == u64::MAX, a_liar_is_first_cutter);
    }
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
        let (keys, told) = (world.keys[id as usize].clone(), world.told.clone());
        world.turn_liar(id as usize, |node| Box::new(Liar::new(node, id, keys, &plot, told)));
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
