//! The stalls that `docs/limits.md` lists or has listed, each as a scenario that takes a seed.
//!
//! One seed says little, since any change to the core gives it another course. So a change is judged by this table.

pub mod links;
pub mod relays;

use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;

use self::links::{THIN, THIN_BITS};
use crate::chaos::TIMEOUT;
use crate::clients::Operation;
use crate::load::{Load, ValueKind};
use crate::measure::{self, table};
use crate::{Setup, World, ms};

enum Scenario {
    /// Flags of `measure`.
    Load(&'static str),
    /// Gives the waits of the calls that it times.
    Script(fn(u64) -> Vec<Duration>),
}

const STALLS: &[(&str, Scenario)] = &[
    (
        "processor/bare-quorum",
        Scenario::Load(
            "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --dead 13 --side-by-side \
             --start-speedup 256 --settle 2s --span 3s --drain 25s",
        ),
    ),
    (
        "processor/two-needed",
        Scenario::Load(
            "-n 28 --work 1 --cores 1 --dead 9 --side-by-side --starved 3,10 --starved-by 50 \
             --start-speedup 16 --settle 2s --warm-up 0s --span 10s --drain 25s",
        ),
    ),
    (
        "processor/starved-machines",
        Scenario::Load(
            "-n 40 --nodes-a-machine 4 --work 4 --work-spread 16 --start-speedup 256 \
             --settle 2s --span 3s --drain 25s",
        ),
    ),
    (
        "processor/few-cores",
        Scenario::Load(
            "-n 104 --regions 1 --round-trip-near 200us --work 5 --nodes-a-machine 35 --cores 1 \
             --poll-block 13 --poll-gap 36ms --start-speedup 16 --settle 2s --updates 2 --scans 1 \
             --warm-up 0s --span 3s --drain 25s",
        ),
    ),
    (
        "processor/after-overload",
        Scenario::Load(
            "-n 40 --work 8 --nodes-a-machine 8 --start-speedup 64 --updates 0.4 --scans 0.1 \
             --surge 250 --warm-up 15s --timeout 5s --span 10s --drain 5s",
        ),
    ),
    (
        "processor/full",
        Scenario::Load(
            "-n 40 --work 30 --nodes-a-machine 8 --start-speedup 64 --span 2s --drain 40s",
        ),
    ),
    (
        "processor/half",
        Scenario::Load(
            "-n 28 --work 1 --cores 1 --start-speedup 64 --settle 2s --warm-up 0s --span 10s \
             --drain 25s --starved-by 30 \
             --starved 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27",
        ),
    ),
    (
        "processor/blackout",
        Scenario::Load(
            "-n 40 --work 8 --nodes-a-machine 8 --start-speedup 64 --blackout --updates 1 \
             --scans 1 --settle 1s --warm-up 5s --span 2s --drain 30s",
        ),
    ),
    (
        "processor/onset",
        Scenario::Load(
            "--fleet -n 62 --starved 10,30 --starved-by 4 --warm-up 0s --span 5s --drain 25s",
        ),
    ),
    (
        "processor/paused",
        Scenario::Load("-n 13 --work 4 --part-time 4 --lie-late --span 5s --drain 25s"),
    ),
    (
        "processor/among-liars",
        Scenario::Load(
            "-n 64 --work 1 --start-speedup 16 --starved 2 --starved-by 96 --lie mixed --lie-late \
             --span 3s --drain 15s",
        ),
    ),
    (
        "link/thin-onset",
        Scenario::Load(
            "-n 25 --thin 2 --sync 60ms --updates 10 --value-bytes 16000 --warm-up 0s --span 3s \
             --drain 25s",
        ),
    ),
    ("link/becomes-thin", Scenario::Script(link_becomes_thin)),
    (
        "link/needed-becomes-thin",
        Scenario::Script(|seed| {
            waits(&mut links::needed_from_the_start(seed), ms(3000), |pid| pid < 11)
        }),
    ),
    (
        "link/thin-called-back",
        Scenario::Script(|seed| waits(&mut links::called_back(seed), ms(3000), |pid| pid < 11)),
    ),
    (
        "link/restart-on-thin",
        Scenario::Script(|seed| vec![links::first_wait_after_a_restart(seed, 250_000)]),
    ),
    ("link/far-and-cleared", Scenario::Script(far_links_clear)),
    ("link/dead-relays", Scenario::Script(|seed| vec![relays::wait_as_relays_fall_silent(seed)])),
    (
        "link/largest-values",
        Scenario::Load(
            "-n 16 --regions 1 --link-mbit 2 --value-bytes 65536 --span 5s --updates 2 --drain 90s",
        ),
    ),
    ("link/thin-quorum", Scenario::Script(quorum_on_thin_links)),
    (
        "link/large-view",
        Scenario::Script(|seed| vec![links::scan_after_large_values(seed, 200_000, 2..8)]),
    ),
    (
        "link/lossy",
        Scenario::Script(|seed| {
            relays::times_among(seed, &(14..40).collect(), &Vec::from_iter(0..13), 7, 12)
        }),
    ),
    (
        "link/trips-of-seconds",
        Scenario::Load(
            "-n 4 --regions 1 --round-trip-near 2s --updates 1 --scans 1 --settle 30s --span 20s \
             --drain 60s",
        ),
    ),
];

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: measure::Options,
}

