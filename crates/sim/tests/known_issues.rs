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
