//! In small fleets, liars who keep cutting try to flush the batches and the jobs of a voter that is behind.

use std::time::Duration;

use stillframe_core::lattice::Cut;
use stillframe_sim::ms;
use stillframe_sim::process::Pid;

use crate::judge::{FAR, assert_no_stall, corrupt, fleet, heal_and_time, split};
use crate::script::Script;

fn made_up(script: &Script, liar: Pid, number: usize) -> Cut {
    let mut entry = script.entry(liar, script.seq(), number.to_string());
    entry.signature = [0; 64];
    script.cut_of(&[entry])
}

/// The first two of seven lie, and leave one voter without six seals. The first keeps showing it those.
/// Every `period` the second sends it two new cuts, which it supplies.
fn batches(period: Option<usize>) -> Duration {
    let mut script = fleet(7, FAR);
    let correct = corrupt(&mut script, |order| order[..2].to_vec());
    let ((seals, v), liars) = (split(&mut script, &correct, 6), script.liars.clone());
    let took = heal_and_time(&mut script, &correct, ms(1), |script, tick| {
        let Some(period) = period else { return };
        script.show(liars[0], &v, &seals[tick % seals.len()]);
        for number in [2 * tick, 2 * tick + 1].into_iter().filter(|_| tick % period == 0) {
            script.propose(liars[1], &v, made_up(script, liars[1], number));
        }
    });
    assert!(period.is_none() || script.was_asked_by(v[0]));
    took
}

/// A cut that is replaced at once is never fetched, so the slower rate fills more.
#[test]
fn a_liar_keeps_sending_new_batches() {
    let control = batches(None);
    assert_no_stall("two batches a millisecond", batches(Some(1)), control);
    assert_no_stall("batches as fast as they are fetched", batches(Some(50)), control);
}

/// The first five of 16 lie, and leave one voter without ten seals. Every `period` four of them send every
/// correct voter eight new cuts each, and never their lists.
fn jobs(period: Option<usize>) -> Duration {
    let mut script = fleet(16, FAR);
    let correct = corrupt(&mut script, |order| order[..5].to_vec());
    let ((seals, v), liars) = (split(&mut script, &correct, 10), script.liars.clone());
    script.hoard();
    let took = heal_and_time(&mut script, &correct, ms(1), |script, tick| {
        let Some(period) = period else { return };
        script.show(liars[0], &v, &seals[tick % seals.len()]);
        for number in (8 * tick..8 * tick + 8).filter(|_| tick % period == 0) {
            for &liar in &liars[1..] {
                script.propose(liar, &correct, made_up(script, liar, number));
            }
        }
    });
    assert!(period.is_none() || script.was_asked_by(v[0]));
    took
}

/// A cut that is left alone keeps its place among those that a voter gathers.
#[test]
fn four_liars_keep_sending_cuts_that_they_never_supply() {
    let control = jobs(None);
    assert_no_stall("32 cuts a millisecond", jobs(Some(1)), control);
    assert_no_stall("cuts that hold their places", jobs(Some(100)), control);
}