impl Scenario {
    fn waits(&self, seed: u64) -> Vec<Duration> {
        match self {
            Self::Script(script) => script(seed),
            Self::Load(flags) => {
                let flags = format!("measure {flags} --seed {seed}");
                let Flags { options } = Flags::parse_from(flags.split_whitespace());
                measure::run_with_waits(&options, None).map_or(vec![Duration::MAX], |it| it.1)
            }
        }
    }
}

/// A row for each stall whose name contains one of `names`, or for all if there are none.
pub fn report(names: &[String], seeds: u64) -> String {
    let is_chosen = |name: &str| names.is_empty() || names.iter().any(|it| name.contains(it));
    let chosen = STALLS.par_iter().filter(|(name, _)| is_chosen(name));
    let rows: Vec<_> = chosen.map(|(name, scenario)| row(name, scenario, seeds)).collect();
    let header = ["stall", "late seeds", "late calls", "median seed's longest, s", "longest, s"];
    table(&header).add_rows(rows).to_string()
}

fn row(name: &str, scenario: &Scenario, seeds: u64) -> [String; 5] {
    let runs: Vec<_> = (0..seeds).into_par_iter().map(|seed| scenario.waits(seed)).collect();
    let mut longest = Vec::from_iter(runs.iter().flat_map(|it| it.iter().max().copied()));
    longest.sort_unstable();
    let late = |waits: &[Duration]| waits.iter().filter(|it| **it > TIMEOUT).count();
    let seconds = |wait: Option<&Duration>| match wait {
        None => "no call".into(),
        Some(&Duration::MAX) => "unfinished".into(),
        Some(wait) => format!("{:.1}", wait.as_secs_f64()),
    };
    let calls = runs.concat();
    [
        name.into(),
        format!("{} of {seeds}", late(&longest)),
        format!("{:.1}%", late(&calls) as f64 * 100.0 / calls.len() as f64),
        seconds(longest.get(longest.len() / 2)),
        seconds(longest.last()),
    ]
}

/// The waits of the calls that the chosen members begin within `span`.
fn waits(world: &mut World, span: Duration, is_chosen: fn(usize) -> bool) -> Vec<Duration> {
    let from = world.now();
    let is_timed = |it: &&Operation| is_chosen(it.pid) && (from..from + span).contains(&it.start);
    world.run_for(span).unwrap();
    world
        .run_until(ms(25_000), |world| !world.clients.pending().any(|(_, it)| is_timed(&it)))
        .unwrap();
    world.clients.operations.iter().filter(is_timed).map(Operation::wait).collect()
}

/// The longest wait among the calls that the chosen members begin within `span`.
pub fn longest_wait(world: &mut World, span: Duration, is_chosen: fn(usize) -> bool) -> Duration {
    waits(world, span, is_chosen).into_iter().max().expect("some call began")
}

/// A running fleet in which every member writes and scans `per_second`.
fn loaded(setup: Setup, per_second: f64, value_bytes: usize) -> World {
    let mut world = World::new(setup);
    world.clients.loads.fill(Load {
        updates_per_second: per_second,
        scans_per_second: per_second,
        values: ValueKind::Random(value_bytes),
        impatience: 0.0,
    });
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    world
}

fn link_becomes_thin(seed: u64) -> Vec<Duration> {
    let mut world = loaded(Setup { seed, ..Setup::new(16) }, 1.5, 300);
    (11..16).for_each(|pid| world.set_link_rate(pid, Some(THIN_BITS)));
    waits(&mut world, ms(10_000), |pid| pid >= 11)
}

/// One of seven is down, and three have a third of 600 kbit/s each.
fn quorum_on_thin_links(seed: u64) -> Vec<Duration> {
    let mut world = loaded(Setup { seed, ..Setup::new(7) }, 1.0, 2048);
    world.crash(THIN);
    (4..7).for_each(|pid| world.set_link_rate(pid, Some(200_000)));
    waits(&mut world, ms(20_000), |pid| pid != THIN)
}

/// The calls that begin from 5 s after the links have cleared.
fn far_links_clear(seed: u64) -> Vec<Duration> {
    let mut setup = Setup { seed, ..Setup::new(13) };
    setup.geography.round_trip_near = ms(600);
    let mut world = links::fill_and_clear(setup, 0, 1_000_000, 15_000);
    world.clients.loads.iter_mut().for_each(|load| load.values = ValueKind::Random(100));
    world.run_for(TIMEOUT).unwrap();
    waits(&mut world, TIMEOUT, |_| true)
}
