//! What nodes hold among liars that send the largest values. Each test counts the whole heap, so they take turns.

use std::alloc::System;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::lattice::{Ballot, Certificate, Height};
use stillframe_core::message::guest::{Shown, ToGuest};
use stillframe_core::message::{Subject, Want};
use stillframe_core::{Guest, Message, Time, VALUE_BYTES_MAX};
use stillframe_sim::guests::Crowd;
use stillframe_sim::load::ValueKind;
use stillframe_sim::{Setup, World, ms};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

fn turn() -> MutexGuard<'static, ()> {
    static HEAP: Mutex<()> = Mutex::new(());
    HEAP.lock().unwrap_or_else(PoisonError::into_inner)
}

fn mebibytes_freed_by(task: impl FnOnce()) -> usize {
    let region = Region::new(ALLOCATOR);
    task();
    (region.change().bytes_deallocated - region.change().bytes_allocated) >> 20
}

/// Simulated nodes share their buffers, so all the others go first.
fn mebibytes_at(mut world: World, pid: usize) -> usize {
    let process = world.processes.swap_remove(pid);
    drop(world);
    mebibytes_freed_by(|| drop(process))
}

#[test]
fn a_guest_holds_little_of_a_false_view() {
    let _turn = turn();
    let mut world = World::new(Setup::new(600));
    world.admit_guests(Crowd { light: 1, ..Crowd::default() });
    let keys = SecretKeys::stand_in(600, 0);
    let mut guest = Guest::new(Arc::clone(&world.roster), 600, keys, [0; 32]);
    guest.handle_scan(1, None);
    guest.advance(Time::ZERO);
    guest.handle_opened(1);
    let ballot = Ballot::new(4, Digest::default(), 4800, None);
    let topic = Subject::Ballot(ballot).topic(&world.roster);
    let votes = Vec::from_iter((0..).zip(&world.keys).map(|(id, keys)| keys.share(id, topic)));
    let certificate = Certificate { ballot, votes: world.roster.add_up(votes.iter()) }.into();
    let (path, marks) = Default::default();
    guest.handle_message(ms(1), 1, ToGuest::View { number: 1, certificate, path, marks });
    for slot in 0..600 {
        let slots = vec![Shown { slot, seq: 8, value: Some(vec![0; VALUE_BYTES_MAX].into()) }];
        guest.handle_message(ms(1), 1, ToGuest::Slots { number: 1, slots, is_last: false });
    }
    let held = mebibytes_freed_by(|| drop(guest));
    assert!((4..10).contains(&held), "the guest holds {held} MiB");
}

/// A view has 4 MiB. Eight pinned and eight recent ones would be kept, if only their number counted.
#[test]
fn pinned_and_recent_snapshots_have_a_cap_in_bytes() {
    let _turn = turn();
    let mut world = World::new(Setup { measuring: true, grain: ms(5), ..Setup::new(64) });
    world.clients.loads.iter_mut().for_each(|it| it.values = ValueKind::Random(VALUE_BYTES_MAX));
    world.start_all();
    for liar in 1..=16 {
        // A slow member has more recent views kept for it.
        world.send(liar, &[0], Message::Slow { millis: 2000 });
        world.serve(&Vec::from_iter(0..64)).unwrap();
        let want = Want::View { above: Height::default(), keep: liar <= 8 };
        world.send(liar, &[0], Message::Want { job: Digest::default(), want });
        world.run_for(ms(20)).unwrap();
    }
    let held = mebibytes_at(world, 0);
    assert!((28..=36).contains(&held), "the node holds {held} MiB");
}
