//! The densest messages that a correct member sends are within the budget, at the largest roster.

use bytes::Bytes;
use stillframe_kernel::crypto::{Digest, SecretKeys, encode};
use stillframe_kernel::lattice::{Entry, Places, Published, Version, View, cells_of};
use stillframe_kernel::roster::{CHANGE_BYTES_MAX, Change, Edit, GuestEdit, SLOTS_MAX};
use stillframe_kernel::{LastVote, NodeId, budget, ids};
use stillframe_wire::guest::ToGuest;
use stillframe_wire::{Goods, Message, Note, Tags};

fn slots() -> impl Iterator<Item = NodeId> {
    0..SLOTS_MAX as NodeId
}

fn cells() -> Vec<NodeId> {
    let mut cells = Vec::from_iter(slots().flat_map(cells_of));
    cells.sort_unstable();
    cells
}

#[track_caller]
fn assert_taken(message: Message) {
    assert!(Message::decode(&message.encode()).is_ok_and(|it| it == message));
}

#[test]
fn every_cell_with_an_empty_value_is_taken() {
    let (version, cells) = (Version { seq: 2, digest: Digest([1; 32]) }, cells());
    let annexes = cells[SLOTS_MAX..].iter().map(|cell| (*cell, version)).collect();
    let view = View::of(vec![version; SLOTS_MAX]).with_annexes(annexes).unwrap();
    let slots = cells.iter().map(|cell| (*cell, Bytes::new())).collect();
    assert_taken(Note::Values { view, slots }.into());
    let supply = |goods| Message::Supply { job: version.digest, goods };
    let entry = |&slot: &NodeId| Entry { slot, seq: 2, digest: version.digest };
    assert_taken(supply(Goods::Batch(cells.iter().map(entry).collect())));
    let entry = |slot| Published { slot, seq: 2, signature: [0; 64], value: Bytes::new() };
    assert_taken(supply(Goods::Entries(cells.iter().copied().map(entry).collect())));
    assert_taken(Message::Light(cells.iter().map(|cell| entry(*cell).into()).collect()));
}

#[test]
fn places_are_taken_however_few_slots_share_a_seq() {
    for sharing in 1..5 {
        let entry = |slot| Entry { slot, seq: u64::from(slot / sharing), digest: Digest([1; 32]) };
        let places = Places::of(&Vec::from_iter(slots().map(entry)));
        assert_taken(Message::Probe { salt: 0, places, prints: Vec::new() });
    }
}

#[test]
fn the_longest_changes_of_the_shortest_edits_are_taken_one_after_another() {
    let label = Edit::Label(0, [("a".into(), "b".into())].into());
    let retired = Edit::Guests(GuestEdit::Retire((0..ids::NARROW_SLOTS as NodeId).collect()));
    let changes = [Edit::Version(9), label, retired].map(|edit| {
        let edits = vec![edit.clone(); CHANGE_BYTES_MAX / encode(&edit).len()].into();
        let change = Change { number: 1, previous: Digest::default(), faults: 0, edits };
        change.sign(&SecretKeys::from_seed(&[0; 32]))
    });
    assert_taken(Note::Changes(changes.into()).into());
}

/// A gateway passes on what hubs report. Among 600 voters, each of 199 liars may name two parts for each of 25.
#[test]
fn the_most_tags_that_lying_hubs_can_give_a_gateway_are_taken() {
    let voted = LastVote { height: Default::default(), view: None };
    let parts =
        vec![Tags { voted, voters: Default::default(), tags: Vec::new() }; 199 * 2 * 25 + 600];
    assert!(budget::decode::<ToGuest>(&encode(&ToGuest::Tags { number: 0, parts })).is_ok());
}
