//! Updates that one client sends one after another, in a small fleet that is otherwise quiet.

use std::time::Duration;

use stillframe_core::Message;
use stillframe_sim::{Setup, Verdict, World, ms};

/// Returns the longest wait.
fn update_in_turn(world: &mut World, count: usize) -> Duration {
    let wait = |_| {
        let (start, request) = (world.now(), world.update(0));
        assert!(world.run_until(ms(5000), |it| it.clients.answer(request).is_some()).unwrap());
        let took = world.now() - start;
        world.run_for(ms(1)).unwrap();
        took
    };
    (0..count).map(wait).max().unwrap()
}

/// A fleet that has just had a run of such updates.
fn fleet(seed: u64) -> World {
    let mut world = World::new(Setup { seed, ..Setup::new(16) });
    world.start_all();
    world.run_for(ms(8000)).unwrap();
    update_in_turn(&mut world, 30);
    world
}

#[test]
fn they_wait_for_no_collectors_sum() {
    let mut world = fleet(0);
    world.filter(|parcel, _| match parcel.message {
        Message::Seal(_) | Message::Certificate(_) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let longest = update_in_turn(&mut world, 30);
    assert!(longest < ms(15), "{longest:?}");
}

#[test]
fn they_go_on_when_a_third_of_the_voters_hang() {
    for seed in 0..8 {
        let mut world = fleet(seed);
        (1..16).step_by(3).for_each(|pid| world.set_paused(pid, true));
        let longest = update_in_turn(&mut world, 100);
        assert!(longest < ms(1000), "seed {seed}: {longest:?}");
    }
}
