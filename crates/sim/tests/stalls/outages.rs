//! One liar works on a round that an outage keeps open, and then stops for good.

use std::collections::BTreeSet;

use stillframe_core::lattice::LIVE_ROUNDS;
use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId};
use stillframe_sim::process::Pid;
use stillframe_sim::{Verdict, ms};

use crate::judge::{fleet, time, write};
use crate::script::{Script, has_signed, vouches_of};

const LIAR: Pid = 0;
const CORRECT: [Pid; 3] = [1, 2, 3];

/// The correct members hear only the liar, in a round of the run of `slot`.
fn cut_off(slot: Pid) -> Script {
    let mut script = fleet(4, ms(100));
    script.urge(LIAR, 100);
    while (script.round() + 1) / LIVE_ROUNDS % 4 != slot as u64 {
        write(&mut script, LIAR);
        script.wait(ms(200));
    }
    script.take_over(LIAR);
    script.block(Verdict::Drop, |from, to, _| from != LIAR && to != LIAR);
    script.forget();
    script
}

/// The same, once each has cut an update of its own.
fn outage(slot: Pid) -> Script {
    with_updates(cut_off(slot))
}

fn with_updates(mut script: Script) -> Script {
    CORRECT.into_iter().for_each(|pid| _ = script.update(pid));
    script.wait(ms(4000));
    script
}

fn plead(script: &mut Script, seq: u64, value: &'static str) {
    let plea = Message::Plea(Box::new(script.entry(LIAR, seq, value)));
    script.send(LIAR, &CORRECT.map(|pid| pid as NodeId), plea);
}

/// Offers each voter a new cut whenever it has vouched for the last. Returns the most that one vouched for.
fn offer_cuts(script: &mut Script, seconds: u64) -> usize {
    let (end, mut cuts) = (script.now() + ms(seconds * 1000), [None; 3]);
    for count in 0u32.. {
        for (pid, cut) in CORRECT.into_iter().zip(&mut cuts) {
            if cut.is_none_or(|cut| has_signed(script, &[pid], Subject::Cut(cut))) {
                let mut entry = script.entry(LIAR, script.seq(), format!("{pid} {count}"));
                entry.signature = [0; 64];
                *cut = Some(script.cut_of(&[entry]));
            }
            script.propose(LIAR, &[pid], cut.unwrap());
        }
        script.wait(ms(100));
        if script.now() >= end {
            break;
        }
    }
    let vouches = |pid| BTreeSet::from_iter(vouches_of(script, pid).copied()).len();
    CORRECT.map(vouches).into_iter().max().unwrap()
}

#[track_caller]
fn assert_recovers(mut script: Script) {
    script.crash(LIAR);
    script.unblock();
    let took = time(&mut script, &CORRECT, ms(10), |_, _| {});
    assert!(took <= ms(5000), "{took:?}");
}

#[test]
fn a_cutter_whose_own_vouch_was_pushed_out_gets_its_seal() {
    // A collector spares a voter's oldest share, so the liar's cut comes first.
    let mut script = cut_off(LIAR);
    offer_cuts(&mut script, 0);
    let mut script = with_updates(script);
    assert!(offer_cuts(&mut script, 8) >= 12);
    assert_recovers(script);
}

#[test]
fn a_cut_is_replaced_for_a_plea_and_again_for_its_owners_equivocation() {
    for seconds in [60, 90, 140] {
        let mut script = outage(LIAR);
        let seq = script.seq();
        script.wait(ms(seconds * 1000));
        plead(&mut script, seq, "one");
        script.wait(ms(1000));
        plead(&mut script, seq, "another");
        script.wait(ms(200));
        assert!(CORRECT.iter().all(|pid| !script.status(*pid).unwrap().equivocations.is_empty()));
        assert_recovers(script);
    }
}

#[test]
fn a_liar_that_pleads_ever_higher_makes_no_cutter_begin_again_and_again() {
    let mut script = outage(LIAR);
    for below in (0..40).rev() {
        let seq = script.seq() - 2 * below;
        plead(&mut script, seq, "higher");
        script.wait(ms(500));
    }
    let batches = BTreeSet::from_iter(vouches_of(&script, 1).map(|cut| cut.batch));
    assert!(batches.len() <= 3, "{}", batches.len());
    assert_recovers(script);
}

/// A liar that adds its own vouches has a seal for each, and could show them all at any time.
#[test]
fn voters_vouch_for_few_cuts_however_long_the_round_stays_open() {
    let mut script = outage(1);
    let [early, late] = [60, 540].map(|seconds| offer_cuts(&mut script, seconds));
    assert!(early >= 16 && late <= 17, "{early}, then {late}");
    assert_recovers(script);
}

#[test]
fn in_the_liars_own_run_they_vouch_ever_more_rarely() {
    let mut script = outage(LIAR);
    let [early, late] = [60, 540].map(|seconds| offer_cuts(&mut script, seconds));
    assert!(early >= 16 && late <= early + 4, "{early}, then {late}");
    assert_recovers(script);
}

#[test]
fn one_spent_voter_gets_cutters_that_have_restarted_to_end_the_round() {
    let mut script = outage(1);
    assert!(offer_cuts(&mut script, 60) >= 16);
    [2, 3].into_iter().for_each(|pid| script.restart(pid));
    assert_recovers(script);
}
