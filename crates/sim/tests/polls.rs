//! Scans stay quick among lying portals, heads and leads. Times are simulated, so runs repeat exactly.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::members::Members;
use stillframe_core::{Message, NodeId};
use stillframe_liars::{Liar, Plot, Told};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

const MEMBERS: usize = 49;

/// Under load, and usually in two regions 20 ms apart.
struct Fleet {
    world: World,
    grid: Grid,
    /// The longest scan before any fault.
    calm: Duration,
}

impl Fleet {
    fn new() -> Self {
        Self::in_regions(2)
    }

    fn in_regions(regions: usize) -> Self {
        let geography = Geography { regions, round_trip_far: ms(20), ..Geography::default() };
        let mut world = World::new(Setup { geography, ..Setup::new(MEMBERS) });
        world.start_all();
        let is_voting =
            |world: &World, pid| world.status(pid).unwrap().standing == Standing::Voting;
        let all_vote = |world: &World| (0..MEMBERS).all(|pid| is_voting(world, pid));
        assert!(world.run_until(ms(30_000), all_vote).unwrap());
        world.run_for(ms(7000)).unwrap();
        world.clients.loads.fill(Load {
            updates_per_second: 10.0,
            scans_per_second: 5.0,
            values: ValueKind::Random(64),
            impatience: 0.0,
        });
        (0..MEMBERS).for_each(|pid| world.begin_load(pid));
        let mut fleet = Self { grid: Grid::new(&world.roster), world, calm: Duration::ZERO };
        fleet.watch(1000);
        fleet.calm = *fleet.scans(2000).last().unwrap();
        fleet
    }

    /// Runs on, and returns what was sent meanwhile.
    fn watch(&mut self, millis: u64) -> Vec<Arc<Parcel>> {
        self.world.transport.log = Some(Vec::new());
        self.world.run_for(ms(millis)).unwrap();
        self.world.transport.log.take().unwrap()
    }

    /// Runs on, and returns the waits of the scans that correct members begin meanwhile, in order.
    fn scans(&mut self, millis: u64) -> Vec<Duration> {
        let world = &mut self.world;
        let first = world.clients.operations.len();
        world.run_for(ms(millis)).unwrap();
        let last = world.clients.operations.len();
        world.run_for(ms(500)).unwrap();
        let scans = world.clients.operations[first..last].iter();
        let scans =
            scans.filter(|op| op.value.is_none() && !world.watch.dishonest.contains(op.node));
        let mut waits: Vec<_> = scans.map(|op| op.answer.as_ref().unwrap().at - op.start).collect();
        waits.sort_unstable();
        world.check_history().unwrap();
        waits
    }

    fn slow_scans(&mut self, millis: u64) -> usize {
        self.scans(millis).into_iter().filter(|wait| *wait > self.calm * 2).count()
    }

    fn filter(&mut self, mut verdict: impl FnMut(NodeId, &Message) -> bool + 'static) {
        self.world.filter(move |parcel, _| match verdict(parcel.from, &parcel.message) {
            true => Verdict::Drop,
            false => Verdict::Pass,
        });
    }

    fn corrupt(&mut self, lies: &str) -> Members {
        let world = &mut self.world;
        let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
        let plot = Plot::new(roster, tuning, &lies.parse().unwrap(), world.faults_max, 0);
        for &id in plot.cast.keys() {
            let keys = world.keys[usize::from(id)].clone();
            let wrap = |node| Box::new(Liar::new(node, id, keys, &plot, Told::default())) as _;
            world.turn_liar(id.into(), wrap);
        }
        plot.liars()
    }

    fn lead(&self) -> NodeId {
        self.world.status(0).unwrap().lead
    }

    /// Those that serve scans now.
    fn portals(&mut self) -> Members {
        self.watch(1000).iter().filter(|it| it.kind == "PollResult").map(|it| it.from).collect()
    }
}

#[test]
fn a_calm_fleet_has_one_portal_a_block_and_none_asks_voters_itself() {
    let mut fleet = Fleet::new();
    let portals = fleet.portals();
    assert_eq!(portals.len(), fleet.grid.blocks().len());
    let log = fleet.watch(2000);
    assert!(!log.iter().any(|it| it.kind == "Questions" && portals.contains(it.from)));
}

#[test]
fn portals_that_lose_a_quarter_of_their_results_cost_each_scanner_one_slow_scan() {
    let mut fleet = Fleet::new();
    let (portals, count) = (fleet.portals(), Rc::new(Cell::new(0)));
    fleet.filter(move |from, message| {
        let is_result = portals.contains(from) && matches!(message, Message::PollResult { .. });
        is_result && count.replace(count.get() + 1) % 4 == 0
    });
    assert!(fleet.slow_scans(5000) <= MEMBERS);
    assert!(fleet.slow_scans(10_000) <= MEMBERS / 10);
}

