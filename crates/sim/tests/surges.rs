//! A fleet serves again soon after a load that it could not carry has fallen. Times are simulated.

use clap::Parser;
use stillframe_sim::measure;

#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[command(flatten)]
    options: measure::Options,
}

/// For 10 s the fleet gets the full rates, and then a fiftieth. Gives the whole seconds after which no call
/// that begins times out.
fn seconds_to_recover(fleet: &str) -> usize {
    const SPAN: usize = 10;
    let flags = format!(
        "measure --updates 0.4 --scans 0.1 --surge 50 --warm-up 10s --timeout 5s \
         --span {SPAN}s --drain 5s --timeline 1s {fleet}"
    );
    let report = measure::run(&Arguments::parse_from(flags.split_whitespace()).options, None);
    let report = report.unwrap();
    println!("{report}");
    // The report ends with a row for each second, in which a call that failed has an infinite wait.
    SPAN - report.trim_end().lines().rev().take(SPAN).take_while(|it| !it.contains("inf")).count()
}

/// The other voters' hedges and reminders once kept those machines full for good.
#[test]
fn a_bare_quorum_recovers_though_polls_filled_two_of_its_machines() {
    let fleet = "--fleet -n 62 --starved 10,30 --starved-by 6 --dead 20 --side-by-side";
    assert!(seconds_to_recover(fleet) <= 5);
}

/// Those machines once answered every recap that had piled up meanwhile.
#[test]
fn a_longer_overload_leaves_a_bare_quorum_no_longer_backlog() {
    let fleet = "--fleet -n 62 --starved 10,30 --starved-by 6 --dead 20 --side-by-side";
    let seconds = [0, 1, 2, 3]
        .map(|seed| seconds_to_recover(&format!("{fleet} --warm-up 30s --seed {seed}")));
    assert!(seconds.iter().sum::<usize>() <= 4 * 5, "{seconds:?}");
}

/// Their voters once answered every question, which left their rounds and their own clients no time at all.
#[test]
fn starved_machines_serve_most_of_their_updates_as_a_load_begins() {
    let flags = "measure --fleet -n 120 --light 1880 --starved 10,30 --starved-by 4 --warm-up 0s \
                 --span 8s --timeout 5s --drain 5s";
    let report =
        measure::run(&Arguments::parse_from(flags.split_whitespace()).options, None).unwrap();
    // The report gives the starved members' waits first.
    let row = report.lines().find(|line| line.starts_with(" update")).unwrap();
    assert_ne!(row.split_whitespace().nth(2), Some("inf"), "{report}");
}

#[test]
fn a_fleet_of_unequal_machines_recovers() {
    let fleet =
        "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --start-speedup 256 --settle 2s";
    assert!(seconds_to_recover(fleet) <= 5);
    assert!(seconds_to_recover(&format!("{fleet} --dead 13 --side-by-side")) <= 5);
}

#[test]
fn a_fleet_whose_clients_filled_its_processors_recovers() {
    assert!(seconds_to_recover("-n 40 --work 20 --nodes-a-machine 8 --start-speedup 64") <= 5);
}

#[test]
#[should_panic(expected = "calls failed for")]
fn known_issue_a_heavy_overload_outlasts_its_load() {
    let fleet = "-n 40 --work 8 --nodes-a-machine 8 --start-speedup 64 --warm-up 15s";
    assert_eq!(seconds_to_recover(&format!("{fleet} --surge 1")), 0, "the control fails");
    for seed in 0..4 {
        let seconds = seconds_to_recover(&format!("{fleet} --surge 250 --seed {seed}"));
        assert!(seconds <= 5, "calls failed for {seconds} s");
    }
}
