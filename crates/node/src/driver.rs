//! The loop that feeds the core its events and carries out its outputs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use stillframe_api::{Clock, Command};
use stillframe_config::Config;
use stillframe_core::handover::{Note, Tidings};
use stillframe_core::lattice::Equivocation;
use stillframe_core::message::{DecodeError, Lane};
use stillframe_core::nat::{Errand, Nat, Router, margin};
use stillframe_core::roster::{Edit, SigningKey};
use stillframe_core::{Machine, Message, NodeId, Output, Roster, Time};

use crate::allowance::Allowances;
use crate::crossing::{Giver, Taker};
use crate::daemon::listen_after_move;
use crate::disk::Store;
use crate::evidence::Evidence;
use crate::metrics::PeerMetrics;
use crate::post::{Parcel, Post};
use crate::reads::ForReads;
use crate::report::Reporter;
use crate::requests::Requests;
use crate::roster_file::RosterFile;
use crate::transport::{Dial, Meeting, Sink, Transport};

/// The most that the read thread passes on before the core's timers have another turn.
const CROSSED_MAX: usize = 256;

pub enum ForDriver {
    /// One that came by UDP from the holder of that key, and its length.
    Message(SigningKey, Message, usize),
    Meeting(SigningKey, Meeting),
    /// The reader's, which has to go by TCP.
    Parcel(Parcel),
    /// The reader's, which has to go through another member.
    Forward(Vec<NodeId>, Message),
    /// A peer has begun to see this node's datagrams come from an address that is not the roster's.
    Translated,
}

pub struct Driver<P> {
    pub core: P,
    pub clock: Clock,
    pub transport: Transport,
    pub router: Router,
    pub allowances: Allowances,
    pub store: Store,
    pub post: Post,
    pub from_reads: Taker<ForDriver>,
    pub to_reads: Giver<ForReads>,
    /// Whether the core has kept its reader, and so takes the read lane too.
    pub has_reader: bool,
    pub requests: Requests,
    pub reporter: Reporter,
    pub metrics: PeerMetrics,
    /// Its roster is the one that the transport follows.
    pub config: Config,
    pub roster_file: RosterFile,
    /// The number of the last restart that the log was under at the start. The file may be older.
    pub log_is_past: u32,
    pub evidence: Evidence,
}

impl<P: Machine> Driver<P> {
    /// Call this before any peer is met, so that it is told what the disk says.
    pub fn start(&mut self) -> Result<()> {
        self.allowances.allow_for(&self.config.tuning);
        // This brings the driver to the core's roster, under which the proofs must be given.
        self.carry_out()?;
        self.remind_of_evidence(self.clock.now(), &[]);
        self.carry_out()
    }

    /// Runs until the client server has gone, or the node must stop.
    pub fn run(mut self) -> Result<()> {
        let outcome = self.turn_over();
        if let Err(cause) = &outcome {
            self.requests.inbox.halt(format!("{cause:#}"));
        }
        outcome
    }

    fn turn_over(&mut self) -> Result<()> {
        loop {
            let now = self.clock.now();
            if let Some(number) = self.store.poll_synced()? {
                self.core.handle_synced(now, number);
            }
            self.show_what_is_saved()?;
            self.receive(now);
            if !self.take_commands(now) {
                return Ok(());
            }
            self.core.hold_updates(self.transport.greeter().is_on_probation());
            self.core.advance(self.clock.now());
            self.carry_out()?;
            self.requests.let_updates_wait(self.core.can_updates_wait());

            if self.reporter.deadline() <= now {
                let status = self.core.status(now);
                self.remind_of_evidence(now, &status.equivocations);
                self.allowances.set_shunned(&status.unread);
                let proofs = status.equivocations.iter();
                self.allowances.set_convicted(proofs.map(|proof| proof.0.entry.slot).collect());
                let other_versions = self.transport.other_versions(&status.unheard);
                self.reporter.set_other_versions(other_versions.len());
                self.requests.inbox.set_other_versions(other_versions);
                let margin = margin(&status, &self.config.roster, self.router.hidden());
                self.reporter.report(now, &status, margin, self.store.busy_for());
            }
            let deadline =
                self.core.deadline().min(self.reporter.deadline()).min(self.router.deadline());
            let is_busy = self.from_reads.has_more();
            let wait =
                if is_busy { Duration::ZERO } else { deadline.saturating_sub(self.clock.now()) };
            self.transport.wait(Instant::now() + wait)?;
        }
    }

