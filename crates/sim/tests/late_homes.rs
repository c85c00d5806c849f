//! Light sites whose answers are late must not make them later. Times are simulated.

use std::sync::Arc;

use rayon::prelude::*;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::Edit;
use stillframe_core::roster::labels::LabelTable;
use stillframe_core::{NodeId, Roster};
use stillframe_liars::guests::GatewayLie;
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::guests::{Crowd, Wish};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

/// Voters, and homes that call in turn.
struct Fleet {
    world: World,
    wish: Wish,
    /// Tenths of a second: between two calls of one home, and since the start.
    call_every: usize,
    turn: usize,
}

/// What all homes have done together.
#[derive(Debug)]
struct Counts {
    dials: usize,
    asks: usize,
    answers: usize,
    timeouts: usize,
    bytes: usize,
}

impl Fleet {
    /// Returns once every home has been served.
    fn new(voters: usize, crowd: Crowd, call_every: usize) -> Self {
        let mut fleet = Self::unstarted(Setup::new(voters), crowd, call_every);
        fleet.world.start_all();
        fleet.run(21);
        fleet
    }

    fn unstarted(setup: Setup, crowd: Crowd, call_every: usize) -> Self {
        let mut world = World::new(Setup { grain: ms(10), ..setup });
        let (total_bytes_per_second, timeout) = (Some(u32::MAX), Some(TIMEOUT));
        let crowd = Crowd { per_second: 0.0, adjacent: Some(2), timeout, ..crowd };
        world.admit_guests(Crowd { total_bytes_per_second, ..crowd });
        world.guests.iter_mut().flat_map(|it| &mut it.visitors).for_each(|it| it.one_way = ms(20));
        world.clients.loads.fill(Load { updates_per_second: 1.0, ..Load::default() });
        Self { world, wish: Wish::Scan, call_every, turn: 0 }
    }

    fn run(&mut self, seconds: usize) -> Counts {
        let before = self.counts();
        for _ in 0..seconds * 10 {
            self.turn += 1;
            let homes = self.world.guests.iter_mut().flat_map(|it| &mut it.visitors);
            let due = homes.skip(self.turn % self.call_every).step_by(self.call_every);
            due.for_each(|it| it.wishes.push(self.wish));
            self.world.run_for(ms(100)).unwrap();
        }
        let after = self.counts();
        Counts {
            dials: after.dials - before.dials,
            asks: after.asks - before.asks,
            answers: after.answers - before.answers,
            timeouts: after.timeouts - before.timeouts,
            bytes: after.bytes - before.bytes,
        }
    }

    fn counts(&self) -> Counts {
        let homes = || self.world.guests.iter().flat_map(|it| &it.visitors);
        Counts {
            dials: homes().map(|it| it.dials).sum(),
            asks: homes().map(|it| it.asks).sum(),
            answers: homes().map(|it| it.waits.len()).sum(),
            timeouts: homes().map(|it| it.timeouts.len()).sum(),
            bytes: homes().map(|it| it.traffic.1).sum(),
        }
    }

    /// Gives each home so many labels of 60 bytes, in one change.
    fn relabel(&mut self, roster: &mut Arc<Roster>, labels: usize) {
        let first = self.world.setup.members;
        let table = LabelTable {
            first: first as NodeId,
            headings: (0..labels).map(|it| format!("l{it:02}")).collect(),
            rows: (vec!["x".repeat(60); labels].join("\t") + "\n").repeat(roster.slots() - first),
        };
        let change = roster.propose(vec![Edit::Labels(table.into())]);
        *roster = roster.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap().into();
        self.world.submit(0, roster);
    }
}

