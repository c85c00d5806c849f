//! A voter whose link cannot carry the rounds' small messages. Times are simulated, so runs repeat exactly.

use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::message::Lifeline;
use stillframe_core::{Message, NodeId, Time};
use stillframe_sim::clients::Operation;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, Verdict, World, ms};

const THIN: usize = 1;
/// A whole view takes 2 s at this rate.
const THIN_BITS: u64 = 130_000;

/// 16 busy members, of whom one has been on a thin link for 15 s.
fn fleet(seed: u64) -> World {
    let mut world = World::new(Setup { seed, ..Setup::new(16) });
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 20.0, scans_per_second: 5.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world.set_link_rate(THIN, Some(THIN_BITS));
    world.run_for(ms(15_000)).unwrap();
    world
}

/// The longest wait among the operations that the chosen members begin within `span`.
fn longest_wait(world: &mut World, span: Duration, is_chosen: fn(usize) -> bool) -> Duration {
    let from = world.now();
    let is_timed = |it: &&Operation| is_chosen(it.pid) && (from..from + span).contains(&it.start);
    world.run_for(span).unwrap();
    world
        .run_until(ms(25_000), |world| !world.clients.pending().any(|(_, it)| is_timed(&it)))
        .unwrap();
    let timed = world.clients.operations.iter().filter(is_timed);
    timed
        .map(|it| it.answer.as_ref().map_or(Time::MAX, |answer| answer.at - it.start))
        .max()
        .unwrap()
}

#[test]
fn its_operations_take_a_few_views_time() {
    (0..2).into_par_iter().for_each(|seed| {
        let longest = longest_wait(&mut fleet(seed), ms(10_000), |pid| pid == THIN);
        assert!(longest < ms(10_000), "seed {seed}: {longest:?}");
    });
}

#[test]
fn it_votes_again_once_its_link_allows() {
    let mut world = fleet(0);
    world.set_link_rate(THIN, None);
    world.run_for(ms(5000)).unwrap();
    let longest = longest_wait(&mut world, ms(3000), |pid| pid == THIN);
    assert!(longest < ms(400), "{longest:?}");
    assert!(world.status(0).unwrap().unheard.is_empty());
}

/// Then f others die, and the load is light.
fn needed() -> World {
    let mut world = fleet(0);
    let load = Load { updates_per_second: 1.0, scans_per_second: 1.0, ..Load::default() };
    world.clients.loads.fill(load);
    world.run_for(ms(100)).unwrap();
    (11..16).for_each(|pid| world.crash(pid));
    world
}

#[test]
fn it_comes_back_and_votes_when_a_quorum_needs_it() {
    let mut world = needed();
    world.run_for(ms(500)).unwrap();
    let round = world.status(0).unwrap().round;
    world.run_for(ms(9500)).unwrap();
    assert!(world.status(0).unwrap().round > round);
}

/// It votes, but the stand-ins' recaps then fill its link, and each round takes seconds.
#[test]
#[should_panic(expected = "an operation took")]
fn known_issue_a_quorum_that_needs_a_very_thin_link_stalls() {
    let longest = longest_wait(&mut needed(), ms(3000), |pid| pid < 11);
    assert!(longest < ms(10_000), "an operation took {longest:?}");
}

#[test]
fn sponsors_that_fail_it_in_any_way_cost_it_only_time() {
    let lies: [fn(&Message) -> bool; 3] = [
        |it| matches!(it, Message::Lifeline(_)),
        |it| matches!(it, Message::Lifeline(it) if matches!(&**it, Lifeline::Answer(all) if all.len() > 1500)),
        |it| matches!(it, Message::Light(_)),
    ];
    lies.into_par_iter().for_each(|is_dropped| {
        let (mut world, mut liars) = (fleet(0), Vec::<NodeId>::new());
        // The first two that it turns to are the liars.
        world.filter(move |parcel, to| {
            let is_asked =
                matches!(parcel.message, Message::Lifeline(_)) && usize::from(to) != THIN;
            liars.extend((is_asked && liars.len() < 2 && !liars.contains(&to)).then_some(to));
            let is_lost = liars.contains(&parcel.from) && is_dropped(&parcel.message);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        let longest = longest_wait(&mut world, ms(5000), |pid| pid == THIN);
        assert!(longest < ms(25_000), "{longest:?}");
    });
}
