//! Seeded tests that a hash names one thing.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;

use super::body::MARK;
use super::{
    BODY_BYTES_MAX, Ballot, Batch, Body, Entry, StoredBodies, VALUE_BYTES_MAX, View, slot_of,
};
use crate::Roster;
use crate::crypto::{Digest, encode};

/// So few bytes are used that a value often equals another body, or its claims.
fn body(rng: &mut Rng, depth: u32) -> Bytes {
    if depth == 0 || rng.u8(..4) == 0 {
        return (0..rng.usize(..3)).map(|_| rng.u8(..2)).collect();
    }
    let [value, claims] = [(); 2].map(|()| body(rng, depth - 1));
    if rng.u8(..16) == 0 {
        return Body::bare(value);
    }
    let value = rng.bool().then_some(&value[..]);
    let mut bytes =
        Body { value, claims: &claims, is_of_earlier_key: rng.bool() }.encode().to_vec();
    if rng.u8(..4) == 0 {
        // A liar's length or flags.
        let at = bytes.len() - 17 - rng.usize(..3);
        bytes[at] = rng.u8(..8);
    }
    bytes.into()
}

#[test]
fn no_two_bodies_or_sets_of_claims_share_a_digest() {
    let (mut rng, mut seen) = (Rng::with_seed(1), BTreeMap::new());
    for body in (0..50_000).map(|_| body(&mut rng, 3)) {
        let digest = Digest::of(&body);
        assert_eq!(Body::has_only_claims(digest), Body::of(&body).value.is_none());
        assert!(Body::may_have_tail(digest) || Body::of(&body).claims.is_empty());
        assert_eq!(*seen.entry(digest).or_insert(body.clone()), body);
    }
    assert!(seen.len() > 10_000);
}

#[test]
fn any_value_from_before_there_were_claims_keeps_its_bytes_and_its_digest() {
    let (mut rng, roster) = (Rng::with_seed(1), Roster::stand_in(1, 1).0);
    let largest = [&[0xff; VALUE_BYTES_MAX - 18][..], &[0x80, 1], MARK].concat().into();
    for value in (0..5_000).map(|_| body(&mut rng, 3)).chain([largest]) {
        let entry = Entry { slot: 0, seq: 4, digest: Digest::plain(&value) };
        let body = StoredBodies::new([value.clone()]).find(&entry).unwrap();
        assert_eq!(Body::of(&body), Body { value: Some(&value), ..Body::default() });
        assert_eq!(Digest::of(&body), entry.digest);
        assert!(Body::fits(&body, VALUE_BYTES_MAX) && body.len() <= BODY_BYTES_MAX);
        assert_eq!(roster.allows(0, 4, &body), body == value);
        assert_eq!(StoredBodies::new([body.clone()]).find(&entry).unwrap(), body);
        let id = Batch::new(vec![entry]).unwrap().id();
        assert_eq!(Batch::decoded(id, &[(0, 4)], vec![value]).unwrap().1, [body]);
    }
}

/// A join of random entries, and their bodies.
fn joined(rng: &mut Rng) -> (View, BTreeMap<Digest, Bytes>) {
    let (mut view, mut bodies) = (View::empty(3), BTreeMap::new());
    for _ in 0..rng.usize(..8) {
        let body = body(rng, 1);
        let digest = Digest::of(&body);
        view.join(&Entry { slot: rng.u16(..3), seq: 2 * rng.u64(2..6), digest });
        bodies.insert(digest, body);
    }
    (view, bodies)
}

/// The other views with its hash: in each, what is hashed of some slots stands in for them and their annexes.
fn twins(view: &View) -> impl Iterator<Item = View> {
    (1..1 << view.annexes().len()).map(|picks| {
        let (mut slots, mut annexes) = (view.0.clone(), Vec::new());
        for (at, annex) in view.annexes().iter().enumerate() {
            let slot = usize::from(slot_of(annex.0));
            match picks >> at & 1 {
                0 => annexes.push(*annex),
                _ => slots[slot] = view.leaves()[slot],
            }
        }
        let mut twin = View::empty(slots.len()).with_annexes(annexes).unwrap();
        twin.0 = slots;
        twin
    })
}

#[test]
fn no_other_view_passes_for_a_joined_one() {
    let (mut rng, mut tried) = (Rng::with_seed(1), [0, 0]);
    for (view, bodies) in (0..5_000).map(|_| joined(&mut rng)) {
        let ballot = Ballot::new(1, view.hash(), view.weight(), None);
        let find = |entry: &Entry| bodies.get(&entry.digest).cloned();
        assert_eq!(borsh::from_slice::<View>(&encode(&view)).unwrap(), view);
        assert!(ballot.is_for(&view) && view.values(find).is_ok());
        for twin in twins(&view) {
            assert_eq!(twin.hash(), view.hash());
            assert!(twin.values(find).is_err(), "{twin:?}");
            assert!(!ballot.is_for(&twin), "{twin:?}");
            let hides = twin.0.iter().any(|it| it.seq == 0 && it.digest != Digest::default());
            assert_eq!(borsh::from_slice::<View>(&encode(&twin)).is_err(), hides, "{twin:?}");
            tried[usize::from(hides)] += 1;
        }
    }
    assert!(tried.iter().all(|count| *count > 500), "{tried:?}");
}

#[test]
fn a_view_that_decodes_after_a_change_of_its_bytes_has_another_hash() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..20_000 {
        let view = joined(&mut rng).0;
        let mut bytes = encode(&view);
        let at = rng.usize(..bytes.len());
        bytes[at] ^= 1 << rng.u8(..8);
        assert!(!borsh::from_slice::<View>(&bytes).is_ok_and(|it| it.hash() == view.hash()));
    }
}
