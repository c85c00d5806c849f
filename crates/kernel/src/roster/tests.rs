use super::*;
use crate::crypto::SecretKeys;
use crate::lattice::{Certificate, Version, View};

#[test]
fn a_replaced_operator_key_signs_nothing_more() {
    let [old, new] = [0, 1].map(|seed| SecretKeys::from_seed(&[seed; 32]));
    let first = Roster::stand_in(5, 1).0;
    let swap = first.propose(vec![Edit::Operator(new.public().signing)]);
    assert_eq!(first.follow(&[swap.clone().sign(&new)]).unwrap_err(), RosterError::NotSigned(1));
    let second = first.follow(&[swap.sign(&old)]).unwrap();
    let retire = second.propose(vec![Edit::Retire(4)]);
    assert_eq!(second.follow(&[retire.clone().sign(&old)]).unwrap_err(), RosterError::NotSigned(2));
    let third = second.follow(&[retire.sign(&new)]).unwrap();
    assert_eq!(third.earlier(0).unwrap().digest(), first.digest());
}

#[test]
fn a_change_of_another_roster_is_not_called_forged() {
    let [old, new, stranger] = [0, 1, 2].map(|seed| SecretKeys::from_seed(&[seed; 32]));
    let first = Roster::stand_in(5, 1).0;
    let swap = first.propose(vec![Edit::Operator(new.public().signing)]).sign(&old);
    let second = first.follow(&[swap]).unwrap();
    let (rival, later) = (first.propose(vec![Edit::Retire(4)]), second.propose(Vec::new()));
    let fault = |roster: &Roster, change: &Change, key| {
        roster.follow(&[change.clone().sign(key)]).unwrap_err()
    };
    assert_eq!(fault(&second, &rival, &old), RosterError::DoesNotFollow { offered: 1, current: 1 });
    assert_eq!(fault(&first, &later, &new), RosterError::DoesNotFollow { offered: 2, current: 0 });
    assert_eq!(fault(&second, &rival, &stranger), RosterError::NotSigned(1));
}

#[test]
fn a_muster_does_without_only_new_sites_that_have_never_written() {
    let operator = SecretKeys::from_seed(&[0; 32]);
    let first = Roster::stand_in(4, 1).0;
    let add = |id| {
        let keys = SecretKeys::stand_in(id, 1).public();
        Edit::Add(Member { keys, address: String::new(), region: String::new() })
    };
    let second = first.follow(&[first.propose(vec![add(4), add(5)]).sign(&operator)]).unwrap();
    let size = |present: [NodeId; 4], view: &View| {
        second.muster_size(&present.into_iter().collect(), view)
    };
    let mut view = View::empty(6);
    assert_eq!(size([0, 1, 2, 3], &view), 4);
    assert_eq!(size([0, 1, 4, 5], &view), 5);
    let written = Version { seq: second.first_round() + 1, digest: Digest::of(b"") };
    (4..6).for_each(|slot| view.set(slot, written));
    assert_eq!(size([0, 1, 2, 3], &view), 5);
}

#[test]
fn a_restarts_view_is_valid_under_its_own_roster_only_and_puts_none_in_force() {
    let operator = SecretKeys::from_seed(&[0; 32]);
    let next = |roster: &Roster, edit| roster.follow(&[roster.propose(vec![edit]).sign(&operator)]);
    let first = Roster::stand_in(5, 1).0;
    let second = next(&first, Edit::Restart { view: View::empty(1).hash(), weight: 4 }).unwrap();
    let third = next(&second, Edit::Retire(4)).unwrap();
    let mut certificate = Certificate::restart(&second).unwrap();
    assert!(certificate.is_valid(&second) && !certificate.is_made_under(&second));
    assert!(!certificate.is_valid(&first) && !certificate.is_valid(&third));
    certificate.ballot.weight += 1;
    assert!(!certificate.is_valid(&second));
}

