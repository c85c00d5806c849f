//! R18: polls that stand in for a certificate, and those that must not. The searches try the rest.

use std::sync::Arc;

use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::Ballot;
use stillframe_kernel::{DATE_HOLDS_FOR, Freshness, LastVote, NodeId, Release, Snapshot, Time};

use crate::member::Member;
use crate::refusals::liars_seal;
use crate::world::{self, LIAR, OWNER};

/// What one scan gets at the time `now`, from polls that have each had these answers.
pub fn confirmed_by(
    scanner: &Member,
    polls: &[&[(NodeId, LastVote)]],
    now: Time,
) -> Option<Arc<Snapshot>> {
    let mut scans = Freshness::new(scanner.kernel.witness().clone());
    scans.handle_scan(1);
    for answers in polls {
        let nonce = scans.begin_poll(world::NOW, &mut world::rng());
        for &(slot, voted) in *answers {
            let voter = world::start(scanner.number(), slot, Vec::new(), 0);
            let tag = voter.witness().forge_tag(scanner.slot, nonce, voted);
            assert_eq!(scans.take_tags(nonce, voted, &[slot], &[tag]), [slot]);
        }
    }
    scans.handle_scan(2);
    let Release::Confirmed { view, scans, .. } = scans.release_confirmed(now)? else {
        panic!("a view with no certificate could acknowledge an update");
    };
    assert_eq!(scans, [1], "a poll serves no later scan");
    Some(view)
}

fn after_voting() -> (Member, Ballot) {
    let mut member = Member::voting(OWNER, 4);
    member.kernel.join(liars_seal(5, 14));
    let ballot = member.kernel.vote().unwrap();
    (member, ballot)
}

#[test]
fn a_quorum_must_name_the_ballot_in_one_poll_and_in_time() {
    let (member, ballot) = after_voting();
    let all = [1, 2, LIAR].map(|slot| (slot, ballot.into()));
    let view = confirmed_by(&member, &[&all], DATE_HOLDS_FOR).unwrap();
    assert_eq!((view.view.hash(), view.round()), (ballot.view, 5));
    assert_eq!(view.values, *world::contents(&view.view).values());

    assert_eq!(confirmed_by(&member, &[&all], DATE_HOLDS_FOR + Time::from_millis(1)), None);
    assert_eq!(confirmed_by(&member, &[&all[..2], &all[1..]], world::NOW), None);
    assert_eq!(confirmed_by(&member, &[&[all[0], all[2], all[2]]], world::NOW), None);
    assert_eq!(confirmed_by(&Member::voting(OWNER, 4), &[&all], world::NOW), None);
}

#[test]
fn a_confirmed_view_proves_nothing_and_opens_no_round() {
    let (mut member, ballot) = after_voting();
    let all = [1, 2, LIAR].map(|slot| (slot, ballot.into()));
    let view = confirmed_by(&member, &[&all], world::NOW).unwrap();
    assert!(view.is_confirmed_only() && !member.kernel.snapshot().is_confirmed_only());
    assert!(member.kernel.check_certificate(world::NOW, &view.certificate).is_none());
    assert_eq!(member.kernel.round(), ballot.round);
}

#[test]
fn a_hub_cannot_change_the_view_that_an_answer_names() {
    let (member, ballot) = after_voting();
    let mut scans = Freshness::new(member.kernel.witness().clone());
    let nonce = scans.begin_poll(world::NOW, &mut world::rng());
    for view in [None, Some(Digest::of(b"another"))] {
        let said = LastVote { view, ..ballot.into() };
        let tag = world::liar(0).witness().forge_tag(OWNER, nonce, said);
        assert!(scans.take_tags(nonce, ballot, &[LIAR], &[tag]).is_empty());
        assert_eq!(scans.take_tags(nonce, said, &[LIAR], &[tag]), [LIAR]);
    }
}
