//! Cuts and pleas that are meant to keep a round open.

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::kernel::Code;
use stillframe_core::lattice::{Cut, Published, seq_of};
use stillframe_core::message::Goods;
use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};
use stillframe_sim::load::ValueKind;
use stillframe_sim::ms;

use crate::fleet::{Fleet, batch_of, goods_of};

/// Each was the first cutter of some old round, and so might push the others out at once.
#[test]
fn cuts_of_old_rounds_do_not_stretch_the_time_that_a_cut_may_hold_its_place() {
    let mut fleet = Fleet::new(16);
    fleet.write_until(0, 100);
    let round = fleet.round();
    let first_in = |id| (1..round - 3).find(|old| fleet.order(*old)[0] == id);
    let (liars, olds): (Vec<_>, Vec<_>) =
        fleet.order(round).into_iter().flat_map(|id| Some((id, first_in(id)?))).take(5).unzip();
    fleet.take_over(&liars);
    let correct = fleet.correct();
    for attempt in 0..50 {
        for (&liar, &old) in liars.iter().zip(&olds) {
            fleet.offer(liar, &correct, old, Digest::of(&[attempt, liar as u8]));
        }
        fleet.wait(ms(1));
    }
    for &liar in &liars {
        fleet.offer(liar, &correct, round, Digest::of(&[liar as u8]));
    }
    fleet.judge(correct[0], |fleet| fleet.supply(|_| Goods::Nothing));
}

#[test]
fn a_batch_may_name_a_slot_that_does_not_exist() {
    let mut fleet = Fleet::new(4);
    let round = fleet.round();
    let liar = fleet.order(round)[0];
    fleet.take_over(&[liar]);
    let entries =
        [Published { slot: 60_000, seq: seq_of(round), signature: [0; 64], value: Bytes::new() }];
    let correct = fleet.correct();
    fleet.offer(liar, &correct, round, batch_of(&entries).id());
    fleet.judge(correct[0], |fleet| fleet.supply(|want| goods_of(&entries, want)));
}

/// The liars do not vouch, so the one voter that holds the plea can refuse every cut of the slot's run.
#[test]
fn a_plea_that_only_one_voter_holds_does_not_keep_a_round_open() {
    let (mut fleet, liar, run) = (Fleet::new(40), 2, 64);
    fleet.write_until(0, run - 20);
    let is_spared = |id: &NodeId| (run - 20..run).all(|it| !fleet.order(it)[..3].contains(id));
    let voter = fleet.order(run).into_iter().rfind(|id| *id > 14 && is_spared(id)).unwrap();
    let (keys, seq) = (&fleet.keys[liar as usize], seq_of(fleet.round()));
    let entry = Published::sign(&fleet.roster, keys, liar, seq, Bytes::from_static(b"plea"));
    fleet.take_over(&[liar]);
    fleet.send(liar as usize, &[voter], Message::Plea(Box::new(entry)));
    fleet.write_until(0, run);
    fleet.take_over(&Vec::from_iter(3..=14));
    let began_at = fleet.now();
    fleet.judge(0, |_| {});
    assert!(fleet.now() - began_at < ms(1000), "it took {:?}", fleet.now() - began_at);
}

/// While there is no quorum, a liar has a voter store shards until it has no room for more. The voter restarts
/// now and then, or it would be spent long before.
#[test]
fn a_voter_that_is_full_of_shards_still_ends_the_round() {
    let (mut fleet, [voter, writer, absent, liar]) = (Fleet::new(4), [0, 1, 2, 3]);
    fleet.take_over(&[liar]);
    let is_muster = |it: &Message| matches!(it, Message::Inquiry(_) | Message::Answer(_));
    fleet
        .lose(move |parcel, to| [parcel.from, to].contains(&absent) && !is_muster(&parcel.message));
    fleet.clients.loads[writer as usize].values = ValueKind::Random(VALUE_BYTES_MAX);
    fleet.update(writer as usize);
    let (round, code) = (fleet.round(), Code::new(&fleet.roster).unwrap());
    let stored = |fleet: &Fleet| fleet.processes[voter as usize].disk.durable.last().cloned();
    for attempt in 0_u32.. {
        if attempt % 10 == 9 {
            fleet.crash(voter as usize);
            fleet.start(voter as usize);
            fleet.wait(ms(5000));
        }
        let value = Bytes::from(attempt.to_le_bytes().repeat(VALUE_BYTES_MAX / 4));
        let entry = |slot| Published {
            slot,
            seq: seq_of(round) - 2,
            signature: [0; 64],
            value: value.clone(),
        };
        let entries = [writer, absent, liar].map(entry);
        let root = code.encode(&[(); 3].map(|()| value.clone()), 0).root();
        let (cut, before) =
            (Cut { round, batch: batch_of(&entries).id(), root, renewed: false }, stored(&fleet));
        fleet.offer_cut(liar, &[voter], cut);
        let is_stored = (0..2000).any(|_| {
            fleet.supply(|want| goods_of(&entries, want));
            fleet.wait(ms(5));
            stored(&fleet) != before
        });
        if !is_stored {
            assert!(attempt > 200, "it stored only {attempt} shards");
            break;
        }
    }
    fleet.lose(|_, _| false);
    fleet.judge(writer, |_| {});
}

/// A cut may hold its place for ever longer, in case the voter is only slow.
#[test]
fn a_round_ends_soon_after_a_long_outage_in_which_liars_held_the_places() {
    let (mut fleet, liars) = (Fleet::new(16), [1, 2, 3, 4, 5]);
    fleet.take_over(&liars);
    fleet.lose(move |parcel, _| !liars.contains(&parcel.from));
    let (round, correct) = (fleet.round(), fleet.correct());
    // So that no two cut the same batch.
    correct.iter().for_each(|id| _ = fleet.update((*id) as usize));
    fleet.wait(ms(100));
    for liar in liars {
        fleet.offer(liar, &correct, round, Digest::of(&[liar as u8]));
    }
    fleet.wait(ms(300_000));
    fleet.lose(|_, _| false);
    fleet.judge(15, |_| {});
}
