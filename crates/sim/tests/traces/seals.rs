//! The seals and certificates that a correct node believes, and how rival seals join (R4, R5, R14).

use stillframe_core::crypto::{Digest, Statement};
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Ballot, Certificate, Cut, Published, Seal, Warrant};
use stillframe_core::message::{Goods, Subject};
use stillframe_core::{NodeId, Tuning};
use stillframe_sim::process::Pid;
use stillframe_sim::{ms, wire};

use crate::script::{Script, cluster, cluster_with, entries_of, is, sent_by, votes_of};

/// Whether X votes for anything new once the liar has shown it the seal.
fn believes(script: &mut Script, x: Pid, seal: &Seal) -> bool {
    let weight = script.watch.height().weight;
    script.show(script.liars[0], &[x], seal);
    script.wait(ms(2000));
    votes_of(script, x).any(|ballot| ballot.weight > weight)
}

/// X shuns B for what `forge` makes of a true seal, and Y votes for the true one.
fn assert_refused(forge: impl Fn(&Script, &Seal, Cut, [Pid; 4]) -> Seal) {
    let (mut script, cast @ [b, x, y, z]) = cluster();
    script.take_over(b);
    let cut = script.cut_of(&[script.entry(b, script.seq(), "value")]);
    let seal = script.seal_cut(b, &[y, z], cut);
    let forged = forge(&script, &seal, cut, cast);
    assert!(!believes(&mut script, x, &forged));
    assert_eq!(script.status(x).unwrap().shunned, [b as NodeId]);
    assert!(believes(&mut script, y, &seal));
}

#[test]
fn a_seal_with_one_voucher_too_few() {
    assert_refused(|script, _, cut, [b, _, y, _]| script.forged_seal(&[b, y], cut));
}

#[test]
fn a_seal_that_no_quorum_signed() {
    assert_refused(|_, seal, _, _| {
        let mut spoilt = seal.clone();
        spoilt.vouchers.sum[0] ^= 1;
        spoilt
    });
}

#[test]
fn a_seal_that_names_a_voucher_who_did_not_sign() {
    assert_refused(|_, seal, _, [_, x, ..]| {
        let mut padded = seal.clone();
        padded.vouchers.signers.insert(x as NodeId);
        padded
    });
}

#[test]
fn a_seal_that_is_passed_off_as_a_renewal_or_as_of_another_round() {
    let changes: [fn(Cut) -> Cut; 2] =
        [|cut| Cut { renewed: true, ..cut }, |cut| Cut { round: cut.round - 1, ..cut }];
    for change in changes {
        assert_refused(|_, seal, cut, _| Seal {
            warrant: Warrant::Cut(change(cut)),
            ..seal.clone()
        });
    }
}

#[test]
fn a_seal_that_is_passed_off_as_one_that_never_lapses() {
    assert_refused(|_, seal, Cut { batch, .. }, _| Seal {
        warrant: Warrant::Format2 { batch, coding: None },
        ..seal.clone()
    });
    assert_refused(|script, _, Cut { batch, .. }, [b, ..]| {
        let topic = Statement::Format2Vouch(batch, None).topic(&script.roster);
        let vouchers = script.keys[b].share(b as NodeId, topic);
        Seal { warrant: Warrant::Format2 { batch, coding: None }, vouchers }
    });
    assert_refused(|script, _, Cut { batch, .. }, _| {
        let Certificate { ballot, votes } = script.snapshot().certificate.clone();
        Seal { warrant: Warrant::HandOver { ballot, batch }, vouchers: votes }
    });
}

#[test]
fn a_seal_whose_absent_owner_did_not_sign() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let forged = Published { slot: y as NodeId, ..script.entry(b, script.seq(), "forged") };
    let seal = script.seal(b, &[x, z], &[forged]);
    assert!([x, y, z].into_iter().all(|pid| !believes(&mut script, pid, &seal)));

    script.update(y);
    script.until("Y signs", |world| !entries_of(world, y).is_empty());
    let signed = entries_of(&script, y);
    let seal = script.seal(b, &[x, z], &signed);
    assert!(!seal.vouchers.signers.contains(y as NodeId) && believes(&mut script, x, &seal));
    script.finish(&[x, y, z]);
}

/// Seals two values for B's seq, and has X vote for the first before `between` and the second.
fn assert_void(between: impl FnOnce(&mut Script, Pid)) {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let seq = script.seq();
    let seals = ["first", "second"].map(|it| {
        let entry = script.entry(b, seq, it);
        script.seal(b, &[x, y], &[entry])
    });
    script.lock(b, &[x], &seals[..1]);
    between(&mut script, x);
    script.show(b, &[x], &seals[1]);
    script.sum(&[x], Subject::Ballot(script.ballot(&seals).0));

    // Y goes the other way round.
    script.lock(b, &[y], &seals[1..]);
    let certificate = script.lock(b, &[y], &seals);
    script.announce(b, &[x, y, z], &certificate);
    script.finish(&[x, y, z]);
    let snapshot = script.snapshot();
    assert!(snapshot.is_void(b as NodeId) && snapshot.view.seq(b as NodeId) == seq + 1);
    assert!(snapshot.values[b].is_empty());

    script.blackout(&[x, y, z]);
    let scan = script.scan(z);
    assert_eq!(script.answer(scan).view.version(b as NodeId).digest, Digest::VOID);
}

