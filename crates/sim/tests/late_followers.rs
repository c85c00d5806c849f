//! A follower whose calls are late asks no more of the fleet.

use std::cell::Cell;
use std::rc::Rc;

use stillframe_core::Message;
use stillframe_core::message::Read;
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
        Message::Cut(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let (answered, before) =
        (follower(&mut world).waits.len(), follower(&mut world).uplink.carried);
    follower(&mut world).wishes.push(Wish::Update);
    world.run_for(ms(3000)).unwrap();
    assert_eq!(follower(&mut world).waits.len(), answered, "the rounds go on");
    assert_eq!((follower(&mut world).uplink.carried.1 - before.1) / VALUE_BYTES, 2);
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
