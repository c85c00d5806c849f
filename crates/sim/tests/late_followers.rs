//! A follower whose calls are late asks no more of the fleet.

use std::cell::Cell;
use std::rc::Rc;

use stillframe_core::Message;
use stillframe_core::message::Read;
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::guests::{Crowd, Visitor, Wish};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, Verdict, World, ms};

const VALUE_BYTES: usize = 4000;

/// An idle fleet with one follower, which has written and scanned.
fn fleet() -> World {
    let mut world = World::new(Setup::new(16));
    let followers_load = Load { values: ValueKind::Random(VALUE_BYTES), ..Load::default() };
    world.admit_guests(Crowd { followers: 1, followers_load, ..Crowd::default() });
    follower(&mut world).one_way = ms(1);
    world.start_all();
    for _ in 0..10 {
        follower(&mut world).wishes.extend([Wish::Update, Wish::Scan]);
        world.run_for(ms(1000)).unwrap();
    }
    world
}

fn follower(world: &mut World) -> &mut Visitor {
    &mut world.guests.as_mut().unwrap().visitors[0]
}

#[test]
fn each_voter_gets_an_entry_once_while_the_rounds_stand_still() {
    let mut world = fleet();
    world.filter(|parcel, _| match parcel.message.bare() {
        Message::Share(..) | Message::Certificate(..) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let counts = |it: &mut Visitor| (it.waits.len(), it.uplink.carried.1, it.dials);
    let before = counts(follower(&mut world));
    follower(&mut world).wishes.push(Wish::Update);
    world.run_for(ms(3000)).unwrap();
    let after = counts(follower(&mut world));
    assert_eq!(after.0, before.0, "the rounds go on");
    let (copies, voters) = ((after.1 - before.1) / VALUE_BYTES, 2 + after.2 - before.2);
    assert!((2..=voters.min(3)).contains(&copies), "{copies} copies for {voters} voters");
}

/// The follower is paused, so that it can repeat nothing.
#[test]
fn a_gateway_repeats_a_lost_poll_by_itself() {
    let (mut world, is_lost, lost) = (fleet(), Rc::new(Cell::new(true)), Rc::new(Cell::new(0)));
    let (loses, count) = (is_lost.clone(), lost.clone());
    world.filter(move |parcel, _| match parcel.message.bare() {
        Message::Read(Read::Poll(it)) if it.request.guest.is_some() && loses.get() => {
            count.set(count.get() + 1);
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let answered = follower(&mut world).waits.len();
    follower(&mut world).wishes.push(Wish::Scan);
    assert!(world.run_until(ms(100), |_| lost.get() > 1).unwrap());
    follower(&mut world).paused_until = world.now() + ms(1000);
    world.run_for(ms(5)).unwrap();
    is_lost.set(false);
    assert_eq!(follower(&mut world).waits.len(), answered);
    // A further poll would need a round trip after the pause.
    world.run_for(ms(998)).unwrap();
    assert_eq!(follower(&mut world).waits.len(), answered + 1);
}

/// A quorum needs voter 2, which answers two of each gateway's questions a second, as one on a full link does.
#[test]
fn a_voter_that_spares_itself_still_answers_every_guest() {
    let mut world = World::new(Setup::new(4));
    let followers_load = Load { scans_per_second: 30.0, ..Load::default() };
    let hidden = [1, 2, 3].into_iter().collect();
    let crowd = Crowd { light: 4, followers: 8, followers_load, hidden, ..Crowd::default() };
    world.admit_guests(Crowd { per_second: 0.2, adjacent: Some(1), ..crowd });
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    world.crash(3);
    let (since, now) = (world.now(), Rc::new(Cell::new(world.now())));
    let (clock, mut answered_at) = (now.clone(), since);
    world.filter(move |parcel, to| match parcel.message.bare() {
        Message::Read(Read::Question { scanners, .. }) if to == 2 && scanners[0].0 > 3 => {
            let is_spared = clock.get() < answered_at + ms(490);
            answered_at = if is_spared { answered_at } else { clock.get() };
            if is_spared { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    for step in 0..2000 {
        let light = &mut world.guests.as_mut().unwrap().visitors[..4];
        light.iter_mut().for_each(|it| it.wishes.extend((step % 500 == 0).then_some(Wish::Scan)));
        world.run_for(ms(10)).unwrap();
        now.set(world.now());
    }
    for light in &world.guests.as_ref().unwrap().visitors[..4] {
        let scans = light.waits.iter().filter(|it| it.0 == Wish::Scan && it.1 >= since);
        let waits = Vec::from_iter(scans.map(|it| it.2));
        assert!(waits.len() >= 4 && waits.iter().all(|it| *it < TIMEOUT), "{waits:?}");
    }
}
