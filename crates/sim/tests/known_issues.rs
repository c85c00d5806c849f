//! Open bugs that the simulator shows. Each test is expected to fail, and `docs/limits.md` lists it.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

/// In milliseconds. It is infinite if one did not finish.
fn longest_update(flags: &str) -> f64 {
    let options = Arguments::parse_from(format!("measure {flags}").split_whitespace()).options;
    let report = measure::run(&options, None).unwrap();
    let row = report.lines().find(|line| line.starts_with(" update")).unwrap();
    row.split_whitespace().nth(5).unwrap().parse().unwrap()
}

#[test]
#[should_panic(expected = "an update took")]
fn full_processors_finish_nothing() {
    let longest = longest_update(
        "-n 40 --work 30 --nodes-a-machine 8 --start-speedup 64 --span 2s --drain 40s",
    );
    assert!(longest.is_finite(), "an update took over 40 s");
}

/// These machines serve that load in about a second, but a start is far more work. Some seeds meet the timeout.
#[test]
#[should_panic(expected = "an update took")]
fn the_last_sites_wait_long_after_a_blackout() {
    for seed in 0..12 {
        let longest = longest_update(&format!(
            "-n 40 --work 8 --nodes-a-machine 8 --updates 1 --scans 1 --blackout --settle 1s \
             --warm-up 5s --span 2s --drain 30s --start-speedup 64 --seed {seed}"
        ));
        assert!(longest < 5000.0, "an update took {longest} ms");
    }
}

/// A small copy of `scripts/bench/crowded`, at a tenth of the full rate of updates.
#[test]
#[should_panic(expected = "an update took")]
fn a_large_fleet_on_few_cores_fails_a_light_load() {
    let longest = longest_update(
        "-n 104 --regions 1 --round-trip-near 200us --work 5 --nodes-a-machine 35 --cores 1 \
         --poll-block 13 --poll-gap 36ms --start-speedup 16 --settle 2s \
         --updates 2 --scans 1 --warm-up 0s --span 3s --drain 6s",
    );
    assert!(longest < 5000.0, "an update took {longest} ms");
}

/// The median update takes under a second.
#[test]
#[should_panic(expected = "an update took")]
fn updates_time_out_at_starved_machines() {
    let longest = longest_update(
        "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --start-speedup 256 --settle 2s \
         --span 3s --drain 8s",
    );
    assert!(longest < 5000.0, "an update took {longest} ms");
}

/// A view takes 400 KB. The report gives the thin members' waits first, which are under 4 s after a warm-up.
#[test]
#[should_panic(expected = "an update took")]
fn thin_voters_time_out_when_a_load_begins() {
    let longest = longest_update(
        "-n 25 --thin 2 --sync 60ms --updates 10 --value-bytes 16000 --warm-up 0s --span 3s",
    );
    assert!(longest < 5000.0, "an update took {longest} ms");
}

/// With machines that are all alike, these updates take under half a second.
#[test]
#[should_panic(expected = "an update took")]
fn starved_machines_stall_a_bare_quorum() {
    let longest = longest_update(
        "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --dead 13 --side-by-side \
         --start-speedup 256 --settle 2s --span 3s --drain 8s",
    );
    assert!(longest < 5000.0, "an update took {longest} ms");
}
