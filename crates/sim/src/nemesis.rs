//! Picks faults at random, and later undoes them.

use std::time::Duration;

use fastrand::Rng;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Time};

use crate::disk::Image;
use crate::network::{Cut, Noise};
use crate::process::Pid;
use crate::{Violation, World, any_magnitude, any_ms, ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    CrashMidTurn,
    Blackout,
    EmptyDisk,
    OldDisk,
    SlowDisk,
    HungDisk,
    Pause,
    Partition,
    OneWayCut,
    PartialCut,
    Noise,
    ThinLink,
    ClockJump,
    ClockRate,
    Twin,
}

impl Fault {
    pub const ALL: [Self; 16] = [
        Self::Crash,
        Self::CrashMidTurn,
        Self::Blackout,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::SlowDisk,
        Self::HungDisk,
        Self::Pause,
        Self::Partition,
        Self::OneWayCut,
        Self::PartialCut,
        Self::Noise,
        Self::ThinLink,
        Self::ClockJump,
        Self::ClockRate,
        Self::Twin,
    ];
}

enum Undo {
    Start(Pid),
    Resume(Pid),
    Disk(Pid),
    Link(Pid),
    /// Mends the oldest cut.
    Mend,
    Quieten,
}

pub(crate) struct Nemesis {
    rng: Rng,
    undos: Vec<(Time, Undo)>,
    /// Copies of disks, from which to roll them back.
    backups: Vec<(Pid, Image)>,
}

impl Nemesis {
    pub(crate) fn new(rng: Rng) -> Self {
        Self { rng, undos: Vec::new(), backups: Vec::new() }
    }

    /// A store refuses the records of another key.
    pub(crate) fn forget_backups(&mut self) {
        self.backups.clear();
    }

    /// Strikes with one of `faults` about every `gap`, for `span`.
    pub(crate) fn rage(
        &mut self,
        world: &mut World,
        faults: &[Fault],
        gap: Duration,
        span: Duration,
    ) -> Result<(), Violation> {
        let end = world.now() + span;
        let mut strike_at = world.now() + gap.mul_f64(self.rng.f64());
        while world.now() < end {
            let next = self.undos.iter().map(|(at, _)| *at).fold(strike_at.min(end), Time::min);
            world.run_for(next - world.now())?;
            for (_, undo) in self.undos.extract_if(.., |(at, _)| *at <= next) {
                undo.apply(world);
            }
            if next == strike_at {
                strike_at += gap.mul_f64(2.0 * self.rng.f64());
                if let Some(fault) = self.rng.choice(faults) {
                    self.strike(world, *fault);
                }
                world.check_statuses();
            }
        }
        Ok(())
    }

    fn strike(&mut self, world: &mut World, fault: Fault) {
        let victims = self.victims(world);
        let pid = victims[0];
        if self.backups.len() < 8 || self.rng.bool() {
            self.backups.truncate(16);
            self.backups.insert(0, (pid, world.processes[pid].disk.durable.clone()));
        }
        match fault {
            Fault::Blackout => {
                for pid in 0..world.processes.len() {
                    world.crash(pid);
                    self.later(world, Undo::Start(pid));
                }
            }
            Fault::Partition | Fault::OneWayCut | Fault::PartialCut => {
                self.cut(world, fault, &victims);
            }
            Fault::Noise => {
                world.network.noise = noise(&mut self.rng);
                world.note(&[], "fault", format_args!("{:?}", world.network.noise));
                self.later(world, Undo::Quieten);
            }
            Fault::OldDisk => {
                let (pid, image) = self.backups[self.rng.usize(..self.backups.len())].clone();
                self.swap_disk(world, pid, image);
            }
            Fault::Twin => {
                let id = world.processes[pid].id;
                if may_fail(world, id) && !world.watch.dishonest.contains(id) {
                    world.add_twin(id, self.some_members(world));
                }
            }
            _ => victims.into_iter().for_each(|pid| self.strike_one(world, fault, pid)),
        }
    }

