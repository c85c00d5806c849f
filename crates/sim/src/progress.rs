//! What healed members owe their clients (P5) and the fleet.

use std::time::Duration;

use stillframe_core::{RequestId, Time};

use crate::chaos::{RECOVERY_MAX, TIMEOUT};
use crate::process::{Pid, Process};
use crate::{Violation, World, ms};

/// A voter that has left the rounds or the waves tries them again within a minute, and it may have left both.
const RETURN_MAX: Duration = Duration::from_secs(150);

impl World {
    /// Adds an update and a scan at each of `pids`, and waits for all that has been asked of them.
    pub fn serve(&mut self, pids: &[Pid]) -> Result<(), Violation> {
        for &pid in pids {
            self.update(pid);
            self.scan(pid);
        }
        self.drain(pids)
    }

    /// Has each of `pids` write once, so that its next update needs no take (R23).
    pub fn take_slots(&mut self, pids: &[Pid]) -> Result<(), Violation> {
        pids.iter().for_each(|pid| _ = self.update(*pid));
        self.drain(pids)
    }

    /// Waits for all that has been asked of `pids`. It adds no request, which might free one that is stuck.
    pub fn drain(&mut self, pids: &[Pid]) -> Result<(), Violation> {
        let asked = self.clients.operations.len() as RequestId;
        let waiting = |world: &Self| {
            let pending = world.clients.pending().take_while(|(request, _)| *request < asked);
            Vec::from_iter(
                pending.filter(|(_, op)| pids.contains(&op.pid)).map(|(request, _)| request),
            )
        };
        let end = self.now() + RECOVERY_MAX;
        while let Some(&request) = waiting(self).first() {
            if self.now() >= end {
                let op = &self.clients.operations[request as usize];
                let kind = if op.value.is_some() { "update" } else { "scan" };
                let (node, start, count) = (op.node, op.start, waiting(self).len());
                return Err(self.stall(&format!(
                    "{kind} {request} at node {node}, begun at {start:.3?}, is one of {count} unfinished"
                )));
            }
            self.run_for(ms(50))?;
        }
        self.check_statuses();
        self.watch.verdict()
    }

    /// Checks that no operation at `pids` has taken over [`TIMEOUT`], counted from `since` at the earliest.
    pub fn check_timeouts(&self, pids: &[Pid], since: Time) -> Result<(), Violation> {
        let all = self.clients.operations.iter().enumerate().filter(|it| pids.contains(&it.1.pid));
        let waits = all.filter_map(|(request, op)| {
            Some((op.answer.as_ref()?.at.checked_sub(op.start.max(since))?, request, op.node))
        });
        waits.max().filter(|(wait, ..)| *wait > TIMEOUT).map_or(Ok(()), |(wait, request, node)| {
            let stall = self.stall(&format!("request {request} at node {node} took {wait:.3?}"));
            Err(if wait > TIMEOUT * 2 { stall } else { Violation { kind: "late", ..stall } })
        })
    }

    /// Waits until each of `pids` has taken part in a new round. Without a load, it makes the rounds itself.
    pub fn check_all_vote(&mut self, pids: &[Pid]) -> Result<(), Violation> {
        let (round, mut end) = (self.watch.height().round, self.now() + RETURN_MAX);
        // A member that is a quorum by itself sends no shares.
        let is_out = |it: &Process| it.shared_in <= round && it.roster.quorum() > 1;
        for &writer in pids.iter().cycle() {
            let out = Vec::from_iter(pids.iter().filter(|pid| is_out(&self.processes[**pid])));
            let Some(first) = out.first() else { break };
            if self.now() >= end {
                // Liars can keep cuts or values from a voter, and end each round before it has fetched them.
                // It must not have left for that, and must vote as soon as they stop.
                let has_left = |it: &Process| it.is_away;
                if out.iter().any(|pid| has_left(&self.processes[**pid])) || !self.stop_liars() {
                    let what = format!("node {first} has not voted since round {round}");
                    return Err(Violation { kind: "absent", ..self.stall(&what) });
                }
                end = self.now() + TIMEOUT;
            }
            let before = self.watch.height();
            self.run_for(ms(250))?;
            if self.watch.height() == before {
                self.update(writer);
            }
        }
        Ok(())
    }

    /// Says whether any was running.
    fn stop_liars(&mut self) -> bool {
        let lies = |it: &Process| it.is_up() && self.wrappers.contains_key(&it.id);
        let liars =
            Vec::from_iter((0..self.processes.len()).filter(|it| lies(&self.processes[*it])));
        liars.iter().for_each(|pid| self.crash(*pid));
        !liars.is_empty()
    }

    /// A report of a lack of progress, with each node's account of itself on a line of its own.
    pub fn stall(&self, what: &str) -> Violation {
        let mut detail = what.to_owned();
        for (pid, process) in self.processes.iter().enumerate().take(48) {
            let flags = [
                (self.network.healed.contains(process.id), " healed"),
                (self.watch.dishonest.contains(process.id), " dishonest"),
                (process.amnesiac, " old-disk"),
                (process.paused, " paused"),
                (process.disk.hung, " hung-disk"),
            ];
            let flags: String = flags.iter().filter(|(on, _)| *on).map(|(_, flag)| *flag).collect();
            let status = self.status(pid).map_or("down".into(), |status| format!("{status:?}"));
            let waiting = self.clients.pending().filter(|(_, op)| op.pid == pid).count();
            detail += &format!("\n  node {}{flags}, {waiting} waiting: {status:.300}", process.id);
        }
        Violation { kind: "stall", at: self.now(), detail }
    }
}
