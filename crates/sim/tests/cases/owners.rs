//! An owner talks to the twin of a cutter that stands for ever. Seeds 1711, 10524, 13310 and 114621 found this.

use stillframe_core::{Message, NodeId};
use stillframe_sim::{Setup, ms};

use crate::script::Script;
use crate::{busy, spread_out, with_seeds};

fn owner_behind_a_twin(mut setup: Setup) {
    setup.tuning.cutter_rounds = u64::MAX;
    let mut script = Script::settled(setup);
    let cutter = script.status(0).unwrap().lead;
    // Among over twelve, a stand-in whose cut was sealed would keep the first turn.
    if !script.grid().is_flat() {
        script.transport.lost =
            Some(Box::new(move |it| it.from != cutter && matches!(it.message, Message::Cut(_))));
    }
    let others = Vec::from_iter((0..script.setup.members).filter(|pid| *pid != cutter as usize));
    let owner = others[script.setup.seed as usize % others.len()];
    // The cutter has no updates, so neither process finds out about the other.
    script.load(&others, busy(18.0));
    script.wait(ms(1000));
    let (twin, round) =
        (script.add_twin(cutter, [owner as NodeId].into_iter().collect()), script.round());

    script.assert_serves_in_time(&others, ms(15_000));
    assert!([cutter as usize, twin].iter().all(|pid| script.processes[*pid].is_up()));
    let status = script.status(cutter as usize).unwrap();
    assert!(status.lead == cutter && status.round > round + 16, "the cutter did not stand");
}

#[test]
fn it_meets_the_timeout() {
    with_seeds(0..6, &spread_out(4, 4, 60), owner_behind_a_twin);
}

#[test]
fn it_does_where_waves_are_rare() {
    let mut setup = spread_out(5, 1, 1);
    setup.tuning.wave_gap_min = ms(165);
    with_seeds(0..8, &setup, owner_behind_a_twin);
}

#[test]
fn it_does_on_far_links_with_the_least_caps() {
    let mut setup = spread_out(4, 4, 147);
    setup.tuning.least_caps = true;
    with_seeds(0..64, &setup, owner_behind_a_twin);
    with_seeds(0..6, &setup.under_version_8(), owner_behind_a_twin);
}

#[test]
fn it_does_where_values_are_relayed() {
    with_seeds(0..16, &spread_out(13, 4, 60), owner_behind_a_twin);
}
