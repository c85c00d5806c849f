//! Seeds for a fleet that is old and uneven: some voters are far, some hidden, and some lose their links for long.
//!
//! The usual seeds' faults last for a few seconds, so hardly any voter leaves the rounds. Their fleets are also so
//! young that a lost entry soon lapses and is signed again, which takes an old fleet as long as it has lived.

use std::time::Duration;

use fastrand::Rng;
use stillframe_core::kernel::Kernel;
use stillframe_core::lattice::{Ballot, Certificate, LIVE_ROUNDS, Round};
use stillframe_core::members::Members;
use stillframe_core::message::Subject;
use stillframe_core::{NodeId, Tuning};

use crate::chaos::{Ending, Plan, TIMEOUT};
use crate::guests::Crowd;
use crate::load::ValueKind;
use crate::nemesis::Nemesis;
use crate::network::Cut;
use crate::process::Pid;
use crate::trace::Trace;
use crate::{Fault, Violation, World, any_magnitude, any_ms, ms};

/// Routers have found out who is hidden by then.
const SETTLED_AFTER: Duration = ms(6000);

/// What a mixed seed decides besides its [`Plan`].
#[derive(Clone, Debug)]
pub struct Mix {
    /// The fleet begins with a certificate of this round.
    pub age: Round,
    pub hidden: Members,
    /// Each far voter, and what that adds to its messages either way.
    pub far: Vec<(Pid, Duration)>,
    /// The voters whose links fail. They are thin for the plan's span, and then carry nothing during the outage.
    pub victims: Vec<Pid>,
    pub bits_per_second: u64,
    /// How much of the bulk a thin link's own queue holds.
    pub queue: Duration,
    pub outage: Duration,
    pub clients: Clients,
    /// Whether updates stop, and are given up, as the outage begins. No round is then open at the healing.
    pub gives_up: bool,
    /// Whether all honest members that are not healed die then, so that a quorum needs all the rest.
    pub rest_die: bool,
}

/// What the clients do from the outage on, until all that they have asked is answered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Clients {
    GoOn,
    OnlyScan,
    Wait,
}

impl Plan {
    /// A run with thin and far links, and often with hidden voters, guests and a high first round.
    pub fn mixed(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed ^ 0x6d_6978_6564);
        let members = [4, 7, 7, 10, 10, 13, 16, 16][rng.usize(..8)];
        let faults = (members - 1) / 3;
        let some = |rng: &mut Rng, most: usize| {
            let count = if rng.bool() { most } else { rng.usize(1..=most) };
            rng.choose_multiple(0..members, count)
        };
        let mut plan = Self::new(seed, Some(members));
        let value_bytes = any_magnitude(rng, 1000.0, 4000.0);
        plan.load.values = ValueKind::Random(value_bytes as usize);
        plan.load.updates_per_second = any_magnitude(rng, 3.0, 20.0);
        plan.load.scans_per_second = any_magnitude(rng, 0.5, 3.0);
        plan.setup.tuning = Tuning::default();
        (plan.asynchronous, plan.hostile_cutters) = (false, false);
        plan.lies.take_if(|_| rng.bool());
        // A twin would share its member's NAT, and the end of a short thin spell would end the long one.
        let has_faults = rng.u8(..3) == 0;
        plan.faults.retain(|it| has_faults && ![Fault::Twin, Fault::ThinLink].contains(it));
        (plan.fault_gap, plan.span) = (any_ms(rng, 500.0, 5000.0), any_ms(rng, 2000.0, 20_000.0));
        plan.aftermath = any_ms(rng, 50.0, 10_000.0);

        // Over f stay public, so that a correct relay is left.
        let hidden = if rng.bool() { some(rng, members - faults - 1) } else { Vec::new() };
        let hidden = Members::from_iter(hidden.into_iter().map(|pid| pid as NodeId));
        let crowd = Self::with_guests(seed).guests.filter(|_| rng.u8(..3) == 0);
        plan.guests = crowd.map(|crowd| Crowd { hidden: hidden.clone(), ..crowd });
        let victims = some(rng, faults);
        let far = [Vec::new(), victims[..1].to_vec(), some(rng, 1)][rng.usize(..3)].clone();
        // No round trip is then over 400 ms, even through a relay.
        let (longest, geography) =
            (if hidden.is_empty() { ms(400) } else { ms(200) }, &mut plan.setup.geography);
        geography.round_trip_far = longest.mul_f64(any_magnitude(rng, 0.05, 0.75));
        let lag = (longest - geography.round_trip_far).mul_f64(rng.f64().sqrt()) / 2;
        let wave_bits = 8.0 * value_bytes * members as f64;
        let mix = Mix {
            age: if rng.u8(..4) == 0 { 0 } else { any_magnitude(rng, 1e3, 1e9) as Round },
            hidden,
            far: far.into_iter().map(|pid| (pid, lag)).collect(),
            victims,
            bits_per_second: (wave_bits * any_magnitude(rng, 0.7, 5.0)) as u64,
            queue: if rng.bool() { Duration::ZERO } else { any_ms(rng, 100.0, 3000.0) },
            outage: [ms(0), any_ms(rng, 1000.0, 10_000.0), any_ms(rng, 15_000.0, 30_000.0)]
                [rng.usize(..3)],
            clients: [Clients::GoOn, Clients::GoOn, Clients::OnlyScan, Clients::Wait]
                [rng.usize(..4)],
            gives_up: rng.bool(),
            rest_die: rng.u8(..3) == 0,
        };
        Self { mix: Some(mix), ..plan }
    }
}

