//! Changes of roster, and runs in which they meet faults and liars.

use std::sync::Arc;

use fastrand::Rng;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::handover::Note;
use stillframe_core::message::WIRE_VERSION;
use stillframe_core::roster::{Edit, FIRST_WIRE_VERSION, Member, number_at};
use stillframe_core::{Message, Node, NodeId, Roster};

use crate::chaos::{Ending, Plan, RECOVERY_MAX};
use crate::nemesis::Nemesis;
use crate::process::Pid;
use crate::revival::Backup;
use crate::trace::Trace;
use crate::{Verdict, Violation, World, any_ms, ms};

/// What an operator does to a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Gives the next spare machine a slot.
    Add,
    Retire(NodeId),
    Rekey(NodeId),
    /// Puts it in a region of its own.
    Move(NodeId),
    /// Puts this wire version in force.
    Version(u16),
}

impl World {
    /// The roster that `steps` make of `roster`, signed by the operator, if it may follow.
    pub fn sign(&self, roster: &Roster, steps: &[Step]) -> Option<Arc<Roster>> {
        let mut added = roster.slots() as NodeId..;
        let member = |id: NodeId| Member {
            keys: SecretKeys::stand_in(id, roster.number() + 1).public(),
            address: format!("member-{id}:1"),
            region: format!("region-{}", id as usize % self.setup.geography.regions),
        };
        let edits = steps.iter().map(|step| match *step {
            Step::Add => Edit::Add(member(added.next().unwrap_or_default())),
            Step::Version(version) => Edit::Version(version),
            Step::Retire(id) => Edit::Retire(id),
            Step::Rekey(id) => Edit::Replace(id, member(id)),
            Step::Move(id) => {
                let old = roster.listing().members[id as usize].clone();
                Edit::Replace(id, Member { region: format!("region-of-{id}"), ..old })
            }
        });
        let change = roster.propose(edits.collect()).sign(&SecretKeys::from_seed(&[0; 32]));
        roster.follow(&[change]).ok().map(Arc::new)
    }

    /// Hands the last change of `roster` to process `pid`, as its client port would.
    pub fn submit(&mut self, pid: Pid, roster: &Roster) {
        let next = roster.changes().last().expect("a later roster").clone();
        self.note(&[self.processes[pid].id], "fault", format_args!("is GIVEN {roster:?}"));
        if self.processes[pid].is_up() {
            self.hand_note(pid, Note::Next(next));
            self.wake(pid, self.now());
        }
    }

    /// Sets up and starts a machine for each key that `roster` is the first to list.
    pub fn install(&mut self, roster: &Arc<Roster>) {
        for id in roster.voters().iter().filter(|id| !roster.staying().contains(*id)) {
            let pid = id as usize;
            self.crash(pid);
            self.keys[pid] = SecretKeys::stand_in(id, roster.number());
            self.wrappers.remove(&id);
            let process = &mut self.processes[pid];
            process.disk.durable = vec![Node::first_record().into()];
            (process.note, process.has_lost_note) = (None, true);
            (process.listed, process.proof, process.amnesiac) = (roster.clone(), None, false);
            self.start(pid);
        }
    }

    /// The number of the newest roster that has made a certificate.
    pub fn roster_in_force(&self) -> u32 {
        number_at(self.watch.height().round)
    }
}

/// How the roster changes in a run.
#[derive(Clone, Debug)]
pub struct Changes {
    steps: Vec<Vec<Step>>,
    /// The chance that a note between sites is held back, which hides hand-overs.
    hiding: f64,
    /// Whether each change is made of the first roster, and not of the one before.
    are_rivals: bool,
}

impl Plan {
    /// A run in which the roster changes a few times, and old disks then come back.
    pub fn with_changes(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let founders = [4, 4, 5, 5, 6, 7, 8, 10, 14][rng.usize(..9)];
        // Someone who was off throughout needs one correct peer that it still knows.
        let mut movable = Vec::from_iter((founders as NodeId - 1) / 3 + 2..founders as NodeId);
        let (mut voters, mut steps) = (founders, Vec::new());
        for _ in 0..rng.usize(1..=4) {
            let mut change = Vec::new();
            rng.shuffle(&mut movable);
            for _ in 0..if voters > 6 { rng.usize(1..=2) } else { 1 } {
                change.push(match (rng.u8(..3), movable.pop()) {
                    (0, Some(id)) if voters > 4 => {
                        voters -= 1;
                        Step::Retire(id)
                    }
                    (1, Some(id)) => Step::Rekey(id),
                    _ => {
                        voters += 1;
                        Step::Add
                    }
                });
            }
            steps.push(change);
        }
        Self::with_steps(seed, founders, steps, rng)
    }

