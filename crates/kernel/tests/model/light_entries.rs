//! Tries every way to show the correct voters a light site's entry, true or made up (G6).
//!
//! The adversary has all that the site has sent: signatures on other entries, and under another roster.

use std::sync::Arc;

use stillframe_kernel::crypto::SecretKeys;
use stillframe_kernel::lattice::{Cut, Height, Published, Seal, Warrant};
use stillframe_kernel::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_kernel::{
    Effect, Filled, GuestKernel, Held, Kernel, NodeId, Nonce, Quorate, Roster, Storage, Subject,
};

use crate::gateways::{scan, serving};
use crate::hosts::{Hosts, KEYS, LIGHT, ROSTER, show};
use crate::world::{self, LIAR, NOW};

fn sign(hosts: &Hosts, guest: &mut GuestKernel, value: &'static str) -> Published {
    guest.handle_update(value.len() as u64, value.into(), None);
    scan(hosts, guest);
    guest.sign_update(NOW).unwrap().published()
}

fn batch_of(kernel: &Kernel, entry: Published) -> (Cut, Arc<Filled>) {
    let filled = Filled::new(vec![Held::new(entry).unwrap()]).unwrap();
    let (round, batch) = (kernel.round(), filled.batch().id());
    (Cut { round, batch, root: None, renewed: false }, filled.into())
}

fn vouches(hosts: &Hosts, voter: NodeId, entry: Published) -> bool {
    let mut kernel = hosts.kernels[voter as usize].fork();
    let (cut, filled) = batch_of(&kernel, entry);
    kernel.vouch(&cut, &filled).is_ok()
}

fn changed(roster: &Roster, edit: GuestEdit) -> Arc<Roster> {
    world::changed(roster, vec![Edit::Guests(edit)])
}

#[test]
fn a_voter_vouches_for_a_light_entry_only_on_its_signature() {
    let (hosts, mut guest) = serving();
    let first = sign(&hosts, &mut guest, "first");
    let hosts = hosts.after_round(None, LIAR).unwrap();
    show(&mut guest, NOW, hosts.top(), None).unwrap();
    let second = sign(&hosts, &mut guest, "second");
    let later = changed(&ROSTER, GuestEdit::Cap(5));

    let (mut tried, mut vouched) = (0, 0);
    for (seq, value) in [first.seq, second.seq].into_iter().flat_map(|seq| {
        ["first", "second", "made up"].map(|value| (seq, bytes::Bytes::from(value)))
    }) {
        let by = |roster, keys| Published::sign(roster, keys, LIGHT, seq, value.clone()).signature;
        let forged = [by(&later, &KEYS), by(&ROSTER, world::keys(LIAR, 0)), [0; 64], [1; 64]];
        let signatures = [&[first.signature, second.signature][..], &forged].concat();
        for (voter, &signature) in
            (0..LIAR).flat_map(|id| signatures.iter().map(move |it| (id, it)))
        {
            let entry = Published { slot: LIGHT, seq, signature, value: value.clone() };
            let is_signed = entry == first || entry == second;
            assert_eq!(vouches(&hosts, voter, entry), is_signed, "{value:?} at {seq}");
            (tried, vouched) = (tried + 1, vouched + usize::from(is_signed));
        }
    }
    assert_eq!((tried, vouched), (108, 6));
}

#[test]
fn a_convicted_light_site_gets_no_vouch_except_in_a_round_that_was_under_way() {
    let (mut hosts, mut guest) = serving();
    let entry = sign(&hosts, &mut guest, "value");
    let other = sign(&hosts, &mut serving().1, "another");
    let [first, second] = [entry.clone(), other].map(|it| Held::new(it).unwrap());
    let (cut, filled) = batch_of(&hosts.kernels[0], entry.clone());
    assert!(!hosts.kernels[0].has_barred_owner(&cut, &filled));
    for voter in 0..2 {
        hosts.kernels[voter].convict_by(&first, &second).unwrap();
    }
    let vouchers = |hosts: &Hosts| [0, 1, 2].map(|id| vouches(hosts, id, entry.clone()));
    assert_eq!(vouchers(&hosts), [true, false, true]);
    assert_eq!(vouchers(&hosts.after_round(None, LIAR).unwrap()), [false, false, true]);
}

