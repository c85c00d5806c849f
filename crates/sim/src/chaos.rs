//! Turns a seed into a run: a cluster, a load and faults, and then a quorum that must recover.

use std::time::Duration;

use fastrand::Rng;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Site, Time, Tuning, VALUE_BYTES_MAX};
use stillframe_history::{Assumptions, Excuse, check};
use stillframe_liars::{Choice, Kind, Liar, Plot, Seat};

use crate::changes::Changes;
use crate::load::{Load, ValueKind};
use crate::mixed::Mix;
use crate::nemesis::{self, Nemesis};
use crate::network::{Cut, Geography, Noise};
use crate::process::{Pid, Running};
use crate::trace::Trace;
use crate::{Fault, Hints, Setup, Violation, World, any_magnitude, any_ms, ms};

/// How long the healed members have to finish an operation.
pub const RECOVERY_MAX: Duration = Duration::from_secs(60);
/// The clients' default. It is what they have without liars, once they have been in touch for as long.
pub const TIMEOUT: Duration = Duration::from_secs(5);

/// All that a seed decides before the run begins.
#[derive(Clone, Debug)]
pub struct Plan {
    pub setup: Setup,
    pub load: Load,
    /// Whether members' rates differ widely, with some at none.
    pub uneven: bool,
    pub hints: Hints,
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    pub span: Duration,
    /// Long delays and wild clocks go on after the healing, though nothing is lost.
    pub asynchronous: bool,
    /// The first f+1 cutters of every round show their cuts to too few, to the very end.
    pub hostile_cutters: bool,
    /// What liars tell, if there are any.
    pub lies: Option<Choice>,
    /// How long the load goes on after the healed members have first served everyone.
    pub aftermath: Duration,
    /// It is a run of [`Plan::with_mutants`].
    pub has_mutants: bool,
    pub changes: Option<Changes>,
    pub guests: Option<crate::guests::Crowd>,
    pub mix: Option<Mix>,
}

/// How a run that kept every promise ended.
pub struct Ending {
    pub world: World,
    /// Of any operation at a healed member, counted from the healing.
    pub longest_wait: Duration,
    /// The copies of cuts that hostile cutters kept back.
    pub cuts_withheld: u64,
}

impl Plan {
    /// `members` overrides the size that the seed picks.
    pub fn new(seed: u64, members: Option<usize>) -> Self {
        // Fleets have relays and hubs, which exist only above twelve members, so every third seed does.
        let least = if seed % 3 == 2 { 13 + (seed / 12 % 4) as usize } else { 1 };
        Self::sized(seed, |picked| members.unwrap_or(picked.max(least)))
    }