    fn show_what_is_saved(&mut self) -> Result<()> {
        if self.evidence.poll_saved()? {
            self.requests.inbox.set_evidence(self.evidence.saved().to_vec());
        }
        while let Some(certificate) = self.roster_file.poll_proof() {
            self.requests.inbox.set_in_force(certificate);
        }
        Ok(())
    }

    fn remind_of_evidence(&mut self, now: Time, known: &[Equivocation]) {
        if let Some(reminder) = self.evidence.reminder(known, &self.config.roster) {
            self.core.handle_message(now, self.config.me, reminder);
        }
    }

    fn receive(&mut self, now: Time) {
        let Self { core, router, allowances, metrics, transport, .. } = self;
        let to_reads = (!self.has_reader).then_some(&mut self.to_reads);
        let (me, clock, skippers, met) = (self.config.me, self.clock, Vec::new(), Vec::new());
        let mut delivery =
            Delivery { core, router, allowances, to_reads, skippers, met, metrics, me, clock };
        for (from, news) in std::iter::from_fn(|| self.from_reads.take()).take(CROSSED_MAX) {
            match news {
                // The slot may have been given to another key since.
                ForDriver::Message(key, message, length) => {
                    if self.config.roster.keys(from).is_some_and(|keys| keys.signing == key) {
                        delivery.deliver(from, message, length);
                    }
                }
                ForDriver::Meeting(key, Meeting { progress, is_new_process, .. }) => {
                    delivery.handle_note(Note::Met(key, progress));
                    transport.note_met(from, is_new_process);
                }
                ForDriver::Parcel(parcel) => {
                    note_unvouched(delivery.router, transport, now, &parcel);
                    transport.send(parcel)
                }
                ForDriver::Forward(mut to, message) => {
                    delivery.router.route(now, &mut to, &message);
                    // These have found a direct way since.
                    if let Some(parcel) = self.post.send(now, to, &message) {
                        transport.send(parcel);
                    }
                }
                ForDriver::Translated => delivery.router.handle_upheaval(now),
            }
        }
        transport.receive(&mut delivery);
        delivery.skippers.into_iter().for_each(|peer| transport.handle_skipping(peer));
        let roster = &self.config.roster;
        if roster.voters().len() <= 2
            && let Some(key) = delivery.met.into_iter().find(|key| !roster.has_ever_listed(key))
        {
            self.requests.inbox.note_caller(key);
        }
        self.to_reads.flush();
    }

    /// Returns whether more can come.
    fn take_commands(&mut self, now: Time) -> bool {
        let (core, me, saved) = (&mut self.core, self.config.me, self.evidence.saved());
        self.requests.take(now, |inbox, command| match command {
            Command::Update { request, value } => core.handle_update(now, request, value),
            Command::Scan { request } => core.handle_scan(now, request),
            Command::Cancel { request } => core.handle_cancel(request),
            Command::Submit(next) => core.handle_message(now, me, Note::Next(next).into()),
            Command::Status { request } => {
                let mut status = core.status(now);
                let slot = |proof: &Equivocation| proof.0.entry.slot;
                status.equivocations.retain(|proof| saved.iter().any(|it| slot(it) == slot(proof)));
                inbox.status(request, status)
            }
        })
    }

