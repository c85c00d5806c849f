//! Members on cellular links, among members on fast ones. Times are simulated, so runs repeat exactly.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use rayon::prelude::*;
use stillframe_core::grid::Grid;
use stillframe_core::members::Members;
use stillframe_core::message::Read;
use stillframe_core::{Message, NodeId};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, measure, ms};

const SLOW_ROUND_TRIP: Duration = ms(500);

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
    for (operation, slow_max) in [("scan", 200.0), ("update", 600.0)] {
        let [slow, rest] = medians(&mixed, operation)[..] else { panic!("{mixed}") };
        assert!(slow < slow_max, "{mixed}");
        assert!(rest < medians(&calm, operation)[0] * 1.25, "{calm}{mixed}");
    }
}

#[test]
fn a_slow_region_hardly_slows_the_rest_whichever_it_is() {
    let calm = report("--warm-up 8s");
    for region in 0..4 {
        let mixed = report(&format!("--warm-up 8s --slow-region {region}"));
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

#[test]
fn no_update_takes_4_s_while_liars_withhold_shares_and_a_quarter_are_cellular() {
    let report = report("-n 49 --cellular 25% --lie withhold-shares --lie-late --span 8s");
    assert!(report.contains("by 16 liars") && !report.contains("\n0 lies"), "{report}");
    assert!(figures(&report, "update", 5).iter().all(|longest| *longest < 4000.0), "{report}");
}

#[test]
fn members_on_thin_links_finish_their_updates_and_scans() {
    let report = report("-n 64 --link-mbit 100 --cellular 20% --thin 5% --span 4s");
    let longest = |operation| figures(&report, operation, 5)[1];
    assert!(longest("scan") < 3000.0 && longest("update") < 3000.0, "{report}");
}

/// Plain TCP moves a round of these values in 0.5 s and 1.6 s. An update waits for up to two rounds.
#[test]
fn seven_members_on_thin_links_keep_up_for_as_long_as_the_load_lasts() {
    for (flags, round) in
        [("--link-mbit 0.5", 500.0), ("--link-mbit 2 --value-bytes 65536", 1600.0)]
    {
        let line = format!("measure -n 7 --regions 1 --warm-up 10s --span 60s --drain 20s {flags}");
        let options = Arguments::parse_from(line.split_whitespace()).options;
        let report = measure::run(&options, None).unwrap();
        for operation in ["scan", "update"] {
            assert!(figures(&report, operation, 5)[0] < 2.0 * 4.0 * round, "{report}");
        }
    }
}

/// 16 busy members, of whom the first five in the list have come to be on very slow links.
fn with_a_slow_third(seed: u64) -> (World, Vec<usize>) {
    with_a_slow_third_after(Setup { seed, ..Setup::new(16) }, |_| {})
}

fn with_a_slow_third_after(setup: Setup, prepare: impl FnOnce(&mut World)) -> (World, Vec<usize>) {
    let geography = Geography { round_trip_near: ms(80), ..Geography::default() };
    let (seed, mut world) = (setup.seed, World::new(Setup { geography, ..setup }));
    let values = ValueKind::Random(2048);
    let load = Load { updates_per_second: 5.0, scans_per_second: 2.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    prepare(&mut world);
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    let mut pids = Vec::from_iter(0..16);
    fastrand::Rng::with_seed(seed).shuffle(&mut pids);
    pids[..5].iter().for_each(|pid| world.network.lag[*pid] = (SLOW_ROUND_TRIP - ms(80)) / 2);
    world.run_for(ms(4000)).unwrap();
    (world, pids)
}

/// A round of these values takes seconds, so no measurement is recent, and none may lapse.
#[test]
fn sixteen_members_on_full_links_finish_their_updates() {
    let flags = "--regions 1 --warm-up 5s --span 20s --drain 60s --link-mbit 2 --value-bytes 16000";
    let line = format!("measure -n 16 {flags}");
    let report =
        measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap();
    assert!(figures(&report, "update", 2)[0] < 15_000.0, "{report}");
    assert!(figures(&report, "update", 5)[0].is_finite(), "{report}");
}

/// Its outcome varies with the seed under either wire version: see `journal/wire-9.md`.
#[test]
fn a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips() {
    (0..24).into_par_iter().for_each(|seed| {
        let setup = Setup { seed, ..Setup::new(16).under_version_8() };
        let (mut world, pids) = with_a_slow_third_after(setup, |_| {});
        let paused = &pids[5..10];
        paused.iter().for_each(|pid| world.set_paused(*pid, true));
        let span = world.now() + ms(10_000)..world.now() + ms(20_000);
        world.run_for(ms(25_000)).unwrap();
        let operations = world.clients.operations.iter();
        for op in operations.filter(|op| span.contains(&op.start) && !paused.contains(&op.pid)) {
            let wait = op.answer.as_ref().map_or(world.now(), |answer| answer.at) - op.start;
            let trips = if op.value.is_some() { 10 } else { 5 };
            assert!(wait < SLOW_ROUND_TRIP * trips, "seed {seed}: {wait:?} at member {}", op.pid);
        }
        world.check_history().unwrap();
    });
}

/// They might as well be liars. Every wait of a node follows the round trip that it has found.
#[test]
fn a_node_does_not_find_the_quorum_slow_while_it_can_do_without_the_slow_members() {
    recipients_of_an_impatient_owner(0, true);
}

/// Each member that lacks its entries tries it as a source in the end. So for this count, none may.
#[test]
fn nor_does_it_send_its_entries_to_all() {
    assert!(recipients_of_an_impatient_owner(0, false).len() < 15);
}

/// With seed 0, all of its row mates are slow.
#[test]
fn nor_does_it_although_all_may_subscribe() {
    (0..16).into_par_iter().for_each(|seed| {
        assert!(recipients_of_an_impatient_owner(seed, true).len() < 15, "seed {seed}");
    });
}

fn recipients_of_an_impatient_owner(seed: u64, may_subscribe: bool) -> Members {
    // Whether each member wants each other's bundles, by its last word.
    let wishes = Rc::<RefCell<BTreeMap<(NodeId, NodeId), bool>>>::default();
    let (caller, supplied) = (Rc::new(Cell::new(None)), Rc::<RefCell<Members>>::default());
    let (mut world, pids) = with_a_slow_third_after(Setup { seed, ..Setup::new(16) }, |world| {
        let (wishes, caller, seen) = (wishes.clone(), caller.clone(), supplied.clone());
        world.filter(move |parcel, to| match &parcel.message {
            Message::Subscribe { on: true } if !may_subscribe && Some(to) == caller.get() => {
                Verdict::Drop
            }
            Message::Subscribe { on } => {
                wishes.borrow_mut().insert((parcel.from, to), *on);
                Verdict::Pass
            }
            // Its entries are lost, which makes it impatient.
            Message::Bundle(entries) if Some(parcel.from) == caller.get() => {
                let is_own = matches!(&entries[..], [it] if it.slot == parcel.from);
                seen.borrow_mut().extend(is_own.then_some(to));
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    });
    caller.set(Some(pids[5] as NodeId));
    let caller = pids[5] as NodeId;
    let grid = Grid::new(&world.roster, &world.setup.tuning);
    let in_row = |id: &NodeId| grid.row_of(*id) == grid.row_of(caller);
    let (mut wanted_until, mut mates, mut spared) = ([None; 16], Members::default(), 0);
    let mut all = Members::default();
    for _ in 0..100 {
        let wants = |id: &NodeId| wishes.borrow().get(&(*id, caller)) == Some(&true);
        let before = Members::from_iter((0..16).filter(wants));
        world.run_for(ms(100)).unwrap();
        assert!(world.status(caller as usize).unwrap().round_trip < SLOW_ROUND_TRIP / 2);
        // A word that ends a subscription takes a while to arrive.
        for id in (0..16).filter(|id| wants(id) || before.contains(*id)) {
            wanted_until[id as usize] = Some(world.now() + SLOW_ROUND_TRIP);
        }
        let is_due = |id: &NodeId| in_row(id) || wanted_until[*id as usize] >= Some(world.now());
        let supplied = supplied.take();
        assert!(supplied.iter().all(|id| is_due(&id)), "it sends its entries to all");
        all.extend(supplied.iter());
        mates.extend(supplied.iter().filter(in_row));
        spared += usize::from(!supplied.is_empty() && !(0..16).all(|id| is_due(&id)));
    }
    assert_eq!(mates.len(), 3, "the rest of its row");
    assert!(spared > 0, "every member had always subscribed");
    all
}

/// Clients give up after 5 s, as they do by default, so a scanner that serves only old polls serves no one.
#[test]
fn after_a_blackout_every_member_of_a_bare_quorum_with_slow_links_soon_scans_in_time() {
    let mut late = Vec::new();
    for seed in [0, 1, 2, 3, 15, 25, 34, 38] {
        let (mut world, pids) = with_a_slow_third(seed);
        pids[2..5].iter().for_each(|pid| world.network.lag[*pid] = Duration::ZERO);
        world.clients.loads.iter_mut().for_each(|load| load.scans_per_second = 8.0);
        (0..16).for_each(|pid| world.crash(pid));
        pids[..11].iter().for_each(|pid| world.start(*pid));
        let began = world.now();
        while world.now() < began + ms(35_000) {
            world.run_for(ms(100)).unwrap();
            let overdue =
                world.clients.pending().filter(|(_, op)| world.now() > op.start + ms(5000));
            Vec::from_iter(overdue.map(|it| it.0)).into_iter().for_each(|it| world.cancel(it));
        }
        let span = began + ms(10_000)..began + ms(30_000);
        for pid in &pids[..11] {
            let scans = world.clients.operations.iter().filter(|op| op.value.is_none());
            let scans =
                Vec::from_iter(scans.filter(|op| op.pid == *pid && span.contains(&op.start)));
            let failed = scans.iter().filter(|op| op.answer.is_none()).count();
            late.extend(
                (failed > 0)
                    .then(|| format!("seed {seed}: {failed} of {} at member {pid}", scans.len())),
            );
        }
        world.check_history().unwrap();
    }
    assert!(late.is_empty(), "{late:#?}");
}

/// The mixed fleet in small: eight blocks, ticks of 12 ms, and waves 150 ms apart.
fn small_fleet(flags: &str) -> String {
    let shape = "-n 120 --poll-block 15 --poll-gap 60ms --value-bytes 200 --wave-budget 220000";
    let line = format!("measure {shape} --cellular 20% --settle 3s --warm-up 3s --span 2s {flags}");
    measure::run(&Arguments::parse_from(line.split_whitespace()).options, None).unwrap()
}

/// The way to a cellular voter and back takes 100 ms, and a poll also waits for its hubs' turns.
#[test]
fn a_quorum_that_needs_slow_voters_costs_what_their_links_cost() {
    let report = small_fleet("--kill-at 0s --kill-region 3 --hang");
    let [_, median] = medians(&report, "scan")[..] else { panic!("{report}") };
    assert!(median < 125.0, "{report}");
}

#[test]
fn quick_owners_make_their_round_in_a_quorum_that_needs_slow_voters() {
    let report = small_fleet("--slow-uplinks --kill-at 0s --kill-region 3 --hang --span 6s");
    assert!(medians(&report, "update")[1] < 320.0, "{report}");
}

#[test]
fn slow_owners_make_their_round_and_their_scans_cost_only_their_links_delay() {
    let report = small_fleet("--slow-uplinks");
    for (operation, delay) in [("scan", 75.0), ("update", 100.0)] {
        let [slow, rest] = medians(&report, operation)[..] else { panic!("{report}") };
        assert!(slow < rest + delay, "{report}");
    }
}

#[test]
fn telemetry_travels_as_edits_from_wire_version_9_on() {
    let [old, new] = [8, 9].map(|version| {
        let line =
            format!("measure -n 16 --telemetry --wave-budget 80000 --wire-version {version}");
        let arguments = Arguments::parse_from(line.split_whitespace());
        let report = measure::run(&arguments.options, None).unwrap();
        let row = report.lines().find(|line| line.starts_with(" Bundle ")).unwrap();
        row.split_whitespace().nth(10).unwrap().parse::<f64>().unwrap()
    });
    assert!(new < old * 0.8, "a node takes in {new} KB of bundles a second, and took {old}");
}

/// Each has a quick round trip to the other, which once passed for a quick link.
#[test]
fn two_members_behind_one_slow_link_both_say_that_they_are_slow() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut world = World::new(Setup { seed, ..Setup::new(25) });
        world.network.members_an_uplink = 2;
        world.network.uplink[..2].fill((ms(60), 0.0));
        world.clients.loads[9].updates_per_second = 5.0;
        let said = Rc::new(RefCell::new(Members::default()));
        let seen = said.clone();
        world.filter(move |parcel, _| {
            let is_slow = matches!(parcel.message, Message::Slow { millis: 50.. });
            seen.borrow_mut().extend(is_slow.then_some(parcel.from));
            Verdict::Pass
        });
        world.start_all();
        let both = Members::from_iter([0, 1]);
        assert!(world.run_until(ms(60_000), |_| *said.borrow() == both).unwrap(), "seed {seed}");
    });
}

/// 25 members with waves over 100 ms apart, once member 0 has said that its link is slow.
fn with_one_slow_owner(wire_version: u16) -> World {
    let mut setup = Setup { wire_version, ..Setup::new(25) };
    setup.tuning.wave_gap_min = ms(120);
    let mut world = World::new(setup);
    world.network.uplink[0] = (ms(60), 0.0);
    let values = ValueKind::Random(200);
    let load = Load { updates_per_second: 40.0, scans_per_second: 0.0, values, impatience: 0.0 };
    world.clients.loads.fill(load);
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    world
}

#[test]
fn a_slow_owners_entry_reaches_its_relays_though_tcp_holds_it_up() {
    for (wire_version, is_copied) in [(8, false), (9, true)] {
        let (mut world, relayed) = (with_one_slow_owner(wire_version), Rc::new(Cell::new(0)));
        let seen = relayed.clone();
        let seq = world.status(0).unwrap().snapshot.view.seq(0) + 4;
        world.filter(move |parcel, _| match &parcel.message {
            Message::Bundle(_) if parcel.from == 0 => Verdict::Hold,
            Message::Bundle(all) if all.iter().any(|it| it.slot == 0 && it.seq > seq) => {
                seen.set(seen.get() + 1);
                Verdict::Pass
            }
            _ => Verdict::Pass,
        });
        world.run_for(ms(1000)).unwrap();
        assert_eq!(relayed.get() > 0, is_copied, "under wire version {wire_version}");
    }
}

/// A scan needs one poll for each of eight blocks, and a node makes five a second.
#[test]
fn a_fleet_with_slow_voters_to_spare_asks_few_further_hubs() {
    let report = small_fleet("--slow-uplinks --loss 1");
    let row = report.lines().find(|line| line.starts_with(" Poll ")).unwrap();
    let polls: f64 = row.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert!(polls < 75.0, "{report}");
}

/// 120 members in the shape of [`small_fleet`], a quarter of whom have said that their links are slow.
fn with_no_spare_block() -> World {
    let mut setup = Setup::new(120);
    (setup.tuning.poll_block, setup.tuning.poll_gap) = (15, ms(60));
    setup.tuning.wave_gap_min = ms(150);
    let mut world = World::new(setup);
    world.network.uplink.iter_mut().step_by(4).for_each(|it| *it = (ms(60), 0.0));
    world.clients.loads[1].updates_per_second = 2.0;
    world.start_all();
    world.run_for(ms(8000)).unwrap();
    world
}

/// How long a scan at member 1 takes.
fn time_scan(world: &mut World) -> Duration {
    let (began, request) = (world.now(), world.scan(1));
    assert!(world.run_until(ms(1000), |world| world.clients.answer(request).is_some()).unwrap());
    world.clients.answer(request).unwrap().at - began
}

/// No hub of one block hears member 1, so no further hub helps it.
#[test]
fn the_slow_voters_make_up_for_a_block_whose_hub_fails() {
    let mut world = with_no_spare_block();
    let grid = Grid::new(&world.roster, &world.setup.tuning);
    world.filter(move |parcel, to| match &parcel.message {
        Message::Read(Read::Poll(poll)) if parcel.from == 1 && poll.request.thorough => {
            Verdict::Drop
        }
        Message::Read(Read::Poll(_)) if parcel.from == 1 && grid.block_of(to) == 7 => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let wait = time_scan(&mut world);
    assert!(wait > ms(60) && wait < ms(110), "{wait:?}");
}

/// The slow voters' answers would take over 60 ms.
#[test]
fn the_next_turns_hub_asks_a_poll_only_if_the_first_has_not() {
    let mut world = with_no_spare_block();
    let grid = Grid::new(&world.roster, &world.setup.tuning);
    let asked = Rc::new(RefCell::new(BTreeMap::<usize, Members>::new()));
    let (seen, mut own) = (asked.clone(), None);
    world.filter(move |parcel, to| match &parcel.message {
        Message::Read(Read::Poll(poll)) if poll.scanner == 1 && !poll.request.idle => {
            own = Some((1, poll.request.nonce));
            if grid.block_of(to) == 7 { Verdict::Drop } else { Verdict::Pass }
        }
        Message::Read(Read::Question { scanners, .. }) => {
            let hub = own.filter(|it| scanners.contains(it)).map(|_| parcel.from);
            seen.borrow_mut().entry(grid.block_of(to)).or_default().extend(hub);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    let wait = time_scan(&mut world);
    world.run_for(ms(50)).unwrap();
    assert!(wait < ms(50), "{wait:?}");
    assert_eq!(Vec::from_iter(asked.borrow().values().map(Members::len)), [1; 8]);
}

#[test]
fn a_hub_that_was_late_once_keeps_its_turns_where_no_block_is_spare() {
    let mut world = with_no_spare_block();
    let mut late = Members::default();
    let mut waits = Vec::from_iter((0..60).map(|_| {
        // Each scan holds up the report of one hub that has not been late before.
        let (picked, before) = (Rc::new(Cell::new(None)), late.clone());
        let seen = picked.clone();
        world.filter(move |parcel, to| {
            let is_report = to == 1 && matches!(parcel.message, Message::Read(Read::Report(_)));
            if is_report && seen.get().is_none() && !before.contains(parcel.from) {
                seen.set(Some(parcel.from));
            }
            if is_report && seen.get() == Some(parcel.from) { Verdict::Hold } else { Verdict::Pass }
        });
        world.scan(1);
        world.run_for(ms(60)).unwrap();
        world.filter(|_, _| Verdict::Pass);
        world.release();
        late.extend(picked.get());
        world.run_for(ms(97)).unwrap();
        time_scan(&mut world)
    }));
    waits.drain(..40);
    waits.sort_unstable();
    assert!(late.len() > 40 && waits[10] < ms(40), "{waits:?}");
}

#[test]
fn the_status_names_the_quick_voters_only_while_they_are_a_quorum() {
    let mut world = with_one_slow_owner(9);
    assert_eq!(world.status(1).unwrap().quick, (1..25).collect());
    (17..25).for_each(|pid| world.crash(pid));
    world.run_for(ms(6000)).unwrap();
    assert!(world.status(1).unwrap().quick.is_empty());
}

/// The seeds and the limits of `a_quorum_that_needs_the_slow_members_takes_few_of_their_round_trips`.
#[test]
fn a_quorum_that_needs_the_slow_members_takes_as_few_under_wire_version_9() {
    let has_a_late_call = |seed: &u64| {
        let (mut world, pids) =
            with_a_slow_third_after(Setup { seed: *seed, ..Setup::new(16) }, |_| {});
        pids[5..10].iter().for_each(|pid| world.set_paused(*pid, true));
        let end = world.now() + ms(25_000);
        world.run_for(ms(25_000)).unwrap();
        world.check_history().unwrap();
        let span = end - ms(15_000)..end - ms(5000);
        let calls = world.clients.operations.iter().filter(|op| span.contains(&op.start));
        calls.filter(|op| !pids[5..10].contains(&op.pid)).any(|op| {
            let wait = op.answer.as_ref().map_or(end, |answer| answer.at) - op.start;
            wait >= SLOW_ROUND_TRIP * if op.value.is_some() { 10 } else { 5 }
        })
    };
    let seeds: Vec<_> = (0..24).into_par_iter().filter(has_a_late_call).collect();
    assert!(seeds.is_empty(), "a call takes too many round trips in seeds {seeds:?}");
}
