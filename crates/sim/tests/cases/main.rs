//! Stalls that single seeds once found, scripted so that a change to the timetable cannot lose them.
//!
//! Any change gives a seed another course, so it may then pass without meeting its case. Each test
//! here sets its case up from outside the nodes, asserts that it came about, and keeps the seed's limits.

mod cuts;
mod large_values;
mod light_copies;
mod light_takes;
mod owners;
#[path = "../script/mod.rs"]
mod script;
mod sources;
mod starts;
mod starved;
mod stragglers;

use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_sim::chaos::TIMEOUT;
use stillframe_sim::load::Load;
use stillframe_sim::network::Geography;
use stillframe_sim::process::Pid;
use stillframe_sim::{Setup, ms};

use crate::script::Script;

fn spread_out(members: usize, regions: usize, round_trip_ms: u64) -> Setup {
    let geography =
        Geography { regions, round_trip_near: ms(1), round_trip_far: ms(round_trip_ms) };
    Setup { geography, ..Setup::new(members) }
}

/// The seed decides only chances, such as when clients call and which members fail.
fn with_seeds(seeds: Range<u64>, setup: &Setup, case: impl Fn(Setup) + Sync) {
    seeds.into_par_iter().for_each(|seed| case(Setup { seed, ..setup.clone() }));
}

fn busy(updates_per_second: f64) -> Load {
    Load { updates_per_second, scans_per_second: 2.0, ..Load::default() }
}

impl Script {
    fn load(&mut self, pids: &[Pid], load: Load) {
        for &pid in pids {
            self.clients.loads[pid] = load;
            self.begin_load(pid);
        }
    }

    /// Any n-f members, and the other f.
    fn split(&self) -> (Vec<Pid>, Vec<Pid>) {
        let mut correct = Vec::from_iter(0..self.setup.members);
        fastrand::Rng::with_seed(self.setup.seed).shuffle(&mut correct);
        let faulty = correct.split_off(self.roster.correct());
        (correct, faulty)
    }

    /// Stops f members for good, and returns the rest, all of which a quorum needs.
    fn leave_a_bare_quorum(&mut self) -> Vec<Pid> {
        let (correct, faulty) = self.split();
        faulty.into_iter().for_each(|pid| self.crash(pid));
        assert_eq!(correct.len(), self.roster.quorum());
        correct
    }

    /// Every operation at `pids` finishes, under the load for `span` and then without it.
    #[track_caller]
    fn assert_serves(&mut self, pids: &[Pid], span: Duration) {
        self.finish(pids);
        self.wait(span);
        self.finish(pids);
        self.clients.loads.fill(Load::default());
        self.finish(pids);
    }

    /// The same, and each meets the clients' timeout, counted from one timeout after now at the earliest.
    #[track_caller]
    fn assert_serves_in_time(&mut self, pids: &[Pid], span: Duration) {
        let since = self.now() + TIMEOUT;
        self.assert_serves(pids, span);
        self.check_timeouts(pids, since)
            .unwrap_or_else(|stall| panic!("{stall}\n{:?}", self.setup));
    }
}
