//! C1: what owners, hand-overs and paths make of a slot that has an annex.

use stillframe_kernel::crypto::{Digest, encode};
use stillframe_kernel::ids::Id;
use stillframe_kernel::lattice::{
    Batch, Body, CLAIMS_BYTES_MAX, Entry, Seal, Seq, View, ViewTree, Warrant, annex_of, seq_of,
};
use stillframe_kernel::members::Members;
use stillframe_kernel::roster::FIRST_OBSERVER;
use stillframe_kernel::{Effect, NodeId, Quorate, VALUE_BYTES_MAX};

use crate::member::Member;
use crate::refusals::{ballot_for, view_of};
use crate::world::{self, LIAR, OWNER, entry};

fn claims(slot: NodeId, seq: Seq) -> Entry {
    Entry { slot, seq, digest: Digest::of(&world::body(None, 1)) }
}

/// An owner that has signed claims in round 5, and has seen that round end without them.
fn claiming() -> (Member, Entry) {
    let mut owner = Member::voting(OWNER, 4);
    owner.kernel.handle_update(1, Body::setting_claims(0, &[1]));
    let signed = *owner.kernel.sign_update(world::NOW).unwrap().entry();
    owner.reach(5);
    (owner, signed)
}

fn effects_of(mut owner: Member, entries: &[Entry]) -> Vec<Effect> {
    let view = view_of(entries);
    owner.adopt(ballot_for(6, &view, None), &view);
    std::iter::from_fn(|| owner.kernel.poll_effect()).collect()
}

#[test]
fn one_view_acknowledges_a_claim_and_the_value_after_it() {
    let (mut owner, first) = claiming();
    owner.kernel.handle_update(2, vec![2].into());
    let second = *owner.kernel.sign_update(world::NOW).unwrap().entry();
    let effects = effects_of(owner, &[first, second]);
    assert_eq!(effects.iter().filter(|it| matches!(it, Effect::Updated { .. })).count(), 2);
}

#[test]
fn a_claim_is_signed_with_a_value_only_while_a_call_waits_for_that() {
    for (is_saved, is_given_up) in [(false, false), (true, false), (false, true)] {
        let mut owner = Member::voting(OWNER, 4);
        owner.kernel.handle_update(1, vec![1].into());
        let first = *owner.kernel.sign_update(world::NOW).unwrap().entry();
        is_given_up.then(|| owner.kernel.cancel_update(1));
        let view = view_of(is_saved.then_some(first).as_slice());
        owner.adopt(ballot_for(5, &view, None), &view);
        owner.kernel.handle_update(2, Body::setting_claims(0, &[2]));
        let second = owner.kernel.sign_update(world::NOW).unwrap();
        assert_eq!(*second.value(), world::body((!is_saved && !is_given_up).then_some(1), 2));
    }
}

#[test]
fn an_update_that_no_entry_can_hold_is_refused_and_harms_no_other() {
    let (mut owner, most) = (Member::voting(OWNER, 4), [1; CLAIMS_BYTES_MAX]);
    owner.kernel.handle_update(1, Body::setting_claims(0, &most));
    owner.kernel.handle_update(2, Body::setting_claims(0, &[2; CLAIMS_BYTES_MAX + 1]));
    owner.kernel.handle_update(3, vec![3; VALUE_BYTES_MAX + 1].into());
    let signed = owner.kernel.sign_update(world::NOW).unwrap();
    assert_eq!(Body::of(signed.value()), Body { claims: &most, ..Body::default() });
}

#[test]
fn an_own_annex_hides_no_twin() {
    let (owner, own) = claiming();
    let effects = effects_of(owner, &[own, entry(OWNER, seq_of(6), 9)]);
    assert!(effects.iter().any(|it| matches!(it, Effect::Halt(_))));
    assert!(!effects.iter().any(|it| matches!(it, Effect::Updated { .. })));
}

#[test]
fn an_observer_has_no_seq_although_an_annex_has_its_number() {
    assert_eq!(annex_of(OWNER), FIRST_OBSERVER);
    assert_eq!(view_of(&[claims(OWNER, 14)]).seq(FIRST_OBSERVER), 0);
}

#[test]
fn a_path_proves_an_annex_or_that_there_is_none() {
    let [value, annex] = [entry(LIAR, 14, 1), claims(LIAR, 16)];
    let views = [&[value][..], &[annex], &[value, annex], &[value, claims(LIAR, 18)]].map(view_of);
    let chosen = Members::from_iter([LIAR]);
    for certified in &views {
        let path = ViewTree::new(certified).path(&chosen);
        for shown in &views {
            let tree = ViewTree::check(shown, &chosen, &path, certified.hash());
            assert_eq!(tree.is_some(), shown == certified);
        }
    }
}

#[test]
fn a_view_with_annexes_has_one_encoding() {
    let view = view_of(&[entry(1, 14, 1), claims(LIAR, 16), claims(1, 18)]);
    assert_eq!(borsh::from_slice(&encode(&view)).ok(), Some(view.clone()));
    let slots = &encode(&view)[..4 + 4 * 40];
    let decodes = |annexes: &[(_, _)]| {
        let annexes = Vec::from_iter(annexes.iter().map(|&(cell, it)| (Id(cell), it)));
        borsh::from_slice::<View>(&[slots, &encode(&annexes)].concat()).is_ok()
    };
    let [first, second] = Vec::from_iter(view.annexes()).try_into().unwrap();
    assert!(decodes(&[second]));
    let others = [(1, first.1), (annex_of(4), first.1), (first.0, Default::default())];
    assert!(!others.into_iter().any(|it| decodes(&[it])));
    assert!(!decodes(&[]) && !decodes(&[second, first]) && !decodes(&[first, first]));
}

/// Otherwise a liar could make a seal for each choice of the annexes to list under their slots.
#[test]
fn a_hand_over_has_one_batch() {
    let annex = claims(LIAR, 14);
    let ballot = ballot_for(5, &view_of(&[annex]), Some(world::roster(1).digest()));
    let is_sealed = |listed| {
        let batch = Batch::new(vec![listed]).unwrap();
        let warrant = Warrant::HandOver { ballot, batch: batch.id() };
        let seal = Seal { warrant, vouchers: world::certificate(ballot, OWNER).votes };
        Quorate::check(world::roster(1), &seal).unwrap().is_for(world::roster(1), &batch)
    };
    assert_eq!([annex.in_cell(), annex].map(is_sealed), [true, false]);
}
