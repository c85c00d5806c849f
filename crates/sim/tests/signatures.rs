//! Where and when a voter checks entries' signatures.

use stillframe_core::crypto::{SecretKeys, Work};
use stillframe_core::handover::Site;
use stillframe_core::lattice::{Published, seq_of};
use stillframe_core::message::Pushed;
use stillframe_core::{Machine, Message, Node, NodeId, Time};
use stillframe_sim::guests::Crowd;
use stillframe_sim::{Setup, World};

const FOLLOWERS: NodeId = 8;

/// Voter 0 of four, and an entry of each follower.
fn voter_and_entries(followers: NodeId) -> (Site, Vec<Pushed>) {
    let mut world = World::new(Setup::new(4));
    world.admit_guests(Crowd { followers, ..Crowd::default() });
    let (roster, keys) = (world.roster.clone(), |id| SecretKeys::stand_in(id, 0));
    let pushed = |slot| {
        let seq = seq_of(roster.first_round() + 1);
        let Published { signature, value, .. } =
            Published::sign(&roster, &keys(slot), slot, seq, "value".into());
        Pushed { slot, seq, signature, base: 0, bytes: value }
    };
    let entries = roster.owners().iter().filter(|id| roster.is_follower(*id)).map(pushed).collect();
    let (tuning, records) = (world.setup.tuning, vec![Node::first_record()]);
    (Site::new(roster, 0, keys(0), tuning, records, [1; 32], Time::ZERO), entries)
}

/// The signatures that it checks while it unpacks the bundle, and while it takes it in. `None` if it will not read it.
fn checks(site: &mut Site, from: NodeId, entries: &[Pushed]) -> Option<[u64; 2]> {
    let (message, mut unpacked) = (Message::Bundle(entries.to_vec()), None);
    let plan = site.plan_unpacking(Time::ZERO, from, &message)?;
    let ahead = Work::of(|| unpacked = Some(plan.run()));
    let message = message.under(site.roster().number());
    let locked = Work::of(|| site.handle_unpacked(Time::ZERO, from, message, unpacked.unwrap()));
    Some([ahead.signatures, locked.signatures])
}

#[test]
fn a_followers_signature_is_checked_once_and_outside_the_lock() {
    let (mut site, entries) = voter_and_entries(FOLLOWERS);
    assert_eq!(checks(&mut site, 1, &entries), Some([FOLLOWERS.into(), 0]));
    assert_eq!(checks(&mut site, 2, &entries), Some([0, 0]));
}

#[test]
fn a_forgery_that_is_found_outside_the_lock_bans_its_sender_and_spoils_no_other_entry() {
    let (mut site, entries) = voter_and_entries(FOLLOWERS);
    let mut forged = entries.clone();
    forged[3].bytes = "forged".into();
    assert!(matches!(checks(&mut site, 1, &forged), Some([_, 0])));
    assert_eq!(checks(&mut site, 1, &entries), None);
    assert_eq!(checks(&mut site, 2, &entries), Some([1, 0]));
}

#[test]
fn what_was_checked_under_another_roster_is_checked_again() {
    let (mut old, _) = voter_and_entries(FOLLOWERS + 1);
    let (mut new, entries) = voter_and_entries(FOLLOWERS);
    let message = Message::Bundle(entries.clone());
    let unpacked = old.plan_unpacking(Time::ZERO, 1, &message).unwrap().run();
    let message = message.under(new.roster().number());
    let locked = Work::of(|| new.handle_unpacked(Time::ZERO, 1, message, unpacked));
    assert_eq!(locked.signatures, u64::from(FOLLOWERS));
    assert_eq!(checks(&mut new, 1, &entries), Some([0, 0]));
}