#[test]
fn portals_that_are_slow_but_never_late_are_left() {
    let mut fleet = Fleet::new();
    let portals = fleet.portals();
    portals.iter().for_each(|id| fleet.world.network.lag[usize::from(id)] = ms(8));
    fleet.watch(4000);
    let waits = fleet.scans(3000);
    assert!(waits[waits.len() * 9 / 10] <= fleet.calm);
}

#[test]
fn a_portal_that_no_head_or_deputy_answers_asks_the_voters_itself() {
    let mut fleet = Fleet::new();
    fleet.filter(|_, message| matches!(message, Message::RowTags(_)));
    let log = fleet.watch(300);
    let count = |kind: &str| log.iter().filter(|it| it.kind == kind).count();
    assert!(count("PollResult") > MEMBERS / 2);
    assert_eq!(count("Plea"), 0);
}

#[test]
fn portals_keep_spoilt_sums_from_their_scanners() {
    let mut fleet = Fleet::new();
    let liars = fleet.corrupt("bad-tag");
    let log = fleet.watch(2000);
    let has_met_one = |it: &&Arc<Parcel>| matches!(it.message, Message::Poll { singly: true, .. });
    assert_eq!(log.iter().filter(has_met_one).filter(|it| !liars.contains(it.from)).count(), 0);
    assert_eq!(fleet.slow_scans(2000), 0);
}

#[test]
fn lying_relays_do_not_double_the_slowest_scans() {
    for lie in ["skim", "garble", "delay", "swallow", "corrupt", "silent"] {
        let mut fleet = Fleet::new();
        fleet.corrupt(lie);
        fleet.watch(6000);
        let waits = fleet.scans(5000);
        let (p99, calm) = (waits[waits.len() * 99 / 100], fleet.calm);
        assert!(p99 < calm * 2, "{lie}: {p99:?} against {calm:?}");
    }
}

#[test]
fn leads_that_fork_are_replaced() {
    let mut fleet = Fleet::new();
    let liars = fleet.corrupt("fork");
    assert!(liars.contains(fleet.lead()));
    fleet.watch(8000);
    let lead = fleet.lead();
    assert!(fleet.grid.lead(0) != lead && fleet.grid.lead(1) != lead);
    assert!(fleet.grid.lead(2) != lead);
}

#[test]
fn a_correct_leads_ballots_prove_no_fork() {
    let mut fleet = Fleet::new();
    let lead = fleet.lead();
    let (accuser, everyone) = (NodeId::from(lead == 0), Vec::from_iter(0..MEMBERS as NodeId));
    let others: Vec<_> = everyone.into_iter().filter(|id| *id != accuser).collect();
    let mut ballots = Vec::new();
    for _ in 0..100 {
        for parcel in fleet.watch(10) {
            assert!(parcel.kind != "Fork" || parcel.from == accuser);
            if let Message::Call(signed, _) = &parcel.message
                && wire::proposal(&parcel.message).is_some()
                && !ballots.contains(signed)
            {
                ballots.push(signed.clone());
            }
        }
        for signed in &ballots {
            fleet.world.send(accuser.into(), &others, Message::Fork(signed.clone()));
        }
    }
    assert!(ballots.len() > 3);
    assert_eq!(fleet.lead(), lead);
}

#[test]
fn a_lead_that_dawdles_behind_lying_heads_is_replaced() {
    let mut fleet = Fleet::in_regions(1);
    let liars = fleet.corrupt("stifle");
    assert!(liars.contains(fleet.lead()));
    fleet.watch(6000);
    assert!(!liars.contains(fleet.lead()));
}

#[test]
fn a_scanner_whose_head_keeps_certificates_back_gets_them_from_its_portal() {
    let mut fleet = Fleet::new();
    let (portals, lead) = (fleet.portals(), fleet.lead());
    let log = fleet.watch(200);
    let heads = log.iter().rev().find_map(|it| wire::call(&it.message)).unwrap().heads.clone();
    let is_plain = |id: &NodeId| !portals.contains(*id) && *id != lead && !heads.contains(id);
    let x = (0..MEMBERS as NodeId).rfind(is_plain).unwrap();
    fleet.world.filter(move |parcel, to| {
        let is_news = match &parcel.message {
            Message::Pong { certificate: Some(_), .. } => !portals.contains(parcel.from),
            _ => parcel.kind == "Won" || parcel.kind == "CallNotice",
        };
        if to == x && is_news { Verdict::Drop } else { Verdict::Pass }
    });
    fleet.world.clients.loads[usize::from(x)].scans_per_second = 200.0;
    let first = fleet.world.clients.operations.len();
    fleet.scans(5000);
    let scans = fleet.world.clients.operations[first..].iter();
    let scans = scans.filter(|op| op.node == x && op.value.is_none());
    let longest = scans.filter_map(|op| Some(op.answer.as_ref()?.at - op.start)).max().unwrap();
    assert!(longest < fleet.calm * 3 / 2, "{longest:?} against {:?}", fleet.calm);
}
