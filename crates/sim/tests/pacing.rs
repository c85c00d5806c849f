//! What paces the rounds, in calm fleets and among late members. Times are simulated, so runs repeat exactly.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

struct Report(String);

impl Report {
    fn of(flags: &str) -> Self {
        let line = format!(
            "measure -n 31 --value-bytes 64 --scans 1 --sync 1ms --settle 1s --warm-up 1s --span 2s {flags}"
        );
        Self(measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap())
    }

    fn figure(&self, row: &str, column: usize) -> f64 {
        let line = self.0.lines().find(|line| line.contains(row)).unwrap();
        line.split_whitespace().nth(column).unwrap().parse().unwrap()
    }

    fn update_p50(&self) -> f64 {
        self.figure(" update  ", 2)
    }

    fn update_p99(&self) -> f64 {
        self.figure(" update  ", 4)
    }
}

/// A round is four hops of 10 ms and two syncs, and an update waits for two rounds at most.
#[test]
fn no_wave_waits_for_owners_that_have_nothing_new() {
    for traffic in ["", "--busy 30%"] {
        let report = Report::of(&format!("--taken {traffic}"));
        assert!(report.update_p99() < 130.0, "{}", report.0);
    }
}

#[test]
fn quick_rounds_are_open_for_under_half_of_the_time() {
    let report = Report::of("--updates 100");
    let open = ["vouch", "seal", "vote", "certificate"];
    let open: f64 = open.map(|stage| report.figure(&format!("round_{stage}"), 2)).iter().sum();
    assert!(open * report.figure("rounds a second", 0) < 500.0, "{}", report.0);
}

#[test]
fn a_lone_update_waits_for_no_wave() {
    let report = Report::of("-n 16 --regions 1 --updates 0.5 --span 20s");
    assert!(report.update_p50() < 4.0, "{}", report.0);
}

/// A check takes 1.25 ms. The seal's collector and the voters make one each, and only the owner checks the certificate first.
#[test]
fn a_lone_update_waits_for_three_checks_of_a_sum() {
    let flags = "-n 16 --regions 1 --updates 0.5 --span 20s";
    let (free, charged) = (Report::of(flags), Report::of(&format!("{flags} --work 1")));
    assert!(charged.update_p50() - free.update_p50() < 6.1, "{}{}", free.0, charged.0);
}

/// The first update finds the fleet quiet, and is cut alone. The crowd behind it must not be hurried too.
#[test]
fn a_load_that_begins_at_once_soon_makes_whole_waves() {
    for seed in 1..=3 {
        let onset = "-n 64 --taken --scans 0.1 --warm-up 0s --span 250ms --work 2";
        let report =
            Report::of(&format!("{onset} --round-trip-near 4ms --jitter 2ms --seed {seed}"));
        assert!(report.figure(" Bundle ", 1) < 240.0, "{}", report.0);
    }
}

#[test]
fn members_that_run_a_tenth_of_the_time_slow_updates_no_more_than_dead_ones() {
    for seats in ["", "--side-by-side"] {
        let flags = format!("--regions 1 --warm-up 4s {seats}");
        let dead = Report::of(&format!("{flags} --dead 10"));
        for period in ["100ms", "1s"] {
            let late = Report::of(&format!("{flags} --part-time 10 --part-time-period {period}"));
            assert!(late.update_p99() < dead.update_p99() * 1.25, "{}{}", dead.0, late.0);
        }
    }
}

#[test]
fn cutters_that_fail_their_turns_soon_slow_updates_no_more_than_dead_ones() {
    let dead = Report::of("--dead 10");
    for lie in ["stall", "abandon", "stifle"] {
        let lying = Report::of(&format!("--warm-up 2s --lie {lie}"));
        assert!(lying.update_p99() < dead.update_p99() * 1.25, "{lie}\n{}{}", dead.0, lying.0);
    }
}

/// The limit of `no_wave_waits_for_owners_that_have_nothing_new`, with no write beforehand.
#[test]
#[should_panic(expected = "the p99 is")]
fn known_issue_first_updates_wait_for_over_two_rounds() {
    let p99 = ["", "--busy 30%"].map(|traffic| Report::of(traffic).update_p99());
    assert!(p99.iter().all(|it| *it < 130.0), "the p99 is {p99:?} ms");
}

/// The seeds and the limit of `a_load_that_begins_at_once_soon_makes_whole_waves`, with no write beforehand.
#[test]
#[should_panic(expected = "the bundles are")]
fn known_issue_first_updates_that_begin_at_once_make_small_waves() {
    let onset = "-n 64 --scans 0.1 --warm-up 0s --span 250ms --work 2 --round-trip-near 4ms";
    let report = |seed| Report::of(&format!("{onset} --jitter 2ms --seed {seed}"));
    let bundles = [1, 2, 3].map(|seed| report(seed).figure(" Bundle ", 1));
    assert!(bundles.iter().all(|it| *it < 240.0), "the bundles are {bundles:?} a second");
}
