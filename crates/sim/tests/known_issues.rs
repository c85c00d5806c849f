//! Open bugs that the simulator shows. Each test is expected to fail, and the README lists it.

use clap::Parser;
use stillframe_sim::chaos::Plan;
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

fn run_without_liars(seed: u64) {
    Plan { lies: None, ..Plan::new(seed, None) }.run(None).map(drop).unwrap();
}

#[test]
#[should_panic(expected = "took")]
fn rival_cuts_with_the_least_caps_miss_the_timeout() {
    run_without_liars(117_409);
}

#[test]
#[should_panic(expected = "an update took")]
fn largest_values_on_full_links_never_finish() {
    let longest = longest_update(
        "-n 16 --regions 1 --link-mbit 2 --value-bytes 65536 --span 5s --drain 60s --updates 2",
    );
    assert!(longest.is_finite(), "an update took over a minute");
}

#[test]
#[should_panic(expected = "an update took")]
fn full_processors_finish_nothing() {
    let longest = longest_update("-n 40 --work 30 --nodes-a-machine 8 --span 2s --drain 40s");
    assert!(longest.is_finite(), "an update took over 40 s");
}
