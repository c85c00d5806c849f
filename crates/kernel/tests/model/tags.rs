//! Tries every way to show the correct voters a light site's entry, true or made up (G6).
//!
//! The adversary has all that the site has sent: signatures and tags on other entries, for other voters and under another
//! roster. It has the liar's own key with the site, and any answer to a poll.

use std::sync::Arc;

use stillframe_kernel::crypto::{SecretKeys, Signature};
use stillframe_kernel::lattice::{Cut, Published, Seal, Warrant};
use stillframe_kernel::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_kernel::{
    Effect, Filled, GuestKernel, Held, Kernel, NodeId, Nonce, Quorate, Roster, Storage, Subject,
};

use crate::gateways::{scan, serving};
use crate::hosts::{Hosts, KEYS, LIGHT, ROSTER, show};
use crate::world::{self, LIAR, NOW};

fn sign(hosts: &Hosts, guest: &mut GuestKernel, value: &'static str) -> (Published, Vec<u64>) {
    guest.handle_update(value.len() as u64, value.into(), None);
    scan(hosts, guest);
    let held = guest.sign_update(NOW).unwrap();
    (held.published(), guest.tags_on(held.entry()).unwrap())
}

fn batch_of(kernel: &Kernel, entry: Published, tag: u64) -> (Cut, Arc<Filled>) {
    let held = Held::new(entry).unwrap();
    kernel.check_tag(&held, tag);
    let filled = Filled::new(vec![held]).unwrap();
    let (round, batch) = (kernel.round(), filled.batch().id());
    (Cut { round, batch, root: None, renewed: false }, filled.into())
}

fn vouches(hosts: &Hosts, voter: NodeId, entry: Published, tag: u64) -> bool {
    let mut kernel = hosts.kernels[usize::from(voter)].fork();
    let (cut, filled) = batch_of(&kernel, entry, tag);
    kernel.vouch(&cut, &filled).is_ok()
}

#[test]
fn a_voter_vouches_for_a_light_entry_only_on_its_own_tag_or_the_signature() {
    let (hosts, mut guest) = serving();
    let (first, first_tags) = sign(&hosts, &mut guest, "first");
    let hosts = hosts.after_round(None, LIAR).unwrap();
    show(&mut guest, NOW, hosts.top(), None).unwrap();
    let (second, second_tags) = sign(&hosts, &mut guest, "second");
    let made = [(&first, &first_tags), (&second, &second_tags)];

    let signatures: [Signature; 3] = [first.signature, second.signature, [1; 64]];
    let mut tried = 0;
    for (seq, value) in [first.seq, second.seq].into_iter().flat_map(|seq| {
        ["first", "second", "made up"].map(|value| (seq, bytes::Bytes::from(value)))
    }) {
        let own = made.iter().find(|(it, _)| (it.seq, &it.value) == (seq, &value));
        for (voter, signature) in (0..LIAR).flat_map(|id| signatures.map(|it| (id, it))) {
            let witness = hosts.kernels[usize::from(voter)].witness();
            let answer = witness.answer(&[(LIGHT, Nonce::default())]).unwrap().1;
            for tag in [&first_tags[..], &second_tags, &answer, &[0]].concat() {
                let is_proven = own.is_some_and(|(it, tags)| {
                    it.signature == signature || tags[usize::from(voter)] == tag
                });
                let entry = Published { slot: LIGHT, seq, signature, value: value.clone() };
                assert_eq!(vouches(&hosts, voter, entry, tag), is_proven, "{value:?} at {seq}");
                tried += 1;
            }
        }
    }
    assert_eq!(tried, 540);
}

#[test]
fn a_tag_that_one_voter_has_checked_convinces_no_other() {
    let (hosts, mut guest) = serving();
    let (entry, tags) = sign(&hosts, &mut guest, "value");
    let unsigned = Published { signature: [1; 64], ..entry };
    let (cut, filled) = batch_of(&hosts.kernels[0], unsigned, tags[0]);
    let vouches = |voter: usize| hosts.kernels[voter].fork().vouch(&cut, &filled).is_ok();
    assert_eq!([0, 1].map(vouches), [true, false]);
}

