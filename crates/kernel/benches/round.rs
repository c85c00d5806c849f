//! Times one voter's rounds among many light slots, and counts its memory and the bytes that it stores.
//!
//! `cargo bench -p stillframe-kernel` prints the table. The kernel vouches, votes, writes its records and
//! adopts each view. Signatures are stand-ins, and no disk is written. A tenth of the slots get half of
//! the writes.

#[path = "../tests/model/fleet.rs"]
mod fleet;

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Instant;

use fleet::{Fleet, VOTERS, reading};
use stillframe_kernel::NodeId;
use stillframe_kernel::roster::SLOTS_MAX;

/// Enough for several checkpoints among the most slots.
const ROUNDS: usize = 3000;

fn peak_mib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<f64>().unwrap() / 1024.0
}

fn measure(slots: usize, changes: usize) {
    let (mut fleet, mut rng) = (Fleet::new(slots, 9, 8 << 20), fastrand::Rng::new());
    fleet.fill(&mut rng);
    let (mut times, stored_before) = (Vec::new(), fleet.stored_bytes);
    for _ in 0..ROUNDS {
        let (lights, mut chosen) = (slots - VOTERS, BTreeSet::new());
        while chosen.len() < changes {
            let among = if rng.bool() { lights / 10 } else { lights };
            chosen.insert((VOTERS + rng.usize(..among) * 7919 % lights) as NodeId);
        }
        let batch = fleet.sign(chosen.into_iter().map(|slot| (slot, reading(&mut rng))));
        let start = Instant::now();
        fleet.certify(&batch);
        times.push(start.elapsed().as_secs_f64() * 1000.0);
        fleet.records.clear();
    }
    times.sort_by(f64::total_cmp);
    let [median, slow] = [ROUNDS / 2, ROUNDS * 99 / 100].map(|at| times[at]);
    let bytes = (fleet.stored_bytes - stored_before) / (ROUNDS * changes);
    println!("| {slots} | {changes} | {median:.3} | {slow:.3} | {:.0} | {bytes} |", peak_mib());
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().filter_map(|it| it.parse().ok()));
    if let [slots, changes] = numbers[..] {
        return measure(slots, changes);
    }
    println!("| Slots | Changes a round | Median ms | p99 ms | Peak MiB | Bytes stored a change |");
    println!("|---|---|---|---|---|---|");
    let sizes = [1000, 10_000, SLOTS_MAX.min(100_000)];
    let cases = sizes.into_iter().flat_map(|slots| [(slots, 1), (slots, 350)]);
    // Each has a process of its own, for the sake of its peak.
    for (slots, changes) in [(600 + VOTERS, 600)].into_iter().chain(cases) {
        let mut case = Command::new(std::env::current_exe().unwrap());
        assert!(case.args([slots, changes].map(|it| it.to_string())).status().unwrap().success());
    }
}
