//! A dead process's last entry, which a liar holds up while the next process takes over (R25).

use stillframe_core::NodeId;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Published, Seal, Warrant, take_of};
use stillframe_core::message::Subject;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::script::{
    Script, carries_entry_of, cluster, cluster_of_writers, entries_of, in_order, is, sent_by,
    votes_of, vouches_of,
};

/// X has signed a value that only B has, and has restarted.
fn after_a_late_value() -> (Script, [Pid; 4], Published) {
    after_a_late_entry(cluster_of_writers())
}

/// The same with claims, of which the slot has earlier ones.
fn after_late_claims() -> (Script, [Pid; 4], Published) {
    let (mut script, all) = cluster();
    script.clients.claimers.extend(all);
    script.take_slots(&all).unwrap();
    script.wait(ms(200));
    after_a_late_entry(in_order(script))
}

fn after_a_late_entry(
    (mut script, cast @ [_, x, ..]): (Script, [Pid; 4]),
) -> (Script, [Pid; 4], Published) {
    // Its seq must still be in the window once the restart and the sweep have used up their rounds.
    script.urge(x, 60);
    script.forget();
    script.block(Verdict::Drop, move |_, _, message| carries_entry_of(message, x));
    let update = script.update(x);
    script.until("X signs", |world| !entries_of(world, x).is_empty());
    let late = entries_of(&script, x).remove(0);
    script.cancel(update);
    script.restart(x);
    script.until("X votes again", |world| is(world, x, Standing::Voting));
    script.wait(ms(200));
    script.unblock();
    script.forget();
    (script, cast, late)
}

fn is_shown(script: &mut Script, scanner: Pid, late: &Published) -> bool {
    let scan = script.scan(scanner);
    script.answer(scan).view.version(late.slot).seq == late.seq
}

/// B ends a frozen round with whatever X has signed. If the seal needs it, Y and Z first renew that for B alone.
fn carry_round(script: &mut Script, [b, x, y, z]: [Pid; 4], seal: &mut Option<Seal>) {
    script.wait(ms(300));
    let renewal = seal.as_ref().map(|it| it.warrant.cut().unwrap().renewal());
    if let Some((seal, cut)) =
        seal.as_mut().zip(renewal.filter(|it| it.round == script.round() + 1))
    {
        script.show(b, &[y, z], seal);
        *seal =
            Seal { warrant: Warrant::Cut(cut), vouchers: script.sum(&[y, z], Subject::Cut(cut)) };
    }
    let certified = script.snapshot().view.seq(x as NodeId);
    let signed = Vec::from_iter(entries_of(script, x).pop().filter(|it| it.seq > certified));
    let current = script.seal(b, &[x, y, z], &signed);
    let certificate = script.lock(b, &[x, y, z], &[current]);
    script.announce(b, &[x, y, z], &certificate);
    script.wait(ms(100));
}

#[test]
fn no_voter_vouches_for_a_value_from_before_a_sweep() {
    let (mut script, [b, x, y, z], late) = after_a_late_value();
    let sweep = script.sweep(x);
    script.answer(sweep);
    script.wait(ms(200));
    script.take_over(b);
    let cut = script.cut_of(std::slice::from_ref(&late));
    script.propose(b, &[x, y, z], cut);
    script.wait(ms(2000));
    assert!([x, y, z].iter().all(|pid| vouches_of(&script, *pid).all(|it| *it != cut)));
    script.unblock();
    assert!(!is_shown(&mut script, y, &late));
    script.finish(&[x, y, z]);
}

#[test]
fn a_sweep_waits_while_a_liar_keeps_a_late_values_seal_alive() {
    let (mut script, cast @ [b, x, y, z], late) = after_a_late_value();
    script.take_over(b);
    let mut seal = Some(script.seal(b, &[y, z], std::slice::from_ref(&late)));
    let sweep = script.sweep(x);
    for _ in 0..11 {
        carry_round(&mut script, cast, &mut seal);
        assert!(script.clients.answer(sweep).is_none(), "it ends in round {}", script.round());
    }
    assert_eq!(entries_of(&script, x).len(), 2, "X has signed its take and its barrier");

    script.show(b, &[y, z], &seal.unwrap());
    script.wait(ms(100));
    script.unblock();
    script.answer(sweep);
    assert!(is_shown(&mut script, x, &late));
    script.finish(&[x, y, z]);
}

