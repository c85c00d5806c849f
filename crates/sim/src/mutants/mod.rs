//! Runs in which voters, gateways and light sites change the fields of their messages and then sign them.
//!
//! Meanwhile nodes restart, the roster changes again and again, and sites reserve from a pool.

mod market;
mod salvages;

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::{NodeId, Roster};
use stillframe_liars::Mutator;
use stillframe_liars::guests::{GatewayLie, GuestLie};

use self::market::Market;
use crate::changes::Step;
use crate::chaos::{Ending, Plan, RECOVERY_MAX};
use crate::guests::Crowd;
use crate::load::ValueKind;
use crate::nemesis::Nemesis;
use crate::process::Pid;
use crate::trace::Trace;
use crate::{Fault, Violation, World, any_magnitude, any_ms, ms};

/// How often the sellers and the operator have a turn.
const TICK: Duration = ms(25);

impl Plan {
    pub fn with_mutants(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x6d75_7461_6e74);
        let founders = [4, 4, 4, 4, 4, 5, 7, 7, 10, 13][rng.usize(..10)];
        let guests = (rng.u8(..3) == 0).then(|| Crowd {
            light: 3,
            observers: 1,
            per_second: any_magnitude(rng, 0.5, 5.0),
            value_bytes: rng.usize(..=256),
            faults_per_second: any_magnitude(rng, 0.05, 1.0),
            guest_lies: vec![GuestLie::Mutate],
            gateway_lies: vec![GatewayLie::Mutate],
            ..Crowd::default()
        });
        // A new voter's slot would come after the light sites', where the world has no machine.
        let spare = if guests.is_some() { 0 } else { rng.usize(..3) };
        let mut plan = Self::new(seed, Some(founders + spare));
        plan.setup.spare = spare;
        plan.faults.retain(|fault| *fault != Fault::Twin);
        // A node that restarts has to fetch, and has forgotten whom it has caught.
        plan.faults.push(Fault::Crash);
        if matches!(plan.load.values, ValueKind::Random(5000..)) {
            plan.load.values = ValueKind::Telemetry;
        }
        Self {
            fault_gap: any_ms(rng, 400.0, 4000.0),
            span: any_ms(rng, 5000.0, 20_000.0),
            lies: "mutate".parse().ok(),
            hostile_cutters: false,
            has_mutants: true,
            guests,
            ..plan
        }
    }

    pub(crate) fn run_mutants(&self, trace: Option<Trace>) -> Result<Ending, Violation> {
        let (mut world, mut rng) = self.world(trace);
        self.cast_liars(&mut world, &mut rng);
        let is_honest = |pid: &Pid| world.watch.is_honest(*pid as NodeId);
        let (honest, liars): (Vec<_>, Vec<_>) = (0..self.setup.members).partition(is_honest);
        let sellers = rng.choose_multiple(honest.iter().copied(), honest.len().div_ceil(2));
        sellers.iter().for_each(|pid| world.clients.loads[*pid].updates_per_second = 0.0);
        let mut market = Market::new(sellers, rng.fork());
        let (mut nemesis, mut mutator) = (Nemesis::new(rng.fork()), Mutator::new(rng.fork()));
        let mut last = with_pool(&world);
        world.start_all();
        while world.now() < self.span {
            nemesis.rage(&mut world, &self.faults, self.fault_gap, TICK)?;
            market.advance(&mut world);
            match rng.u8(..40) {
                0 => salvages::check(&mut world, &last, &mut mutator),
                1 if world.roster_in_force() == last.number() => {
                    last = next_roster(&mut world, &last, &mut market, &mut rng).unwrap_or(last);
                }
                2..6 if world.roster_in_force() < last.number() => {
                    world.submit(rng.usize(..self.setup.members), &last);
                }
                _ => {}
            }
        }
        // A liar's machine is a correct one once it has a new key.
        let is_rekeyed = |pid: &Pid| market.sellers.contains(pid);
        let (rekeyed, liars): (Vec<_>, Vec<_>) = liars.into_iter().partition(is_rekeyed);
        let mut healed = [honest, rekeyed].concat();
        healed.retain(|pid| last.voters().contains(*pid as NodeId));
        self.heal_only(&mut world, &mut rng, &healed, liars);
        let healed_at = world.now();
        close(&mut world, &mut market, &last, &healed)?;
        Ok(Ending { longest_wait: world.now() - healed_at, cuts_withheld: 0, world })
    }
}

fn with_pool(world: &World) -> Arc<Roster> {
    let change = world.roster.propose(vec![market::terms(world).into()]);
    let roster = world.roster.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]);
    Arc::new(roster.expect("any roster can have a pool"))
}

/// Only a liar is retired or given a new key, so that no change adds to the faults.
fn next_roster(
    world: &mut World,
    last: &Roster,
    market: &mut Market,
    rng: &mut Rng,
) -> Option<Arc<Roster>> {
    let is_voter = |id: &NodeId| last.voters().contains(*id);
    let liar = rng.choice(Vec::from_iter(world.wrappers.keys().copied().filter(is_voter)));
    let step = match (rng.u8(..12), liar) {
        (0, Some(liar)) => Step::Rekey(liar),
        (1, Some(liar)) if last.voters().len() > 4 => Step::Retire(liar),
        (2..5, _) if last.slots() < world.setup.members => Step::Add,
        _ => Step::Move(rng.choice(Vec::from_iter(last.voters().iter()))?),
    };
    let next = world.sign(last, &[step])?;
    world.install(&next);
    if let Step::Rekey(id) = step {
        // Its desk takes over the claims that the liar has left.
        world.clients.loads[id as usize].updates_per_second = 0.0;
        market.sellers.push(id as usize);
    }
    Some(next)
}

/// Has the `healed` members finish the last change and all their calls, and checks what they have answered.
fn close(
    world: &mut World,
    market: &mut Market,
    last: &Roster,
    healed: &[Pid],
) -> Result<(), Violation> {
    market.is_open = false;
    let deadline = world.now() + RECOVERY_MAX;
    for pid in healed.iter().cycle() {
        market.advance(world);
        let what = match market.unfinished(world) {
            _ if world.roster_in_force() < last.number() => {
                world.submit(*pid, last);
                format!("{last:?} never comes into force")
            }
            Some(pid) => format!("a reservation at node {pid} has no answer"),
            None => break,
        };
        if world.now() > deadline {
            return Err(world.stall(&what));
        }
        world.run_for(TICK)?;
    }
    let writers = healed.iter().copied().filter(|pid| !market.sellers.contains(pid));
    world.serve(&Vec::from_iter(writers))?;
    world.serve_guests()?;
    // A later roster drops the claims of a write that is under way (C1), so each counts only as a scan.
    let writes = world.clients.operations.iter_mut().filter(|it| market.sellers.contains(&it.pid));
    for write in writes {
        write.value = None;
        write.answer.iter_mut().for_each(|answer| answer.saved = None);
    }
    if let Some(request) = world.clients.first_stale(&world.watch.dishonest) {
        world.watch.fail("history", format!("request {request} had a stale answer"));
    }
    world.watch.verdict()?;
    world.check_history()
}
