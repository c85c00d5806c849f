//! What follows from a proof against a member (R5).

use stillframe_core::lattice::{Equivocation, Seq};
use stillframe_core::message::{Proof, Share, Subject};
use stillframe_core::{Message, NodeId};
use stillframe_sim::changes::Step;
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, World, ms};

use crate::script::{Mode, Script, cluster, ids, sent_by, vouches_of};

fn equivocation(script: &Script, liar: Pid, seq: Seq) -> Equivocation {
    let [one, other] = ["one", "other"].map(|it| script.entry(liar, seq, it).signed_entry());
    Equivocation(one, other)
}

fn marks(world: &World, pid: Pid) -> bool {
    !world.status(pid).unwrap().equivocations.is_empty()
}

/// Shows `to` that the liar has equivocated.
fn convict(script: &mut Script, liar: Pid, to: &[Pid]) {
    let proof = Proof::Equivocation(equivocation(script, liar, 4));
    script.send(liar, &ids(to), Message::Proofs(vec![proof]));
    script.until("they mark the slot", |world| to.iter().all(|pid| marks(world, *pid)));
}

#[test]
fn no_voter_vouches_for_a_new_entry_of_a_proven_liar() {
    let (mut script, [b, x, y, z]) = cluster();
    script.cast(&[b], Mode::Silent);
    convict(&mut script, b, &[x, y, z]);
    let cut = script.cut_of(&[script.entry(b, script.seq(), "new")]);
    script.propose(b, &[x, y, z], cut);
    script.wait(ms(3000));
    for pid in [x, y, z] {
        assert!(script.was_asked_by(pid) && vouches_of(&script, pid).all(|it| *it != cut));
    }
    script.finish(&[x, y, z]);
    assert_eq!(script.snapshot().view.seq(b as NodeId), 0);
}

/// The round needs X's vouch, and X's proof gets out only once another has cut the liar's entry.
#[test]
fn a_cutter_that_lacks_the_proof_is_sent_it_and_cuts_again() {
    let (mut script, [cutter, y, x, b]) = cluster();
    script.cast(&[b], Mode::Silent);
    let mut has_cut = false;
    script.filter(move |parcel, _| {
        has_cut |= matches!(parcel.message, Message::Cut(_));
        let is_proof = matches!(parcel.message, Message::Proofs(_)) && parcel.from as usize != b;
        let is_lost = (is_proof && !has_cut) || matches!(parcel.message, Message::Recap(_));
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    convict(&mut script, b, &[x]);
    script.wait(ms(200));
    assert!(!marks(&script, cutter));
    let entry = script.entry(b, script.seq(), "new");
    script.push(b, &[cutter, y], &[entry]);
    let round = script.round();
    script.until("the round ends", |world| world.watch.height().round > round);
    let cuts = sent_by(&script, cutter).filter(|it| matches!(it, Message::Cut(_)));
    assert!(marks(&script, cutter) && cuts.count() >= 2);
    assert_eq!(script.snapshot().view.seq(b as NodeId), 0);
    script.finish(&[cutter, x, y]);
}

#[test]
fn a_proof_holds_under_later_rosters_whatever_its_seq() {
    let (mut script, [b, ..]) = cluster();
    script.roster = script.sign(&script.roster, &[]).unwrap();
    let proofs = [0, 1, 2, 9].map(|number| equivocation(&script, b, (number << 36) + 4));
    let mut roster = script.roster.clone();
    for _ in 0..4 {
        assert!(proofs.iter().all(|it| it.is_valid(&roster)), "roster {}", roster.number());
        roster = script.sign(&roster, &[]).unwrap();
    }
    let without_it = script.sign(&roster, &[Step::Retire(b as NodeId)]).unwrap();
    assert!(proofs.iter().all(|it| !it.is_valid(&without_it)));
}

#[test]
fn a_node_enters_a_roster_with_the_proofs_that_hold_under_it() {
    let (mut script, [b, x, y, z]) = cluster();
    convict(&mut script, b, &[x, y, z]);
    script.block(Verdict::Drop, |_, _, message| matches!(message.bare(), Message::Proofs(_)));
    let same = script.sign(&script.roster, &[]).unwrap();
    let without_it = script.sign(&same, &[Step::Retire(b as NodeId)]).unwrap();
    for (next, holds) in [(same, true), (without_it, false)] {
        script.submit(x, &next);
        script.until("the roster changes", |world| {
            let has_entered = |pid: &Pid| world.processes[*pid].roster.number() == next.number();
            let entered = Vec::from_iter([x, y, z].into_iter().filter(has_entered));
            assert!(entered.iter().all(|pid| marks(world, *pid) == holds));
            entered.len() == 3
        });
        script.wait(ms(1000));
    }
}

#[test]
fn a_bad_share_keeps_no_node_from_the_proof_of_an_equivocation() {
    let (mut script, [b, x, y, z]) = cluster();
    script.cast(&[b], Mode::Silent);
    let (roster, keys) = (&script.roster, &script.keys[b]);
    let [good, other] = [script.cut_of(&[]), script.cut_of(&[]).renewal()]
        .map(|cut| Share::forge(roster, keys, b as NodeId, Subject::Cut(cut)));
    let mut share = Share { point: other.point, ..good };
    share.signature = keys.sign(share.signed_topic(roster));
    script.send(b, &ids(&[x, y, z]), Message::Proofs(vec![Proof::BadShare(share.into())]));
    script.until("Z shuns B", |world| world.status(z).unwrap().shunned == [b as NodeId]);

    script.block(Verdict::Drop, move |_, to, _| to == z);
    convict(&mut script, b, &[x, y]);
    script.wait(ms(1000));
    script.unblock();
    script.wait(ms(5000));
    assert!(marks(&script, z));
}
