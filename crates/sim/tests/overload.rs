//! Full processors and links make operations slow, and no more. Times are simulated, so runs repeat exactly.

use clap::Parser;
use stillframe_sim::measure;

/// Eight nodes share two slow cores, once all of them vote.
const CROWDED: &str = "-n 40 --nodes-a-machine 8 --start-speedup 64";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

fn report(flags: &str) -> String {
    let options = Arguments::parse_from(format!("measure {flags}").split_whitespace()).options;
    measure::run(&options, None).unwrap()
}

/// Of any scan or update, in seconds. It is infinite if one did not finish.
fn longest_wait(flags: &str) -> f64 {
    let report = report(flags);
    let [scan, update] = [" scan", " update"].map(|operation| {
        let row = report.lines().find(|line| line.starts_with(operation)).unwrap();
        row.split_whitespace().nth(5).unwrap().parse::<f64>().unwrap()
    });
    scan.max(update) / 1e3
}

/// The cores are fifteen times as slow as a server's. Polls alone could fill them.
#[test]
fn every_operation_finishes_on_full_processors() {
    assert!(longest_wait(&format!("{CROWDED} --work 15 --span 5s --drain 120s")).is_finite());
}

/// If waits ignore how late a node's turns are, stand-ins split every round, and it takes over two minutes.
#[test]
fn stand_ins_wait_for_full_processors() {
    assert!(longest_wait(&format!("{CROWDED} --work 20 --span 2s --drain 90s")).is_finite());
}

/// If polls do not make way for late rounds, they take most of the slowest machines' time, and a fifth of the calls
/// time out.
#[test]
fn a_bare_quorum_that_needs_starved_machines_meets_the_timeout() {
    let flags = "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --dead 13 --side-by-side \
                 --start-speedup 256 --settle 2s --span 3s --drain 25s";
    for seed in 0..4 {
        let longest = longest_wait(&format!("{flags} --seed {seed}"));
        assert!(longest < 5.0, "seed {seed}: an operation took {longest} s");
    }
}

/// The two have a fiftieth of a core each. Half of all calls once timed out.
fn begin_with_two_starved_voters(version: u16) {
    let flags = "-n 28 --work 1 --cores 1 --dead 9 --side-by-side --starved 3,10 --starved-by 50 \
                 --start-speedup 16 --settle 2s --warm-up 0s --span 10s --drain 25s";
    for seed in 0..2 {
        let longest = longest_wait(&format!("{flags} --seed {seed} --wire-version {version}"));
        assert!(longest < 5.0, "seed {seed}: an operation took {longest} s");
    }
}

#[test]
fn a_bare_quorum_that_needs_two_starved_voters_meets_the_timeout() {
    begin_with_two_starved_voters(8);
}

/// A first update needs two more rounds, for its take.
#[test]
#[should_panic(expected = "an operation took")]
fn known_issue_takes_time_out_in_a_quorum_with_two_starved_voters() {
    begin_with_two_starved_voters(9);
}

#[test]
fn slow_machines_recover_when_a_surge_ends() {
    let load = "--updates 0.4 --scans 0.1 --surge 50 --warm-up 20s --span 10s --drain 30s";
    let longest = longest_wait(&format!("{CROWDED} --work 15 {load}"));
    assert!(longest < 15.0, "an operation took {longest} s");
}

/// Polls begin before the rest of a node has had its first turn, and can keep it from that for half a minute.
#[test]
fn slow_machines_come_back_from_a_blackout() {
    let load = "--updates 1 --scans 1 --settle 1s --warm-up 5s --span 2s --drain 30s";
    assert!(longest_wait(&format!("{CROWDED} --work 15 --blackout {load}")).is_finite());
}

/// A wave alone takes the links 4 s.
#[test]
fn largest_values_on_full_links_finish() {
    let load = "-n 16 --regions 1 --link-mbit 2 --value-bytes 65536 --span 5s --updates 2";
    assert!(longest_wait(&format!("{load} --drain 60s")).is_finite());
    for seed in 1..4 {
        assert!(longest_wait(&format!("{load} --drain 180s --seed {seed}")).is_finite(), "{seed}");
    }
}

