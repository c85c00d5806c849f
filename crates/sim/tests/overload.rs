//! Full processors make operations slow, and no more. Times are simulated, so runs repeat exactly.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

/// Eight nodes share two cores that are fifteen times as slow as a server's. Polls alone could fill them.
#[test]
fn every_operation_finishes_on_full_processors() {
    let line = "measure -n 40 --work 15 --nodes-a-machine 8 --span 5s --drain 120s";
    let report =
        measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap();
    for operation in [" scan", " update"] {
        let row = report.lines().find(|line| line.starts_with(operation)).unwrap();
        let longest: f64 = row.split_whitespace().nth(5).unwrap().parse().unwrap();
        assert!(longest.is_finite(), "{report}");
    }
}