    /// The same, in which each change also picks one of the wire versions.
    pub fn with_switches(seed: u64) -> Self {
        let (mut plan, mut rng) = (Self::with_changes(seed), Rng::with_seed(seed));
        let mut version = || rng.u16(FIRST_WIRE_VERSION..=WIRE_VERSION);
        plan.setup.wire_version = version();
        let steps = plan.changes.iter_mut().flat_map(|it| &mut it.steps);
        steps.for_each(|steps| steps.push(Step::Version(version())));
        plan
    }

    /// A run in which four sites grow until f of them could be a quorum of the first roster.
    pub fn with_growth(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let mut steps = vec![vec![Step::Add; 2]; rng.usize(3..=5)];
        if rng.bool() {
            steps.insert(rng.usize(..=steps.len()), vec![Step::Rekey(3)]);
        }
        Self::with_steps(seed, 4, steps, rng)
    }

    pub(crate) fn with_steps(
        seed: u64,
        founders: usize,
        steps: Vec<Vec<Step>>,
        rng: &mut Rng,
    ) -> Self {
        let spare = steps.iter().flatten().filter(|step| **step == Step::Add).count();
        let mut plan = Plan::new(seed, Some(founders + spare));
        plan.setup.spare = spare;
        plan.faults.retain(|fault| *fault != crate::Fault::Twin);
        let hiding = [0.0, 0.3, 0.9][rng.usize(..3)];
        Self { changes: Some(Changes { steps, hiding, are_rivals: false }), ..plan }
    }

    /// A run in which rival changes are submitted at once, again and again.
    pub fn with_rivals(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(!seed);
        let members = [4, 4, 5, 5, 6, 7, 8, 10, 14][rng.usize(..9)];
        let steps = (0..rng.u32(2..=4)).map(|id| vec![Step::Move(id)]).collect();
        let hiding = [0.0, 0.3, 0.9][rng.usize(..3)];
        let mut plan = Plan::new(seed, Some(members));
        plan.faults.retain(|fault| *fault != crate::Fault::Twin);
        Self { changes: Some(Changes { steps, hiding, are_rivals: true }), ..plan }
    }
}

impl Changes {
    pub(crate) fn run(&self, plan: &Plan, trace: Option<Trace>) -> Result<Ending, Violation> {
        let (mut world, mut rng) = plan.world(trace);
        if self.are_rivals {
            return self.run_rivals(plan, world, rng);
        }
        let rosters = self.sign_all(&mut world);
        self.begin(plan, &mut world, &mut rng);

        // The operator acts at random moments, and moves on only once a roster is in force.
        let mut nemesis = Nemesis::new(rng.fork());
        let (end, mut installed) = (plan.span * 2, 0);
        let mut backups = vec![Backup::of(&world)];
        while world.now() < end {
            nemesis.rage(&mut world, &plan.faults, plan.fault_gap, any_ms(&mut rng, 5.0, 500.0))?;
            let in_force = world.roster_in_force() as usize;
            if backups.len() == in_force + 1 {
                backups.push(Backup::of(&world));
            }
            match rng.u8(..4) {
                0 => world.release(),
                1 if installed <= in_force && installed < rosters.len() => {
                    world.install(&rosters[installed]);
                    nemesis.forget_backups();
                    installed += 1;
                }
                _ if in_force < rosters.len() && installed >= in_force => {
                    world.submit(rng.usize(..plan.setup.members), &rosters[in_force]);
                }
                _ => {}
            }
        }

        let mut healed = heal_the_honest(plan, &mut world, &mut rng);
        for roster in &rosters {
            if roster.number() as usize > installed {
                world.install(roster);
            }
            let deadline = world.now() + RECOVERY_MAX;
            while world.roster_in_force() < roster.number() {
                if world.now() > deadline {
                    return Err(world.stall(&format!("{roster:?} never comes into force")));
                }
                world.submit(healed[rng.usize(..healed.len())], roster);
                world.run_for(ms(200))?;
            }
        }
        let last = rosters.last().unwrap_or(&world.roster).clone();
        healed.retain(|pid| last.voters().contains(*pid as NodeId));
        let in_force_at = world.now();
        let ending = plan.finish(world, &healed, in_force_at)?;
        backups
            .swap_remove(rng.usize(..backups.len()))
            .revive(plan, ending, &healed, &last, &mut rng)
    }