    fn strike_one(&mut self, world: &mut World, fault: Fault, pid: Pid) {
        match fault {
            Fault::Crash => {
                world.crash(pid);
                self.later(world, Undo::Start(pid));
            }
            Fault::CrashMidTurn => {
                world.crash_after(pid, self.rng.usize(..12));
                self.undos
                    .push((world.now() + any_ms(&mut self.rng, 50.0, 500.0), Undo::Start(pid)));
                self.undos.push((world.now() + ms(3000), Undo::Start(pid)));
            }
            Fault::EmptyDisk => self.swap_disk(world, pid, Image::new()),
            Fault::SlowDisk | Fault::HungDisk => {
                let latency = any_ms(&mut self.rng, 10.0, 1000.0);
                world.set_disk(pid, latency, fault == Fault::HungDisk);
                self.later(world, Undo::Disk(pid));
            }
            Fault::Pause if world.processes[pid].is_up() => {
                world.set_paused(pid, true);
                self.later(world, Undo::Resume(pid));
            }
            Fault::ThinLink => {
                world.set_link_rate(pid, Some(any_magnitude(&mut self.rng, 1e5, 2e7) as u64));
                self.later(world, Undo::Link(pid));
            }
            Fault::ClockJump => world.set_clock(pid, any_ms(&mut self.rng, 10.0, 3.6e6), 100),
            Fault::ClockRate => {
                world.set_clock(
                    pid,
                    Duration::ZERO,
                    any_magnitude(&mut self.rng, 10.0, 1000.0) as u32,
                );
            }
            _ => {}
        }
    }

    fn swap_disk(&mut self, world: &mut World, pid: Pid, image: Image) {
        if may_fail(world, world.processes[pid].id) {
            world.swap_disk(pid, image);
            self.later(world, Undo::Start(pid));
        }
    }

    fn cut(&mut self, world: &mut World, fault: Fault, victims: &[Pid]) {
        let mut from: Members = victims.iter().map(|pid| world.processes[*pid].id).collect();
        let others = (0..world.setup.members as NodeId).filter(|id| !from.contains(*id));
        let mut to = others.filter(|_| fault != Fault::PartialCut || self.rng.bool()).collect();
        if self.rng.bool() {
            std::mem::swap(&mut from, &mut to);
        }
        let holds = self.rng.u8(..3) == 0;
        let mut cuts = vec![Cut { from: from.clone(), to: to.clone(), holds }];
        if fault == Fault::Partition || fault == Fault::PartialCut && self.rng.bool() {
            cuts.push(Cut { from: to, to: from, holds });
        }
        for cut in cuts {
            world.cut(cut);
            self.later(world, Undo::Mend);
        }
    }

    /// One machine or several, with a grudge against the round's first cutter.
    fn victims(&mut self, world: &World) -> Vec<Pid> {
        let mut pids: Vec<_> = (0..world.processes.len()).collect();
        self.rng.shuffle(&mut pids);
        if let Some(status) = world.status(pids[0]).filter(|_| self.rng.u8(..3) == 0) {
            pids.retain(|pid| *pid != status.lead as usize);
            pids.insert(0, status.lead as usize);
        }
        let counts = [1, 1, world.roster.faults().max(1), self.rng.usize(1..=pids.len())];
        pids.truncate(counts[self.rng.usize(..counts.len())]);
        pids
    }

    fn some_members(&mut self, world: &World) -> Members {
        world.roster.voters().iter().filter(|_| self.rng.bool()).collect()
    }

    fn later(&mut self, world: &World, undo: Undo) {
        self.undos.push((world.now() + any_ms(&mut self.rng, 5.0, 4000.0), undo));
    }
}

impl Undo {
    fn apply(self, world: &mut World) {
        match self {
            Self::Start(pid) => world.start(pid),
            Self::Resume(pid) => world.set_paused(pid, false),
            Self::Disk(pid) => world.set_disk(pid, world.setup.disk_latency, false),
            Self::Link(pid) => world.set_link_rate(pid, None),
            Self::Mend => {
                let from = Vec::from_iter(world.network.cuts.remove(0).from.iter());
                world.note(&[], "fault", format_args!("MENDS the cut from {from:?}"));
                world.release();
            }
            Self::Quieten => {
                world.note(&[], "fault", format_args!("the noise ENDS"));
                world.network.noise = Noise::default();
            }
        }
    }
}

/// Whether `id` can be faulty without there being more than f that are.
fn may_fail(world: &World, id: NodeId) -> bool {
    let mut faulty = world.faulty();
    faulty.insert(id);
    faulty.len() <= world.faults_max
}

pub(crate) fn noise(rng: &mut Rng) -> Noise {
    let mut chance = |most| if rng.bool() { any_magnitude(rng, 0.002, most) } else { 0.0 };
    Noise {
        loss: chance(0.5),
        duplication: chance(0.3),
        straggling: chance(0.5),
        jitter: any_ms(rng, 0.1, 200.0),
        straggle_max: any_ms(rng, 20.0, 5000.0),
        packet_loss: 0.0,
    }
}
