//! How soon every member is served again after a fault. Times are simulated, so runs repeat exactly.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use stillframe_core::Message;
use stillframe_core::members::Members;
use stillframe_core::message::Want;
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::measure::leave_unheard;
use stillframe_sim::network::{Cut, Geography};
use stillframe_sim::{Setup, Verdict, World, ms};

fn busy(members: usize, values: ValueKind) -> World {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut world = World::new(Setup { geography, ..Setup::new(members) });
    world.clients.loads.fill(Load { updates_per_second: 5.0, values, ..Load::default() });
    world.start_all();
    world.run_for(ms(2000)).unwrap();
    world
}

fn time_to_serve_all(world: &mut World) -> Duration {
    let start = world.now();
    let requests = Vec::from_iter((0..world.setup.members).map(|pid| world.update(pid)));
    let is_served = |world: &World| requests.iter().all(|id| world.clients.answer(*id).is_some());
    assert!(world.run_until(ms(30_000), is_served).unwrap());
    world.now() - start
}

#[test]
fn a_region_that_could_not_be_heard_is_soon_served_whenever_that_ends() {
    for seconds in 8..12 {
        let mut world = busy(16, ValueKind::Tiny);
        let (from, to): (Members, Members) = ((0..4).collect(), (4..16).collect());
        world.cut(Cut { from, to, holds: false });
        world.run_for(Duration::from_secs(seconds)).unwrap();
        world.network.cuts.clear();
        let took = time_to_serve_all(&mut world);
        assert!(took < ms(2000), "{took:?} after a cut of {seconds} s");
    }
}

/// While it was not heard, the region found every peer outside it down, and then heard a few first.
#[test]
fn a_region_that_fell_behind_fetches_its_views_from_many() {
    let mut world = busy(48, ValueKind::Random(16 << 10));
    let (inside, outside): (Vec<_>, Vec<_>) = (0..48).partition(|id| id / 12 == 1);
    let pids = Vec::from_iter(inside.iter().map(|id| *id as usize));
    leave_unheard(&mut world, &pids, ms(10_000)).unwrap();
    let asked = Rc::new(RefCell::new(Members::default()));
    let seen = asked.clone();
    world.filter(move |parcel, to| {
        if matches!(parcel.message, Message::Want { want: Want::View { .. }, .. })
            && inside.contains(&parcel.from)
        {
            seen.borrow_mut().insert(to);
        }
        Verdict::Pass
    });
    let took = time_to_serve_all(&mut world);
    assert!(took < ms(2000), "{took:?}");
    assert!(outside.iter().filter(|id| asked.borrow().contains(**id)).count() >= 6);
}

#[test]
fn a_subscription_that_was_lost_is_renewed() {
    let mut world = busy(16, ValueKind::Tiny);
    // Member 1 is in member 0's own group, so no other source can stand in for it.
    world.send(0, &[1], Message::Subscribe { on: false });
    world.run_for(ms(2000)).unwrap();
    let bundles = Rc::new(Cell::new(0));
    let counted = bundles.clone();
    world.filter(move |parcel, to| {
        let is_it = matches!(parcel.message, Message::Bundle { .. }) && (parcel.from, to) == (1, 0);
        counted.set(counted.get() + usize::from(is_it));
        Verdict::Pass
    });
    world.run_for(ms(2000)).unwrap();
    assert!(bundles.get() > 0);
}

#[test]
fn the_first_nodes_back_from_a_blackout_leave_neither_the_rounds_nor_their_sources() {
    let mut world = busy(16, ValueKind::Random(16 << 10));
    (0..16).for_each(|pid| world.crash(pid));
    world.transport.log = Some(Vec::new());
    (0..16).step_by(5).for_each(|pid| world.start(pid));
    world.run_for(ms(4000)).unwrap();
    let log = world.transport.log.take().unwrap();
    let count =
        |is_it: fn(&Message) -> bool| log.iter().filter(|sent| is_it(&sent.message)).count();
    assert!(count(|message| matches!(message, Message::Want { want: Want::Shard(_), .. })) > 0);
    assert_eq!(count(|message| matches!(message, Message::Away(true))), 0);
    assert_eq!(count(|message| matches!(message, Message::Subscribe { on: false })), 0);

    world.start_all();
    let took = time_to_serve_all(&mut world);
    assert!(took < ms(3000), "{took:?}");
}
