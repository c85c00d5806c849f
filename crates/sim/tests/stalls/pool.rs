//! A join needs all its values at once, and the pool holds only four entries a slot.

use std::time::Duration;

use stillframe_core::VALUE_BYTES_MAX;
use stillframe_sim::ms;
use stillframe_sim::process::Pid;

use crate::judge::{FAR, assert_no_stall, corrupt, fleet, heal_and_time};

/// 33 of 100 lie: V's row mates, two whole rows and four more. 29 have an entry of 64 KiB sealed, and locked
/// by all but V. If `pushes`, they keep sending V five small entries each, one value a seq.
fn evicted(pushes: bool) -> Duration {
    let mut script = fleet(100, FAR);
    script.urge(0, 14);
    script.wait(ms(200));
    let (grid, first) = (script.grid(), script.order()[0]);
    let row = |past: usize| {
        let members = grid.row_members((grid.row_of(first as _) + past) % grid.rows());
        Vec::from_iter(members.iter().map(|id| *id as Pid))
    };
    let (v, mates) = (row(1)[0], row(1).split_off(1));
    let owners = [row(0), row(2), mates.clone()].concat();
    let correct = corrupt(&mut script, |_| [&owners, &row(3)[..4]].concat());
    let rest = Vec::from_iter(correct.iter().copied().filter(|pid| *pid != v));
    let top = script.seq();
    let large = |pid: &Pid| script.entry(*pid, top, vec![*pid as u8; VALUE_BYTES_MAX]);
    let large = Vec::from_iter(owners.iter().map(large));
    let seals = Vec::from_iter(large.chunks(4).map(|batch| script.seal(first, &rest, batch)));
    script.lock(first, &rest, &seals);
    script.hoard();

    // V takes one entry at a time from a row mate, and a row's from its source there.
    let senders = mates.iter().map(|pid| (*pid, vec![*pid]));
    let senders = senders.chain(
        [0, 2].into_iter().flat_map(|past| row(past).into_iter().map(move |pid| (pid, row(past)))),
    );
    let mut bundles = Vec::new();
    for (sender, slots) in senders.filter(|_| pushes) {
        for seq in (top - 10..top).step_by(2) {
            bundles.push((
                sender,
                Vec::from_iter(slots.iter().map(|it| script.entry(*it, seq, "small"))),
            ));
        }
    }
    let took = heal_and_time(&mut script, &correct, ms(10), |script, _| {
        bundles.iter().for_each(|(sender, entries)| script.push(*sender, &[v], entries));
    });
    let held = script.watch.snapshot(v as _).unwrap();
    assert!(owners.iter().all(|pid| held.values[*pid].len() == VALUE_BYTES_MAX));
    took
}

#[test]
fn liars_keep_pushing_entries_at_a_voter_that_fetches_large_values() {
    assert_no_stall("29 large values", evicted(true), evicted(false));
}
