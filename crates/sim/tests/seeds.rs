//! Whole runs from fixed seeds. `stillframe-sim replay SEED` shows a failing one step by step.

use std::collections::BTreeSet;
use std::ops::Range;

use rayon::prelude::*;
use stillframe_core::Tuning;
use stillframe_core::lattice::is_take_cell;
use stillframe_core::roster::FIRST_WIRE_VERSION;
use stillframe_liars::{Choice, Kind};
use stillframe_sim::chaos::{Ending, Plan};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Fault, Violation, ms};

/// Each seed's plan, and where that was enlarged, also its plan at the size that it picked.
fn plans(seeds: Range<u64>) -> impl ParallelIterator<Item = Plan> {
    seeds.into_par_iter().flat_map_iter(|seed| {
        let (plan, picked) = (Plan::new(seed, None), Plan::sized(seed, |picked| picked));
        (picked.setup.members != plan.setup.members).then_some(picked).into_iter().chain([plan])
    })
}

/// Runs the seeds that pick at most 16 members, each with its plan changed by `change`.
fn run(seeds: Range<u64>, change: impl Fn(&mut Plan) + Sync) {
    plans(seeds).filter(|plan| plan.setup.members <= 16).for_each(|mut plan| {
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

/// What a fleet runs until it has rolled from 0.4.1.
fn without_takes(mut plan: Plan) -> Plan {
    plan.setup.wire_version = FIRST_WIRE_VERSION;
    plan
}

#[test]
fn wire_version_8_keeps_every_promise_among_faults_and_liars() {
    run(0..300, |plan| plan.setup.wire_version = FIRST_WIRE_VERSION);
}

#[test]
fn wire_version_8_keeps_every_promise_with_guests_and_reservations() {
    (0..40).into_par_iter().for_each(|seed| _ = passes(&without_takes(Plan::with_guests(seed))));
    (0..64).into_par_iter().for_each(|seed| _ = passes(&without_takes(Plan::with_mutants(seed))));
}

#[test]
fn the_wire_version_goes_up_and_down_among_faults_and_liars() {
    (0..200).into_par_iter().for_each(|seed| _ = passes(&Plan::with_switches(seed)));
}

#[test]
fn larger_clusters_pass() {
    let sizes = [(1, 25), (2, 31), (3, 40), (4, 100)];
    sizes.into_par_iter().for_each(|(seed, members)| _ = passes(&Plan::new(seed, Some(members))));
}

#[test]
fn larger_clusters_pass_with_the_least_caps() {
    [(5, 40), (9, 40), (13, 100)].into_par_iter().for_each(|(seed, members)| {
        let plan = Plan::new(seed, Some(members));
        assert!(plan.setup.tuning.least_caps);
        passes(&plan);
    });
}

/// A run reaches a cap if it goes another way when only that cap has its usual size.
#[test]
fn the_seeds_reach_every_cap() {
    let course = |plan: &Plan| {
        let world = passes(plan).world;
        let ends = world.clients.operations.iter().map(|op| op.answer.as_ref().map(|it| it.at));
        (Vec::from_iter(ends), world.bytes_sent())
    };
    let (mut reached, mut asked) = (BTreeSet::new(), BTreeSet::new());
    // It takes many liars of one kind to fill the pins, or a peer's place for proofs.
    let aimed = ["unpin", "flood-fetches", "equivocate", "slander", "bad-share"].map(|lie| {
        (0..6).map(move |at| {
            let mut plan = Plan::new(4 * at + 1, Some(16));
            plan.lies = Some(lie.parse().unwrap());
            plan
        })
    });
    let plans = (0..600).map(|seed| Plan::new(seed, None)).chain(aimed.into_iter().flatten());
    for plan in plans.filter(|it| it.setup.tuning.least_caps && it.setup.members <= 16) {
        let (least, caps) = Tuning::sparing(None, || course(&plan));
        let open = Vec::from_iter(caps.difference(&reached).copied()).into_par_iter();
        let differs = |cap: &_| Tuning::sparing(Some(*cap), || course(&plan)).0 != least;
        reached.extend(open.filter(differs).collect::<Vec<_>>());
        asked.extend(caps);
    }
    assert!(asked.len() >= 12);
    assert_eq!(Vec::from_iter(asked.difference(&reached).map(|it| it.to_string())), [""; 0]);
}

/// Batches then have equal roots, and entries equal digests.
#[test]
fn repeated_values_outlast_blackouts() {
    run(1300..1400, |plan| {
        plan.load.values = ValueKind::Repeated(plan.setup.seed as usize % 3 * 300);
        plan.setup.tuning.code_from_bytes = 1;
        plan.faults.push(Fault::Blackout);
    });
}

/// Each slot then rests on a batch of its own, and all of those have one root.
#[test]
fn equal_values_that_are_written_seldom_outlast_blackouts() {
    run(1400..1460, |plan| {
        plan.load =
            Load { updates_per_second: 0.5, values: ValueKind::Repeated(300), ..Load::default() };
        plan.setup.tuning = Tuning { code_from_bytes: 1, ..Tuning::default() };
        (plan.faults, plan.fault_gap, plan.span) = (vec![Fault::Blackout], ms(4000), ms(12_000));
    });
}

#[test]
fn annexes_keep_every_promise_among_faults_and_liars() {
    let small = plans(1500..1600).filter(|plan| plan.setup.members <= 16);
    let with_annexes = small.filter_map(|mut plan| {
        plan.load.values = ValueKind::ClaimsAfterCrash;
        plan.faults.push(Fault::Blackout);
        let operations = passes(&plan).world.clients.operations;
        let mut answers = operations.into_iter().flat_map(|op| op.answer);
        answers.find(|it| it.view.annexes().any(|(cell, _)| !is_take_cell(cell))).map(drop)
    });
    assert!(with_annexes.count() > 50);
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
fn every_operation_finishes_when_timers_are_wild_and_every_timed_cutter_is_hostile() {
    plans(1200..1300).filter(|plan| (4..=16).contains(&plan.setup.members)).for_each(|mut plan| {
        plan.faults = vec![Fault::ClockJump, Fault::ClockRate, Fault::Noise, Fault::Pause];
        (plan.asynchronous, plan.hostile_cutters) = (true, true);
        assert!(passes(&plan).cuts_withheld > 0, "seed {}", plan.setup.seed);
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
    assert!(!watch.caught.is_empty());
    assert_eq!(watch.caught, watch.dishonest.iter().collect());
}

#[test]
fn two_takes_for_every_seq_break_no_promise_and_convict_nobody() {
    let told = |seed| {
        let mut plan = Plan::new(seed, Some(13));
        plan.lies = Some("tie".parse().unwrap());
        let world = passes(&plan).world;
        assert!(world.watch.caught.is_empty(), "seed {seed}");
        world.told.count()
    };
    assert!((0..12).into_par_iter().map(told).sum::<u64>() > 0);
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

/// A few of these seeds are late, and in a few liars keep a far voter from voting. Both are known issues.
#[test]
fn old_fleets_recover_from_thin_links_and_long_outages() {
    let failures =
        (0..48).into_par_iter().filter_map(|seed| Some((seed, Plan::mixed(seed).run(None).err()?)));
    let failures: Vec<_> = failures.collect();
    let is_known = |(seed, it): &(u64, Violation)| {
        it.kind == "late" || it.kind == "absent" && Plan::mixed(*seed).lies.is_some()
    };
    assert!(failures.len() <= 4 && failures.iter().all(is_known), "{failures:?}");
}

/// A liar offers a cut of the round that an aged fleet begins after.
#[test]
fn an_aged_fleet_may_vouch_for_a_cut_of_its_last_round() {
    passes(&Plan::mixed(1737));
}

/// A voter has restarted in an outage, which has stretched its step to 11 s.
#[test]
fn a_restarted_voter_soon_asks_again_once_its_outage_has_ended() {
    passes(&without_takes(Plan::mixed(1389)));
}

/// Each was late on some course, after thin voters had returned. No script sets their case up yet.
#[test]
fn seeds_with_voters_that_return_together_pass() {
    let seeds = [1400, 1202, 305].into_par_iter();
    seeds.for_each(|seed| drop(passes(&without_takes(Plan::mixed(seed)))));
}

/// A fourth such seed. See `journal/bugs/late-mixed-seeds.md`.
#[test]
#[should_panic(expected = "seed 673: late")]
fn known_issue_voters_that_return_together_slow_a_bare_quorum() {
    passes(&without_takes(Plan::mixed(673)));
}

/// A voter takes the feed, and each of its takes is certified only after more than two rounds.
#[test]
fn a_take_that_always_lands_late_counts_in_the_end() {
    passes(&Plan::mixed(377));
}

/// With takes, about one mixed seed in 350 is late. A change to the core may give one of these another course.
#[test]
#[should_panic(expected = "are late")]
fn known_issue_a_few_mixed_seeds_are_late() {
    let failure = |seed| Some((seed, Plan::mixed(seed).run(None).err()?));
    let Some((seed, it)) =
        [7, 673, 1389, 3203, 6209, 6884, 7140, 7193].into_iter().find_map(failure)
    else {
        return;
    };
    assert!(it.detail.starts_with("request") && it.detail.contains(" took "), "seed {seed}: {it}");
    panic!("calls of seed {seed} are late");
}

/// The closed view has takes and no value, so its hand-over raises nothing in the next roster.
#[test]
fn a_change_before_the_first_value_comes_into_force() {
    for plan in
        [Plan::with_changes(200_123), Plan::with_changes(200_158), Plan::with_rivals(200_457)]
    {
        passes(&plan);
    }
}

/// The same, and a quorum needs a voter that must muster. It once waited for that hand-over, which no peer shows.
#[test]
fn a_new_voter_musters_after_a_change_before_the_first_value() {
    let seeds = [1136, 1551, 2357, 3371, 3472, 3896];
    seeds.into_par_iter().for_each(|seed| _ = passes(&Plan::with_changes(seed)));
}

/// A liar's polls once took every place in which a gateway could put its guests' to the voters.
#[test]
fn a_flood_of_polls_starves_no_guest_under_the_least_caps() {
    for seed in [2585, 8437, 14149] {
        let plan = Plan::with_lying_feeds(seed);
        assert!(plan.setup.tuning.least_caps && passes(&plan).world.told.count() > 0);
    }
}

/// A cut misnamed a light site's take, so voters looked for an entry that no one had.
#[test]
fn the_seed_whose_call_was_late_among_guests_with_the_least_caps_passes() {
    passes(&Plan::with_guests(200_141));
}

/// A voter took a deaf neighbour for a queue, and vouched for nothing for 7 s.
#[test]
fn the_seed_whose_call_was_late_after_the_faults_passes() {
    passes(&Plan::new(25493, None));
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

/// Each found a stall once. They seldom meet the same order of events again, so `cases` sets up the causes too.
#[test]
fn the_seeds_that_found_stalls_pass() {
    let of = |seeds: &'static [u64]| seeds.into_par_iter().flat_map(|seed| plans(*seed..seed + 1));
    of(&[1711, 330, 756, 1571, 261, 10524, 13310]).for_each(|plan| {
        let (seed, waited) = (plan.setup.seed, passes(&Plan { lies: None, ..plan }).longest_wait);
        assert!(waited < ms(10_000), "seed {seed} waited {waited:?} after the healing");
    });
    of(&[114_621, 117_409]).for_each(|plan| _ = passes(&Plan { lies: None, ..plan }));
    of(&[2256, 21584, 69574, 686_513]).for_each(|plan| _ = passes(&plan));
    of(&[88629, 521_393, 563_998, 585_325]).for_each(|plan| _ = passes(&plan));
    of(&[12344, 25025, 25397, 32537, 34373, 34829, 45062]).for_each(|plan| _ = passes(&plan));
    of(&[15357]).for_each(|plan| {
        assert!(passes(&Plan { lies: "hide".parse().ok(), ..plan }).world.told.count() > 0);
    });
}

/// A folder's note (R24) once stood still under wire version 8. Back under version 9, a process that had just
/// started took its own folder's value for a standby's.
#[test]
fn a_restart_in_a_second_switch_displaces_no_one() {
    for seed in [200_575, 200_083, 200_279, 200_280] {
        passes(&Plan::with_switches(seed));
    }
}
