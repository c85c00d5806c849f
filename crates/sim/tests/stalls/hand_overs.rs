//! A member that missed a change of the roster fetches the hand-over, and the next roster needs its vote.

use std::time::Duration;

use stillframe_core::handover::Note;
use stillframe_core::lattice::View;
use stillframe_core::message::WIRE_VERSION;
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::ValueKind;
use stillframe_sim::{Setup, Verdict, World, ms};

const LATE: NodeId = 0;
const VALUE_BYTES: usize = 60_000;

fn note(message: &Message) -> Option<&Note> {
    match message {
        Message::Handover(note) => Some(note),
        _ => None,
    }
}

fn is_offer(message: &Message) -> bool {
    matches!(note(message), Some(Note::InForce { .. }))
}

fn has_crossed(world: &World) -> bool {
    world.processes[LATE as usize].roster.number() == 1
}

/// Besides, the next roster makes no certificate, so only the hand-over can bring the late member across.
fn lose(world: &mut World, is_lost: impl Fn(NodeId, NodeId, &Message) -> bool + 'static) {
    world.filter(move |parcel, to| {
        let is_later = matches!(parcel.message, Message::Under(..));
        let is_lost = is_later || is_lost(parcel.from, to, &parcel.message);
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
}

/// All the others have saved a large value and changed the roster. Returns their offer too.
fn left_behind(members: usize) -> (World, Message) {
    left_behind_by(members, members - 1)
}

/// The same, if only so many `writers` have saved one.
fn left_behind_by(members: usize, writers: usize) -> (World, Message) {
    let mut world = World::new(Setup { wire_version: WIRE_VERSION, ..Setup::new(members) });
    world.clients.loads.iter_mut().for_each(|it| it.values = ValueKind::Random(VALUE_BYTES));
    world.start_all();
    world.run_for(ms(1000)).unwrap();
    lose(&mut world, |from, to, _| from == LATE || to == LATE);
    let updates = Vec::from_iter((1..=writers).map(|pid| world.update(pid)));
    let are_saved = |it: &World| updates.iter().all(|update| it.clients.answer(*update).is_some());
    assert!(world.run_until(ms(10_000), are_saved).unwrap());
    let next = world.sign(&world.roster, &[]).unwrap();
    world.submit(1, &next);
    let have_crossed = |it: &World| it.processes[1..].iter().all(|it| it.roster.number() == 1);
    assert!(world.run_until(ms(10_000), have_crossed).unwrap());
    world.transport.log = Some(Vec::new());
    lose(&mut world, |_, to, _| to == LATE);
    world.send(LATE as usize, &[1], Note::Behind(0).into());
    world.run_for(ms(100)).unwrap();
    let sent = world.transport.log.replace(Vec::new()).unwrap();
    (world, sent.iter().find(|it| is_offer(&it.message)).unwrap().message.clone())
}

/// The correct members' offers come before an outage, and those of the first `liars` after it.
fn wait_after_outage(members: usize, liars: NodeId, outage: Duration) -> Duration {
    let (mut world, offer) = left_behind(members);
    lose(&mut world, move |from, to, message| {
        from == LATE || (to == LATE && (from <= liars || !is_offer(message)))
    });
    (liars as usize + 1..members).for_each(|pid| world.send(pid, &[LATE], offer.clone()));
    world.run_for(ms(100)).unwrap();
    lose(&mut world, |from, to, _| from == LATE || to == LATE);
    world.run_for(outage).unwrap();
    let mut sent = world.transport.log.iter().flatten();
    let has_asked = sent.any(|it| matches!(note(&it.message), Some(Note::WantValues { .. })));
    assert!(has_asked && !has_crossed(&world));

    lose(&mut world, move |from, to, message| to == LATE && from <= liars && !is_offer(message));
    (1..=liars).for_each(|liar| world.send(liar as usize, &[LATE], offer.clone()));
    let healed_at = world.now();
    world.run_until(ms(600_000), has_crossed).unwrap();
    world.now() - healed_at
}

#[test]
fn an_outage_leaves_no_long_wait_for_a_hand_over() {
    for seconds in [20, 60, 130] {
        let wait = wait_after_outage(4, 0, Duration::from_secs(seconds));
        assert!(wait < ms(2000), "{wait:?} after {seconds} s");
    }
}

#[test]
fn liars_that_first_offer_a_hand_over_after_an_outage_hardly_hold_it_up() {
    for (members, liars) in [(4, 1), (13, 4)] {
        let wait = wait_after_outage(members, liars, ms(20_000));
        assert!(wait < ms(4000), "{wait:?} among {members}");
    }
}

#[test]
fn a_hand_over_crosses_a_thin_link_and_little_of_it_twice() {
    for (members, bits_per_second) in [(4, 64_000), (25, 256_000), (25, 2_000_000)] {
        let (mut world, offer) = left_behind(members);
        world.set_link_rate(LATE as usize, Some(bits_per_second));
        lose(&mut world, |_, _, _| false);
        (1..members).for_each(|pid| world.send(pid, &[LATE], offer.clone()));
        let began = world.now();
        world.run_until(ms(600_000), has_crossed).unwrap();
        let bits = ((members - 1) * VALUE_BYTES * 8) as f64;
        let (took, least) = (world.now() - began, bits / bits_per_second as f64);
        println!("{members} members, {bits_per_second} bit/s: {took:?}, and at least {least} s");
        assert!((least..least * 3.0).contains(&took.as_secs_f64()), "{took:?} for {least} s");
    }
}

/// The first f members offer the hand-over and withhold it, and only `correct` others offer it.
/// Unless they `are_silent`, the liars return a tracer, but none that follows a request.
fn wait_among_withholders(members: usize, correct: NodeId, are_silent: bool) -> Duration {
    let liars = (members as NodeId - 1) / 3;
    let offerers = liars + correct;
    let (mut world, offer) = left_behind(members);
    lose(&mut world, move |from, to, message| {
        let is_feint = !are_silent && matches!(message, Message::Echo(0));
        to == LATE && (from > offerers || (from <= liars && !is_offer(message) && !is_feint))
    });
    (1..=offerers).for_each(|id| world.send(id as usize, &[LATE], offer.clone()));
    (1..=liars).for_each(|id| world.send(id as usize, &[LATE], Message::Echo(0)));
    let began = world.now();
    assert!(world.run_until(ms(60_000), has_crossed).unwrap());
    world.now() - began
}

#[test]
fn silent_liars_that_offer_a_hand_over_hardly_hold_it_up() {
    for (members, correct) in [(40, 3), (40, 1), (100, 3)] {
        let wait = wait_among_withholders(members, correct, true);
        assert!(wait <= ms(5000), "the fetch took {wait:?} among {members}");
    }
}

#[test]
fn liars_that_return_a_tracer_and_withhold_a_hand_over_hardly_hold_it_up() {
    for (members, correct) in [(40, 3), (40, 1), (100, 3), (100, 1)] {
        let wait = wait_among_withholders(members, correct, false);
        assert!(wait <= ms(5000), "the fetch took {wait:?} among {members}");
    }
}

#[test]
fn a_liar_that_answers_at_once_with_nothing_and_offers_again_is_not_stayed_with() {
    let (mut world, offer) = left_behind(4);
    let nothing = Message::from(Note::Values { view: View::empty(0), slots: Vec::new() });
    lose(&mut world, |from, to, _| from == LATE && to == 1);
    for turn in 0..80 {
        world.send(1, &[LATE], nothing.clone());
        world.send(1, &[LATE], offer.clone());
        if turn == 4 {
            world.send(2, &[LATE], offer.clone());
        }
        world.run_for(ms(25)).unwrap();
    }
    assert!(has_crossed(&world));
}

/// One value is lacking. A liar has given the view without it, and all liars then return tracers and withhold it.
fn wait_for_one_value(members: usize, honest: NodeId) -> Duration {
    let liars = (members as NodeId - 1) / 3;
    let (mut world, offer) = left_behind_by(members, 1);
    let view = world.clients.operations[0].answer.as_ref().unwrap().view.as_ref().clone();
    lose(&mut world, |from, _, _| from == LATE);
    world.send(1, &[LATE], offer.clone());
    world.run_for(ms(20)).unwrap();
    world.send(1, &[LATE], Note::Values { view, slots: Vec::new() }.into());
    lose(&mut world, move |from, to, message| {
        let is_bait = from <= liars && (is_offer(message) || matches!(message, Message::Echo(0)));
        to == LATE && from != honest && !is_bait
    });
    (2..=liars).chain([honest]).for_each(|id| world.send(id as usize, &[LATE], offer.clone()));
    let began = world.now();
    while !has_crossed(&world) {
        assert!(world.now() < began + ms(60_000), "the fetch never ended");
        (1..=liars).for_each(|id| world.send(id as usize, &[LATE], Message::Echo(0)));
        world.run_for(ms(100)).unwrap();
    }
    world.now() - began
}

#[test]
fn liars_that_withhold_the_last_value_of_a_hand_over_hardly_hold_it_up() {
    for members in [40, 41, 100] {
        let wait = wait_for_one_value(members, 39);
        assert!(wait <= ms(2000), "the fetch took {wait:?} among {members}");
    }
}
