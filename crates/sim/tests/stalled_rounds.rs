//! What is sent while a round stays open. Times are simulated.

mod script;

use std::sync::Arc;

use stillframe_core::crypto::Digest;
use stillframe_core::message::{Goods, Want, Wanted};
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

use self::script::{Script, ids, sent_by, vouches_of};

const VOTERS: usize = 25;
const QUORUM: usize = 17;
const LAST: usize = VOTERS - 1;

fn busy() -> World {
    let mut world = World::new(Setup::new(VOTERS));
    let values = ValueKind::Telemetry;
    let load = Load { updates_per_second: 20.0, scans_per_second: 2.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.start_all();
    world.run_for(ms(4000)).unwrap();
    world
}

/// Runs on, and returns what was sent meanwhile.
fn watch(world: &mut World, millis: u64) -> Vec<Arc<Parcel>> {
    world.transport.log = Some(Vec::new());
    world.run_for(ms(millis)).unwrap();
    world.transport.log.take().unwrap()
}

/// No sum is made from now on.
fn stall(world: &mut World) {
    world.transport.lost = Some(Box::new(|it| wire::share(&it.message).is_some()));
}

/// Speaks for the last voter, which is paused.
fn say_away(world: &mut World, is_away: bool) {
    world.send(LAST, &Vec::from_iter(0..LAST as NodeId), Message::Away(is_away));
}

/// Speaks for `pid`, which hears that too.
fn say_slow(script: &mut Script, pid: usize) {
    script.forget();
    let others = Vec::from_iter((0..VOTERS).filter(|other| *other != pid));
    script.send(pid, &ids(&others), Message::Slow { millis: 500 });
    let word = script.transport.log.iter().flatten().next().unwrap().clone();
    script.deliver(pid, &word);
}

#[test]
fn no_owner_sends_its_value_again_into_a_round_that_has_its_cut() {
    let mut world = busy();
    stall(&mut world);
    let log = watch(&mut world, 10_000);
    let entries = log.iter().flat_map(|it| wire::carried(&it.message));
    assert_eq!(entries.filter(|it| it.value.is_some()).count(), 0, "values that went whole");
    world.transport.lost = None;
    world.serve(&Vec::from_iter(0..VOTERS)).unwrap();
    world.check_history().unwrap();
}

#[test]
fn a_voter_that_is_back_is_sent_the_open_wave_but_not_at_its_every_word() {
    let mut world = busy();
    world.set_paused(LAST, true);
    say_away(&mut world, true);
    world.run_for(ms(500)).unwrap();
    stall(&mut world);
    world.run_for(ms(2000)).unwrap();

    let mut owners_sent = || {
        let (sender, receiver) = std::sync::mpsc::channel();
        world.filter(move |parcel, to| {
            let entries = wire::carried(&parcel.message).filter(|_| to as usize == LAST);
            entries.for_each(|it| _ = sender.send((it.slot, it.value.is_none())));
            Verdict::Pass
        });
        for is_away in [false, true] {
            say_away(&mut world, is_away);
            world.run_for(ms(50)).unwrap();
        }
        Vec::from_iter(receiver.try_iter())
    };
    let (mut first, second) = (owners_sent(), owners_sent());
    first.sort_unstable();
    let each_difference_once = Vec::from_iter((0..LAST as NodeId).map(|slot| (slot, true)));
    assert_eq!((first, second), (each_difference_once, Vec::new()));
}

#[test]
fn a_slow_voter_gets_the_values_of_a_cut_packed() {
    let mut world = busy();
    world.set_paused(LAST, true);
    world.send(LAST, &[0], Message::Slow { millis: 500 });
    stall(&mut world);
    let log = watch(&mut world, 600);
    let places = log.iter().find_map(|it| match &it.message {
        Message::Cut(proposal) => proposal.places.list(VOTERS),
        _ => None,
    });
    let wanted = places.unwrap().into_iter().map(|(slot, seq)| Wanted { slot, seq, digest: None });
    let wanted = Vec::from_iter(wanted);
    let whole = wanted.len() * 2000;
    let want = Want::Entries { wanted, bytes_max: u32::MAX };
    world.send(LAST, &[0], Message::Want { job: Digest([7; 32]), want });
    let log = watch(&mut world, 50);
    let answer = log.iter().find(|it| matches!(it.message, Message::Supply { .. })).unwrap();
    assert!(matches!(answer.message, Message::Supply { goods: Goods::Packed(_), .. }));
    assert!((whole / 10..whole / 2).contains(&answer.bytes), "{} of {whole} bytes", answer.bytes);
}

#[test]
fn a_needed_slow_voter_vouches_for_a_cut_from_far_down_the_order_at_once() {
    let mut script = Script::settled(Setup::new(VOTERS));
    let (voters, (slow, owner)) = (Vec::from_iter(0..QUORUM), (0, 1));
    (QUORUM..VOTERS).for_each(|pid| script.crash(pid));
    say_slow(&mut script, slow);
    (0..4).for_each(|_| script.finish(&voters));

    script.forget();
    script.block(Verdict::Drop, move |_, to, it| to == slow && matches!(it, Message::Cut(_)));
    script.update(owner);
    let cut = |world: &World| {
        let mut log = world.transport.log.iter().flatten();
        log.find(|it| matches!(it.message, Message::Cut(_))).map(|it| it.message.clone())
    };
    script.until("a cut", |world| cut(world).is_some());
    let last = script.order().into_iter().rfind(|pid| (1..QUORUM).contains(pid)).unwrap();
    script.block(Verdict::Drop, move |from, _, it| from != last && matches!(it, Message::Cut(_)));
    let cut = cut(&script).unwrap();
    script.send(last, &ids(&[slow]), cut);
    script.wait(ms(100));
    assert!(vouches_of(&script, slow).next().is_some());
}

#[test]
fn a_voter_that_says_it_is_slow_during_a_round_gives_up_its_turn_in_that_round() {
    let mut script = Script::settled(Setup::new(VOTERS));
    let order = script.order();
    say_slow(&mut script, order[1]);
    script.wait(ms(500));
    script.forget();
    script.block(Verdict::Drop, |_, _, it| matches!(it, Message::Cut(_)));
    script.update(order[LAST]);
    let has_cut = |world: &World, pid| sent_by(world, pid).any(|it| matches!(it, Message::Cut(_)));
    script.until("later stand-ins", |world| order[2..5].iter().all(|pid| has_cut(world, *pid)));
    assert!(!has_cut(&script, order[1]));
}