/// The homes use three quarters of the gateways' polls. One dial would bring each back, and it is allowed two.
#[test]
fn homes_return_from_an_outage_with_few_dials() {
    const HOMES: NodeId = 280;
    let mut fleet = Fleet::new(7, Crowd { light: HOMES, poll_gap: ms(80), ..Crowd::default() }, 42);
    let calm = fleet.run(15);
    assert_eq!((calm.dials, calm.timeouts), (0, 0), "in the control");

    (0..7).for_each(|pid| fleet.world.crash(pid));
    fleet.run(3);
    fleet.world.start_all();
    let storm = fleet.run(15);
    assert_eq!(fleet.run(10).timeouts, 0, "after {storm:?}");
    assert!(storm.dials <= 2 * HOMES as usize, "the homes storm: {storm:?}");
}

/// At a gateway's 16 MB a second, every home could have the 0.9 MB after 15 s. They are allowed 30.
#[test]
fn homes_are_served_again_soon_after_a_large_change() {
    let mut fleet = Fleet::new(4, Crowd { light: 1000, ..Crowd::default() }, 200);
    let mut roster = fleet.world.roster.clone();
    fleet.relabel(&mut roster, 1);
    let small = fleet.run(25);
    assert_eq!((fleet.world.roster_in_force(), small.timeouts), (1, 0), "in the control");

    fleet.relabel(&mut roster, 15);
    let (allowed, later) = (fleet.run(35), fleet.run(5));
    assert_eq!(fleet.world.roster_in_force(), 2);
    assert!(later.timeouts == 0, "the gateways are jammed: {allowed:?}, and then {later:?}");
}

/// The gateways have polls for 35 scans a second, and are asked for twice that.
#[test]
fn homes_that_ask_for_too_much_get_what_there_is_in_time_and_dial_little() {
    let crowd = Crowd { light: 700, absent: 20_000, poll_gap: ms(200), ..Crowd::default() };
    let mut fleet = Fleet::new(7, crowd, 400);
    fleet.run(20);
    fleet.call_every = 100;
    fleet.run(10);
    let began = fleet.world.now();
    let full = fleet.run(20);
    let calls = full.answers + full.timeouts;
    assert!(full.answers > 20 * 32 && full.asks < calls * 3 && full.dials < calls, "{full:?}");
    let homes = fleet.world.guests.iter().flat_map(|it| &it.visitors);
    let waits = homes.flat_map(|it| &it.waits).filter(|it| it.1 >= began);
    let prompt = waits.filter(|it| it.2 < ms(350)).count();
    assert!(prompt > full.answers / 2, "{prompt} were prompt, of {full:?}");
}

/// Updates take about 0.2 and 2.3 s.
#[test]
fn slow_rounds_bring_less_than_twice_the_asks() {
    let [calm, slow] = [1, 1200].map(|disk| {
        let setup = Setup { disk_latency: ms(disk), ..Setup::new(7) };
        let mut fleet = Fleet::unstarted(setup, Crowd { light: 100, ..Crowd::default() }, 100);
        fleet.wish = Wish::Update;
        fleet.world.start_all();
        fleet.run(40);
        fleet.run(40)
    });
    assert_eq!((calm.timeouts, slow.timeouts, slow.dials), (0, 0, 0));
    assert!(slow.asks < calm.asks * 2, "{calm:?} and {slow:?}");
}

#[test]
fn homes_leave_liars_that_say_that_they_are_busy_in_time() {
    [Wish::Scan, Wish::Update].into_par_iter().for_each(|wish| {
        let crowd = Crowd { light: 400, gateway_lies: vec![GatewayLie::Busy], ..Crowd::default() };
        let mut fleet = Fleet::unstarted(Setup::new(13), crowd, 1);
        (0..4).for_each(|id| fleet.world.corrupt(id * 3, Box::new(|site| Box::new(site))));
        for (at, home) in (0..).zip(&mut fleet.world.guests.as_mut().unwrap().visitors) {
            (home.paused_until, home.wishes) = (ms(3000 + 10 * at), vec![wish]);
        }
        fleet.world.start_all();
        fleet.world.run_for(ms(13_000)).unwrap();
        let first = fleet.counts();
        assert!(first.answers == 400 && first.dials > 500, "{wish:?}: {first:?}");
    });
}