#[test]
fn a_sealed_light_entry_needs_no_signature_and_none_is_stored() {
    let (hosts, mut guest) = serving();
    let entry = sign(&hosts, &mut guest, "value");
    let (mut kernel, signature) = (hosts.kernels[0].fork(), [0xa5; 64]);
    let (cut, filled) = batch_of(&kernel, Published { signature, ..entry });
    assert!(kernel.vouch(&cut, &filled).is_err());

    let vouchers = world::sum(&ROSTER, Subject::Cut(cut).topic(&ROSTER), &[1, 2, LIAR]);
    let seal = Quorate::check(&ROSTER, &Seal { warrant: Warrant::Cut(cut), vouchers }).unwrap();
    assert!(kernel.join(seal.fill(&ROSTER, filled.clone()).unwrap()));
    kernel.vote().unwrap();
    let Some(Effect::Write(write)) = kernel.poll_effect() else { panic!("a vote is written") };
    assert!(write.record.windows(5).any(|it| it == b"value"));
    assert!(!write.record.windows(64).any(|it| it == signature));
    // A later cut may name it again.
    assert!(kernel.vouch(&cut, &filled).is_ok());
}

/// Whether a guest in `slot`, with these keys and that roster, takes the answer that voter 0 gives `under` its own.
fn takes_tag(guest: (&Arc<Roster>, &SecretKeys), slot: NodeId, under: &Arc<Roster>) -> bool {
    let storage = Storage { records: vec![Kernel::first_record()], checkpoint_after_bytes: 1 };
    let voter = Kernel::new(under.clone(), 0, world::keys(0, 0).clone(), storage, Nonce::default());
    let mut guest = GuestKernel::new(guest.0.clone(), slot, guest.1.clone(), Nonce::default());
    let (nonce, voted) = (guest.begin_poll(NOW, &mut world::rng()), Height::default());
    guest.take_tags(voted, &[0], &[voter.witness().forge_tag(slot, nonce, voted)]) == [0]
}

#[test]
fn a_tag_counts_only_under_its_roster_and_the_key_that_is_listed() {
    let later = changed(&ROSTER, GuestEdit::Cap(5));
    assert!(takes_tag((&later, &KEYS), LIGHT, &later));
    assert!(!takes_tag((&ROSTER, &KEYS), LIGHT, &later));

    // A voter becomes a light site, and its stolen key is then replaced.
    let (old, new) = (world::keys(LIAR, 0), SecretKeys::stand_in(9, 0));
    let demoted = changed(&ROSTER, GuestEdit::Demote(LIAR, Limits::default()));
    let rekeyed = changed(&demoted, GuestEdit::Rekey(LIAR, GuestKeys::from(&new.public())));
    assert!(takes_tag((&rekeyed, &new), LIAR, &rekeyed));
    assert!(!takes_tag((&rekeyed, old), LIAR, &rekeyed));
}

#[test]
#[should_panic(expected = "G5: a light site wrote past its rate")]
fn known_issue_a_lying_cutter_lets_a_light_site_past_its_rate() {
    let cut_one_more = |hosts: Hosts, _| {
        let seq = stillframe_kernel::lattice::seq_of(hosts.top().round() + 1);
        let held = Held::new(Published::sign(&ROSTER, &KEYS, LIGHT, seq, "value".into())).unwrap();
        hosts.after_round(Some(&held), LIAR)
    };
    // No time passes.
    let after = (0..20).try_fold(serving().0, cut_one_more);
    assert!(after.is_none(), "G5: a light site wrote past its rate");
}