#[test]
fn two_values_for_one_seq_join_to_void() {
    assert_void(|_, _| {});
}

#[test]
fn two_values_for_one_seq_join_to_void_across_a_restart() {
    assert_void(|script, x| {
        script.restart(x);
        script.until("X votes from its disk", |world| is(world, x, Standing::Mustered));
    });
}

#[test]
fn two_values_for_one_seq_convict_their_owner_and_a_forged_one_does_not() {
    let (mut script, [b, x, y, z]) = cluster();
    script.take_over(b);
    let [first, second] = ["first", "second"].map(|it| script.entry(b, script.seq(), it));
    script.push(b, &[y], std::slice::from_ref(&first));
    script.push(b, &[y], &[Published { signature: first.signature, ..second.clone() }]);
    script.wait(ms(500));
    let status = script.status(y).unwrap();
    assert_eq!((status.equivocations.len(), status.shunned), (0, vec![b as NodeId]));

    [first, second].into_iter().for_each(|entry| script.push(b, &[x], &[entry]));
    script.until("all have the proof", |world| {
        [x, y, z].iter().all(|pid| world.status(*pid).unwrap().equivocations.len() == 1)
    });
    script.finish(&[x, y, z]);
}

#[test]
fn a_certificate_that_no_quorum_signed() {
    for has_too_few in [false, true] {
        let (mut script, [b, x, y, _]) = cluster();
        script.take_over(b);
        let (round, last) = (script.round(), script.snapshot().certificate.clone());
        let ballot = Ballot { round: round + 1, ..last.ballot };
        let few = script.forged_sum(&[b, y], Subject::Ballot(ballot));
        let votes = if has_too_few { few } else { last.votes };
        script.announce(b, &[x], &Certificate { ballot, votes });
        script.wait(ms(20));
        let status = script.status(x).unwrap();
        assert_eq!((status.round, status.shunned), (round, vec![b as NodeId]));
    }
}

#[test]
fn a_view_or_a_value_that_is_not_the_certificates() {
    for is_view_false in [false, true] {
        let (mut script, [b, x, y, z]) = cluster();
        script.take_over(b);
        script.freeze_and(move |from, to, _| to == x && from != b);
        let [certified, other] = ["certified", "other"].map(|it| script.entry(b, script.seq(), it));
        let (round, seals) = (script.round(), [script.seal(b, &[y, z], &[certified])]);
        let (certificate, (ballot, mut view)) =
            (script.lock(b, &[y, z], &seals), script.ballot(&seals));
        if is_view_false {
            let mut version = view.version(b as NodeId);
            version.digest = Digest::of(&other.value);
            view.set(b as NodeId, version);
        }
        let mut plot = script.plot();
        let batch = plot.batches[&seals[0].warrant.batch()].0.clone();
        plot.batches.insert(ballot.view, (batch, vec![other]));
        plot.view = Some(Goods::View(Box::new(certificate.clone()), view.into()));
        drop(plot);
        script.announce(b, &[x], &certificate);
        script.wait(ms(2000));
        assert_eq!(script.plot().requests.contains(&(x as NodeId, ballot.view)), !is_view_false);
        let status = script.status(x).unwrap();
        assert_eq!((status.round, status.shunned.len()), (round, usize::from(is_view_false)));
        script.finish(&[x, y, z]);
    }
}

/// X lacks both views, and has room for only the higher certificate. If it passed the lower on each time,
/// two such nodes would send it back and forth, to everyone.
#[test]
fn a_certificate_that_a_node_has_no_room_for_is_not_passed_on_again_and_again() {
    let (mut script, [b, x, y, z]) = cluster_with(Tuning { least_caps: true, ..Tuning::default() });
    script.take_over(b);
    let seals = [2, 0].map(|below| {
        let entry = script.entry(b, script.seq() - below, "value");
        script.seal(b, &[y, z], &[entry])
    });
    let [low, high] = seals.map(|seal| script.lock(b, &[y, z], &[seal]));
    script.hoard();
    script.announce(b, &[x], &high);
    for _ in 0..10 {
        script.wait(ms(5));
        script.announce(b, &[x], &low);
    }
    let shown = |it| sent_by(&script, x).filter(|sent| wire::certificate(sent) == Some(it)).count();
    assert_eq!(shown(&high), 1);
    assert!(shown(&low) <= 1);
    script.finish(&[x, y, z]);
}
