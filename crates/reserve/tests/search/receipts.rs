//! Receipts, with real signatures.

use std::sync::Arc;

use bytes::Bytes;
use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::{Digest, SecretKeys, Statement, encode};
use stillframe_kernel::lattice::{Ballot, Body, Certificate, Draft, Entry, Version, View};
use stillframe_kernel::roster::pools::{PoolEdit, Terms};
use stillframe_kernel::roster::{Edit, Listing, Member};
use stillframe_kernel::{Roster, Snapshot};
use stillframe_reserve::{Deal, Desk, Flaw, Grant, Keep, NamedLeg, Receipt, Request, Seen, Tally};

use crate::waves::Fleet;
use crate::world::{Change, Step, World};
use crate::{bid, keep, reserve, terms};

fn keys(slot: u8) -> SecretKeys {
    SecretKeys::from_seed(&[slot; 32])
}

fn roster() -> Roster {
    let member =
        |slot| Member { keys: keys(slot).public(), address: String::new(), region: String::new() };
    let listing = Listing {
        members: (0..3).map(member).collect(),
        ..Roster::stand_in(3, 1).0.listing().clone()
    };
    let roster = Roster::new(listing, Some(keys(9).public().signing)).unwrap();
    roster.founded(vec![terms().into()], &keys(9)).unwrap()
}

/// The body of a site that has asked for `amount`, and seen no rival.
fn asking(site: NodeId, amount: u64) -> Bytes {
    let mut world = World::new(3, terms());
    for step in
        [Step::Telemetry(site), reserve(site, 1, 0, amount), Step::Sign(site), Step::Certify(site)]
    {
        world.take(0, &step).unwrap();
    }
    world.view.slots[site as usize].1.clone().unwrap()
}

fn view_of(values: &[Bytes]) -> View {
    View::of(values.iter().map(|it| Version { seq: 4, digest: Digest::of(it) }).collect())
}

fn certified(values: Vec<Bytes>) -> Snapshot {
    certify(view_of(&values), values)
}

fn certify(view: View, values: Vec<Bytes>) -> Snapshot {
    certify_under(roster(), view, values)
}

fn certify_under(roster: Roster, view: View, values: Vec<Bytes>) -> Snapshot {
    let ballot = Ballot::new(roster.first_round() + 1, view.hash(), view.weight(), None);
    let votes =
        [0, 1, 2].map(|it| keys(it).share(it.into(), Statement::Vote(&ballot).topic(&roster)));
    Snapshot {
        part: None,
        certificate: Certificate { ballot, votes: roster.add_up(votes.iter()) },
        values: stillframe_kernel::lattice::Values::of(&view, values),
        view,
    }
}

fn receipt(snapshot: &Snapshot, amount: u64) -> Receipt<Grant> {
    let grant =
        Grant { slot: 0, pool: "line".into(), period: 1, amount, id: "0".into(), time_ms: 5 };
    Receipt::sign(grant, &roster(), snapshot, &keys(0)).unwrap()
}

#[test]
fn a_receipt_holds_no_value_and_is_void_with_any_bit_changed() {
    let values = (0u32..).map(|it| Bytes::from(it.to_string()));
    let lookalike = values.into_iter().find(|it| Body::may_have_tail(Digest::of(it))).unwrap();
    let (roster, receipt) =
        (roster(), receipt(&certified(vec![asking(0, 6), asking(1, 4), lookalike]), 6));
    assert!(receipt.check(&roster).is_ok());
    let bytes = encode(&receipt);
    assert!(!bytes.windows(9).any(|it| it == b"telemetry"));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1 << (at % 8);
        let passes =
            borsh::from_slice::<Receipt<Grant>>(&changed).is_ok_and(|it| it.check(&roster).is_ok());
        assert!(!passes, "byte {at}");
    }
}

#[test]
fn a_site_cannot_prove_a_grant_that_the_rule_forbids() {
    let mut snapshot = certified(vec![asking(0, 6), asking(1, 5), "idle".into()]);
    for amount in [6, 5] {
        assert_eq!(receipt(&snapshot, amount).check(&roster()).err(), Some(Flaw::NoRoom(0)));
    }
    snapshot.values.set(1, Some("no claims".into()));
    assert_eq!(receipt(&snapshot, 6).check(&roster()).err(), Some(Flaw::NotCertified));
}