impl Mix {
    pub(crate) fn run(&self, plan: &Plan, trace: Option<Trace>) -> Result<Ending, Violation> {
        let (mut world, mut rng) = plan.world(trace);
        self.build(&mut world);
        plan.cast_liars(&mut world, &mut rng);
        world.start_all();
        world.run_for(SETTLED_AFTER)?;
        for &pid in &self.victims {
            world.set_link_rate(pid, Some(self.bits_per_second));
            world.processes[pid].downlink.queue = self.queue;
        }
        Nemesis::new(rng.fork()).rage(&mut world, &plan.faults, plan.fault_gap, plan.span)?;

        let loads = world.clients.loads.clone();
        self.cut_victims_off(&mut world);
        let loaded_for = self.outage.mul_f64(rng.f64().powi(2)) * u32::from(!self.gives_up);
        world.run_for(loaded_for)?;
        self.quieten_clients(&mut world);
        world.run_for(self.outage - loaded_for)?;

        world.network.cuts.clear();
        let preferred = self.to_heal(&world, &mut rng);
        let (healed, healed_at) = (plan.heal_first(&mut world, &mut rng, preferred), world.now());
        for pid in (0..plan.setup.members).filter(|pid| self.rest_die && !healed.contains(pid)) {
            if !world.watch.dishonest.contains(pid as NodeId) {
                world.crash(pid);
            }
        }
        if self.clients == Clients::GoOn {
            return plan.finish(world, &healed, healed_at);
        }
        world.run_for(TIMEOUT)?;
        world.drain(&healed)?;
        world.drain_guests()?;
        world.resume_loads(loads);
        plan.finish(world, &healed, healed_at)
    }

    fn build(&self, world: &mut World) {
        if self.age > 0 {
            world.age(self.age);
        }
        if !self.hidden.is_empty() {
            world.hide(&self.hidden);
        }
        self.far.iter().for_each(|(pid, lag)| world.network.lag[*pid] = *lag);
    }

    fn cut_victims_off(&self, world: &mut World) {
        let victims = Members::from_iter(self.victims.iter().map(|pid| *pid as NodeId));
        let all = world.roster.voters().to_members();
        if !self.outage.is_zero() {
            world.cut(Cut { from: victims.clone(), to: all.clone(), holds: false });
            world.cut(Cut { from: all, to: victims, holds: false });
        }
    }

    fn quieten_clients(&self, world: &mut World) {
        if self.clients == Clients::GoOn {
            return;
        }
        world.guests.iter_mut().for_each(|guests| guests.crowd.per_second = 0.0);
        if self.gives_up {
            (0..world.setup.members).for_each(|pid| world.end_updates(pid));
        }
        for load in &mut world.clients.loads {
            load.updates_per_second = 0.0;
            if self.clients == Clients::Wait {
                load.scans_per_second = 0.0;
            }
        }
    }

    /// All members, with a correct public one first. In half of the seeds the victims and the hidden follow, so
    /// that the quorum needs those who are away, and their relays fail.
    fn to_heal(&self, world: &World, rng: &mut Rng) -> Vec<Pid> {
        let (mut pids, faulty) = (Vec::from_iter(0..world.setup.members), world.faulty());
        rng.shuffle(&mut pids);
        let is_public = |pid: &Pid| !self.hidden.contains(*pid as NodeId);
        if rng.bool() {
            pids.sort_by_key(|pid| (!self.victims.contains(pid), is_public(pid)));
        }
        let relay = pids.iter().position(|pid| is_public(pid) && !faulty.contains(*pid as NodeId));
        pids[..=relay.expect("over f are public")].rotate_right(1);
        pids
    }
}

impl World {
    /// Gives every member the disk of a fleet that has run for `round` rounds. Call it before anything has started.
    pub fn age(&mut self, round: Round) {
        let certify = |round| {
            let ballot = Ballot { round, ..Certificate::genesis(&self.roster).ballot };
            let topic = Subject::Ballot(ballot).topic(&self.roster);
            let vote = |id: NodeId| self.keys[id as usize].share(id, topic);
            let votes = Vec::from_iter(self.roster.voters().iter().map(vote));
            Certificate { ballot, votes: self.roster.add_up(votes.iter()) }
        };
        // Cuts of the last few rounds are still live, so the checks must know that those have begun.
        for ended in round.saturating_sub(LIVE_ROUNDS)..=round {
            self.watch.certified_view(&self.roster, &certify(ended));
        }
        let certificate = certify(round);
        for process in &mut self.processes {
            process.disk.durable = vec![Kernel::aged_record(certificate.clone()).into()];
        }
    }
}
