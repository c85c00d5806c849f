//! The event loop.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::lattice::Body;
use stillframe_core::message::WIRE_VERSION;
use stillframe_core::roster::{Edit, FIRST_WIRE_VERSION, GuestEdit};
use stillframe_core::{Node, NodeId, Output, RequestId, Roster, Site, Status, Time, Tuning};

use stillframe_liars::Told;

use crate::clients::{Clients, Kind};
use crate::clock::Clock;
use crate::disk::Disk;
use crate::host::{Connection, Host};
use crate::meter::Meter;
use crate::nat::Net;
use crate::network::{Geography, Network};
use crate::process::{Input, Parcel, Pid, Process, Running};
use crate::trace::Trace;
use crate::transport::Transport;
use crate::watch::{Violation, Watch};

/// How often in a row a node may wake for nothing and still ask to be woken at once.
const SPINS_MAX: u32 = 100;

/// Turns a member's honest node into what runs in its place, each time it starts.
pub type Wrapper = Box<dyn Fn(Site) -> Running>;

#[derive(Clone, Debug)]
pub struct Setup {
    pub members: usize,
    /// This many of them, the last, are not in the first roster.
    pub spare: usize,
    pub geography: Geography,
    pub tuning: Tuning,
    pub disk_latency: Duration,
    /// Events are put off to a multiple of this, so that a node takes several in one turn.
    pub grain: Duration,
    /// Skips the checks, keeps no disk contents, runs nodes in parallel and lets them share memory.
    pub measuring: bool,
    pub seed: u64,
    /// That of the first roster.
    pub wire_version: u16,
}

impl Setup {
    pub fn new(members: usize) -> Self {
        Self {
            members,
            spare: 0,
            geography: Geography::default(),
            tuning: Tuning::default(),
            disk_latency: crate::ms(2),
            grain: Duration::from_micros(1),
            measuring: false,
            seed: 0,
            wire_version: WIRE_VERSION,
        }
    }

    /// The same under the wire version of 0.4.1, which has no takes.
    pub fn under_version_8(self) -> Self {
        Self { wire_version: FIRST_WIRE_VERSION, ..self }
    }

    /// The first roster, with those `guests`.
    pub(crate) fn roster(&self, guests: Vec<GuestEdit>) -> Arc<Roster> {
        let (voters, regions) = (self.members - self.spare, self.geography.regions);
        let version = Some(self.wire_version).filter(|it| *it != FIRST_WIRE_VERSION);
        let (edits, operator) = (version.map(Edit::Version), SecretKeys::from_seed(&[0; 32]));
        let roster = Roster::stand_in_with(voters, regions, guests).0;
        let roster = roster.founded(Vec::from_iter(edits), &operator).expect("it is signed");
        Arc::new(if self.measuring { roster.with_commons() } else { roster })
    }
}

pub(crate) enum Event {
    /// A message reaches a machine's link.
    Arrive(Arc<Parcel>),
    Input(Input),
    Wake,
    SyncEnds,
    /// A peer has dialled, or has answered.
    Handshake(Connection),
    /// The steady load's next request.
    Request(Kind),
    GiveUp(RequestId),
    /// A part-time process stops or goes on. It runs for a tenth of this period.
    Shift(Duration),
}

/// A cluster with its network and clients. Nothing runs until [`World::start`].
pub struct World {
    pub setup: Setup,
    /// The first roster.
    pub roster: Arc<Roster>,
    /// How many members may be faulty at once.
    pub faults_max: usize,
    pub keys: Vec<SecretKeys>,
    pub processes: Vec<Process>,
    /// Without any, work takes no time and connections are always open.
    pub(crate) hosts: Vec<Host>,
    pub network: Network,
    /// Without one, sites have no routers.
    pub(crate) net: Option<Net>,
    pub transport: Transport,
    pub clients: Clients,
    pub guests: Option<crate::guests::Guests>,
    pub watch: Watch,
    pub(crate) meter: Meter,
    pub trace: Option<Trace>,
    /// Counts the lies that a seed's liars have told.
    pub told: Told,
    pub(crate) wrappers: BTreeMap<NodeId, Wrapper>,
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    /// Each event is for one life of one process.
    events: BTreeMap<Time, Vec<(Pid, u32, Event)>>,
    due: Vec<Pid>,
}