/// An objection to one nonce stands for good.
#[test]
fn a_sweep_that_is_given_up_holds_no_scan_and_the_next_ends_once_the_seal_is_dead() {
    let (mut script, cast @ [b, x, y, z], late) = after_a_late_value();
    script.take_over(b);
    let mut seal = Some(script.seal(b, &[y, z], std::slice::from_ref(&late)));
    let sweep = script.sweep(x);
    (0..7).for_each(|_| carry_round(&mut script, cast, &mut seal));
    let scan = script.scan(x);
    script.wait(ms(1000));
    assert!([sweep, scan].iter().all(|it| script.clients.answer(*it).is_none()));
    script.cancel(sweep);
    script.answer(scan);

    (0..3).for_each(|_| carry_round(&mut script, cast, &mut None));
    script.unblock();
    let sweep = script.sweep(x);
    script.answer(sweep);
    script.show(b, &[x, y, z], &seal.unwrap());
    script.wait(ms(1000));
    assert!(!is_shown(&mut script, y, &late));
    script.finish(&[x, y, z]);
}

/// Y and Z have renewed the seal, and forget that.
#[test]
fn a_voter_that_may_have_forgotten_a_renewal_objects() {
    let (mut script, cast @ [b, x, y, z], late) = after_a_late_value();
    script.take_over(b);
    let mut seal = Some(script.seal(b, &[y, z], std::slice::from_ref(&late)));
    let sweep = script.sweep(x);
    (0..7).for_each(|_| carry_round(&mut script, cast, &mut seal));
    [y, z].into_iter().for_each(|pid| script.restart(pid));
    script.announce(b, &[y, z], &script.snapshot().certificate);
    script.until("they vote again", |world| {
        [y, z].iter().all(|pid| is(world, *pid, Standing::Mustered))
    });
    script.wait(ms(3000));
    assert!(script.clients.answer(sweep).is_none());
    script.cancel(sweep);
    script.finish(&[x, y, z]);
}

#[test]
fn no_voter_vouches_for_claims_from_before_a_take() {
    let (mut script, [b, x, y, z], late) = after_late_claims();
    script.take_over(b);
    let claim = script.update(x);
    carry_round(&mut script, [b, x, y, z], &mut None);
    assert!(script.snapshot().view.version(take_of(x as NodeId)).seq > late.seq);
    let cut = script.cut_of(std::slice::from_ref(&late));
    script.propose(b, &[x, y, z], cut);
    script.wait(ms(2000));
    assert!([x, y, z].iter().all(|pid| vouches_of(&script, *pid).all(|it| *it != cut)));
    script.unblock();
    script.answer(claim);
    script.finish(&[x, y, z]);
}

/// B has X's late claims sealed beside its take, and shows them once X has signed claims that would hide them.
fn hold_claims_until_they_are_hidden(renews: bool) {
    let (mut script, cast @ [b, x, y, z], late) = after_late_claims();
    script.take_over(b);
    let first = script.seal(b, &[y, z], std::slice::from_ref(&late));
    let mut renewed = renews.then(|| first.clone());
    script.update(x);
    carry_round(&mut script, cast, &mut renewed);
    script.forget();
    let has_signed = |script: &Script| sent_by(script, x).any(|it| carries_entry_of(it, x));
    for _ in 0..9 {
        script.wait(ms(300));
        if !has_signed(&script) {
            carry_round(&mut script, cast, &mut renewed);
        }
    }
    assert!(has_signed(&script), "X has signed no claims");
    let seals = [renewed.unwrap_or(first), script.seal(b, &[y, z], &[])];
    let (ballot, _) = script.ballot(&seals);
    seals.iter().for_each(|seal| script.show(b, &[y, z], seal));
    script.wait(ms(1000));
    assert!(votes_of(&script, y).all(|it| *it != ballot), "claims land that will be hidden");
    script.unblock();
    script.finish(&[x, y, z]);
}

#[test]
fn a_new_process_signs_claims_only_once_the_last_ones_have_lapsed() {
    hold_claims_until_they_are_hidden(false);
}

/// `journal/bugs/late-claims-are-hidden.md` says why this is expected to fail.
#[test]
#[should_panic(expected = "claims land that will be hidden")]
fn known_issue_a_liar_renews_late_claims_until_they_are_hidden() {
    hold_claims_until_they_are_hidden(true);
}
