//! Locks with more seals than a cache, a peer's place or a message holds.

use std::time::Duration;

use stillframe_core::lattice::Seal;
use stillframe_core::message::Subject;
use stillframe_sim::ms;
use stillframe_sim::process::Pid;

use crate::judge::{FAR, NEAR, assert_no_stall, corrupt, fleet, heal_and_time, overhear, split};
use crate::script::Script;

/// Each liar shows `to` one of `seals` after another, to fill its place and draw requests.
fn show_in_turn(script: &mut Script, to: &[Pid], seals: &[Seal], tick: usize) {
    for (at, liar) in script.liars.clone().into_iter().enumerate() {
        script.show(liar, to, &seals[(tick + at) % seals.len()]);
    }
}

/// The first cutter of 40 alone lies.
fn locked(count: usize, has_blackout: bool) -> Duration {
    let mut script = fleet(40, NEAR);
    let correct = corrupt(&mut script, |order| vec![order[0]]);
    let (seals, left_out) = split(&mut script, &correct, count);
    if has_blackout {
        correct.iter().for_each(|pid| script.crash(*pid));
        correct.iter().for_each(|pid| script.start(*pid));
    }
    let took = heal_and_time(&mut script, &correct, ms(5), |script, tick| {
        show_in_turn(script, &left_out, &seals, tick)
    });
    assert!(script.snapshot().view.seq(script.liars[0] as _) > 0, "the locks were needed");
    took
}

#[test]
fn one_liar_leaves_33_seals_in_most_locks() {
    assert_no_stall("33 seals", locked(33, false), locked(1, false));
    assert_no_stall("33 seals and a blackout", locked(33, true), locked(1, true));
}

/// Has `vouchers` seal a secret entry of each of `owners`, which may name a liar more than once.
fn secrets(script: &mut Script, owners: &[Pid], vouchers: &[Pid]) -> Vec<Seal> {
    let mut seals = Vec::new();
    for (turn, liars) in (0..).zip(owners.chunks(script.liars.len())) {
        let cut =
            |liar: &Pid| script.cut_of(&[script.entry(*liar, script.seq() - 2 * turn, "secret")]);
        let cuts = Vec::from_iter(liars.iter().map(cut));
        liars.iter().zip(&cuts).for_each(|(liar, cut)| script.propose(*liar, vouchers, *cut));
        for cut in cuts {
            script.sum(vouchers, Subject::Cut(cut));
            seals.push(script.forged_seal(&[vouchers, &script.liars].concat(), cut));
        }
    }
    seals
}

/// The last 33 of 100 in the order lie. `count` of them have a secret entry sealed, as stand-ins whose
/// time has come, and one voter locks them all.
fn by_rivals(count: usize) -> Duration {
    let mut script = fleet(100, FAR);
    let correct = corrupt(&mut script, |order| order[67..].to_vec());
    let liars = script.liars.clone();
    let seals = secrets(&mut script, &liars[..count], &correct[33..]);
    script.lock(liars[0], &correct[66..], &seals);
    script.hoard();
    let took = heal_and_time(&mut script, &correct, ms(10), |_, _| {});
    let view = &script.snapshot().view;
    assert!(liars[..count].iter().all(|id| view.seq(*id as _) > 0), "the lock was needed");
    took
}

#[test]
fn rivals_leave_33_seals_in_one_lock() {
    assert_no_stall("33 seals by rivals", by_rivals(33), by_rivals(1));
}

/// The first cutter and the last 32 of 100 lie, and have 37 secret entries sealed. V locks one. Its other
/// vouchers lose power, so only V has that batch, and no correct member has the other 36.
fn flooded(floods: bool) -> Duration {
    let mut script = fleet(100, FAR);
    let correct = corrupt(&mut script, |order| [&order[..1], &order[68..]].concat());
    let (liars, v) = (script.liars.clone(), correct[66]);
    let seals = secrets(&mut script, &[&liars[..], &liars[..4]].concat(), &correct[33..]);
    script.lock(liars[0], &[v], &seals[..1]);
    script.hoard();
    correct[33..].iter().for_each(|pid| script.restart(*pid));
    let took = heal_and_time(&mut script, &correct[..66], ms(10), |script, tick| {
        floods.then(|| show_in_turn(script, &correct, &seals[1..], tick));
    });
    assert!(script.snapshot().view.seq(liars[0] as _) > 0, "the lock was needed");
    assert!(!floods || correct.iter().all(|pid| script.was_asked_by(*pid)));
    took
}

#[test]
fn a_third_keep_showing_seals_whose_batches_no_one_has() {
    assert_no_stall("33 flooders", flooded(true), flooded(false));
}

/// The first cutter of 240 alone lies, and has q - 1 voters lock `count` seals, one for each owner's new
/// entry. No message lists a seal's batch, so their number is all that could make one too long, and the
/// simulator reports any that is. Voters would take minutes to vouch for so many, so the script signs for them.
fn overfull(count: usize) -> Duration {
    let mut script = fleet(240, NEAR);
    script.take_slots(&Vec::from_iter(0..240)).unwrap();
    let correct = corrupt(&mut script, |order| vec![order[0]]);
    let (liar, voters) = (script.liars[0], &correct[..script.roster.quorum() - 1]);
    let entries = overhear(&mut script, &correct[..count]);
    let waiting = Vec::from_iter(script.clients.pending().map(|(request, _)| request));
    waiting.into_iter().for_each(|request| script.cancel(request));
    let signers = [voters, &[liar]].concat();
    let seal = |entry| script.forged_seal(&signers, script.cut_of(std::slice::from_ref(entry)));
    let seals = Vec::from_iter(entries.iter().map(seal));
    script.lock(liar, voters, &seals);
    script.plot().batches.clear();
    let took = heal_and_time(&mut script, &correct[..8], ms(10), |_, _| {});
    let view = &script.snapshot().view;
    assert!(entries.iter().all(|it| view.seq(it.slot) >= it.seq), "the locks were needed");
    took
}

#[test]
fn one_liar_leaves_220_seals_in_most_locks() {
    assert_no_stall("220 seals", overfull(220), overfull(1));
}
