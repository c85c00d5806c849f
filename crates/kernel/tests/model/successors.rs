//! H1 and H9: what makes a member close for one of several rival rosters, or enter it.

use std::sync::Arc;

use stillframe_kernel::crypto::{Rank, Statement};
use stillframe_kernel::lattice::{Certificate, View};
use stillframe_kernel::{
    Bid, Decision, Entrance, Kernel, Listed, NodeId, NotTaken, Roster, RosterProof,
};

use crate::member::Member;
use crate::refusals::ballot_for;
use crate::world::{self, LIAR, OWNER};

fn hand_over_to(roster: &Roster) -> Certificate {
    world::certificate(ballot_for(5, &View::empty(4), Some(roster.digest())), OWNER)
}

/// A certificate as from before disk format 4, which is valid under every one of the rivals.
fn unnamed(roster: &Roster) -> Certificate {
    let ballot = ballot_for(roster.first_round() + 1, &View::empty(4), None);
    let votes = world::sum(roster, Statement::Vote(&ballot).topic(roster), &[1, 2, LIAR]);
    Certificate { ballot, votes }
}

#[test]
fn a_member_closes_on_a_quorums_commitments_and_for_no_rival_after_that() {
    let [one, other, _] = world::rivals();
    let (mut kernel, roster) = (Member::voting(OWNER, 4).kernel, world::roster(0));
    let mut decide = |next: &Roster, signers: &[NodeId]| {
        let topic = Statement::Commit(Rank { level: 1, successor: next.digest() }).topic(roster);
        let decision = Decision { level: 1, commitments: world::sum(roster, topic, signers) };
        kernel.close_on_decision(next.changes()[0].clone(), decision)
    };
    assert_eq!(decide(&other, &[2, LIAR]), Err(NotTaken::Invalid));
    assert_eq!(decide(&one, &[1, 2, LIAR]), Ok(()));
    assert_eq!(decide(&other, &[1, 2, LIAR]), Err(NotTaken::Needless));
    assert_eq!(kernel.closed_for(), Some(one.digest()));
}

#[test]
fn a_member_closes_on_a_hand_over_only_for_the_roster_that_it_leads_to() {
    let [one, other, _] = world::rivals();
    let mut kernel = Member::voting(OWNER, 4).kernel;
    for (next, closed_for) in [(&other, None), (&one, Some(one.digest()))] {
        kernel.close_on_hand_over(&next.changes()[0], &hand_over_to(&one));
        assert_eq!(kernel.closed_for(), closed_for);
    }
}

#[test]
fn a_member_closes_on_the_signed_word_of_more_than_f() {
    let [next, ..] = world::rivals();
    let mut kernel = Member::voting(OWNER, 4).kernel;
    kernel.take_bid(Bid::first(next.changes()[0].clone())).unwrap();
    for (from, signer, is_closed) in
        [(LIAR, LIAR, false), (LIAR, LIAR, false), (1, LIAR, false), (1, 1, true)]
    {
        let mut teller = Member::voting(signer, 4).kernel;
        assert_eq!(teller.word_of_closing(), None);
        teller.close(next.digest());
        let (successor, word) = teller.word_of_closing().unwrap();
        assert_eq!(kernel.hear_closed(from, successor, &word).is_ok(), from == signer);
        assert_eq!(kernel.closed_for().is_some(), is_closed);
    }
}

/// `from` says that it has entered `roster`, with the signature of `signer`.
fn tell(kernel: &mut Kernel, from: NodeId, signer: NodeId, roster: &Roster) {
    let word = world::keys(signer, 0).sign(Statement::Entered(roster.digest()).topic(roster));
    kernel.hear_entered(from, roster, &word);
}

/// One roster is in force, and the liar speaks for a rival. This tries every sequence of four events.
#[test]
fn an_unnamed_certificate_leads_to_no_rival_whatever_the_liar_says() {
    let [chosen, rival, _] = &world::rivals();
    let (certificate, hand_over) = (unnamed(chosen), hand_over_to(chosen));
    assert!(certificate.is_made_under(rival));
    let key = |slot, number| world::keys(slot, number).public().signing;
    let (liar, stranger, correct) = (key(LIAR, 0), key(world::REPLACED, 1), key(2, 0));
    let events: [&dyn Fn(&mut Kernel); 9] = [
        &|it| tell(it, 1, 1, chosen),
        &|it| it.hear_visitor(correct, chosen),
        &|it| it.hear_of_hand_over(chosen, &hand_over),
        &|it| it.close_on_hand_over(&chosen.changes()[0], &hand_over),
        &|it| tell(it, LIAR, LIAR, rival),
        &|it| tell(it, 1, LIAR, rival),
        &|it| it.hear_visitor(liar, rival),
        &|it| it.hear_visitor(stranger, rival),
        &|it| it.hear_of_hand_over(rival, &hand_over),
    ];
    let member = Member::voting(OWNER, 4);
    for sequence in 0..events.len().pow(4) {
        let picks = [0, 1, 2, 3].map(|at| sequence / events.len().pow(at) % events.len());
        let mut kernel = member.kernel.fork();
        picks.iter().for_each(|pick| events[*pick](&mut kernel));
        assert!(
            !kernel.is_borne_out(rival, &certificate),
            "H9: a rival is entered after {picks:?}"
        );
        let has = |event| picks.contains(&event);
        assert_eq!(kernel.is_borne_out(chosen, &certificate), has(0) && has(1) || has(2) || has(3));
    }
}

#[test]
fn a_folders_unnamed_proof_counts_for_its_own_roster_unless_the_file_lists_a_rival() {
    let [proven, rival, _] = world::rivals();
    let is_borne_out = |file: &Arc<Roster>, later: &Roster| {
        let proof =
            RosterProof { changes: proven.changes().to_vec(), certificate: unnamed(&proven) };
        let folder = Listed { proof: Some(proof), ..file.clone().into() };
        world::open(&folder, OWNER, vec![Kernel::first_record()])
            .is_borne_out(later, &unnamed(later))
    };
    assert!(is_borne_out(world::roster(0), &proven) && is_borne_out(&proven, &proven));
    assert!(!is_borne_out(&rival, &proven) && !is_borne_out(world::roster(0), &rival));
}

#[test]
#[should_panic = "not shown to be in force"]
fn a_roster_is_not_entered_on_an_unnamed_certificate_alone() {
    let ([next, ..], mut member) = (world::rivals(), Member::voting(OWNER, 4));
    member.kernel.succeed(next.clone(), &Entrance::Certificate(unnamed(&next)), member.nonce());
}
