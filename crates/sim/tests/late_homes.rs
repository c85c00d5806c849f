//! Light sites whose answers are late ask more voters, and so stay late. These bugs are open.
//!
//! Each test first runs a control, which panics with other words.

use std::sync::Arc;

use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::Edit;
use stillframe_core::roster::labels::LabelTable;
use stillframe_core::{NodeId, Roster};
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::guests::{Crowd, Wish};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

/// Voters, and homes that scan in turn.
struct Fleet {
    world: World,
    /// Tenths of a second: between two scans of one home, and since the start.
    scan_every: usize,
    turn: usize,
}

/// What all homes have done together.
#[derive(Debug)]
struct Counts {
    dials: usize,
    timeouts: usize,
    bytes: usize,
}

impl Fleet {
    /// Returns once every home has been served.
    fn new(voters: usize, crowd: Crowd, scan_every: usize) -> Self {
        let mut world = World::new(Setup { grain: ms(10), ..Setup::new(voters) });
        let (total_bytes_per_second, timeout) = (Some(u32::MAX), Some(TIMEOUT));
        let crowd = Crowd { per_second: 0.0, adjacent: Some(2), timeout, ..crowd };
        world.admit_guests(Crowd { total_bytes_per_second, ..crowd });
        world.guests.iter_mut().flat_map(|it| &mut it.visitors).for_each(|it| it.one_way = ms(20));
        world.clients.loads.fill(Load { updates_per_second: 1.0, ..Load::default() });
        world.start_all();
        let mut fleet = Self { world, scan_every, turn: 0 };
        fleet.run(21);
        fleet
    }

    fn run(&mut self, seconds: usize) -> Counts {
        let before = self.counts();
        for _ in 0..seconds * 10 {
            self.turn += 1;
            let homes = self.world.guests.iter_mut().flat_map(|it| &mut it.visitors);
            let due = homes.skip(self.turn % self.scan_every).step_by(self.scan_every);
            due.for_each(|it| it.wishes.push(Wish::Scan));
            self.world.run_for(ms(100)).unwrap();
        }
        let after = self.counts();
        Counts {
            dials: after.dials - before.dials,
            timeouts: after.timeouts - before.timeouts,
            bytes: after.bytes - before.bytes,
        }
    }

    fn counts(&self) -> Counts {
        let homes = || self.world.guests.iter().flat_map(|it| &it.visitors);
        Counts {
            dials: homes().map(|it| it.dials).sum(),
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
#[should_panic(expected = "the homes storm")]
fn known_issue_late_homes_multiply_their_dials() {
    const HOMES: NodeId = 280;
    let mut fleet = Fleet::new(7, Crowd { light: HOMES, poll_gap: ms(80), ..Crowd::default() }, 42);
    let calm = fleet.run(15);
    assert_eq!((calm.dials, calm.timeouts), (0, 0), "in the control");

    (0..7).for_each(|pid| fleet.world.crash(pid));
    fleet.run(3);
    fleet.world.start_all();
    let storm = fleet.run(15);
    assert_eq!(fleet.run(10).timeouts, 0, "the known issue has grown");
    assert!(storm.dials <= 2 * HOMES as usize, "the homes storm: {storm:?}");
}

/// At a gateway's 16 MB a second, every home could have the 0.9 MB after 15 s. They are allowed 30.
#[test]
#[should_panic(expected = "the gateways are jammed")]
fn known_issue_a_large_change_jams_the_gateways() {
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