impl World {
    pub fn new(setup: Setup) -> Self {
        let mut rng = Rng::with_seed(setup.seed);
        let roster = setup.roster(Vec::new());
        let ids = 0..setup.members as NodeId;
        let keys = ids.clone().map(|id| SecretKeys::stand_in(id, 0)).collect();
        let process = |id| {
            let mut disk = Disk::default();
            disk.durable = vec![Node::first_record().into()];
            (disk.latency, disk.forgetful) = (setup.disk_latency, setup.measuring);
            Process::new(id, disk, roster.clone())
        };
        Self {
            processes: ids.map(process).collect(),
            hosts: Vec::new(),
            faults_max: roster.faults(),
            network: Network::new(setup.members, setup.geography.clone(), rng.fork()),
            net: None,
            transport: Transport::default(),
            clients: Clients::new(setup.members, rng.fork()),
            guests: None,
            watch: Watch::new(roster.clone(), !setup.measuring),
            meter: Meter::new(setup.members),
            trace: None,
            told: Told::default(),
            wrappers: BTreeMap::new(),
            now: Time::ZERO,
            events: BTreeMap::new(),
            due: Vec::new(),
            setup,
            roster,
            keys,
            rng,
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// Starts a process from its disk, unless it is running.
    pub fn start(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        if process.is_up() || !process.listed.peers().contains(process.id) {
            return;
        }
        let (id, local) = (process.id, Duration::from_millis(self.rng.u64(..100_000)));
        let records = process.disk.durable.iter().map(|record| record.to_vec()).collect();
        let (keys, tuning) = (self.keys[id as usize].clone(), self.setup.tuning.clone());
        let entropy = std::array::from_fn(|_| self.rng.u8(..));
        let mut node = Site::new(process.listed.clone(), id, keys, tuning, records, entropy, local);
        node.set_note(process.note);
        (process.has_away_note && !process.disk.durable.is_empty()).then(|| node.begin_away());
        process.roster = node.roster().clone();
        if let Some(guests) = &mut self.guests {
            guests.open_gateway(pid, &node, self.wrappers.contains_key(&id));
        }
        let has_threads = !self.hosts.is_empty() && !self.wrappers.contains_key(&id);
        process.reader = has_threads.then(|| node.take_reader());
        let node = match self.wrappers.get(&id) {
            Some(wrap) => wrap(node),
            None => Box::new(node),
        };
        let (node, process) = (self.behind_router(pid, node), &mut self.processes[pid]);
        process.machine = Some(node);
        (process.clock, process.wake_at) = (Clock::new(self.now, local), None);
        process.voting_since = None;
        (process.tidings, process.met) = Default::default();
        process.links = vec![None; self.setup.members];
        if !self.setup.measuring {
            self.watch.status(process);
        }
        self.note(&[id], "fault", format_args!("STARTS"));
        if let Some(proof) = self.processes[pid].proof.clone() {
            self.hand_note(pid, proof);
        }
        self.wake(pid, self.now);
        self.announce(pid, true);
        self.begin_load(pid);
    }

    pub fn start_all(&mut self) {
        (0..self.processes.len()).for_each(|pid| self.start(pid));
    }

    /// By all members, so far.
    pub fn bytes_sent(&self) -> u64 {
        self.meter.traffic.values().flatten().map(|traffic| traffic.bytes_out).sum()
    }

    pub fn status(&self, pid: Pid) -> Option<Status> {
        self.processes[pid].status(self.now)
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `is_done`, and says whether that came within `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.now + limit;
        loop {
            self.watch.verdict()?;
            if is_done(self) {
                return Ok(true);
            }
            let Some(next) = self.events.first_entry().filter(|next| *next.key() <= end) else {
                (self.now, self.watch.now) = (end, end);
                return Ok(false);
            };
            let (at, events) = next.remove_entry();
            self.now = at;
            stillframe_core::trace::SIM_MICROS.store(at.as_micros() as u64, std::sync::atomic::Ordering::Relaxed);
            self.watch.now = at;
            for (pid, life, event) in events {
                if self.processes[pid].life == life && self.processes[pid].is_up() {
                    self.handle(pid, event);
                }
            }
            if self.hosts.is_empty() {
                self.take_turns()
            } else {
                self.run_hosts()
            }
            self.tick_guests();
        }
    }

    pub(crate) fn schedule(&mut self, at: Time, pid: Pid, event: Event) {
        let at = self.on_grain(at);
        self.events.entry(at).or_default().push((pid, self.processes[pid].life, event));
    }

    /// Has the loop stop at `at`, though no event may be due then.
    pub(crate) fn visit(&mut self, at: Time) {
        self.events.entry(self.on_grain(at)).or_default();
    }

    fn on_grain(&self, at: Time) -> Time {
        let grain = self.setup.grain.as_nanos() as u64;
        Duration::from_nanos((at.as_nanos() as u64).next_multiple_of(grain))
    }

    /// A host wakes its nodes by itself.
    pub(crate) fn wake(&mut self, pid: Pid, at: Time) {
        let at = self.on_grain(at);
        if self.hosts.is_empty() && self.processes[pid].wake_at.is_none_or(|planned| at < planned) {
            self.processes[pid].wake_at = Some(at);
            self.schedule(at, pid, Event::Wake);
        }
    }

    pub(crate) fn note(&self, nodes: &[NodeId], kind: &str, text: fmt::Arguments) {
        if let Some(trace) = &self.trace {
            trace.print(self.now, nodes, kind, text);
        }
    }

    fn handle(&mut self, pid: Pid, event: Event) {
        match event {
            Event::Arrive(parcel) => self.arrive(pid, parcel),
            Event::Input(input) => self.feed(pid, input),
            Event::Wake if self.processes[pid].wake_at == Some(self.now) => {
                self.processes[pid].wake_at = None;
                self.make_due(pid);
            }
            Event::Wake => {}
            Event::SyncEnds => {
                if let Some(number) = self.processes[pid].disk.end_sync() {
                    self.feed(pid, Input::Synced(number));
                }
                self.sync(pid);
            }
            Event::Handshake(connection) => self.admit_handshake(pid, connection),
            Event::Request(kind) => self.continue_load(pid, kind),
            Event::GiveUp(request) => self.cancel(request),
            Event::Shift(period) => self.shift(pid, period),
        }
    }

    pub(crate) fn feed(&mut self, pid: Pid, input: Input) {
        let id = self.processes[pid].id;
        match &input {
            Input::Message(parcel) => {
                let Parcel { from, message, .. } = &**parcel;
                self.note(&[id], "recv", format_args!("<- {from} {message:?}"));
                self.meter.received(id, parcel);
            }
            Input::Link(peer, up) => self.note(&[id], "link", format_args!("link {peer} up={up}")),
            Input::Synced(number) => self.note(&[id], "synced", format_args!("synced #{number}")),
            _ => {}
        }
        if !self.hosts.is_empty() {
            return self.admit(pid, input);
        }
        self.processes[pid].inbox.push(input);
        self.make_due(pid);
    }

    fn make_due(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        if !process.paused && !std::mem::replace(&mut process.due, true) {
            self.due.push(pid);
        }
    }

    pub(crate) fn sync(&mut self, pid: Pid) {
        let disk = &mut self.processes[pid].disk;
        if disk.begin_sync() {
            let takes = disk.latency.mul_f64(0.5 + self.rng.f64());
            self.schedule(self.now + takes, pid, Event::SyncEnds);
        }
    }

    /// A turn touches only its own node, so turns at one instant may run side by side.
    fn take_turns(&mut self) {
        let (due, now) = (std::mem::take(&mut self.due), self.now);
        if self.setup.measuring && due.len() > 4 {
            let due: Vec<_> = self.processes.iter_mut().filter(|process| process.due).collect();
            due.into_par_iter().for_each(|process| process.turn(now));
        } else {
            due.iter().for_each(|pid| self.processes[*pid].turn(now));
        }
        due.into_iter().for_each(|pid| self.end_turn(pid));
    }

    fn end_turn(&mut self, pid: Pid) {
        self.processes[pid].due = false;
        // A scan may count a vote of the same turn.
        for output in &self.processes[pid].outbox {
            if let Output::Send { message, .. } = output {
                self.watch.given_out(&self.processes[pid], message);
            }
        }
        for output in std::mem::take(&mut self.processes[pid].outbox) {
            match &mut self.processes[pid].outputs_left {
                _ if matches!(output, Output::Timed(_) | Output::Expected(_)) => {}
                Some(0) => self.crash(pid),
                Some(left) => *left -= 1,
                None => {}
            }
            if self.processes[pid].is_up() {
                self.carry_out(pid, output);
            }
        }
        self.sync(pid);
        let process = &mut self.processes[pid];
        if !process.is_up() {
            return;
        }
        let (id, at) = (process.id, process.deadline(self.now));
        if process.spins > SPINS_MAX {
            self.watch.report(id, "spin", "its deadline stays in the past".into());
        }
        if process.amnesiac && process.has_caught_up(self.now) {
            process.amnesiac = false;
            self.note(&[id], "fault", format_args!("has caught up, and is correct again"));
        }
        self.wake(pid, at);
    }

    pub(crate) fn carry_out(&mut self, pid: Pid, output: Output) {
        let id = self.processes[pid].id;
        self.watch.roster = self.processes[pid].roster.clone();
        if let Output::Away { all, new } = &output {
            self.processes[pid].has_away_note = all.contains(id);
            self.processes[pid].reset.extend(new.iter());
        }
        match output {
            Output::Send { to, message } => self.send(pid, &to, message),
            // The node finds the result at its next turn. Some never come, as on a busy machine.
            Output::Wake => {}
            Output::Away { new, .. }
                if new.len() == self.setup.members && self.nodes_a_machine() == 1 =>
            {
                let process = &mut self.processes[pid];
                process.uplink.discard_bulk(self.now);
                process.downlink.discard_bulk(self.now);
            }
            Output::Expected(_) | Output::Away { .. } => {}
            Output::Displaced(round) => {
                self.note(&[id], "fault", format_args!("is DISPLACED in round {round}"));
                let process = &self.processes[pid];
                if !(process.has_lost_note && process.roster.has_takes()) {
                    self.watch.report(
                        id,
                        "displaced",
                        "says that another has written its slot".into(),
                    );
                }
                // R24: it may finish its take with an entry that no client has asked for.
                self.watch.updated(id, Digest::of(&Body::barrier()));
                self.end_updates(pid);
            }
            Output::Rejoined(round) => self.processes[pid].rejoined_in = Some(round),
            Output::Write(write) => {
                let (number, bytes) = (write.number, write.record.len());
                let kind = if write.checkpoint { "checkpoint" } else { "record" };
                self.note(&[id], "write", format_args!("writes #{number}: {kind}, {bytes} bytes"));
                self.meter.written(id, bytes);
                self.processes[pid].disk.write(self.now, write);
            }
            Output::Updated { request, seq, superseded, snapshot } => {
                self.answer(pid, request, Some((seq, superseded)), &snapshot);
            }
            Output::Scanned { request, snapshot, stages } => {
                self.meter.scans.extend(self.meter.live.contains(id).then_some((id, stages)));
                self.answer(pid, request, None, &snapshot)
            }
            Output::Timed(stages) => {
                self.meter.rounds.extend(self.meter.live.contains(id).then_some((id, stages)))
            }
            Output::Advanced { snapshot, has_caught_up } => {
                let seqs = fmt::from_fn(|f| {
                    f.debug_list().entries(snapshot.view.versions().map(|slot| slot.seq)).finish()
                });
                self.note(&[id], "view", format_args!("holds round {} {seqs}", snapshot.round()));
                self.watch.advanced((pid, self.processes[pid].life), id, &snapshot);
                if has_caught_up {
                    self.watch.answered(id, &snapshot);
                    self.watch.shown.insert(id, snapshot);
                }
            }
            Output::Roster(roster) => {
                self.note(&[id], "fault", format_args!("ENTERS {roster:?}"));
                let process = &mut self.processes[pid];
                if roster.keys(id) == process.roster.keys(id) {
                    // The folder's copy is rewritten too, unless the power fails first.
                    if !process.listed.descends_from(&roster) && self.rng.u8(..4) > 0 {
                        process.listed = roster.clone();
                    }
                    process.roster = roster;
                }
            }
            Output::Tidings(tidings) => {
                let process = &mut self.processes[pid];
                if let Some(proof) = tidings.proof_for(0).filter(|_| self.rng.u8(..4) > 0) {
                    process.proof = Some(proof);
                }
                process.tidings = *tidings;
            }
            Output::Equivocation(proof) => {
                let slot = proof.0.entry.slot;
                self.note(&[id], "fault", format_args!("has proof that {slot} equivocated"));
            }
            Output::Halt(halt) => {
                self.note(&[id], "fault", format_args!("HALTS: {halt}"));
                self.watch.halted(id, halt);
                self.crash(pid);
            }
        }
    }
}
