//! Owners that one round after another leaves out. Times are simulated, so runs repeat exactly.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

/// The liars relay nothing of the victim's either. With seed 0 that keeps its entries from most voters.
#[test]
fn liars_that_cut_first_leave_no_owner_out_for_long() {
    for seed in [0, 2] {
        let flags = "-n 49 --lie censor-slot --cutter-rounds 100000000 --span 6s --drain 30s";
        let line = format!("measure {flags} --seed {seed}");
        let report = measure::run(&Arguments::parse_from(line.split(' ')).options, None).unwrap();
        let row = report.lines().find(|line| line.starts_with(" update")).unwrap();
        let longest: f64 = row.split_whitespace().nth(5).unwrap().parse().unwrap();
        assert!(longest < 1500.0, "an update took {longest} ms with seed {seed}");
    }
}