    fn carry_out(&mut self) -> Result<()> {
        let now = self.clock.now();
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Send { mut to, message } => {
                    if matches!(message.bare(), Message::Skipping) {
                        self.transport.skip(&mut to);
                    }
                    self.allowances.note_sent(now, &to, &message);
                    self.router.route(now, &mut to, &message);
                    self.send(now, to, &message);
                }
                Output::Write(write) => self.store.push(write),
                Output::Updated { request, seq, superseded, snapshot } => {
                    self.requests.note_updated(request);
                    self.requests.inbox.updated(request, seq, superseded, snapshot);
                }
                Output::Scanned { request, snapshot, stages } => {
                    self.requests.scanned(now, request, snapshot, stages)
                }
                Output::Timed(stages) => self.requests.note_round(&stages),
                Output::Wake => self.to_reads.wake(),
                Output::Advanced { snapshot, has_caught_up: true } => {
                    self.requests.inbox.advanced(snapshot)
                }
                Output::Advanced { .. } => {}
                Output::Rejoined(round) => self.requests.inbox.rejoined(round),
                Output::Roster(roster) => self.change_roster(roster)?,
                Output::Tidings(tidings) => self.set_tidings(*tidings),
                Output::Equivocation(proof) => self.evidence.learn(*proof),
                Output::Halt(cause) => return Err(cause.into()),
            }
        }
        self.run_errands(now);
        self.post.flush();
        for (peer, addresses) in self.transport.take_addresses() {
            self.to_reads.tell(ForReads::Addresses(peer, addresses));
        }
        self.to_reads.flush();
        self.store.flush();
        self.transport.flush();
        for dial in self.transport.take_dials() {
            match dial {
                Dial::From(peer) => self.router.handle_dialled(now, peer),
                Dial::Broken => self.router.handle_upheaval(now),
                // Without datagrams, a request to be dialled would itself need that connection.
                Dial::To { lane: Lane::Control, .. } if !self.config.datagrams => {}
                Dial::To { peer, lane, is_barred } => {
                    self.router.handle_dialling(now, peer, lane, is_barred)
                }
            }
        }
        Ok(())
    }

    fn send(&mut self, now: Time, to: Vec<NodeId>, message: &Message) {
        if let Some(parcel) = self.post.send(now, to, message) {
            if Router::needs_way(message) {
                note_unvouched(&mut self.router, &self.transport, now, &parcel);
            }
            self.transport.send(parcel);
        }
    }

    fn run_errands(&mut self, now: Time) {
        self.router.advance(now);
        while let Some(errand) = self.router.poll_errand() {
            match errand {
                Errand::Send(to, message) => self.send(now, to, &message),
                Errand::Dial(peer, lane) => self.transport.call_back(peer, lane),
                Errand::Hidden(hidden) => {
                    self.requests.inbox.set_hidden(hidden.clone());
                    self.core.handle_message(now, self.config.me, Nat::Hidden(hidden).into());
                }
                Errand::Indirect(peers) => self.to_reads.tell(ForReads::Indirect(peers)),
            }
        }
    }

    fn set_tidings(&mut self, tidings: Tidings) {
        if let Some((roster, certificate)) = &tidings.in_force
            && certificate.ballot.names(roster)
        {
            self.roster_file.save_proof(roster.clone(), certificate.clone());
        }
        self.transport.set_tidings(tidings);
    }

    fn change_roster(&mut self, roster: Arc<Roster>) -> Result<()> {
        // Scans under this roster wait for word of it, so none has a mark that it has cleared.
        self.evidence.set_roster(&roster);
        self.requests.inbox.set_evidence(self.evidence.saved().to_vec());
        self.requests.inbox.set_roster(roster.clone());
        let (me, number) = (self.config.me, roster.number());
        if roster.keys(me) != self.config.roster.keys(me) {
            tracing::warn!(
                number,
                "the cluster has moved on, and this node's key is not in its roster"
            );
            self.reporter.retire();
            return Ok(());
        }
        let listed = self.config.roster.number();
        let mut edits = roster
            .changes()
            .iter()
            .skip(listed.max(self.log_is_past) as usize)
            .flat_map(|it| &it.change.edits);
        if edits.any(|edit| matches!(edit, Edit::Restart { .. })) {
            self.store.keep_before_restart();
        }
        if number < listed {
            tracing::warn!(
                "roster.toml ends at roster {listed}, but data/ is under roster {number}: if those \
                 changes have been submitted, this node votes only under the roster in force, or once \
                 enough members have said that none of them is"
            );
        }
        tracing::info!(number, members = roster.voters().len(), "under another roster");
        self.reporter.set_roster(&roster);
        self.allowances.set_roster(&roster);
        self.router.set_roster(roster.clone());
        self.roster_file.save(roster.clone());
        self.to_reads.tell(ForReads::Roster(roster.clone()));
        let [present, last] = [&roster, &self.config.last_signed]
            .map(|it| &it.listing().members[usize::from(me)].address);
        if let Some(later) = self.config.later_listen.take_if(|_| present == last) {
            listen_after_move(&mut self.transport, later.address)?;
        }
        let old = std::mem::replace(&mut self.config.roster, roster);
        self.transport.change_roster(&old, &self.config)
    }
}