#[test]
fn a_rival_counts_by_its_newest_entry_in_either_cell() {
    let (older, newer) = (asking(1, 4), asking(1, 5));
    let annexed = |body: &Bytes| Body { value: None, ..Body::of(body) }.encode();
    for (slot, annex, seq, fits) in
        [(&older, &newer, 6, false), (&newer, &older, 6, true), (&newer, &older, 2, false)]
    {
        let values = vec![asking(0, 6), slot.clone(), "idle".into(), annexed(annex)];
        let mut view = view_of(&values[..3]);
        view.join(&Entry { slot: 1, seq, digest: Digest::of(&values[3]) });
        let flaw = receipt(&certify(view, values), 6).check(&roster()).err();
        assert_eq!(flaw, (!fits).then_some(Flaw::NoRoom(0)));
    }
}

#[test]
fn a_rival_whose_value_points_to_its_annex_counts_by_that() {
    let mut draft = Draft::default();
    draft.take("telemetry".into());
    for (amount, fits) in [(4, true), (5, false)] {
        let annex = Body { value: None, ..Body::of(&asking(1, amount)) }.encode();
        let take = Body::take(Digest::default());
        let values = vec![asking(0, 6), draft.with_pointer(), "idle".into(), annex, take];
        let mut view = view_of(&values[..3]);
        view.join(&Entry { slot: 1, seq: 2, digest: Digest::of(&values[3]) });
        view.join(&Entry { slot: 1, seq: 1, digest: Digest::of(&values[4]) });
        let flaw = receipt(&certify(view, values), 6).check(&roster()).err();
        assert_eq!(flaw, (!fits).then_some(Flaw::NoRoom(0)));
    }
}

/// R23: the last holder's grant lands between the desk's scan and its take.
#[test]
fn a_desk_builds_on_the_view_that_acknowledges_its_first_write() {
    let edits = vec![terms().into(), Edit::Version(9)];
    let roster = Arc::new(Roster::stand_in(3, 1).0.founded(edits, &keys(0)).unwrap());
    let [before, after] = [Bytes::new(), asking(0, 4)].map(|body| {
        let snapshot = certified(vec![body, Bytes::new(), Bytes::new()]);
        (Seen::of(roster.clone(), &snapshot, None).unwrap(), snapshot)
    });
    let (mut desk, mut draft) = (Desk::open(0, &before.0), Draft::default());
    desk.handle_call(1, Request::reserve(0, (0, 1), "second", 1, true));
    desk.advance(&before.0);
    for sum in [4, 5] {
        let (edition, update) = desk.poll_write().unwrap();
        draft.take(update);
        let signed = draft.body(&roster, 0, 4, after.1.body(0));
        let saved = certified(vec![signed, Bytes::new(), Bytes::new()]);
        let seen = Seen::of(roster.clone(), &saved, None).unwrap();
        assert_eq!(Tally::of(&seen, &roster.pools().all()[0], 1).count(0).unwrap().amount(), sum);
        desk.handle_saved(edition);
        desk.advance(&seen);
    }
}

#[test]
fn a_rivals_digest_does_not_pass_for_that_of_a_bare_value() {
    let snapshot = certified(vec![asking(0, 6), asking(1, 5), "idle".into()]);
    let (value, tail) = Body::split(&snapshot.values[1]);
    let opening = encode(&(Digest::plain(value), tail));
    let mut bytes = encode(&receipt(&snapshot, 6));
    let at = bytes.windows(opening.len()).position(|it| it == opening).unwrap();
    bytes.splice(at..at + opening.len(), encode(&(snapshot.view.version(1).digest, &b""[..])));
    let forged: Receipt<Grant> = borsh::from_slice(&bytes).unwrap();
    assert_eq!(forged.check(&roster()).err(), Some(Flaw::NotCertified));
}

