//! What nodes hold among liars that send the largest values. Each test counts the whole heap, so they take turns.

use std::alloc::System;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::lattice::{Ballot, Certificate, Height, Published, seq_of};
use stillframe_core::message::guest::{Padded, Shown, ToGuest};
use stillframe_core::message::{Subject, Want};
use stillframe_core::{Guest, Message, NodeId, Time, VALUE_BYTES_MAX};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::guests::Crowd;
use stillframe_sim::load::ValueKind;
use stillframe_sim::{Setup, Verdict, World, ms};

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

/// What a node holds after so many rounds of the largest values, of which peers have had it keep the first half.
fn mebibytes_with_pins(members: usize, rounds: usize) -> usize {
    let mut world = World::new(Setup { measuring: true, grain: ms(5), ..Setup::new(members) });
    world.start_all();
    world.take_slots(&Vec::from_iter(0..members)).unwrap();
    world.clients.loads.iter_mut().for_each(|it| it.values = ValueKind::Random(VALUE_BYTES_MAX));
    for liar in 1..=rounds {
        // A slow member has more recent views kept for it.
        world.send(liar, &[0], Message::Slow { millis: 2000 });
        world.serve(&Vec::from_iter(0..members)).unwrap();
        let want = Want::View { above: Height::default(), keep: liar <= rounds / 2 };
        world.send(liar, &[0], Message::Want { job: Digest::default(), want });
        world.run_for(ms(20)).unwrap();
    }
    mebibytes_at(world, 0)
}

/// A view has 4 MiB. Eight pinned and eight recent ones would be kept, if only their number counted.
#[test]
fn pinned_and_recent_snapshots_have_a_cap_in_bytes() {
    let _turn = turn();
    let held = mebibytes_with_pins(64, 16);
    assert!((28..=36).contains(&held), "the node holds {held} MiB");
}

/// These 199 stand for the liars among 600, where a calm node has 56 of its 128 MiB in use.
#[test]
#[should_panic(expected = "the liars' values take")]
fn known_issue_the_largest_values_of_several_rounds_fill_memory() {
    let _turn = turn();
    let held = mebibytes_with_pins(199, 6);
    assert!(held < 128 - 56, "the liars' values take {held} MiB");
}

/// No cut can take these entries, so no round frees them.
#[test]
fn light_sites_entries_for_distant_rounds_have_a_cap_in_bytes() {
    let _turn = turn();
    let mut world = World::new(Setup { measuring: true, ..Setup::new(4) });
    let total_bytes_per_second = Some(50_000_000);
    world.admit_guests(Crowd { light: 9400, total_bytes_per_second, ..Crowd::default() });
    world.guests = None;
    world.start_all();
    world.serve(&[0]).unwrap();
    for slots in Vec::from_iter(4..9404).chunks(20) {
        let entries = slots.iter().flat_map(|slot| {
            let (roster, keys) = (world.roster.clone(), SecretKeys::stand_in(*slot, 0));
            (1_000_000..1_000_012).map(move |round| {
                let entry =
                    Published::sign(&roster, &keys, *slot, seq_of(round), vec![0; 256].into());
                Padded::from(entry)
            })
        });
        let message = Message::Light(entries.collect());
        world.send(1, &[0], message);
        world.run_for(ms(100)).unwrap();
    }
    let held = mebibytes_at(world, 0);
    assert!((16..48).contains(&held), "the node holds {held} MiB");
}

/// A fleet whose f liars have had batches of the largest values sealed in secret, and have shown one victim them all.
fn stockpiled(members: usize, has_outage: bool) -> (World, Plot) {
    let mut world = World::new(Setup { measuring: true, grain: ms(10), ..Setup::new(members) });
    world.start_all();
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot = Plot::new(roster, tuning, &"stockpile".parse().unwrap(), world.faults_max, 0);
    let shared_keys = plot.liars().iter().map(|id| (id, SecretKeys::stand_in(id, 0))).collect();
    let (plot, told) = (Plot { shared_keys, waits_for_load: true, ..plot }, world.told.clone());
    for id in plot.liars().iter() {
        let keys = world.keys[id as usize].clone();
        world.turn_liar(id as usize, |node| {
            Box::new(Liar::new(node, id, keys, &plot, told.clone()))
        });
    }
    world.run_for(ms(3000)).unwrap();
    let liars = plot.liars();
    world.filter(move |parcel, to: NodeId| {
        let is_lost = has_outage && !liars.contains(parcel.from) && !liars.contains(to);
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    // The length of an update tells the lie what to do.
    for (bytes, seconds) in [if has_outage { (5, 120) } else { (16, 15) }, (3, 8)] {
        for id in plot.liars().iter() {
            let now = world.now();
            world.turn_liar(id as usize, |mut liar| {
                liar.handle_update(now, u64::MAX, vec![0; bytes].into());
                liar
            });
        }
        world.run_for(ms(seconds * 1000)).unwrap();
    }
    (world, plot)
}

fn mebibytes_in_stock(members: usize, has_outage: bool) -> usize {
    let (world, plot) = stockpiled(members, has_outage);
    mebibytes_at(world, plot.dupes()[0] as usize)
}

/// Each batch has 2 MiB, and six would be sealed if only their number counted.
#[test]
fn a_stock_of_old_seals_has_a_cap_in_bytes() {
    let _turn = turn();
    let held = mebibytes_in_stock(100, false);
    assert!((4..11).contains(&held), "the node holds {held} MiB");
}

/// Each batch has 2 MiB, and 48 would be sealed if only their number counted.
#[test]
fn a_stock_of_seals_from_an_outage_has_a_cap_in_bytes() {
    let _turn = turn();
    let held = mebibytes_in_stock(100, true);
    assert!((4..11).contains(&held), "the node holds {held} MiB");
}

#[test]
fn voters_that_such_a_stock_has_spent_serve_again_after_the_outage() {
    let _turn = turn();
    let (mut world, plot) = stockpiled(40, true);
    world.filter(|_, _| Verdict::Pass);
    let healed_at = world.now();
    world.serve(&Vec::from_iter(plot.dupes().into_iter().map(|id| id as usize))).unwrap();
    assert!(world.now() - healed_at < ms(5000), "{:?}", world.now() - healed_at);
}