/// Datagrams watch their own path, and a connection for bulk watches itself. Small messages
/// cannot wait until a connection has timed out.
fn note_unvouched(router: &mut Router, transport: &Transport, now: Time, parcel: &Parcel) {
    for &peer in &parcel.to {
        if parcel.lane != Lane::Bulk || transport.cannot_connect(peer, Lane::Bulk) {
            router.handle_unvouched(now, peer, parcel.lane);
        }
    }
}

struct Delivery<'a, P> {
    core: &'a mut P,
    router: &'a mut Router,
    allowances: &'a mut Allowances,
    /// Takes the read lane, if the core does not.
    to_reads: Option<&'a mut Giver<ForReads>>,
    /// The peers that have said that they skip.
    skippers: Vec<NodeId>,
    /// The keys of those that have connected. One may be the site that a pair is to have.
    met: Vec<SigningKey>,
    metrics: &'a PeerMetrics,
    me: NodeId,
    clock: Clock,
}

impl<P: Machine> Delivery<'_, P> {
    /// Returns how long `from` should go unread, if at all.
    fn deliver(&mut self, from: NodeId, message: Message, length: usize) -> Option<Duration> {
        // A pause may fall within a turn, and R17 must not take a late certificate for a timely one.
        let now = self.clock.now();
        let message = match Nat::of(message) {
            Ok(nat) => {
                let (writer, message) = self.router.handle_message(now, from, nat)?;
                // The relay is not to blame for what it passes on.
                let lane = message.lane();
                if let Some(wait) = self.deliver(writer, message, length) {
                    self.router.hush(from, writer, lane, wait);
                }
                return None;
            }
            Err(message) => message,
        };
        let mute_for = self.allowances.note_received(now, from, &message, length);
        self.skippers.extend(matches!(message.bare(), Message::Skipping).then_some(from));
        match &mut self.to_reads {
            Some(to_reads) if message.lane() == Lane::Read => {
                let has_room = to_reads.give(from, ForReads::Message(message), length);
                self.metrics.crowded.inc_by((!has_room).into());
            }
            _ => self.core.handle_message(now, from, message),
        }
        mute_for
    }
}

impl<P: Machine> Sink for Delivery<'_, P> {
    fn handle_frame(&mut self, from: NodeId, frame: &[u8]) -> std::io::Result<Option<Duration>> {
        match Message::decode(frame) {
            Ok(message) => Ok(self.deliver(from, message, frame.len())),
            Err(DecodeError::UnknownKind) => {
                Ok(self.allowances.note_in_vain(self.clock.now(), from, frame.len()))
            }
            Err(DecodeError::Malformed(error)) => Err(error),
        }
    }

    fn handle_link(&mut self, peer: NodeId, up: bool) {
        self.core.handle_link(self.clock.now(), peer, up);
        if up {
            self.router.handle_meeting(self.clock.now(), peer);
        }
    }

    fn handle_note(&mut self, note: Note) {
        if let Note::Met(key, _) = note {
            self.met.push(key);
        }
        self.core.handle_message(self.clock.now(), self.me, note.into());
    }
}