#[test]
fn only_a_slot_whose_key_was_replaced_is_rekeyed() {
    let member = |id, generation, region: &str| Member {
        keys: SecretKeys::stand_in(id, generation).public(),
        address: format!("member-{id}:1"),
        region: region.into(),
    };
    let mut roster = Roster::stand_in(5, 1).0;
    let mut rekeyed_after = |edit| {
        let change = roster.propose(vec![edit]).sign(&SecretKeys::from_seed(&[0; 32]));
        roster = roster.follow(&[change]).unwrap();
        Vec::from_iter(roster.rekeyed().into_iter().map(|(slot, since)| (slot, number_at(since))))
    };
    assert_eq!(rekeyed_after(Edit::Add(member(5, 1, "east"))), []);
    assert_eq!(rekeyed_after(Edit::Replace(5, member(5, 1, "west"))), []);
    assert_eq!(rekeyed_after(Edit::Replace(1, member(1, 0, "west"))), []);
    assert_eq!(rekeyed_after(Edit::Replace(5, member(5, 4, "west"))), [(5, 4)]);
    assert_eq!(rekeyed_after(Edit::Replace(5, member(5, 4, "east"))), [(5, 4)]);
    assert_eq!(rekeyed_after(Edit::Replace(1, member(1, 6, "west"))), [(1, 6), (5, 4)]);
    assert_eq!(rekeyed_after(Edit::Replace(1, member(1, 7, "west"))), [(1, 7), (5, 4)]);
    assert_eq!(rekeyed_after(Edit::Retire(5)), [(1, 7)]);
}

#[test]
fn a_tenure_is_the_rosters_that_list_the_key_whatever_slots_light_sites_took() {
    let keys = |id, generation| SecretKeys::stand_in(id, generation).public();
    let member = |id, generation| Member {
        keys: keys(id, generation),
        address: format!("member-{id}:1"),
        region: String::new(),
    };
    let limits = Limits { value_bytes: 256, gap_ms: 200 };
    let light = |id| GuestEdit::Admit(vec![(&keys(id, 0)).into()], Some(limits));
    let mut rosters = vec![Roster::stand_in_with(7, 1, vec![light(7)]).0];
    for edit in [
        Edit::Version(FOLLOWERS_FROM_VERSION),
        Edit::Add(member(8, 0)),
        Edit::Guests(light(9)),
        Edit::Add(member(10, 0)),
        Edit::Add(member(11, 0)),
        Edit::Retire(8),
        Edit::Replace(10, member(10, 6)),
        Edit::Replace(0, Member { region: "moved".into(), ..member(0, 0) }),
        Edit::Guests(GuestEdit::Demote(11, limits)),
        Edit::Guests(GuestEdit::Locate(1, Location::default())),
        Edit::Guests(GuestEdit::Locate(9, Location::default())),
        Edit::Promote(9, member(9, 0)),
        Edit::Promote(1, member(1, 0)),
    ] {
        let last = &rosters[rosters.len() - 1];
        let change = last.propose(vec![edit]).sign(&SecretKeys::from_seed(&[0; 32]));
        rosters.push(last.follow(&[change]).unwrap());
    }
    let past = rosters[rosters.len() - 1].past();
    for (roster, size) in rosters.iter().zip(&past.sizes) {
        let listed = roster.voters().iter().map(|id| roster.keys(id).unwrap().signing);
        let tenured = past.tenures.iter().filter(|(_, it)| it.contains(&roster.number()));
        assert_eq!(BTreeSet::from_iter(listed), tenured.map(|(key, _)| *key).collect());
        assert_eq!(size.spare, roster.voters().len() - roster.quorum());
    }
}

