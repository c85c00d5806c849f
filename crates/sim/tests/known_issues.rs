//! Open bugs that the simulator shows. Each test is expected to fail, and `docs/limits.md` lists it.
//!
//! Each that measures first runs a control, and checks that its bug has not grown. Those checks panic with other words.

use clap::Parser;
use stillframe_sim::measure;

const TIMEOUT_MS: f64 = 5000.0;

#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

/// The median update and the longest, in milliseconds. One that did not finish counts as infinite.
fn updates(flags: &str) -> [f64; 2] {
    updates_by_group(flags)[0]
}

/// The same for each group that the report gives apart, and last for all other members.
fn updates_by_group(flags: &str) -> Vec<[f64; 2]> {
    let options = Arguments::parse_from(format!("measure {flags}").split_whitespace()).options;
    let report = measure::run(&options, None).unwrap();
    let rows = report.lines().filter(|line| line.starts_with(" update"));
    rows.map(|row| [2, 5].map(|at| row.split_whitespace().nth(at).unwrap().parse().unwrap()))
        .collect()
}

/// With `control` after the `flags`, the bug's trigger is gone.
fn assert_control(flags: &str, control: &str) {
    let [_, longest] = updates(&format!("{flags} {control}"));
    assert!(longest < TIMEOUT_MS, "the control needs {longest} ms");
}

/// Half of the updates must finish within `median_max`, bug or no bug.
fn assert_in_time(flags: &str, control: &str, median_max: f64) {
    assert_control(flags, control);
    let [median, longest] = updates(flags);
    assert!(median < median_max, "the known issue has grown to a median of {median} ms");
    assert!(longest < TIMEOUT_MS, "an update took {longest} ms");
}

#[test]
#[should_panic(expected = "an update took")]
fn full_processors_finish_nothing() {
    let flags = "-n 40 --work 30 --nodes-a-machine 8 --start-speedup 64 --span 2s --drain 40s";
    assert_control(flags, "--work 1");
    assert!(updates(flags)[1].is_finite(), "an update took over 40 s");
}

/// A small copy of `scripts/bench/crowded`, at a tenth of the full rate of updates.
#[test]
#[should_panic(expected = "an update took")]
fn a_large_fleet_on_few_cores_fails_a_light_load() {
    let flags = "-n 104 --regions 1 --round-trip-near 200us --work 5 --nodes-a-machine 35 \
         --cores 1 --poll-block 13 --poll-gap 36ms --start-speedup 16 --settle 2s \
         --updates 2 --scans 1 --warm-up 0s --span 3s --drain 15s";
    assert_in_time(flags, "--work 1", 15_000.0);
}

#[test]
#[should_panic(expected = "an update took")]
fn updates_time_out_at_starved_machines() {
    let flags = "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --start-speedup 256 \
         --settle 2s --span 3s --drain 8s";
    assert_in_time(flags, "--work-spread 1", 2500.0);
}

/// The waits are those of the healthy voters.
#[test]
#[should_panic(expected = "an update took")]
fn a_quorum_that_needs_starved_voters_goes_at_their_pace() {
    let flags = "-n 28 --work 1 --cores 1 --dead 9 --side-by-side --starved 3,10 --starved-by 80 \
         --start-speedup 16 --settle 2s --warm-up 0s --span 6s --drain 30s";
    assert_control(flags, "--starved-by 10");
    let [median, longest] = updates_by_group(flags)[1];
    assert!(median < 20_000.0, "the known issue has grown to a median of {median} ms");
    assert!(longest < TIMEOUT_MS, "an update took {longest} ms");
}

#[test]
#[should_panic(expected = "an update took")]
fn the_last_sites_time_out_after_a_blackout_on_slow_processors() {
    let flags = "-n 40 --work 14 --nodes-a-machine 8 --start-speedup 64 --blackout --updates 1 \
         --scans 1 --settle 1s --warm-up 5s --span 2s --drain 30s";
    assert_in_time(flags, "--work 4", 10_000.0);
}

/// One that signs two values is marked at once, and then costs nothing.
#[test]
#[should_panic(expected = "ties cost")]
fn a_liar_that_ties_its_takes_slows_updates_for_good() {
    let flags = "-n 40 --link-mbit 1000 --wire-version 9 --liars 1 --settle 2s --span 2s --lie";
    let [marked, tied] = ["equivocate", "tie"].map(|lie| updates(&format!("{flags} {lie}"))[1]);
    assert!(tied < marked * 2.0, "the known issue has grown to {tied} ms, against {marked}");
    assert!(tied < marked * 1.1, "ties cost an update {tied} ms, against {marked}");
}

/// A view takes 400 KB. The report gives the thin members' waits first.
#[test]
#[should_panic(expected = "an update took")]
fn thin_voters_time_out_when_a_load_begins() {
    let flags =
        "-n 25 --thin 2 --sync 60ms --updates 10 --value-bytes 16000 --warm-up 0s --span 3s";
    assert_in_time(flags, "--warm-up 10s", 10_000.0);
}
