//! An open bug: members that have far too little processor time fail their calls, and sooner among liars.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

#[test]
#[should_panic(expected = "a starved member's update took")]
fn known_issue_starved_members_time_out_among_liars() {
    let flags = "measure -n 64 --work 1 --start-speedup 16 --starved 2 --starved-by 96 \
                 --lie mixed --lie-late --span 3s --drain 6s";
    let report =
        measure::run(&Arguments::parse_from(flags.split_whitespace()).options, None).unwrap();
    let rows = report.lines().filter(|line| line.starts_with(" update"));
    let longest = |row: &str| row.split_whitespace().nth(5).unwrap().parse::<f64>().unwrap();
    let [starved, others] = Vec::from_iter(rows.map(longest))[..] else { panic!("{report}") };
    assert!(others < 5000.0, "the others waited {others} ms");
    assert!(starved < 5000.0, "a starved member's update took {starved} ms");
}