    /// The same, with the size that `size` makes of the seed's own pick.
    pub fn sized(seed: u64, size: impl FnOnce(usize) -> usize) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let picked = match rng.u32(..10_000) {
            0 => 600,
            1..20 => 100,
            20..500 => rng.usize(17..=40),
            500..1500 => rng.usize(8..=16),
            1500..2000 => rng.usize(1..=3),
            2000..4500 => rng.usize(5..=7),
            _ => 4,
        };
        let members = size(picked);
        // The work grows with the square of the size, so large runs are short and lightly loaded.
        let is_large = members > 40;
        let geography = Geography {
            regions: rng.usize(1..=members.min(5)),
            round_trip_near: any_ms(rng, 0.2, 10.0),
            round_trip_far: any_ms(rng, 5.0, 150.0),
        };
        let mut tuning =
            Tuning { leaderless: rng.u8(..8) == 0 && members <= 16, ..Tuning::default() };
        tuning.least_caps = seed % 4 == 1;
        // One order then stands for ever, and any liars take its first places.
        tuning.cutter_rounds = if seed % 7 == 3 { u64::MAX } else { 1 };
        if rng.bool() {
            tuning.wave_gap_min = any_ms(rng, if is_large { 50.0 } else { 5.0 }, 200.0);
            tuning.patience_min = any_ms(rng, if is_large { 100.0 } else { 10.0 }, 500.0);
            tuning.checkpoint_after_bytes = any_magnitude(rng, 1e3, 1e6) as u64;
        }
        if rng.u8(..4) == 0 && !is_large {
            tuning.flat_voters_max = rng.usize(3..=12);
        }
        let values = match rng.u8(..20) {
            _ if is_large => ValueKind::Tiny,
            0 if members <= 20 => ValueKind::Random(VALUE_BYTES_MAX),
            1 | 2 => ValueKind::Telemetry,
            3 | 4 => ValueKind::Random(any_magnitude(rng, 20.0, 5000.0) as usize),
            _ => ValueKind::Tiny,
        };
        let mut rate = |most| if rng.u8(..10) == 0 { 0.0 } else { any_magnitude(rng, 0.3, most) };
        let (updates_per_second, scans_per_second) = (rate(30.0), rate(20.0));
        let impatience = if rng.u8(..3) == 0 { rng.f64() } else { 0.0 };
        let share = rng.f64();
        let (disk_latency, grain) = (any_ms(rng, 0.2, 30.0), any_ms(rng, 0.001, 3.0));
        let mut plan = Self {
            setup: Setup {
                wire_version: stillframe_core::message::WIRE_VERSION,
                members,
                spare: 0,
                geography,
                tuning,
                disk_latency,
                grain,
                measuring: false,
                seed,
            },
            load: Load { updates_per_second, scans_per_second, values, impatience },
            uneven: rng.u8(..3) == 0,
            hints: [Hints::Right, Hints::Right, Hints::Absent, Hints::Wrong][rng.usize(..4)],
            faults: Fault::ALL.into_iter().filter(|_| rng.f64() < share).collect(),
            fault_gap: any_ms(rng, 30.0, 1000.0),
            span: any_ms(rng, 1000.0, if is_large { 2000.0 } else { 10_000.0 }),
            asynchronous: rng.u8(..8) == 0 && !is_large,
            hostile_cutters: seed % 8 == 2 && (4..=16).contains(&members),
            lies: (members >= 4 && rng.bool()).then(|| {
                let count = rng.usize(1..=3).min((members - 1) / 3);
                Choice(rng.choose_multiple(Kind::ALL.iter().copied(), count))
            }),
            aftermath: any_ms(rng, 50.0, if members > 16 { 1000.0 } else { 30_000.0 }),
            has_mutants: false,
            changes: None,
            guests: None,
            mix: None,
        };
        // Small clusters take the paths that are meant for large ones.
        let tuning = &mut plan.setup.tuning;
        if rng.bool() {
            tuning.code_from_bytes = any_magnitude(rng, 1.0, 500.0) as usize;
        }
        if rng.bool() {
            tuning.poll_block = rng.usize(members.div_ceil(16)..=members);
        }
        tuning.poll_gap = any_ms(rng, 1.0, 500.0);
        plan
    }

    pub fn run(&self, trace: Option<Trace>) -> Result<Ending, Violation> {
        if self.has_mutants {
            return self.run_mutants(trace);
        }
        if let Some(changes) = &self.changes {
            return changes.run(self, trace);
        }
        if let Some(mix) = &self.mix {
            return mix.run(self, trace);
        }
        let (mut world, mut rng) = self.world(trace);
        self.cast_liars(&mut world, &mut rng);
        let withheld = self.hostile_cutters.then(|| world.sabotage_cutters(self.setup.seed));
        world.start_all();
        Nemesis::new(rng.fork()).rage(&mut world, &self.faults, self.fault_gap, self.span)?;
        let healed = self.heal(&mut world, &mut rng);
        let healed_at = world.now();
        let ending = self.finish(world, &healed, healed_at)?;
        Ok(Ending { cuts_withheld: withheld.map_or(0, |count| count.get()), ..ending })
    }

    /// The world before anything has started, and the source of all later choices.
    pub(crate) fn world(&self, trace: Option<Trace>) -> (World, Rng) {
        let mut world = World::new(self.setup.clone());
        let mut rng = world.rng.fork();
        world.trace = trace;
        self.guests.iter().for_each(|crowd| world.admit_guests(crowd.clone()));
        world.transport.hints = self.hints;
        for load in &mut world.clients.loads {
            *load = self.load;
            if self.uneven {
                load.updates_per_second *= rng.f64().powi(3).mul_add(3.0, -0.1).max(0.0);
                load.scans_per_second *= rng.f64().powi(3).mul_add(3.0, -0.1).max(0.0);
            }
        }
        (world, rng)
    }

    pub(crate) fn finish(
        &self,
        mut world: World,
        healed: &[Pid],
        healed_at: Time,
    ) -> Result<Ending, Violation> {
        // First under the load, which must starve no one, and then in the quiet.
        world.serve(healed)?;
        world.run_for(self.aftermath)?;
        world.serve(healed)?;
        world.serve_guests()?;
        world.check_all_vote(healed)?;
        world.clients.loads.fill(Load::default());
        world.guests.iter_mut().for_each(|guests| guests.crowd.per_second = 0.0);
        world.drain(healed)?;
        world.drain_guests()?;
        world.serve(healed)?;
        world.serve_guests()?;
        world.check_history()?;
        if self.lies.is_none() && !self.hostile_cutters && !self.asynchronous {
            world.check_timeouts(healed, healed_at + TIMEOUT)?;
        }
        let operations = world.clients.operations.iter().filter(|op| healed.contains(&op.pid));
        let waits =
            operations.filter_map(|op| op.answer.as_ref()?.at.checked_sub(op.start.max(healed_at)));
        Ok(Ending { longest_wait: waits.max().unwrap_or_default(), cuts_withheld: 0, world })
    }

    /// Usually f of them. With fewer, the rest of the f are left for twins and lost disks.
    pub(crate) fn cast_liars(&self, world: &mut World, rng: &mut Rng) {
        let (Some(lies), faults @ 1..) = (&self.lies, world.faults_max) else { return };
        let count = if rng.bool() { faults } else { rng.usize(1..=faults) };
        let (roster, tuning) = (world.roster.clone(), self.setup.tuning.clone());
        let mut lies = lies.clone();
        if tuning.cutter_rounds > 1 {
            lies.0.iter_mut().for_each(|kind| kind.seat = Seat::Cutters);
        }
        let mut plot = Plot::new(roster, tuning, &lies, count, rng.u64(..));
        plot.honest_for = if rng.bool() { Duration::ZERO } else { any_ms(rng, 100.0, 2000.0) };
        for (&id, kind) in &plot.cast {
            world.note(&[id], "fault", format_args!("LIES: {kind:?}, after {:?}", plot.honest_for));
            let (keys, plot, told) =
                (world.keys[id as usize].clone(), plot.clone(), world.told.clone());
            let wrap = move |node: Site| -> Running {
                let plot = Plot { roster: node.roster().clone(), ..plot.clone() };
                Box::new(Liar::new(Box::new(node), id, keys.clone(), &plot, told.clone()))
            };
            world.corrupt(id, Box::new(wrap));
        }
    }

    /// Heals n-f correct members, and leaves the others broken for ever.
    fn heal(&self, world: &mut World, rng: &mut Rng) -> Vec<Pid> {
        let mut pids: Vec<_> = (0..self.setup.members).collect();
        rng.shuffle(&mut pids);
        self.heal_first(world, rng, pids)
    }

    /// The same, where `pids` has all members, and those to prefer first.
    pub(crate) fn heal_first(
        &self,
        world: &mut World,
        rng: &mut Rng,
        mut pids: Vec<Pid>,
    ) -> Vec<Pid> {
        let faulty = world.faulty();
        pids.sort_by_key(|pid| faulty.contains(*pid as NodeId));
        let mut abandoned = pids.split_off(world.roster.correct());
        // Those with a lost disk may be healed too: they must then catch up.
        if rng.u8(..3) == 0 {
            pids.extend(
                abandoned.extract_if(.., |pid| !world.watch.dishonest.contains(*pid as NodeId)),
            );
        }
        pids.sort_unstable();
        self.heal_only(world, rng, &pids, abandoned);
        pids
    }

    pub(crate) fn heal_only(
        &self,
        world: &mut World,
        rng: &mut Rng,
        pids: &[Pid],
        mut abandoned: Vec<Pid>,
    ) {
        world.note(&[], "fault", format_args!("HEALS {pids:?}"));
        let healed: Members = pids.iter().map(|pid| *pid as NodeId).collect();
        world.network.noise = Noise::default();
        if self.asynchronous {
            world.network.noise =
                Noise { straggle_max: ms(1000), loss: 0.0, ..nemesis::noise(rng) };
        }
        if world.transport.hints == Hints::Wrong {
            world.transport.hints = Hints::Absent;
        }
        // A liar does the most harm when all can hear it.
        let is_liar =
            |pid: &mut Pid| world.wrappers.contains_key(&(*pid as NodeId)) && rng.u8(..4) > 0;
        let liars: Vec<_> = abandoned.extract_if(.., is_liar).collect();
        if !liars.is_empty() {
            world.network.cuts.clear();
        }
        for &pid in pids.iter().chain(&liars) {
            world.processes[pid].outputs_left = None;
            world.start(pid);
            world.set_paused(pid, false);
            world.set_disk(pid, self.setup.disk_latency, false);
            world.set_link_rate(pid, None);
            let percent =
                if self.asynchronous { any_magnitude(rng, 50.0, 1000.0) as u32 } else { 100 };
            world.set_clock(pid, Duration::ZERO, percent);
        }
        for pid in abandoned {
            let (one, all) = (Members::from_iter([pid as NodeId]), healed.clone());
            match rng.u8(..8) {
                0 | 1 => world.crash(pid),
                2 => world.set_paused(pid, true),
                3 => world.set_disk(pid, self.setup.disk_latency, true),
                4 => world.cut(Cut { from: one, to: all, holds: false }),
                5 => world.cut(Cut { from: all, to: one, holds: false }),
                _ => {}
            }
        }
        world.network.healed = healed;
        world.release();
    }
}

impl World {
    /// Checks all that clients have been told against P1 to P4.
    pub fn check_history(&self) -> Result<(), Violation> {
        let have_repeated = self.clients.values.have_repeated;
        if (have_repeated || self.clients.have_claimed())
            && let Some(request) = self.clients.first_stale(&self.watch.dishonest)
        {
            let detail = format!("request {request} had a stale answer");
            return Err(Violation { kind: "history", at: self.now(), detail });
        }
        if have_repeated {
            return Ok(());
        }
        let history = self.clients.history(&self.watch.dishonest);
        let faulty = self.watch.dishonest.iter().collect();
        let assumptions = Assumptions { faulty, clock_error: 0, excuses: vec![Excuse::ALWAYS] };
        let verdict = check(&history, &assumptions);
        if verdict.passed() {
            return Ok(());
        }
        Err(Violation { kind: "history", at: self.now(), detail: format!("{verdict}") })
    }

    pub(crate) fn check_statuses(&mut self) {
        self.processes.iter().for_each(|process| self.watch.status(process));
    }
}