#[test]
fn a_promoted_site_keeps_its_key_and_counts_as_new() {
    let member = |id, generation| Member {
        keys: SecretKeys::stand_in(id, generation).public(),
        address: format!("member-{id}:1"),
        region: String::new(),
    };
    let after = |roster: &Roster, edits| {
        roster.follow(&[roster.propose(edits).sign(&SecretKeys::from_seed(&[0; 32]))])
    };
    let demotion = |slot| Edit::Guests(GuestEdit::Locate(slot, Location::default()));
    let first = Roster::stand_in(7, 1).0;
    assert_eq!(after(&first, vec![demotion(6)]).unwrap_err(), RosterError::TooOldForFollowers);
    let version = Edit::Version(FOLLOWERS_FROM_VERSION);
    let four = after(&first, vec![version, demotion(4), demotion(5), demotion(6)]).unwrap();
    assert_eq!((four.voters().len(), four.followers(), four.faults()), (4, 3, 1));

    let promoting =
        |slot, generation| after(&four, vec![Edit::Promote(slot, member(slot, generation))]);
    assert_eq!(promoting(3, 0).unwrap_err(), RosterError::NoFollower(3));
    assert_eq!(promoting(6, 1).unwrap_err(), RosterError::OtherKey(6));
    let five = promoting(6, 0).unwrap();
    assert!(five.voters().contains(6) && !five.staying().contains(6) && five.guest(6).is_none());
    assert_eq!((five.votes_since(6), five.votes_since(0)), (Some(2), Some(0)));
    assert_eq!(five.rekeyed(), []);

    let all = Vec::from_iter((4..7).map(|slot| Edit::Promote(slot, member(slot, 0))));
    assert_eq!(
        after(&four, all.clone()).unwrap_err(),
        RosterError::TooFewStay { staying: 4, needed: 5 }
    );
    let alone = after(&four, (1..4).map(demotion).collect()).unwrap();
    assert_eq!(
        after(&alone, all[..1].into()).unwrap_err(),
        RosterError::TooFewStay { staying: 1, needed: 2 }
    );

    let gone = after(&four, vec![Edit::Guests(GuestEdit::Retire(vec![4, 5, 6]))]).unwrap();
    let back = after(&gone, vec![Edit::Version(FIRST_WIRE_VERSION)]);
    assert_eq!(back.unwrap_err(), RosterError::TooOldForFollowers);
}

#[test]
fn a_full_roster_changes_as_often_as_a_small_one() {
    let keys = |site: usize| {
        let key = Digest::plain(&site.to_le_bytes()).0;
        GuestKeys { signing: key, exchange: key }
    };
    let admit = GuestEdit::Admit((4..SLOTS_MAX).map(keys).collect(), Some(Limits::default()));
    let (first, operator) = (Roster::stand_in(4, 1).0, SecretKeys::from_seed(&[0; 32]));
    let mut previous = first.digest();
    let sign = |number| {
        let growth = || vec![Edit::Version(9), Edit::Guests(admit.clone())];
        let edits = if number == 1 { growth() } else { Vec::new() };
        let change = Change { number, previous, faults: 1, edits: edits.into() };
        previous = change.digest();
        change.sign(&operator)
    };
    let last = first.follow(&Vec::from_iter((1..=NUMBER_MAX).map(sign))).unwrap();
    assert_eq!((last.slots(), last.number()), (SLOTS_MAX, 16_383));
    let more = last.propose(Vec::new()).sign(&operator);
    assert_eq!(last.follow(&[more]).unwrap_err(), RosterError::TooManyChanges);
}

#[test]
fn f_comes_from_the_voters_that_a_change_leaves() {
    let operator = SecretKeys::from_seed(&[0; 32]);
    let after = |roster: &Roster, change: Change| roster.follow(&[change.sign(&operator)]).unwrap();
    let demotion = |slot| Edit::Guests(GuestEdit::Locate(slot, Location::default()));
    let edits = [vec![Edit::Version(9)], [4, 5, 5, 6].map(demotion).into()].concat();
    let first = Roster::stand_in(7, 1).0;
    let change = first.propose(edits);
    assert_eq!(change.faults, 1);

    // Release 0.5.0 signed this. It keeps its meaning, until the next change that has an edit.
    let lowered = after(&first, Change { faults: 0, ..change });
    assert_eq!((lowered.voters().len(), lowered.faults()), (4, 0));
    assert_eq!(lowered.propose(Vec::new()).faults, 0);
    assert_eq!(lowered.propose(vec![demotion(6)]).faults, 1);
}

#[test]
fn an_f_that_the_first_roster_set_low_stays_while_the_voters_allow_more() {
    let operator = SecretKeys::from_seed(&[0; 32]);
    let member = |id: u8| Member {
        keys: SecretKeys::from_seed(&[id + 1; 32]).public(),
        address: format!("member-{id}:1"),
        region: String::new(),
    };
    let members = (0..8).map(member).collect();
    let listing = Listing { cluster: [0; 16], number: 0, faults: 1, members, guests: Vec::new() };
    let mut roster = Roster::new(listing, Some(operator.public().signing)).unwrap();
    let mut faults_after = |edit| {
        roster = roster.follow(&[roster.propose(vec![edit]).sign(&operator)]).unwrap();
        roster.faults()
    };
    let edits = [Edit::Retire(7), Edit::Retire(6), Edit::Add(member(8))];
    assert_eq!(edits.map(&mut faults_after), [1, 1, 2]);
}