    fn run_rivals(&self, plan: &Plan, mut world: World, mut rng: Rng) -> Result<Ending, Violation> {
        let sign = |steps: &Vec<Step>| world.sign(&world.roster, steps).expect("all members stay");
        let rivals: Vec<_> = self.steps.iter().map(sign).collect();
        self.begin(plan, &mut world, &mut rng);
        let mut nemesis = Nemesis::new(rng.fork());
        while world.now() < plan.span * 2 {
            nemesis.rage(&mut world, &plan.faults, plan.fault_gap, any_ms(&mut rng, 5.0, 500.0))?;
            match rng.u8(..8) {
                0 | 1 => world.release(),
                2 => rivals.iter().for_each(|it| world.submit(rng.usize(..plan.setup.members), it)),
                _ => {}
            }
        }

        // The operator now keeps to one of them, which need not be the one that wins.
        let healed = heal_the_honest(plan, &mut world, &mut rng);
        let deadline = world.now() + RECOVERY_MAX;
        let last = &rivals[rng.usize(..rivals.len())];
        while world.roster_in_force() == 0 {
            if world.now() > deadline {
                return Err(world.stall("none of the rivals comes into force"));
            }
            world.submit(healed[rng.usize(..healed.len())], last);
            world.run_for(ms(200))?;
        }
        let in_force_at = world.now();
        let ending = plan.finish(world, &healed, in_force_at)?;
        let digest = |pid: &Pid| ending.world.processes[*pid].roster.digest();
        if healed.iter().any(|pid| digest(pid) != digest(&healed[0])) {
            let detail = "correct members are under rival rosters".into();
            return Err(Violation { kind: "rosters", at: ending.world.now(), detail });
        }
        Ok(ending)
    }

    fn begin(&self, plan: &Plan, world: &mut World, rng: &mut Rng) {
        plan.cast_liars(world, rng);
        let (mut dice, hiding) = (rng.fork(), self.hiding);
        world.filter(move |parcel, _| match parcel.message {
            Message::Handover(_) if dice.f64() < hiding => Verdict::Hold,
            _ => Verdict::Pass,
        });
        world.start_all();
    }

    /// Signs the changes in turn, and sets the faults that all of their rosters can take.
    fn sign_all(&self, world: &mut World) -> Vec<Arc<Roster>> {
        let mut rosters: Vec<Arc<Roster>> = Vec::new();
        for steps in &self.steps {
            let Some(next) = world.sign(rosters.last().unwrap_or(&world.roster), steps) else {
                break;
            };
            world.faults_max = world.faults_max.min(next.faults());
            rosters.push(next);
        }
        // A site is out of its old roster from the moment that it is given its new key.
        if self.steps.iter().flatten().any(|step| matches!(step, Step::Rekey(_))) {
            let rekeyed = |steps: &Vec<Step>| {
                steps.iter().filter(|step| matches!(step, Step::Rekey(_))).count()
            };
            let most = self.steps.iter().map(rekeyed).max().unwrap_or(0);
            if most > world.faults_max {
                rosters.truncate(self.steps.iter().take_while(|it| rekeyed(it) == 0).count());
            }
            world.faults_max = world.faults_max.saturating_sub(most);
        }
        rosters
    }
}

fn heal_the_honest(plan: &Plan, world: &mut World, rng: &mut Rng) -> Vec<Pid> {
    world.filter(|_, _| Verdict::Pass);
    let honest = |pid: &Pid| !world.watch.dishonest.contains(*pid as NodeId);
    let (healed, liars): (Vec<_>, Vec<_>) = (0..plan.setup.members).partition(honest);
    plan.heal_only(world, rng, &healed, liars);
    healed
}