#[test]
fn a_convicted_light_site_gets_no_vouch_except_in_a_round_that_was_under_way() {
    let (mut hosts, mut guest) = serving();
    let (entry, tags) = sign(&hosts, &mut guest, "value");
    let other = sign(&hosts, &mut serving().1, "another").0;
    let [first, second] = [entry.clone(), other].map(|it| Held::new(it).unwrap());
    let (cut, filled) = batch_of(&hosts.kernels[0], entry.clone(), tags[0]);
    assert!(!hosts.kernels[0].has_barred_owner(&cut, &filled));
    for voter in 0..2 {
        hosts.kernels[voter].convict_by(&first, &second).unwrap();
    }
    let vouchers = |hosts: &Hosts| {
        [0, 1, 2].map(|id| vouches(hosts, id, entry.clone(), tags[usize::from(id)]))
    };
    assert_eq!(vouchers(&hosts), [true, false, true]);
    assert_eq!(vouchers(&hosts.after_round(None, LIAR).unwrap()), [false, false, true]);
}

#[test]
fn a_site_tags_only_what_it_has_signed() {
    let (hosts, mut guest) = serving();
    let (entry, _) = sign(&hosts, &mut guest, "value");
    let other = Held::new(Published { value: "other".into(), ..entry }).unwrap();
    assert_eq!(guest.tags_on(other.entry()), None);
}

#[test]
fn a_sealed_light_entry_needs_no_signature_and_none_is_stored() {
    let (hosts, mut guest) = serving();
    let (entry, _) = sign(&hosts, &mut guest, "value");
    let (mut kernel, signature) = (hosts.kernels[0].fork(), [0xa5; 64]);
    let (cut, filled) = batch_of(&kernel, Published { signature, ..entry }, 0);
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

/// Whether voter 0, `under` that roster, takes the tag that these keys make for `slot` under theirs.
fn takes_tag(from: (&Arc<Roster>, &SecretKeys), slot: NodeId, under: &Arc<Roster>) -> bool {
    let start = |roster: &Arc<Roster>, id| {
        let storage = Storage { records: vec![Kernel::first_record()], checkpoint_after_bytes: 1 };
        Kernel::new(roster.clone(), id, world::keys(id, 0).clone(), storage, Nonce::default())
    };
    let guest = GuestKernel::new(from.0.clone(), slot, from.1.clone(), Nonce::default());
    let held = Held::new(Published { slot, seq: 6, signature: [0; 64], value: "value".into() });
    let held = held.unwrap();
    start(under, 0).check_tag(&held, guest.forge_tags(held.entry())[0])
}

#[test]
fn a_tag_counts_only_under_its_roster_and_the_key_that_is_listed() {
    let edit = |roster: &Roster, edit| world::changed(roster, vec![Edit::Guests(edit)]);
    let later = edit(&ROSTER, GuestEdit::Cap(5));
    assert!(takes_tag((&later, &KEYS), LIGHT, &later));
    assert!(!takes_tag((&ROSTER, &KEYS), LIGHT, &later));

    // A voter becomes a light site, and its stolen key is then replaced.
    let (old, new) = (world::keys(LIAR, 0), SecretKeys::stand_in(9, 0));
    let demoted = edit(&ROSTER, GuestEdit::Demote(LIAR, Limits::default()));
    let rekeyed = edit(&demoted, GuestEdit::Rekey(LIAR, GuestKeys::from(&new.public())));
    assert!(takes_tag((&rekeyed, &new), LIAR, &rekeyed));
    assert!(!takes_tag((&rekeyed, old), LIAR, &rekeyed));
}

#[test]
#[should_panic(expected = "it vouched for an entry with no good signature")]
fn known_issue_a_liars_own_entry_needs_no_good_signature() {
    let (hosts, mut guest) = serving();
    let (entry, tags) = sign(&hosts, &mut guest, "value");
    let unsigned = Published { signature: [1; 64], ..entry };
    assert!(
        !vouches(&hosts, 0, unsigned, tags[0]),
        "it vouched for an entry with no good signature"
    );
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
