//! What buggy code around a kernel can try.

use std::sync::Arc;

use stillframe_kernel::NodeId;
use stillframe_kernel::crypto::Statement;
use stillframe_kernel::lattice::{Certificate, Height, Seal, Warrant};
use stillframe_kernel::{
    Answer, Effect, Entrance, Freshness, Kernel, NoVouch, Quorate, Sealed, Standing, Subject,
};

use crate::member::{Disk, Member};
use crate::refusals::{ballot_for, entrance, liars_seal, view_of};
use crate::world::{self, LIAR, OWNER, entry};

fn entered() -> Member {
    let mut member = Member::voting(OWNER, 4);
    member.enter(&entrance());
    member.flush();
    member
}

/// Of roster 1, but with round 5 and a seq of roster 0.
fn foreign_seal() -> Sealed {
    let (roster, filled) = (world::roster(1), world::filled(&[entry(LIAR, 14, 1)]));
    let cut = world::cut(5, &filled, false);
    let vouchers = world::sum(roster, Statement::Vouch(&cut).topic(roster), &[0, 1, LIAR]);
    let quorate = Quorate::check(roster, &Seal { warrant: Warrant::Cut(cut), vouchers }).unwrap();
    assert!(quorate.fill(world::roster(0), filled.clone()).is_none());
    quorate.fill(roster, filled).unwrap()
}

#[test]
fn a_seal_counts_only_under_the_roster_that_checked_it() {
    assert!(!Member::voting(OWNER, 4).kernel.join(foreign_seal()));
    assert_eq!(Member::voting(OWNER, 7).kernel.renew(&foreign_seal()), Err(NoVouch::Never));
    assert!(Member::voting(OWNER, 4).kernel.join(liars_seal(5, 14)));
}

#[test]
fn a_signature_counts_only_under_the_roster_that_checked_it() {
    let held = world::held(&entry(OWNER, 14, 1));
    assert!(held.is_signed(world::roster(0)) && !held.is_signed(world::roster(1)));
}

#[test]
fn a_certificate_counts_only_under_the_roster_that_checked_it() {
    let view = view_of(&[]);
    let ballot = ballot_for(world::roster(1).first_round() + 1, &view, None);
    let certified =
        entered().kernel.check_certificate(world::NOW, &world::certificate(ballot, OWNER)).unwrap();
    assert!(!Member::voting(1, 4).kernel.adopt(world::NOW, &certified, &world::contents(&view)));
}

#[test]
fn a_member_stores_its_own_shard_of_values_that_another_has_coded() {
    let (mut member, filled) = (Member::voting(1, 4), world::filled(&[entry(LIAR, 14, 1)]));
    let cut = world::cut(5, &filled, true);
    member.kernel.vouch(&cut, &filled).unwrap();
    assert_eq!(member.kernel.shard(&cut.coding().unwrap()).unwrap().index, 1);
}

#[test]
fn an_answer_counts_only_as_its_voter_gave_it() {
    let answer_of = |slot| {
        Member::voting(slot, 4).kernel.answer(OWNER, Member::born(0, OWNER).nonce()).unwrap()
    };
    let is_counted = |number, answer: &dyn Fn(NodeId) -> Answer| {
        let mut kernel = world::start(number, OWNER, Vec::new(), 0);
        (1..4).for_each(|slot| kernel.handle_answer(slot, answer(slot)));
        kernel.horizon_from().is_some() || kernel.floor().is_some()
    };
    assert!(is_counted(0, &answer_of));
    assert!(!is_counted(1, &answer_of));
    assert!(!is_counted(0, &|_| answer_of(1)));
    assert!(!is_counted(0, &|slot| Answer { voted: Height::default(), ..answer_of(slot) }));
}

/// H11.
#[test]
fn the_answer_of_one_that_holds_a_bid_counts_only_at_another() {
    let is_counted = |holds_bid: bool, hides_it: bool| {
        let mut kernel = world::start(0, OWNER, Vec::new(), 0);
        holds_bid.then(|| kernel.grow_wary());
        for slot in 1..4 {
            let mut voter = Member::voting(slot, 4).kernel;
            (slot == 1).then(|| voter.grow_wary());
            let answer = voter.answer(OWNER, Member::born(0, OWNER).nonce()).unwrap();
            kernel.handle_answer(slot, Answer { is_wary: answer.is_wary && !hides_it, ..answer });
        }
        kernel.horizon_from().is_some() || kernel.floor().is_some()
    };
    assert!(is_counted(true, false));
    assert!(!is_counted(false, false) && !is_counted(false, true));
}

#[test]
fn no_two_polls_have_one_nonce() {
    let member = Member::voting(OWNER, 4);
    let next_life = member.restart_on(member.disk.clone());
    let poll = |member: &Member| {
        Freshness::new(member.kernel.witness().clone()).begin_poll(world::NOW, &mut world::rng())
    };
    let nonces = std::collections::BTreeSet::from([poll(&member), poll(&member), poll(&next_life)]);
    assert_eq!(nonces.len(), 3);
}

#[test]
fn closing_is_for_one_roster_and_is_stored_by_the_kernel_itself() {
    let mut member = Member::voting(OWNER, 4);
    member.kernel.close(world::roster(1).digest());
    member.kernel.close(world::roster(0).digest());
    member.flush();
    let mut member = member.restart_on(member.disk.clone());
    member.muster();
    assert_eq!(member.stated(), None);
    assert_eq!(member.kernel.vote().unwrap().successor, Some(world::roster(1).digest()));
}

