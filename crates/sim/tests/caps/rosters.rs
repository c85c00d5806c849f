//! A node has missed changes of roster, and must be told of them.

use std::sync::Arc;

use bytes::Bytes;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::handover::Note;
use stillframe_core::kernel::Code;
use stillframe_core::roster::pools::Terms;
use stillframe_core::roster::{GuestEdit, LIGHT_VALUE_BYTES_MAX, Limits};
use stillframe_core::{Message, NodeId, Roster};
use stillframe_sim::changes::Step;
use stillframe_sim::{Setup, World, ms};

use crate::fleet::Fleet;

const VICTIM: NodeId = 0;
const LIAR: NodeId = 1;
const WRITER: NodeId = 2;

fn number_at(world: &World, id: NodeId) -> u32 {
    world.processes[id as usize].roster.number()
}

/// Has the writer put a change of `steps` through, without the victim.
fn change(fleet: &mut Fleet, steps: &[Step]) -> Arc<Roster> {
    let next = fleet.sign(&fleet.processes[WRITER as usize].roster, steps).unwrap();
    fleet.submit(WRITER as usize, &next);
    let has_entered = |world: &World| number_at(world, WRITER) == next.number();
    assert!(fleet.run_until(ms(5000), has_entered).unwrap());
    fleet.wait(ms(500));
    next
}

/// Four members, of which the victim has missed `changes` changes of about 300 KB each.
fn with_history(changes: u32) -> Fleet {
    with_history_under(Setup::new(4), changes)
}

fn with_history_under(setup: Setup, changes: u32) -> Fleet {
    let mut fleet = Fleet::with(setup);
    fleet.lose(|parcel, to| to == VICTIM || parcel.from == VICTIM);
    (0..changes).for_each(|_| _ = change(&mut fleet, &[Step::Move(WRITER); 1000]));
    fleet
}

#[test]
fn a_history_longer_than_any_message_reaches_a_member_that_missed_it() {
    let mut fleet = with_history(7);
    let roster = &fleet.processes[WRITER as usize].roster;
    assert!(stillframe_core::crypto::encode(&roster.changes()).len() > Message::bytes_max(roster));
    fleet.lose(|_, _| false);
    assert!(fleet.run_until(ms(30_000), |world| number_at(world, VICTIM) == 7).unwrap());
    fleet.judge(VICTIM, |_| {});
}

/// Under wire version 9 a large change must be asked for by itself, which `homes.rs` tests.
#[test]
fn a_member_that_keeps_asking_for_the_history_gets_a_trickle() {
    let mut fleet = with_history_under(Setup::new(4).under_version_8(), 1);
    fleet.take_over(&[VICTIM]);
    fleet.lose(|_, _| false);
    fleet.transport.log = Some(Vec::new());
    for _ in 0..500 {
        fleet.send(VICTIM as usize, &[WRITER], Note::Behind(0).into());
        fleet.wait(ms(20));
    }
    let sent = fleet.transport.log.iter().flatten().filter(|parcel| parcel.from == WRITER);
    let bytes: usize = sent.map(|parcel| parcel.bytes).sum();
    assert!((200_000..2_000_000).contains(&bytes), "{bytes} bytes in 10 s");
}

#[test]
fn chunks_of_rubbish_do_not_hold_up_the_fetch_of_a_hand_over() {
    let mut fleet = Fleet::new(100);
    // The next roster makes no certificate, so only the hand-over can bring the victim across.
    let is_later = |message: &Message| matches!(message, Message::Under(..));
    fleet.lose(move |parcel, to| to == VICTIM || is_later(&parcel.message));
    let update = fleet.update(WRITER as usize);
    fleet.finish(&[update], |_| {});
    fleet.transport.log = Some(Vec::new());
    change(&mut fleet, &[]);
    let shown = fleet.transport.log.iter().flatten().find_map(|parcel| match &parcel.message {
        Message::Handover(note) if matches!(**note, Note::InForce { .. }) => Some((**note).clone()),
        _ => None,
    });
    let Some(Note::InForce { changes, proof }) = shown else { panic!("no hand-over was shown") };
    let view = proof.ballot.view;
    let offer = Message::from(Note::InForce { changes, proof });
    let versions = fleet.watch.snapshot(WRITER).unwrap().view.clone();
    assert_eq!(versions.hash(), view);

    fleet.take_over(&[LIAR]);
    fleet.lose(move |parcel, to| to == VICTIM && parcel.from != LIAR || is_later(&parcel.message));
    fleet.send(LIAR as usize, &[VICTIM], offer.clone());
    fleet.wait(ms(50));
    fleet.lose(move |parcel, _| is_later(&parcel.message));
    fleet.send(WRITER as usize, &[VICTIM], offer);
    let (began, rubbish) = (fleet.now(), Bytes::from(vec![7; 65_536]));
    for first in (0..96).step_by(12) {
        let slots = (first..first + 12).map(|slot| (slot, rubbish.clone())).collect();
        fleet.send(LIAR as usize, &[VICTIM], Note::Values { view: versions.clone(), slots }.into());
        if fleet.run_until(ms(150), |world| number_at(world, VICTIM) == 1).unwrap() {
            break;
        }
    }
    let took = fleet.now() - began;
    assert!(number_at(&fleet, VICTIM) == 1 && took < ms(300), "it was held for {took:?}");
}

#[test]
fn a_shard_of_the_longest_entries_of_many_light_sites_fits_in_a_message() {
    let sites = (4..4004).map(|slot| (&SecretKeys::stand_in(slot, 0).public()).into()).collect();
    let limits = Limits { value_bytes: LIGHT_VALUE_BYTES_MAX, ..Limits::default() };
    let roster = Roster::stand_in_with(4, 1, vec![GuestEdit::Admit(sites, Some(limits))]).0;
    // In a pool, claims take as much again as the value.
    let pool = roster.propose(vec![Terms::new("line", 1, 1).into()]);
    let roster = roster.follow(&[pool.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap();
    let body = Bytes::from(vec![1; 2 * usize::from(LIGHT_VALUE_BYTES_MAX)]);
    let shard = Code::new(&roster).unwrap().encode(std::iter::repeat_n(&body, 4000), 0);
    assert!(shard.bytes.len() + 4096 < Message::bytes_max(&roster));
}
