//! No lie makes a correct node grow. Only one test of this program runs at a time, since each counts the
//! whole heap.

use std::alloc::System;

use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use stillframe_core::crypto::Digest;
use stillframe_core::grid::Grid;
use stillframe_core::kernel::{Answer, Kernel, Nonce, Storage};
use stillframe_core::lattice::{Cut, Equivocation, Height, Places, Published, seq_of};
use stillframe_core::message::{Goods, Proof, Proposal, Pushed, Want, Wanted};
use stillframe_core::{Message, NodeId, Roster, Tuning, VALUE_BYTES_MAX};
use stillframe_liars::{Kind, Liar, Plot, Told};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, Verdict, World, ms};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const MEMBERS: usize = 13;

/// The bytes that the correct nodes hold after so many seconds, found by dropping them.
fn held(lies: &str, seconds: u64) -> usize {
    let mut setup = Setup { measuring: true, grain: ms(2), ..Setup::new(MEMBERS) };
    // A node lists the values written since its last checkpoint, so a run must span several.
    setup.tuning.checkpoint_after_bytes = 64 << 10;
    let mut world = World::new(setup);
    let values = ValueKind::Random(100);
    let load = Load { updates_per_second: 10.0, scans_per_second: 3.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.start_all();
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let (plot, told) = (Plot::new(roster, tuning, &lies.parse().unwrap(), 4, 0), Told::default());
    for &id in plot.cast.keys() {
        let keys = world.keys[id as usize].clone();
        world.turn_liar(id as usize, |node| {
            Box::new(Liar::new(node, id, keys, &plot, told.clone()))
        });
    }
    world.run_for(ms(seconds * 1000)).unwrap();
    assert!(told.count() > 1000, "{lies} were hardly told");
    let region = Region::new(ALLOCATOR);
    plot.dupes().into_iter().for_each(|id| world.crash(id as usize));
    let change = region.change();
    change.bytes_deallocated - change.bytes_allocated
}

/// The same for the victim of one liar, in a fleet that makes no round. With `has_quorum` it is only idle.
/// Also says whether the lie was told much, and made no round.
fn held_at_rest(lie: &str, has_quorum: bool, seconds: u64) -> (usize, bool) {
    let mut setup = Setup { grain: ms(2), ..Setup::new(4) };
    // Some other lies make rounds, and so checkpoints.
    if lie != "amass" {
        setup.tuning.checkpoint_after_bytes = 64 << 10;
    }
    let mut world = World::new(setup);
    world.start_all();
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot =
        Plot { waits_for_load: true, ..Plot::new(roster, tuning, &lie.parse().unwrap(), 1, 0) };
    let (id, told) = (plot.liars().iter().next().unwrap(), Told::default());
    let keys = world.keys[id as usize].clone();
    world.turn_liar(id as usize, |node| Box::new(Liar::new(node, id, keys, &plot, told.clone())));
    world.run_for(ms(2000)).unwrap();
    plot.dupes()[1..].iter().filter(|_| !has_quorum).for_each(|id| world.crash((*id) as usize));
    let (round, signal) = (world.watch.height().round, world.update(id as usize));
    world.cancel(signal);
    world.run_for(ms(seconds * 1000)).unwrap();
    let is_reached = told.count() > 100 && world.watch.height().round == round;
    let region = Region::new(ALLOCATOR);
    world.crash(plot.dupes()[0] as usize);
    let change = region.change();
    (change.bytes_deallocated - change.bytes_allocated, is_reached)
}

/// The same for the victim of four liars, who have batches sealed in secret while the fleet is idle, and then show it all.
fn held_after_a_stockpile(seconds: u64) -> usize {
    let mut world = World::new(Setup { grain: ms(2), ..Setup::new(MEMBERS) });
    world.start_all();
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let plot = Plot::new(roster, tuning, &"stockpile".parse().unwrap(), 4, 0);
    let (plot, told) = (Plot { waits_for_load: true, ..plot }, Told::default());
    for id in plot.liars().iter() {
        let keys = world.keys[id as usize].clone();
        world.turn_liar(id as usize, |node| {
            Box::new(Liar::new(node, id, keys, &plot, told.clone()))
        });
    }
    world.run_for(ms(3000)).unwrap();
    // The length of an update tells the lie what to do.
    for (bytes, seconds) in [(16, seconds), (3, 20)] {
        for id in plot.liars().iter() {
            let now = world.now();
            world.turn_liar(id as usize, |mut liar| {
                liar.handle_update(now, u64::MAX, vec![0; bytes].into());
                liar
            });
        }
        world.run_for(ms(seconds * 1000)).unwrap();
    }
    assert!(told.count() > 20, "the seals were not made and shown");
    // The liars share the values' buffers, so this weighs only the rest of each seal.
    let region = Region::new(ALLOCATOR);
    world.crash(plot.dupes()[0] as usize);
    let change = region.change();
    change.bytes_deallocated - change.bytes_allocated
}

/// What a member of 100 holds once all its neighbours have sent it the largest entries for every slot
/// that they may: whole ones, and differences from bases that it lacks.
fn held_of_large_entries() -> usize {
    let mut world = World::new(Setup { measuring: true, ..Setup::new(100) });
    world.start_all();
    world.filter(|parcel, _| match parcel.message {
        Message::Bundle(_) => Verdict::Pass,
        _ => Verdict::Drop,
    });
    let grid = Grid::new(&world.roster, &world.setup.tuning);
    for (slot, round) in (1..100).flat_map(|slot| (10..20).map(move |round| (slot, round))) {
        let row = grid.row_of(slot);
        let from = if row == grid.row_of(0) { slot } else { grid.sources(0, row).next().unwrap() };
        let (seq, base, bytes) = (seq_of(round), round % 2, vec![0; VALUE_BYTES_MAX].into());
        let entry = Pushed { slot, seq, signature: [0; 64], base, bytes };
        world.send(from as usize, &[0], Message::Bundle(vec![entry]));
    }
    world.run_for(ms(100)).unwrap();
    let region = Region::new(ALLOCATOR);
    world.crash(0);
    let change = region.change();
    change.bytes_deallocated - change.bytes_allocated
}

/// How much more a member that has just started holds once each of `senders` has sent it what `lie` makes
/// from the nonce of its inquiry. No other member runs.
fn held_of(
    members: usize,
    senders: &[NodeId],
    lie: impl Fn(&World, NodeId, Nonce) -> Vec<Message>,
) -> usize {
    let [calm, flooded] = [&[], senders].map(|senders| {
        let mut world = World::new(Setup { measuring: true, ..Setup::new(members) });
        world.transport.log = Some(Vec::new());
        world.start(0);
        world.run_for(ms(10)).unwrap();
        let nonce = world.transport.log.take().unwrap().iter().find_map(|it| match it.message {
            Message::Inquiry(nonce) => Some(nonce),
            _ => None,
        });
        for &from in senders {
            let messages = lie(&world, from, nonce.unwrap());
            messages.into_iter().for_each(|it| world.send(from as usize, &[0], it));
        }
        world.run_for(ms(1)).unwrap();
        let region = Region::new(ALLOCATOR);
        world.crash(0);
        region.change().bytes_deallocated - region.change().bytes_allocated
    });
    flooded - calm
}

/// How much more a member holds once one liar has offered it a cut of every slot, and has supplied the largest
/// forged value for all but the last. No other member runs.
fn held_of_a_forged_cut(members: usize) -> usize {
    let [calm, flooded] = [0, VALUE_BYTES_MAX].map(|bytes| {
        let mut setup = Setup { measuring: true, ..Setup::new(members) };
        setup.tuning.leaderless = true;
        let mut world = World::new(setup);
        world.start(0);
        let last = members as NodeId - 1;
        let places = Places { common: vec![(seq_of(1), (1..=last).collect())], rare: Vec::new() };
        let cut = Cut { round: 1, batch: Digest([1; 32]), root: None, renewed: false };
        let offer = Proposal { cut, places, light_places: Default::default(), wave_in_micros: 0 };
        world.send(1, &[0], Message::Cut(Box::new(offer)));
        for _ in 0..3000 {
            world.transport.log = Some(Vec::new());
            world.run_for(ms(1)).unwrap();
            for parcel in world.transport.log.take().unwrap() {
                let Message::Want { job, want: Want::Entries { wanted, .. } } = &parcel.message
                else {
                    continue;
                };
                let forge = |&Wanted { slot, seq, .. }: &Wanted| Published {
                    slot,
                    seq,
                    signature: [0; 64],
                    value: vec![7; bytes].into(),
                };
                let entries = wanted.iter().filter(|it| it.slot < last).take(10).map(forge);
                let goods = Goods::Entries(entries.collect());
                world.send(1, &[0], Message::Supply { job: *job, goods });
            }
        }
        let region = Region::new(ALLOCATOR);
        world.crash(0);
        region.change().bytes_deallocated - region.change().bytes_allocated
    });
    flooded - calm
}

/// Each liar has a bounded place for each of these, and their sum is bounded too.
fn assert_sums_are_bounded(members: usize) {
    let liars = Vec::from_iter((1..members as NodeId).step_by(3));
    let entry = |world: &World, liar: NodeId, round| {
        let (keys, value) = (&world.keys[liar as usize], vec![7; VALUE_BYTES_MAX].into());
        Published::sign(&world.roster, keys, liar, seq_of(round), value)
    };
    let pleas = held_of(members, &liars, |world, liar, _| {
        [2, 1].map(|round| Message::Plea(Box::new(entry(world, liar, round)))).into()
    });
    let answers = held_of(members, &liars, |world, liar, nonce| {
        let storage = Storage { records: Vec::new(), checkpoint_after_bytes: 0 };
        let keys = world.keys[liar as usize].clone();
        let kernel = Kernel::new(world.roster.clone(), liar, keys, storage, nonce);
        let (voted, seals) = (Height { round: 9, weight: 9 }, vec![Digest([1; 32]); 2 * members]);
        let answer =
            Answer { nonce, voted, counts: true, is_wary: false, base: voted, seals, tag: 0 };
        vec![Message::Answer(Box::new(kernel.witness().forge_answer(0, answer)))]
    });
    let cuts = held_of(members, &liars, |_, _, _| {
        let common = (0..members as NodeId).map(|slot| (4, [slot].into_iter().collect())).collect();
        let cut = Cut { round: 9, batch: Digest([1; 32]), root: None, renewed: false };
        let places = Places { common, rare: Vec::new() };
        vec![Message::Cut(Box::new(Proposal {
            cut,
            places,
            light_places: Default::default(),
            wave_in_micros: 0,
        }))]
    });
    let proofs = held_of(members, &liars, |world, liar, _| {
        let signed = entry(world, liar, 1).signed_entry();
        vec![Message::Proofs(vec![Proof::Equivocation(Equivocation(signed, signed)); 64]); 4]
    });
    let (roster, tuning) = (Roster::stand_in(members, 1).0, Tuning::default());
    let grid = Grid::new(&roster, &tuning);
    let sources = Vec::from_iter((1..grid.rows()).flat_map(|row| grid.sources(0, row).next()));
    let forgeries = held_of(members, &sources, |_, source, _| {
        let forge = |&slot: &NodeId| {
            let bytes = vec![0; VALUE_BYTES_MAX].into();
            Message::Bundle(vec![Pushed { slot, seq: 6, signature: [0; 64], base: 0, bytes }])
        };
        grid.row_members(grid.row_of(source)).iter().map(forge).collect()
    });
    let held = [pleas, answers, cuts, proofs, forgeries].map(|bytes| bytes as f64 / 1048576.0);
    println!("{members} members: {held:.1?} MiB");
    // The pool keeps each liar's newest entry besides.
    let limits = [9.0 + liars.len() as f64 / 16.0, 1.0, 5.0, 8.0, 17.0];
    assert!(held.iter().zip(limits).all(|(held, limit)| *held < limit), "{held:.1?} MiB");
}

/// `cargo test -p stillframe-fuzzing --test memory -- --ignored`
#[test]
#[ignore = "has the heap to itself only on request"]
fn no_lie_makes_a_node_grow_at_rest() {
    let mut grown = Vec::new();
    for has_quorum in [true, false] {
        let weigh =
            |lie| [30, 120, 600, 1200].map(|seconds| held_at_rest(lie, has_quorum, seconds).0);
        // This lie does nothing at rest. The node's record of its own polls takes minutes to reach its cap.
        let calm = weigh("sign-anything");
        assert!(calm[3] < calm[2] * 21 / 20, "{calm:?} bytes with no lie");
        for kind in Kind::ALL.iter().chain(Kind::STAGED) {
            let held = weigh(kind.name);
            println!("{kind:?}, {has_quorum}: {held:?} bytes");
            let grows = |at: usize| held[at + 1] + calm[at] > held[at] * 5 / 4 + calm[at + 1];
            grown.extend((0..3).any(grows).then_some((kind, has_quorum)));
        }
    }
    assert!(grown.is_empty(), "{grown:?}");
}

#[test]
fn no_flood_makes_a_node_grow() {
    [600, 2000].into_iter().for_each(assert_sums_are_bounded);
    let cuts = [600, 2000].map(held_of_a_forged_cut);
    println!("a forged cut: {cuts:?} bytes");
    assert!(cuts.iter().all(|it| (1 << 20..3 << 20).contains(it)), "a forged cut: {cuts:?} bytes");
    let bytes = held_of_large_entries();
    assert!((16 << 20..24 << 20).contains(&bytes), "large entries: {bytes} bytes");
    for has_quorum in [true, false] {
        let [early, late] = [60, 240].map(|seconds| {
            let (held, is_reached) = held_at_rest("amass", has_quorum, seconds);
            assert!(is_reached);
            held
        });
        println!("amass: {early} bytes, then {late}");
        assert!(late < early * 5 / 4, "amass: {early} bytes grew to {late}");
    }
    let [early, late] = [20, 80].map(held_after_a_stockpile);
    println!("stockpile: {early} bytes, then {late}");
    assert!(late < early * 5 / 4, "stockpile: {early} bytes grew to {late}");
    for lies in [
        "flood-fetches+flood-asks+flood-pleas+flood-calls",
        "flood-entries+flood-polls+replay+rival",
    ] {
        let (early, late) = (held(lies, 15), held(lies, 60));
        println!("{lies}: {early} bytes, then {late}");
        assert!(late < early * 5 / 4, "{lies}: {early} bytes grew to {late}");
    }
}
