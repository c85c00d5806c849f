//! Followers' entries reach the cut of the wave that they were signed for.

use std::cell::Cell;
use std::rc::Rc;

use stillframe_core::io::Status;
use stillframe_core::{Message, NodeId};
use stillframe_sim::guests::{Crowd, Visitor, Wish};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, ms};

const VOTERS: NodeId = 16;
const FOLLOWERS: NodeId = 64;

/// Every site has an update for every wave.
fn fleet(hidden: impl Iterator<Item = NodeId>) -> World {
    let geography = Geography { regions: 4, ..Geography::default() };
    let mut world = World::new(Setup { geography, ..Setup::new(VOTERS as usize) });
    let values = ValueKind::Random(64);
    let load = Load { updates_per_second: 200.0, values, ..Load::default() };
    let (followers, hidden) = (FOLLOWERS, hidden.collect());
    let crowd = Crowd { followers, followers_load: load, hidden, ..Crowd::default() };
    world.admit_guests(Crowd { per_second: 1.0, adjacent: Some(1), ..crowd });
    visitors(&mut world).for_each(|it| it.one_way = ms(1));
    world.clients.loads.fill(load);
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world
}

fn visitors(world: &mut World) -> impl Iterator<Item = &mut Visitor> {
    world.guests.iter_mut().flat_map(|it| &mut it.visitors)
}

/// Runs until the round has ended, and returns how many followers' slots it has raised.
fn end_round(world: &mut World) -> usize {
    let Status { round, snapshot: old, .. } = world.status(0).unwrap();
    assert!(world.run_until(ms(1000), |it| it.status(0).unwrap().round > round).unwrap());
    let new = world.status(0).unwrap().snapshot;
    (VOTERS..VOTERS + FOLLOWERS).filter(|it| new.view.seq(*it) > old.view.seq(*it)).count()
}

/// Loses the bundles that `is_lost` picks by sender and receiver.
fn lose_bundles(world: &mut World, is_lost: impl Fn(NodeId, NodeId) -> bool + 'static) {
    world.filter(move |parcel, to| match parcel.message.bare() {
        Message::Bundle(_) if is_lost(parcel.from, to) => Verdict::Drop,
        _ => Verdict::Pass,
    });
}

#[test]
fn a_cutter_whose_source_is_late_gets_that_rows_followers_from_a_row_mate() {
    let mut world = fleet(0..0);
    end_round(&mut world);
    let cutter = world.status(0).unwrap().lead;
    // Each region is a row.
    let late_row = (cutter / 4 + 1) % 4;
    lose_bundles(&mut world, move |from, to| to == cutter && from / 4 == late_row);
    assert_eq!(end_round(&mut world), FOLLOWERS as usize);
}

#[test]
fn a_gateway_passes_on_any_number_of_entries_that_come_one_by_one_after_the_wave() {
    const LATE: usize = 6;
    let mut world = fleet(1..VOTERS);
    visitors(&mut world).for_each(|it| it.load = Some(Load::default()));
    world.run_for(ms(10_000)).unwrap();
    end_round(&mut world);
    // The cutter waits a little for this voter.
    let silent = if world.status(0).unwrap().lead == 5 { 6 } else { 5 };
    let has_begun = Rc::new(Cell::new(false));
    let seen = has_begun.clone();
    lose_bundles(&mut world, move |from, _| {
        seen.set(seen.get() || from == 0);
        from == silent
    });
    assert!(world.run_until(ms(1000), |_| has_begun.get()).unwrap());
    // Every fourth follower is in the gateway's region.
    for at in 0..LATE {
        visitors(&mut world).nth(at * 4).unwrap().wishes.push(Wish::Update);
        world.run_for(ms(2)).unwrap();
    }
    assert_eq!(end_round(&mut world), LATE);
}