/// If each liar can have the cut sent again to every voter, the cutter's link fills and updates take half a minute.
#[test]
fn liars_that_ask_for_a_cut_again_fill_no_link() {
    let load = "--updates 1 --scans 1 --value-bytes 200 --drain 40s";
    let longest = longest_wait(&format!("-n 40 --link-mbit 2 --lie nag {load}"));
    assert!(longest < 1.5, "an operation took {longest} s");
}

/// Polls at every tick take half of these processors, and updates then take twice as long.
fn begin_in_a_large_crowded_fleet(version: u16, seed: u64) {
    let fleet = "-n 200 --regions 1 --round-trip-near 200us --work 2 --nodes-a-machine 34 --cores 1 \
                 --poll-block 25 --poll-gap 36ms --start-speedup 8 --settle 2s";
    let load = "--updates 2 --scans 1 --warm-up 0s --span 3s --drain 10s";
    let longest = longest_wait(&format!("{fleet} {load} --wire-version {version} --seed {seed}"));
    assert!(longest < 3.5, "an operation took {longest} s");
}

#[test]
fn polls_leave_a_large_crowded_fleet_time_for_its_rounds() {
    begin_in_a_large_crowded_fleet(8, 0);
}

/// A first update needs two more rounds, for its take.
#[test]
#[should_panic(expected = "an operation took")]
fn known_issue_takes_are_slow_in_a_large_crowded_fleet() {
    (0..4).for_each(|seed| begin_in_a_large_crowded_fleet(9, seed));
}

/// The links have no limit. If a wait for a processor passes for a queue, each tracer causes more, for good.
#[test]
fn tracers_stop_once_a_crowded_fleet_is_back_from_a_blackout() {
    let fleet = "-n 200 --regions 1 --round-trip-near 200us --work 2 --nodes-a-machine 34 --cores 1 \
                 --poll-block 25 --poll-gap 36ms --start-speedup 8 --settle 2s";
    let load = "--updates 2 --scans 1 --warm-up 3s --blackout --span 14s --drain 0s --timeline 2s";
    let report = report(&format!("{fleet} {load}"));
    // Each row of the timeline ends with the five most common messages.
    let last_step = report.trim_end().lines().last().unwrap();
    assert!(last_step.contains("Bundle") && !last_step.contains("Tracer"), "{report}");
}

/// These machines serve the load in under 2 s. If waits go on following the empty rounds before it, cuts come
/// too early, and updates take twice the default timeout.
#[test]
fn a_large_crowded_fleet_meets_the_timeout_when_its_load_begins() {
    let fleet = "-n 200 --regions 1 --round-trip-near 200us --work 2 --nodes-a-machine 25 --cores 1 \
                 --poll-block 25 --poll-gap 36ms --start-speedup 8 --settle 2s";
    let load = "--updates 2 --scans 1 --warm-up 0s --span 6s --drain 10s --seed 3";
    let longest = longest_wait(&format!("{fleet} {load}"));
    assert!(longest < 5.0, "an operation took {longest} s");
}

#[test]
#[should_panic(expected = "an update took")]
fn known_issue_largest_values_on_full_links_take_many_waves() {
    for seed in 0..4 {
        let load = "-n 16 --regions 1 --link-mbit 2 --value-bytes 65536 --span 5s --updates 2";
        let longest = longest_wait(&format!("{load} --drain 60s --seed {seed}"));
        assert!(longest < 12.0, "an update took {longest} s, and a wave takes 4");
    }
}

#[test]
#[should_panic(expected = "an update took")]
fn known_issue_round_trips_of_seconds_make_updates_time_out() {
    let load = "--updates 1 --scans 1 --settle 30s --span 20s --drain 60s";
    let longest = longest_wait(&format!("-n 4 --regions 1 --round-trip-near 2s {load}"));
    assert!(longest.is_finite(), "one never finished");
    assert!(longest < 5.0, "an update took {longest} s");
}
