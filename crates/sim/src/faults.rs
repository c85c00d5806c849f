//! What can be done to a machine.

use std::time::Duration;

use stillframe_core::NodeId;
use stillframe_core::members::Members;

use crate::disk::{Disk, Image};
use crate::network::Cut;
use crate::process::{Pid, Process, Running};
use crate::undivided::Undivided;
use crate::world::{Event, World, Wrapper};

impl World {
    fn note_fault(&self, pid: Pid, text: std::fmt::Arguments) {
        self.note(&[self.processes[pid].id], "fault", text);
    }

    /// Cuts the power. Any prefix of the unsynced writes survives.
    pub fn crash(&mut self, pid: Pid) {
        let survivors = self.rng.usize(..=self.processes[pid].disk.unsynced());
        self.crash_keeping(pid, survivors);
    }

    /// Cuts the power, and keeps this many of the unsynced writes.
    pub fn crash_keeping(&mut self, pid: Pid, survivors: usize) {
        let unsynced = self.processes[pid].disk.unsynced();
        let process = &mut self.processes[pid];
        let Some(machine) = process.machine.take() else { return };
        process.note = machine.note();
        process.disk.cut_power(survivors);
        process.life += 1;
        process.inbox.clear();
        process.links.clear();
        (process.paused, process.outputs_left) = (false, None);
        self.note_fault(pid, format_args!("CRASHES, keeps {survivors} of {unsynced} unsynced"));
        self.clients.abandon(pid);
        self.announce(pid, false);
    }

    /// Cuts the power in the middle of a turn, after this many more outputs.
    pub fn crash_after(&mut self, pid: Pid, outputs: usize) {
        self.processes[pid].outputs_left = Some(outputs);
    }

    /// Crashes the node and gives it an old disk, or an empty one. It then counts among the f.
    pub fn swap_disk(&mut self, pid: Pid, image: Image) {
        self.crash(pid);
        self.note_fault(pid, format_args!("gets an OLD DISK of {} records", image.len()));
        let process = &mut self.processes[pid];
        (process.disk.durable, process.amnesiac) = (image, true);
        (process.note, process.has_lost_note) = (None, true);
        self.watch.forget_votes(process.id);
    }

    pub fn set_paused(&mut self, pid: Pid, paused: bool) {
        if std::mem::replace(&mut self.processes[pid].paused, paused) != paused {
            self.note_fault(pid, format_args!("{}", if paused { "PAUSES" } else { "RESUMES" }));
            self.wake(pid, self.now);
        }
    }

    /// Lets the process run for only a tenth of each `period`, as a processor quota does, until it next crashes.
    pub fn set_part_time(&mut self, pid: Pid, period: Duration) {
        let phase = period.mul_f64(self.rng.f64());
        self.schedule(self.now + phase, pid, Event::Shift(period));
    }

    pub(crate) fn shift(&mut self, pid: Pid, period: Duration) {
        let pauses = !self.processes[pid].paused;
        self.set_paused(pid, pauses);
        let tenths = if pauses { 9 } else { 1 };
        self.schedule(self.now + period * tenths / 10, pid, Event::Shift(period));
    }

    pub fn set_disk(&mut self, pid: Pid, latency: Duration, hung: bool) {
        self.note_fault(pid, format_args!("DISK syncs in {latency:?}, hung={hung}"));
        let disk = &mut self.processes[pid].disk;
        (disk.latency, disk.hung) = (latency, hung);
        self.sync(pid);
    }

    pub fn set_link_rate(&mut self, pid: Pid, bits_per_second: Option<u64>) {
        self.note_fault(pid, format_args!("LINK carries {bits_per_second:?} bit/s"));
        let process = &mut self.processes[pid];
        process.uplink.bits_per_second = bits_per_second;
        process.downlink.bits_per_second = bits_per_second;
    }

    /// Makes the clock jump, and then run at `percent` of the true rate.
    pub fn set_clock(&mut self, pid: Pid, jump: Duration, percent: u32) {
        self.note_fault(pid, format_args!("CLOCK jumps {jump:?} and runs at {percent}%"));
        let clock = &mut self.processes[pid].clock;
        clock.set_rate(self.now, percent);
        clock.jump(jump);
        self.wake(pid, self.now);
    }

    pub fn cut(&mut self, cut: Cut) {
        let (from, to) = (Vec::from_iter(cut.from.iter()), Vec::from_iter(cut.to.iter()));
        self.note(&[], "fault", format_args!("CUT from {from:?} to {to:?}, holds={}", cut.holds));
        self.network.cuts.push(cut);
    }

    /// Starts a second process from a copy of a member's disk. `audience` talks to the copy.
    pub fn add_twin(&mut self, id: NodeId, audience: Members) -> Pid {
        self.note(
            &[id],
            "fault",
            format_args!("gets a TWIN for {:?}", Vec::from_iter(audience.iter())),
        );
        let mut disk = Disk::default();
        disk.durable = self.processes[id as usize].disk.durable.clone();
        disk.latency = self.setup.disk_latency;
        let twin = self.processes.len();
        self.processes.push(Process::new(id, disk, self.roster.clone()));
        self.transport.twins.insert(id, (twin, audience));
        self.watch.dishonest.insert(id);
        self.start(twin);
        twin
    }

    /// Makes a member a liar from its next start on.
    pub fn corrupt(&mut self, id: NodeId, wrapper: Wrapper) {
        self.watch.dishonest.insert(id);
        self.wrappers.insert(id, wrapper);
    }

    /// Makes a running member a liar until it next stops.
    pub fn turn_liar(&mut self, pid: Pid, wrap: impl FnOnce(Running) -> Running) {
        let process = &mut self.processes[pid];
        self.watch.dishonest.insert(process.id);
        let whole = process.machine.take().map(|node| match process.reader.take() {
            Some(reader) => Box::new(Undivided::new(node, reader)),
            None => node,
        });
        process.machine = whole.map(wrap);
    }

    /// The members that count among the f: liars, twins, and those with a lost or old disk.
    pub fn faulty(&self) -> Members {
        let amnesiacs = self.processes.iter().filter(|process| process.amnesiac);
        amnesiacs.map(|process| process.id).chain(self.watch.dishonest.iter()).collect()
    }
}
