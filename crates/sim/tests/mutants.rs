//! Seeds in which liars change the fields of any message, and then sign it.
//! `stillframe-sim replay SEED --mutants` shows a failing one step by step.

use rayon::prelude::*;
use stillframe_sim::chaos::Plan;

#[test]
fn no_changed_message_breaks_a_promise() {
    let run = |seed| {
        let ending = Plan::with_mutants(seed).run(None);
        let world = ending.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")).world;
        let views = world.processes.iter().flat_map(|it| world.watch.snapshot(it.id));
        let mut bodies = views.flat_map(|it| it.values.iter());
        let has_sold = bodies.any(|body| stillframe_reserve::last_sold(body, 0).is_some());
        has_sold && world.told.count() > 100 && world.roster_in_force() > 1
    };
    let reached = (0..64).into_par_iter().filter(|seed| run(*seed)).count();
    assert!(reached > 24, "only {reached} seeds had lies, sales and changes of the roster");
}
