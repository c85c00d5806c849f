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
