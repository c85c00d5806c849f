//! Two processes with one light site's key, whose entries are on their way at the same time (C8).

use stillframe_sim::guests::{Crowd, Visitor, Wish};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

fn copy(world: &mut World, at: usize) -> &mut Visitor {
    &mut world.guests.as_mut().unwrap().visitors[at]
}

fn call(world: &mut World, at: usize, wish: Wish, for_ms: u64) {
    copy(world, at).wishes.push(wish);
    world.run_for(ms(for_ms)).unwrap();
}

fn acknowledgments(world: &mut World) -> [usize; 2] {
    [0, 1].map(|at| copy(world, at).waits.iter().filter(|it| it.0 == Wish::Update).count())
}

/// C8. Later wire versions have takes instead.
#[test]
fn a_light_site_is_shown_another_copys_entry_before_its_own_hides_that() {
    let mut world = World::new(Setup::new(4).under_version_8());
    world.admit_guests(Crowd { light: 1, ..Crowd::default() });
    world.guests.as_mut().unwrap().add_copy_of(0);
    world.clients.loads.fill(Load { updates_per_second: 20.0, ..Load::default() });
    (0..2).for_each(|at| copy(&mut world, at).one_way = ms(5));
    copy(&mut world, 1).paused_until = ms(10_000);
    world.start_all();
    call(&mut world, 0, Wish::Update, 8000);
    call(&mut world, 0, Wish::Update, 3000);
    call(&mut world, 0, Wish::Scan, 500);
    assert_eq!(acknowledgments(&mut world), [2, 0]);

    // The old copy's entry lands after the new one's poll, and before the new one's higher entry.
    (copy(&mut world, 0).one_way, copy(&mut world, 1).one_way) = (ms(1000), ms(600));
    call(&mut world, 0, Wish::Update, 0);
    call(&mut world, 1, Wish::Update, 0);
    let halt = world.run_for(ms(4000)).expect_err("both go on, and neither has seen the other");
    assert!(halt.detail.contains("takes itself for a twin"), "{halt}");
    assert_eq!(acknowledgments(&mut world), [3, 0]);
}