#[test]
fn a_sites_own_mark_of_a_grant_proves_nothing() {
    let mut liar = Fleet::new(3, Terms::new("line", 500, 500));
    liar.call(reserve(0, 1, 0, 500));
    let snapshot = certified(vec![liar.body(0).unwrap(), "idle".into(), "idle".into()]);
    assert_eq!(receipt(&snapshot, 500).check(&roster()).err(), Some(Flaw::OwnWord(0)));
}

/// A receipt holds no evidence, so its check counts the liar by its list.
#[test]
fn a_proven_liar_counts_for_no_less_than_in_a_receipt() {
    let mut fleet = Fleet::new(3, terms());
    fleet.call(reserve(0, 1, 0, 6));
    fleet.take(Step::Change(Change::Rating(1), Some(0)));
    let mut seen = fleet.world.view.seen();
    seen.disbelieve(0);
    assert_eq!(Tally::of(&seen, &seen.roster.pools().all()[0], 1).taken(), 6);
}

/// 0.4.0 granted by that word alone, and so signed such receipts.
#[test]
fn a_receipt_takes_the_operators_word_that_a_retired_site_was_granted_nothing() {
    let word = PoolEdit::FreeFrom { pool: "line".into(), period: 0, since: 1 };
    let out = Terms { ratings: std::sync::Arc::new([(3, 0)].into()), ..terms() };
    let member = Member { keys: keys(3).public(), address: String::new(), region: String::new() };
    let changes = [vec![Edit::Add(member)], vec![out.into(), Edit::Pool(word), Edit::Retire(3)]];
    let follow = |it: Roster, edits| it.follow(&[it.propose(edits).sign(&keys(9))]).unwrap();
    let later = || changes.clone().into_iter().fold(roster(), follow);

    let values = vec![asking(0, 6), "idle".into(), "idle".into(), asking(1, 6)];
    let snapshot = certify_under(later(), view_of(&values), values);
    let grant = receipt(&certified(snapshot.values.iter().take(3).cloned().collect()), 6).act;
    let receipt = Receipt::sign(grant, &later(), &snapshot, &keys(0)).unwrap();
    assert_eq!(receipt.check(&later()).err(), None);
}

/// Site 0 bids for two periods, and site 1 for `rival` in the second. Neither has seen the other.
fn two_bids(rival: u64, then: Option<Step>) -> Snapshot {
    let body = |site, steps: Vec<Step>| {
        let mut fleet = Fleet::of(World::with_bids(3, terms()));
        steps.into_iter().for_each(|step| _ = fleet.call(step));
        fleet.body(site).unwrap()
    };
    let own = [bid(0, 1, &[(0, 1, &[6, 5])])].into_iter().chain(then).collect();
    certified(vec![body(0, own), body(1, vec![bid(1, 1, &[(0, 2, &[rival])])]), "idle".into()])
}

fn flaw_of(snapshot: &Snapshot, is_give_back: bool, amounts: &[u64]) -> Option<Flaw> {
    let legs = vec![NamedLeg { pool: "line".into(), from: 1, amounts: amounts.into() }];
    let deal = Deal { slot: 0, id: "bid-1".into(), is_give_back, legs, time_ms: 5 };
    Receipt::sign(deal, &roster(), snapshot, &keys(0)).unwrap().check(&roster()).err()
}

#[test]
fn a_bids_receipt_needs_room_in_every_period_and_just_its_amounts() {
    assert_eq!(flaw_of(&two_bids(5, None), false, &[6, 5]), None);
    assert_eq!(flaw_of(&two_bids(6, None), false, &[6, 5]), Some(Flaw::OwnWord(0)));
    for other in [&[6][..], &[6, 4], &[6, 5, 1], &[0, 0]] {
        assert_eq!(flaw_of(&two_bids(1, None), false, other), Some(Flaw::NoRoom(0)));
    }
}

#[test]
fn a_give_backs_receipt_proves_just_what_stays_and_no_grant() {
    let snapshot = two_bids(5, Some(keep(0, 1, Keep::everywhere(2))));
    assert_eq!(flaw_of(&snapshot, true, &[2, 2]), None);
    assert_eq!(flaw_of(&snapshot, true, &[2, 0]), Some(Flaw::NoRoom(0)));
    assert_eq!(flaw_of(&snapshot, false, &[2, 2]), Some(Flaw::NoRoom(0)));
}
