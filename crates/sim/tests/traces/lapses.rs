//! Seals count for three rounds, and votes for ever (R6, R7, R9, R12).

use stillframe_core::NodeId;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Cut, Seal};
use stillframe_core::message::Subject;
use stillframe_sim::ms;
use stillframe_sim::process::Pid;

use crate::script::{Script, cluster, has_signed, is, votes_of, vouches_of};

/// B has had an entry sealed, and has ended `rounds` rounds without showing the seal.
fn aged(rounds: u64) -> (Script, [Pid; 4], Seal) {
    let (mut script, cast @ [b, x, y, z]) = cluster();
    script.take_over(b);
    let entry = script.entry(b, script.seq(), "hidden");
    let seal = script.seal(b, &[x, y], &[entry]);
    (0..rounds).for_each(|_| script.end_round(b, &[x, y, z], &[]));
    script.forget();
    (script, cast, seal)
}

fn renewal(seal: &Seal) -> Cut {
    seal.warrant.cut().unwrap().renewal()
}

#[test]
fn a_seal_is_voted_for_in_three_rounds_renewed_in_the_fourth_and_then_dead() {
    for age in 0..=4 {
        let (mut script, [b, x, y, z], seal) = aged(age);
        let current = script.seal(b, &[y, z], &[]);
        [&seal, &current].into_iter().for_each(|it| script.show(b, &[x], it));
        script.wait(ms(2000));
        let weight = votes_of(&script, x).last().unwrap().weight;
        let renews = vouches_of(&script, x).any(|cut| cut.renewed);
        assert_eq!((weight > 0, renews), (age < 3, age == 3), "at the age of {age}");
        script.finish(&[x, y, z]);
    }
}

#[test]
fn a_seal_of_a_round_that_has_not_begun_waits_for_it() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let (round, empty) = (script.round() + 1, script.seal(b, &[y, z], &[]));
    let certificate = script.lock(b, &[y, z], std::slice::from_ref(&empty));
    script.announce(b, &[y, z], &certificate);
    let entry = script.entry(b, script.seq(), "early");
    let early = [script.seal(b, &[y, z], &[entry])];

    [&early[0], &empty].into_iter().for_each(|it| script.show(b, &[x], it));
    script.wait(ms(2000));
    let votes = Vec::from_iter(votes_of(&script, x).map(|it| (it.round, it.weight)));
    assert!(!votes.is_empty() && votes.iter().all(|vote| *vote == (round, 0)));
    script.announce(b, &[x], &certificate);
    script.sum(&[x], Subject::Ballot(script.ballot(&early).0));
}

/// X has voted for the seal in its last round, which was then certified without it. B could still get
/// a certificate for X's ballot from a voter that is late.
fn bound() -> (Script, [Pid; 4], Seal) {
    let (mut script, cast @ [b, x, y, z], seal) = aged(2);
    script.lock(b, &[x], std::slice::from_ref(&seal));
    script.end_round(b, &[y, z], &[x]);
    script.forget();
    (script, cast, seal)
}

/// Shown a seal of the current round, Z votes for it, and `pid` does not.
fn assert_is_bound(script: &mut Script, [b, _, y, z]: [Pid; 4], pid: Pid) {
    let current = script.seal(b, &[y, z], &[]);
    script.show(b, &[pid], &current);
    script.lock(b, &[z], &[current]);
    script.wait(ms(2000));
    assert_eq!(votes_of(script, pid).count(), 0);
}

/// B is silent, so every round needs all three.
fn assert_renewal_frees_all(mut script: Script, [b, x, y, z]: [Pid; 4], seal: &Seal) {
    script.hoard();
    script.finish(&[x, y, z]);
    assert!(has_signed(&script, &[x, y, z], Subject::Cut(renewal(seal))));
    assert!(script.snapshot().view.seq(b as NodeId) > 0);
}

#[test]
fn a_voter_is_bound_by_a_lapsed_seal_until_that_is_renewed() {
    let (mut script, cast @ [_, x, ..], seal) = bound();
    assert_is_bound(&mut script, cast, x);
    assert_renewal_frees_all(script, cast, &seal);
}

#[test]
fn a_voter_is_still_bound_after_a_restart() {
    let (mut script, cast @ [b, x, ..], seal) = bound();
    script.restart(x);
    script.announce(b, &[x], &script.snapshot().certificate);
    script.until("X votes from its disk", |world| is(world, x, Standing::Mustered));
    assert_is_bound(&mut script, cast, x);
    assert_renewal_frees_all(script, cast, &seal);
}

#[test]
fn a_certificate_that_is_above_its_vote_frees_a_voter_with_no_renewal() {
    let (mut script, cast @ [b, x, y, z], _) = bound();
    assert_is_bound(&mut script, cast, x);
    script.end_round(b, &[y, z], &[x]);
    script.end_round(b, &[x, y], &[z]);
    script.finish(&[x, y, z]);
    assert_eq!(script.snapshot().view.seq(b as NodeId), 0);
}

/// Y has never seen the seal, but for all that it knows it has voted as X did.
#[test]
fn a_muster_waits_for_the_seals_in_other_locks_and_is_bound_by_them() {
    let (mut script, cast @ [b, x, y, z], seal) = bound();
    let current = script.seal(b, &[y, z], &[]);
    script.restart(y);
    script.announce(b, &[y], &script.snapshot().certificate);
    script.wait(ms(3000));
    assert!(is(&script, y, Standing::CatchingUp));
    assert_eq!(script.status(y).unwrap().round, script.round());

    script.show(b, &[y], &seal);
    script.until("Y musters", |world| is(world, y, Standing::Mustered));
    script.show(b, &[y], &current);
    script.lock(b, &[z], &[current]);
    script.wait(ms(2000));
    assert_eq!(votes_of(&script, x).chain(votes_of(&script, y)).count(), 0);
    assert_renewal_frees_all(script, cast, &seal);
}

/// The owner vouched for the first cut, so no one need have its signature.
#[test]
fn a_renewed_seal_needs_no_signature_of_an_owner_that_has_left() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let mut entry = script.entry(b, script.seq(), "unsigned");
    entry.signature = [0; 64];
    let seal = script.seal(b, &[x, y], &[entry]);
    (0..3).for_each(|_| script.end_round(b, &[x, y, z], &[]));
    script.show(b, &[x, y, z], &seal);
    script.sum(&[x, y, z], Subject::Cut(renewal(&seal)));
    let renewed = script.forged_seal(&[x, y, z], renewal(&seal));
    script.show(b, &[z], &renewed);
    script.sum(&[z], Subject::Ballot(script.ballot(&[seal]).0));
}
