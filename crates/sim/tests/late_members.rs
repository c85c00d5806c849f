//! Scans beside members that fall silent. Times are simulated.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

/// They count as absent only after 2.5 s, and until then a third of all turns are theirs.
#[test]
fn polls_soon_pass_over_a_third_that_falls_silent() {
    let line = "measure -n 120 --poll-block 15 --poll-gap 60ms --updates 1 --value-bytes 100 \
                --settle 2s --span 3s --lie silent --lie-late";
    let report =
        measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap();
    let row = report.lines().find(|line| line.starts_with(" scan ")).unwrap();
    let p99: f64 = row.split_whitespace().nth(4).unwrap().parse().unwrap();
    assert!(p99 < 300.0, "{report}");
}
