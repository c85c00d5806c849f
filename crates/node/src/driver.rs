//! The loop that feeds the core its events and carries out its outputs.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use anyhow::Result;
use prometheus_client::metrics::histogram::Histogram;
use stillframe_api::{Command, Inbox};
use stillframe_config::{Config, read_proof};
use stillframe_core::handover::{Note, Tidings};
use stillframe_core::{Chore, Machine, Message, NodeId, Output, RequestId, Roster, Time};

use crate::allowance::Allowances;
use crate::metrics::RequestMetrics;
use crate::report::Reporter;
use crate::roster_file::RosterFile;
use crate::store::Store;
use crate::transport::{Sink, Transport};

/// The most commands that clients get through before peers have another turn.
const COMMANDS_MAX: usize = 1024;

pub struct Driver<P> {
    pub core: P,
    /// The core's time is measured from here.
    pub epoch: Instant,
    pub transport: Transport,
    pub allowances: Allowances,
    pub store: Store,
    pub spare: SyncSender<Chore>,
    pub inbox: Inbox,
    pub reporter: Reporter,
    pub metrics: RequestMetrics,
    /// When each open request arrived.
    pub asked: HashMap<RequestId, Time>,
    /// Its roster is the one that the transport follows.
    pub config: Config,
    pub roster_file: RosterFile,
}

impl<P: Machine> Driver<P> {
    /// Runs until the client server has gone, or the node must stop.
    pub fn run(mut self) -> Result<()> {
        let outcome = self.turn_over();
        if let Err(cause) = &outcome {
            self.inbox.halt(format!("{cause:#}"));
        }
        outcome
    }

    fn turn_over(&mut self) -> Result<()> {
        let (waker, me) = (self.transport.waker(), self.config.me);
        if let Some(proof) = read_proof(&self.config.folder) {
            self.core.handle_message(self.epoch.elapsed(), me, proof.into());
        }
        self.carry_out()?;
        loop {
            let (core, now) = (&mut self.core, self.epoch.elapsed());
            if let Some(number) = self.store.poll_synced()? {
                core.handle_synced(now, number);
            }
            let allowances = &mut self.allowances;
            self.transport.receive(&mut Delivery { core, allowances, me, now });
            if !self.take_commands(now, &waker) {
                return Ok(());
            }
            self.core.advance(self.epoch.elapsed());
            self.carry_out()?;

            if self.reporter.deadline() <= now {
                let status = self.core.status(now);
                self.allowances.set_shunned(&status.unread);
                let proofs = status.equivocations.iter();
                self.allowances.set_convicted(proofs.map(|proof| proof.0.entry.slot).collect());
                let other_versions = self.transport.other_versions(&status.unheard);
                self.reporter.set_other_versions(other_versions.len());
                self.inbox.set_other_versions(other_versions);
                self.reporter.report(now, &status, &self.config.roster, self.store.busy_for());
            }
            self.transport.wait(self.epoch + self.core.deadline().min(self.reporter.deadline()))?;
        }
    }

    /// Returns whether more can come.
    fn take_commands(&mut self, now: Time, waker: &Waker) -> bool {
        for _ in 0..COMMANDS_MAX {
            let next = pin!(self.inbox.recv()).poll(&mut Context::from_waker(waker));
            match next {
                Poll::Pending => return true,
                Poll::Ready(None) => return false,
                Poll::Ready(Some(command)) => self.take_command(now, command),
            }
        }
        waker.wake_by_ref();
        true
    }

    fn take_command(&mut self, now: Time, command: Command) {
        match command {
            Command::Update { request, value } => {
                self.asked.insert(request, now);
                self.core.handle_update(now, request, value);
            }
            Command::Scan { request } => {
                self.asked.insert(request, now);
                self.core.handle_scan(now, request);
            }
            Command::Cancel { request } => {
                if self.asked.remove(&request).is_some() {
                    self.metrics.abandoned.inc();
                    self.core.handle_cancel(request);
                }
            }
            Command::Submit(next) => {
                self.core.handle_message(now, self.config.me, Note::Next(next).into());
            }
            Command::Status { request } => self.inbox.status(request, self.core.status(now)),
        }
    }

    fn carry_out(&mut self) -> Result<()> {
        let now = self.epoch.elapsed();
        let time = |asked: Option<Time>, histogram: &Histogram| {
            if let Some(asked) = asked {
                histogram.observe((now - asked).as_secs_f64());
            }
        };
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Send { to, message } => {
                    self.allowances.note_sent(now, &to, &message);
                    self.transport.send(&to, message.lane(), message.kind(), message.encode());
                }
                Output::Write(write) => self.store.push(write),
                Output::Chore(chore) => _ = self.spare.try_send(chore),
                Output::Updated { request, seq, superseded, snapshot } => {
                    time(self.asked.remove(&request), &self.metrics.update_seconds);
                    self.inbox.updated(request, seq, superseded, snapshot);
                }
                Output::Scanned { request, snapshot } => {
                    time(self.asked.remove(&request), &self.metrics.scan_seconds);
                    self.inbox.scanned(request, snapshot);
                }
                Output::Advanced(snapshot) => self.inbox.advanced(snapshot),
                Output::Roster(roster) => self.change_roster(roster)?,
                Output::Tidings(tidings) => self.set_tidings(*tidings),
                Output::Halt(cause) => return Err(cause.into()),
            }
        }
        self.store.flush();
        self.transport.flush();
        Ok(())
    }

    fn set_tidings(&mut self, tidings: Tidings) {
        if let Some(((roster, _), proof)) = tidings.in_force.as_ref().zip(tidings.proof_for(0)) {
            self.roster_file.save_proof(proof);
            self.inbox.set_in_force(roster.number());
        }
        self.transport.tidings = tidings;
    }

    fn change_roster(&mut self, roster: Arc<Roster>) -> Result<()> {
        self.inbox.set_roster(roster.clone());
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
        if number < listed {
            tracing::warn!(
                "roster.toml ends at roster {listed}, but data/ is under roster {number}: this node \
                 votes only once enough members have said which is in force. If those changes are \
                 not meant to be, give it the file without them"
            );
        }
        tracing::info!(number, members = roster.voters().len(), "under another roster");
        self.reporter.set_roster(&roster);
        self.allowances.set_roster(&roster);
        self.roster_file.save(roster.clone());
        let old = std::mem::replace(&mut self.config.roster, roster);
        self.transport.change_roster(&old, &self.config)
    }
}

struct Delivery<'a, P> {
    core: &'a mut P,
    allowances: &'a mut Allowances,
    me: NodeId,
    now: Time,
}

impl<P: Machine> Sink for Delivery<'_, P> {
    fn handle_frame(&mut self, from: NodeId, frame: &[u8]) -> std::io::Result<Option<Duration>> {
        let message = Message::decode(frame)?;
        let mute_for = self.allowances.note_received(self.now, from, &message, frame.len());
        self.core.handle_message(self.now, from, message);
        Ok(mute_for)
    }

    fn handle_link(&mut self, peer: NodeId, up: bool) {
        self.core.handle_link(self.now, peer, up);
    }

    fn handle_note(&mut self, note: Note) {
        self.core.handle_message(self.now, self.me, note.into());
    }
}
