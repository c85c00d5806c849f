//! Whole runs from fixed seeds. `stillframe-sim replay SEED` shows a failing one step by step.

use std::ops::Range;

use rayon::prelude::*;
use stillframe_core::Tuning;
use stillframe_liars::{Choice, Kind};
use stillframe_sim::chaos::{Ending, Plan};
use stillframe_sim::load::Load;
use stillframe_sim::{Fault, ms};

/// Runs the seeds that pick at most 16 members, each with its plan changed by `change`.
fn run(seeds: Range<u64>, change: impl Fn(&mut Plan) + Sync) {
    let plans = seeds.into_par_iter().map(|seed| Plan::new(seed, None));
    plans.filter(|plan| plan.setup.members <= 16).for_each(|mut plan| {
        change(&mut plan);
        passes(&plan);
    });
}

fn passes(plan: &Plan) -> Ending {
    let seed = plan.setup.seed;
    plan.run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}\n{plan:?}"))
}

#[test]
fn the_quick_set_passes() {
    run(0..600, |_| {});
}

#[test]
fn larger_clusters_pass() {
    let sizes = [(1, 25), (2, 31), (3, 40), (4, 100)];
    sizes.into_par_iter().for_each(|(seed, members)| _ = passes(&Plan::new(seed, Some(members))));
}

#[test]
fn every_operation_finishes_when_all_nodes_propose_at_once() {
    run(1000..1100, |plan| plan.setup.tuning.leaderless = true);
}

/// A liar shows its certificate of a later term to one member only, whose ballots are then needed.
#[test]
fn a_member_that_alone_knows_of_a_later_term_can_still_propose() {
    passes(&Plan::new(15357, None));
}

/// Clocks jump and race, and messages straggle, from the first moment to the last.
#[test]
fn every_operation_finishes_when_timers_fire_at_arbitrary_moments() {
    run(1100..1200, |plan| {
        plan.faults = vec![Fault::ClockJump, Fault::ClockRate, Fault::Noise, Fault::Pause];
        plan.asynchronous = true;
    });
}

/// Has no fault but the lie, and 13 members, since relays exist only above twelve.
fn calm_with_liars(seed: u64, kind: Kind) -> Ending {
    let mut plan = Plan::new(seed, Some(13));
    (plan.lies, plan.aftermath) = (Some(Choice::from(kind)), ms(1000));
    plan.load = Load { updates_per_second: 5.0, scans_per_second: 5.0, ..Load::default() };
    (plan.setup.tuning, plan.faults, plan.span) = (Tuning::default(), Vec::new(), ms(2000));
    passes(&plan)
}

#[test]
fn every_equivocator_is_named() {
    let watch = calm_with_liars(0, "equivocate".parse().unwrap()).world.watch;
    assert_eq!(watch.caught, watch.dishonest.iter().collect());
}

#[test]
fn every_lie_is_told_and_breaks_no_promise() {
    Kind::ALL.par_iter().for_each(|kind| {
        let told = |seed| calm_with_liars(seed, *kind).world.told.count();
        assert!((0..3).map(told).sum::<u64>() > 0, "{kind:?} was never told");
    });
}

/// Some lies take seconds to do harm.
#[test]
fn every_lie_told_for_long_breaks_no_promise() {
    Kind::ALL.par_iter().for_each(|kind| {
        let mut plan = Plan::new(0, Some(13));
        (plan.lies, plan.aftermath) = (Some(Choice::from(*kind)), ms(5000));
        plan.load = Load { updates_per_second: 5.0, scans_per_second: 5.0, ..Load::default() };
        (plan.setup.tuning, plan.faults) = (Tuning::default(), Vec::new());
        assert!(passes(&plan).world.told.count() > 0, "{kind:?} was never told");
    });
}

#[test]
fn rosters_change_among_faults_and_liars() {
    (0..300).into_par_iter().for_each(|seed| _ = passes(&Plan::with_changes(seed)));
}

#[test]
fn old_disks_revive_no_roster_after_growth() {
    (0..60).into_par_iter().for_each(|seed| _ = passes(&Plan::with_growth(seed)));
}

#[test]
fn one_of_several_rival_rosters_comes_into_force_among_faults_and_liars() {
    (0..300).into_par_iter().for_each(|seed| _ = passes(&Plan::with_rivals(seed)));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let plan = Plan::new(seed, Some(7));
        let [first, second] = [(); 2].map(|()| plan.run(None).unwrap().world);
        assert_eq!(first.now(), second.now());
        let history = |world: &stillframe_sim::World| world.clients.history(&world.watch.dishonest);
        assert!(history(&first) == history(&second), "seed {seed} ran in two ways");
    }
}
