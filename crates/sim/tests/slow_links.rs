//! Members on cellular links, among members on fast ones. Times are simulated, so runs repeat exactly.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

fn report(flags: &str) -> String {
    let line = format!("measure -n 25 --telemetry --settle 1s --warm-up 4s --span 1s {flags}");
    measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap()
}

/// One column of the operation's row in each of the report's tables.
fn figures(report: &str, operation: &str, column: usize) -> Vec<f64> {
    let rows = report.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let rows = rows.filter(|row| row.first() == Some(&operation));
    rows.map(|row| row[column].parse().unwrap()).collect()
}

fn medians(report: &str, operation: &str) -> Vec<f64> {
    figures(report, operation, 2)
}

#[test]
fn a_slow_regions_members_soon_catch_up_when_they_miss_a_wave() {
    let report = report("-n 81 --slow-region 1 --span 4s");
    let longest = |operation| figures(&report, operation, 5)[0];
    assert!(longest("scan") < 800.0 && longest("update") < 1300.0, "{report}");
}

#[test]
fn a_slow_quarter_keeps_up_and_hardly_slows_the_rest() {
    let (calm, mixed) = (report(""), report("--cellular 6"));
    assert!(mixed.contains("cellular members: 0 heads, and not the last lead"), "{mixed}");
    for (operation, slow_max) in [("scan", 200.0), ("update", 600.0)] {
        let [slow, rest] = medians(&mixed, operation)[..] else { panic!("{mixed}") };
        assert!(slow < slow_max, "{mixed}");
        assert!(rest < medians(&calm, operation)[0] * 1.25, "{calm}{mixed}");
    }
}

#[test]
fn a_slow_region_hardly_slows_the_rest_even_if_the_lead_was_in_it() {
    let calm = report("--warm-up 8s");
    for region in 0..4 {
        let mixed = report(&format!("--warm-up 8s --slow-region {region}"));
        assert!(mixed.contains("and not the last lead"), "{mixed}");
        for operation in ["scan", "update"] {
            let rest = medians(&mixed, operation)[1];
            assert!(rest < medians(&calm, operation)[0] * 1.25, "{calm}{mixed}");
        }
    }
}

/// An update waits for half a round on average, and a round that did not overlap the last took 600 ms.
#[test]
fn where_every_hop_is_slow_a_wave_spreads_during_the_last_ones_votes() {
    let report = report("--regions 1 --round-trip-near 80ms --loss 0.5 --link-mbit 20 --span 4s");
    let rounds: f64 = report.lines().nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    assert!(rounds > 2.3, "{report}");
    assert!(medians(&report, "update")[0] < 750.0, "{report}");
}
