//! Whole runs from fixed seeds. `stillframe-sim replay SEED` shows a failing one step by step.

use std::ops::Range;

use rayon::prelude::*;
use stillframe_sim::Fault;
use stillframe_sim::chaos::Plan;

/// Runs the seeds that pick at most 16 members, each with its plan changed by `change`.
fn run(seeds: Range<u64>, change: impl Fn(&mut Plan) + Sync) {
    let plans = seeds.into_par_iter().map(|seed| Plan::new(seed, None));
    plans.filter(|plan| plan.setup.members <= 16).for_each(|mut plan| {
        change(&mut plan);
        passes(&plan);
    });
}

fn passes(plan: &Plan) {
    if let Err(violation) = plan.run(None) {
        panic!("seed {}: {violation}\n{plan:?}", plan.setup.seed);
    }
}

#[test]
fn the_quick_set_passes() {
    run(0..1000, |_| {});
}

#[test]
fn larger_clusters_pass() {
    let sizes = [(1, 25), (2, 31), (3, 40), (4, 100)];
    sizes.into_par_iter().for_each(|(seed, members)| passes(&Plan::new(seed, Some(members))));
}

#[test]
fn every_operation_finishes_when_all_nodes_propose_at_once() {
    run(1000..1100, |plan| plan.setup.tuning.leaderless = true);
}

/// Clocks jump and race, and messages straggle, from the first moment to the last.
#[test]
fn every_operation_finishes_when_timers_fire_at_arbitrary_moments() {
    run(1100..1200, |plan| {
        plan.faults = vec![Fault::ClockJump, Fault::ClockRate, Fault::Noise, Fault::Pause];
        plan.asynchronous = true;
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let plan = Plan::new(seed, Some(7));
        let [first, second] = [(); 2].map(|()| plan.run(None).unwrap());
        assert_eq!(first.now(), second.now());
        let history = |world: &stillframe_sim::World| world.clients.history(&world.watch.dishonest);
        assert!(history(&first) == history(&second), "seed {seed} ran in two ways");
    }
}
