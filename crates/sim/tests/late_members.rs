//! Members that fall silent or run only now and then, and fleets that are busy throughout. Times are simulated.

use clap::Parser;
use rayon::prelude::*;
use stillframe_sim::measure;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

fn report(flags: &str) -> String {
    let line = format!("measure {flags}");
    measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap()
}

fn figure(report: &str, row: &str, column: usize) -> f64 {
    let row = report.lines().find(|line| line.starts_with(&format!(" {row} "))).unwrap();
    row.split_whitespace().nth(column).unwrap().parse().unwrap()
}

fn p99(report: &str, operation: &str) -> f64 {
    figure(report, operation, 4)
}

/// By the median member, in a second.
fn sent(report: &str, kind: &str) -> f64 {
    figure(report, kind, 1)
}

/// They count as absent only after 2.5 s, and until then a third of all turns are theirs.
#[test]
fn polls_soon_pass_over_a_third_that_falls_silent() {
    let report = report(
        "-n 120 --poll-block 15 --poll-gap 60ms --updates 1 --value-bytes 100 \
         --settle 2s --span 3s --lie silent --lie-late",
    );
    assert!(p99(&report, "scan") < 300.0, "{report}");
}

/// Every quorum then needs all the rest, who share their cores with members that wake to a backlog.
#[test]
fn rounds_soon_pass_over_a_third_that_runs_a_tenth_of_the_time() {
    let report = report(
        "--fleet -n 200 --poll-block 25 --poll-gap 36ms --part-time 66 \
         --settle 3s --warm-up 2500ms --span 2500ms",
    );
    assert!(p99(&report, "scan") < 500.0 && p99(&report, "update") < 1500.0, "{report}");
}

/// Five scans a second are 40 polls to the hubs of eight blocks, and each has one report.
#[test]
fn a_fleet_that_is_busy_throughout_asks_no_further_hubs() {
    let report = report(
        "--fleet -n 64 --poll-block 8 --poll-gap 60ms --work 3 --start-speedup 4 \
         --settle 3s --warm-up 2s --span 3s",
    );
    assert!(sent(&report, "Poll") < 55.0 && sent(&report, "Report") < 65.0, "{report}");
}

/// Its row mates and sources still vouch and vote, so it must look beyond them for the values.
#[test]
fn a_member_whose_neighbours_all_fall_silent_to_it_goes_on_scanning() {
    let report = report("-n 120 --settle 2s --span 2s --drain 1s --lie besiege --lie-late");
    assert!(figure(&report, "scan", 5) < 100.0, "{report}");
}

/// Their late timers make their own steps last for seconds, and they must not hold their shares back that long.
#[test]
fn a_bare_quorum_goes_at_the_pace_of_voters_that_run_a_tenth_of_the_time() {
    let longest = [0, 1, 2, 3].map(|seed| {
        let report = report(&format!(
            "-n 40 --kill-at 0ms --kill 0,2,4,6,8,10,12,14,16,18,20,22,24 --updates 5 --scans 1 \
             --part-time 3 --side-by-side --part-time-period 400ms \
             --settle 2s --warm-up 4s --span 8s --seed {seed}"
        ));
        figure(&report, "update", 5)
    });
    assert!(longest.iter().sum::<f64>() / 4.0 < 3300.0, "{longest:?}");
}

/// These machines serve that load in about a second, but a start is far more work. With polls it took over 12 s.
fn black_out_slow_processors(version: u16) {
    let longest = (0..12).into_par_iter().map(|seed| {
        let report = report(&format!(
            "-n 40 --work 8 --nodes-a-machine 8 --updates 1 --scans 1 --blackout --settle 1s \
             --warm-up 5s --span 2s --drain 30s --start-speedup 64 --seed {seed} --wire-version {version}"
        ));
        figure(&report, "update", 5).max(figure(&report, "scan", 5))
    });
    let late: Vec<_> = longest.filter(|it| *it >= 5000.0).collect();
    assert!(late.is_empty(), "some are late: {late:?}");
}

#[test]
fn polls_leave_slow_processors_to_the_shards_after_a_blackout() {
    black_out_slow_processors(8);
}

/// A first update also needs a take, which a voter signs while it catches up.
#[test]
fn takes_end_in_time_on_slow_processors_after_a_blackout() {
    black_out_slow_processors(9);
}
