//! Runs that liars once stalled. `stillframe-sim replay SEED --lie LIES` shows one step by step.

use stillframe_sim::chaos::Plan;

fn passes(seed: u64, lies: &str) {
    let mut plan = Plan::new(seed, None);
    plan.lies = Some(lies.parse().unwrap());
    plan.run(None).map(drop).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
}

#[test]
fn rounds_that_are_quicker_than_the_waves_put_off_no_wave() {
    [228, 229].into_iter().for_each(|seed| passes(seed, "half-spread"));
}

#[test]
fn a_flood_of_polls_pushes_out_none_of_a_hubs_own() {
    [25, 105, 109].into_iter().for_each(|seed| passes(seed, "flood-polls"));
}

#[test]
fn collectors_pass_on_no_certificate_that_they_have_no_room_for() {
    passes(365, "dole+stifle+half-spread");
}

#[test]
fn liars_in_the_first_places_of_a_standing_order_starve_no_owner() {
    passes(129, "clog");
    passes(269, "churn");
    passes(395, "climb");
}