#[test]
fn the_records_of_one_roster_are_no_sound_disk_under_another() {
    let member = Member::voting(OWNER, 4);
    for records in [member.disk.1.clone(), vec![Kernel::first_record()]] {
        assert_eq!(
            member.restart_on(Disk(0, records.clone())).kernel.standing(),
            Standing::CatchingUp
        );
        assert_eq!(member.restart_on(Disk(1, records)).kernel.standing(), Standing::Blank);
    }
}

fn succeed(member: &mut Member, entrance: &Entrance) -> Kernel {
    member.kernel.succeed(Arc::clone(world::roster(1)), entrance, member.nonce())
}

#[test]
#[should_panic = "not shown to be in force"]
fn a_roster_is_not_entered_without_proof() {
    let genesis = Entrance::Certificate(Certificate::genesis(world::roster(1)));
    succeed(&mut Member::voting(OWNER, 4), &genesis);
}

#[test]
#[should_panic = "not shown to be in force"]
fn nor_on_a_ballot_that_names_it_and_has_no_quorum() {
    let (roster, round) = (world::roster(1), world::roster(1).first_round() + 1);
    let ballot = ballot_for(round, &view_of(&[]), None).under(roster);
    let votes = world::sum(roster, Subject::Ballot(ballot).topic(roster), &[1, LIAR]);
    succeed(&mut Member::voting(OWNER, 4), &Entrance::Certificate(Certificate { ballot, votes }));
}

#[test]
#[should_panic = "one kernel under each roster"]
fn a_roster_is_not_entered_twice() {
    let mut member = Member::voting(OWNER, 4);
    succeed(&mut member, &entrance());
    succeed(&mut member, &entrance());
}

#[test]
fn a_kernel_that_has_a_successor_neither_writes_nor_releases_a_share() {
    let mut member = Member::voting(OWNER, 4);
    member.kernel.vote().unwrap();
    succeed(&mut member, &entrance());
    let write = member.kernel.save_state();
    member.kernel.handle_synced(write);
    let mut effects = std::iter::from_fn(|| member.kernel.poll_effect());
    assert!(!effects.any(|it| matches!(it, Effect::Write(_) | Effect::Share(_))));
    assert_eq!(member.stated(), None);
}

/// A hand-over can be shown again to a member that has voted in the new roster, and lost its disk.
#[test]
fn a_process_that_has_not_seen_its_roster_answer_does_not_vote_on_a_hand_over() {
    let mut member = entered().restart_on(Disk::default());
    assert!(entered().kernel.may_vote() && !succeed(&mut member, &entrance()).may_vote());
}

/// R17: the first view rests on a forgotten vote, and the second passes it over.
#[test]
fn a_view_that_is_passed_over_harms_neither_the_disk_nor_the_owner() {
    let mut member = Member::voting(OWNER, 4);
    member.kernel.handle_update(1, vec![1].into());
    let own = *member.kernel.sign_update(world::NOW).unwrap().entry();
    let other = entry(LIAR, own.seq, 1);
    for (round, entries) in [(5, &[own][..]), (9, &[other]), (10, &[own, other])] {
        let view = view_of(entries);
        member.adopt(ballot_for(round, &view, None), &view);
        member.kernel.save_state();
        member.flush();
        let next = member.restart_on(member.disk.clone());
        assert!(next.kernel.is_sound() && next.kernel.snapshot().view == view);
    }
}

#[test]
fn a_member_that_holds_a_bid_vouches_for_no_unsigned_entry() {
    let (mut member, signed) = (Member::voting(1, 4), world::filled(&[entry(OWNER, 14, 1)]));
    let (cut, guess) = (world::cut(5, &signed, false), world::unsigned(&signed));
    assert_eq!(member.kernel.vouch(&cut, &guess), Ok(()));
    member.kernel.grow_wary();
    assert_eq!(member.kernel.vouch(&cut, &guess), Err(NoVouch::Never));
    assert_eq!(member.kernel.vouch(&cut, &signed), Ok(()));
}

#[test]
fn held_updates_are_not_signed() {
    let mut kernel = Member::voting(OWNER, 4).kernel;
    kernel.handle_update(1, vec![1].into());
    for are_held in [true, false] {
        kernel.hold_updates(are_held);
        assert_eq!(kernel.sign_update(world::NOW).is_none(), are_held);
    }
}

/// Release 0.2.0 made such certificates, and `stillframe verify` must go on passing them.
#[test]
#[should_panic(expected = "H9: it is valid under a rival")]
fn known_issue_an_unnamed_certificate_is_valid_under_a_rival() {
    let [real, rival, _] = world::rivals();
    let view = crate::refusals::view_of(&[]);
    let ballot = stillframe_kernel::lattice::Ballot::new(
        real.first_round() + 1,
        view.hash(),
        view.weight(),
        None,
    );
    let certificate = crate::hosts::certificate(&real, ballot, &[0, 1, 2]);
    assert!(certificate.is_valid(&real));
    assert!(!certificate.is_valid(&rival), "H9: it is valid under a rival");
}
