//! Single lies of gateways, cutters and light sites that the search in `guests` does not tell.

use std::sync::Arc;

use stillframe_kernel::lattice::{Ballot, Published, View, seq_of};
use stillframe_kernel::members::Members;
use stillframe_kernel::roster::{Edit, GuestEdit};
use stillframe_kernel::{Effect, GuestKernel, Held, Nonce, Roster};

use crate::hosts::{self, Hosts, KEYS, LIGHT, ROSTER, own_slot, show, start_guest};
use crate::world::{self, LIAR, NOW};

fn entry(hosts: &Hosts, value: &[u8]) -> Arc<Held> {
    let seq = seq_of(hosts.top().round() + 1);
    Held::new(Published::sign(&ROSTER, &KEYS, LIGHT, seq, value.to_vec().into())).unwrap()
}

fn poll(hosts: &Hosts, guest: &mut GuestKernel) {
    guest.begin_poll(NOW, &mut world::rng());
    (0..3).for_each(|voter| hosts.answer(voter, guest));
}

/// Serves a poll, as each of the first two entries needs.
pub fn scan(hosts: &Hosts, guest: &mut GuestKernel) {
    poll(hosts, guest);
    show(guest, NOW, hosts.top(), None).unwrap();
}

/// A light site that has its floor, and the round that lets it sign.
pub fn serving() -> (Hosts, GuestKernel) {
    let (hosts, mut guest) = (Hosts::new(), start_guest(0));
    scan(&hosts, &mut guest);
    let hosts = hosts.after_round(None, LIAR).unwrap();
    show(&mut guest, NOW, hosts.top(), None).unwrap();
    while guest.poll_effect().is_some() {}
    (hosts, guest)
}

fn has_effect(guest: &mut GuestKernel, is_it: fn(&Effect) -> bool) -> bool {
    std::iter::from_fn(|| guest.poll_effect()).filter(is_it).count() > 0
}

#[test]
fn a_view_with_a_slot_altered_or_left_out_is_refused() {
    let first = Hosts::new();
    let hosts = first.after_round(Some(&entry(&first, b"true")), LIAR).unwrap();
    let mut guest = start_guest(0);
    let certified = guest.check_certificate(NOW, &hosts.top().certificate).unwrap();
    for chosen in [None, Some(own_slot())] {
        let (items, part) = hosts::excerpt(hosts.top(), chosen);
        for lie in [[].into(), [(LIGHT, entry(&first, b"false"))].into()] {
            assert!(guest.take_view(&certified, &lie, part.clone()).is_none());
        }
        assert!(guest.take_view(&certified, &items, part).is_some());
    }
    let short = hosts::certificate(&ROSTER, hosts.top().certificate.ballot, &[0, LIAR]);
    assert!(guest.check_certificate(NOW, &short).is_none());
}

#[test]
fn no_request_is_answered_with_fewer_slots_than_it_chose() {
    let (hosts, mut guest) = serving();
    guest.handle_update(2, "value".into(), None);
    scan(&hosts, &mut guest);
    guest.handle_scan(1, Some(Members::from_iter([2])));
    guest.handle_watch(3, None);
    let hosts = hosts.after_round(guest.sign_update(NOW).as_ref(), LIAR).unwrap();
    poll(&hosts, &mut guest);
    assert_eq!(show(&mut guest, NOW, hosts.top(), Some(own_slot())).unwrap().scans, []);
    assert!(guest.poll_effect().is_none());
    assert_eq!(show(&mut guest, NOW, hosts.top(), None).unwrap().scans, [1]);
    assert!(has_effect(&mut guest, |it| matches!(it, Effect::Updated { request: 2, .. })));
}

#[test]
fn a_light_site_stops_when_a_twin_writes_its_slot() {
    let (hosts, mut guest) = serving();
    let hosts = hosts.after_round(Some(&entry(&hosts, b"the twin's")), LIAR).unwrap();
    assert!(show(&mut guest, NOW, hosts.top(), Some(Members::default())).is_none());
    show(&mut guest, NOW, hosts.top(), Some(own_slot())).unwrap();
    assert!(has_effect(&mut guest, |it| matches!(it, Effect::Halt(_))));
}

#[test]
fn each_entry_of_a_takeover_needs_a_poll_that_began_after_an_update_that_waits() {
    let (hosts, mut guest) = serving();
    poll(&hosts, &mut guest);
    guest.handle_update(1, "value".into(), None);
    show(&mut guest, NOW, hosts.top(), None).unwrap();
    assert!(guest.sign_update(NOW).is_none());
    scan(&hosts, &mut guest);
    assert!(guest.sign_update(NOW).is_some());
    let hosts = hosts.after_round(None, LIAR).unwrap();
    show(&mut guest, NOW, hosts.top(), None).unwrap();
    assert!(guest.sign_update(NOW).is_none());
}

#[test]
fn no_view_has_a_light_entry_that_is_too_long_or_unsigned() {
    let hosts = Hosts::new();
    let fit = entry(&hosts, &[0; 256]);
    let forged = Held::new(Published { signature: [1; 64], ..fit.published() }).unwrap();
    assert!(hosts.after_round(Some(&entry(&hosts, &[0; 257])), LIAR).is_none());
    assert!(hosts.after_round(Some(&forged), LIAR).is_none());
    assert!(hosts.after_round(Some(&fit), LIAR).is_some());
}

#[test]
fn a_value_that_the_roster_does_not_allow_is_not_signed_and_holds_up_no_other() {
    let (hosts, mut guest) = serving();
    guest.handle_update(1, vec![0; 257].into(), None);
    scan(&hosts, &mut guest);
    assert!(!guest.has_updates() && guest.sign_update(NOW).is_none());
    guest.handle_update(2, vec![0; 256].into(), None);
    assert!(guest.sign_update(NOW).is_some());
}

#[test]
fn a_guest_enters_only_a_roster_that_is_proven_and_lists_it() {
    let proof = |roster: &Roster| {
        let ballot = Ballot::new(roster.first_round() + 1, View::empty(5).hash(), 0, None);
        hosts::certificate(roster, ballot.under(roster), &[0, 1, LIAR])
    };
    let [next, rival, without] =
        [GuestEdit::Cap(5), GuestEdit::Cap(6), GuestEdit::Retire(vec![LIGHT])]
            .map(|edit| world::changed(&ROSTER, vec![Edit::Guests(edit)]));
    let (hosts, mut guest) = serving();
    let old = guest.check_certificate(NOW, &hosts.top().certificate).unwrap();
    assert!(!guest.enter(next.clone(), &proof(&rival), Nonce::default()));
    assert!(!guest.enter(without.clone(), &proof(&without), Nonce::default()));
    assert!(guest.enter(next.clone(), &proof(&next), Nonce::default()));
    assert!(guest.take_view(&old, &[].into(), None).is_none());
    assert!(!guest.enter(ROSTER.clone(), &hosts.top().certificate, Nonce::default()));
    assert_eq!(guest.floor(), None);
}
