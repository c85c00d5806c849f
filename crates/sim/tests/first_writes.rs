//! What a process's first write costs, after a start (R23).

use stillframe_core::lattice::{round_of, take_of};
use stillframe_sim::{Setup, World, ms};

/// Four voters that have each written.
fn fleet(seed: u64) -> World {
    let mut world = World::new(Setup { seed, ..Setup::new(4) });
    world.start_all();
    world.take_slots(&[0, 1, 2, 3]).unwrap();
    world.run_for(ms(10_000)).unwrap();
    world
}

/// Has voter 0 save a value. Returns the seqs of its slot's take and of that value.
fn save(world: &mut World) -> (u64, u64) {
    let update = world.update(0);
    world.drain(&[0]).unwrap();
    let view = &world.clients.answer(update).unwrap().view;
    (view.version(take_of(0)).seq, view.version(0).seq)
}

/// R11 ends with round r+4, so round r+5 is the first that can have a value.
#[test]
fn a_take_adds_no_round_to_those_in_which_a_voter_catches_up() {
    for seed in 0..8 {
        let mut world = fleet(seed);
        let scan = world.scan(1);
        world.drain(&[1]).unwrap();
        let fresh = world.clients.answer(scan).unwrap().round;
        world.swap_disk(0, Default::default());
        world.start(0);
        let (take, value) = save(&mut world);
        assert_eq!([take, value].map(|seq| round_of(seq) - fresh), [2, 5], "seed {seed}");
    }
}
