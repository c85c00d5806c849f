//! One liar leaves the correct voters with seals or vouches that they must pass on, and then stops for good.

use std::time::Duration;

use stillframe_core::{Message, NodeId, RequestId};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::judge::{NEAR, assert_no_stall, fleet, time, write};
use crate::script::{Script, sent_by};

const LIAR: Pid = 0;

/// Member 0 will tell `lie` once it is signalled. Also returns the correct members, with the victim first.
fn besieged(members: usize, lie: &str) -> (Script, Vec<Pid>) {
    besiege(fleet(members, NEAR), lie)
}

fn besiege(mut script: Script, lie: &str) -> (Script, Vec<Pid>) {
    let (roster, tuning) = (script.roster.clone(), script.setup.tuning.clone());
    let plot = |seed| Plot::new(roster.clone(), tuning.clone(), &lie.parse().unwrap(), 1, seed);
    let plot = (0..).map(plot).find(|it| it.liars().contains(LIAR as NodeId)).unwrap();
    let plot = Plot { waits_for_load: true, ..plot };
    let (keys, told) = (script.keys[LIAR].clone(), script.told.clone());
    script.turn_liar(LIAR, |node| Box::new(Liar::new(node, LIAR as NodeId, keys, &plot, told)));
    let correct = Vec::from_iter(plot.dupes().into_iter().map(|id| id as Pid));
    correct.repeat(6).into_iter().for_each(|pid| write(&mut script, pid));
    script.wait(ms(1000));
    script.forget();
    (script, correct)
}

/// The length of an update tells a lie what to do.
fn signal(script: &mut Script, bytes: usize) {
    let now = script.now();
    script.turn_liar(LIAR, |mut liar| {
        liar.handle_update(now, RequestId::MAX, vec![0; bytes].into());
        liar
    });
}

/// Stops the liar, which must have shown a seal, heals the network, and times the rest.
fn judge(mut script: Script, correct: &[Pid]) -> Duration {
    assert!(sent_by(&script, LIAR).any(|it| matches!(it.bare(), Message::Seal(_))));
    script.crash(LIAR);
    script.unblock();
    time(&mut script, correct, ms(10), |_, _| {})
}

/// The liar acts while the others write.
fn under_load(members: usize, lie: &str, bytes: usize) -> Duration {
    let (mut script, correct) = besieged(members, lie);
    if lie == "decoy" {
        let next = script.sign(&script.roster, &[]).unwrap();
        script.submit(correct[0], &next);
        script.until("the roster changes", |world| world.roster_in_force() == 1);
        correct.repeat(3).into_iter().for_each(|pid| write(&mut script, pid));
        script.forget();
    }
    signal(&mut script, bytes);
    for _ in 0..300 {
        correct.iter().for_each(|pid| _ = script.update(*pid));
        script.wait(ms(10));
    }
    judge(script, &correct)
}

#[test]
fn a_hand_over_under_a_batchs_id_keeps_no_one_from_the_batch() {
    assert_no_stall("decoy", under_load(4, "decoy", 16), under_load(4, "decoy", 1));
}

#[test]
fn a_seal_that_is_never_valid_keeps_no_one_from_another_of_its_batch() {
    assert_no_stall("shadow", under_load(4, "shadow", 16), under_load(4, "shadow", 1));
}

#[test]
fn a_large_entry_that_is_never_signed_crowds_no_signature_out_of_an_answer() {
    assert_no_stall("crowd", under_load(4, "crowd", 16), under_load(4, "crowd", 1));
}

#[test]
fn a_collector_can_show_a_seal_again_with_other_signers() {
    assert_no_stall("swap", under_load(13, "swap", 16), under_load(13, "swap", 1));
}

fn jammed(bytes: usize) -> Duration {
    let (mut script, correct) = besieged(4, "jam");
    signal(&mut script, bytes);
    script.wait(ms(5000));
    let victim = correct[0];
    script.block(Verdict::Drop, move |from, to, _| {
        [from, to].contains(&victim) && ![from, to].contains(&LIAR)
    });
    signal(&mut script, 3);
    script.wait(ms(1000));
    judge(script, &correct)
}

#[test]
fn a_seal_is_supplied_with_its_own_signatures() {
    assert_no_stall("jam", jammed(1), jammed(2));
}

fn littered(renewals: usize) -> Duration {
    let (mut script, correct) = besieged(4, "litter");
    let round = script.round();
    script.block(Verdict::Drop, |from, to, _| ![from, to].contains(&LIAR));
    signal(&mut script, renewals);
    script.wait(ms(10_000));
    assert_eq!(script.round(), round + 4, "the liar carried four rounds");
    judge(script, &correct)
}

#[test]
fn useless_renewals_crowd_out_none_that_the_round_needs() {
    assert_no_stall("litter", littered(6), littered(1));
}

#[test]
fn a_stock_of_old_seals_holds_no_round_open_for_long() {
    let mut script = fleet(4, ms(100));
    // A cut of round c may hold about c / 2 different seqs.
    script.urge(LIAR, 100);
    let (mut script, correct) = besiege(script, "leapfrog");
    signal(&mut script, 8);
    script.wait(ms(100_000));
    signal(&mut script, 200);
    script.wait(ms(300));
    let took = time(&mut script, &correct, ms(10), |_, _| {});
    assert!(sent_by(&script, LIAR).filter(|it| matches!(it, Message::Seal(_))).count() >= 6);
    assert!(took <= ms(5000), "{took:?}");
}

/// The liar stocks seals of the current round while the others cannot reach each other.
#[test]
#[should_panic(expected = "an operation took")]
fn known_issue_seals_from_an_outage_hold_a_round_open() {
    let mut script = fleet(4, ms(150));
    script.urge(LIAR, 100);
    let (mut script, correct) = besiege(script, "leapfrog");
    script.block(Verdict::Drop, |from, to, _| ![from, to].contains(&LIAR));
    signal(&mut script, 5);
    script.wait(ms(40_000));
    script.unblock();
    signal(&mut script, 300);
    script.wait(ms(300));
    let took = time(&mut script, &correct, ms(10), |_, _| {});
    let shown = sent_by(&script, LIAR).filter(|it| matches!(it, Message::Seal(_))).count();
    assert!(shown >= 4, "the liar had no stock");
    assert!(took <= ms(5000), "an operation took {took:?}");
}
