//! Scans beside members that fall silent, and at a node that keeps being paused. Times are simulated.

use clap::Parser;
use stillframe_sim::{Setup, World, measure, ms};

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

#[test]
fn a_node_that_keeps_being_paused_scans_whenever_it_runs() {
    let mut world = World::new(Setup::new(4));
    world.start_all();
    world.run_for(ms(8000)).unwrap();
    for pause in 0..20 {
        world.set_paused(0, true);
        world.run_for(ms(700)).unwrap();
        world.set_paused(0, false);
        for _ in 0..2 {
            let scan = world.scan(0);
            world.run_for(ms(50)).unwrap();
            assert!(world.clients.answer(scan).is_some(), "after pause {pause}");
        }
    }
}
