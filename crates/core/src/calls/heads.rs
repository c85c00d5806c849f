//! A proposer's choice of heads.

use std::time::Duration;

use super::audit::{Audit, Limits, Verdict};
use crate::crypto::Digest;
use crate::members::Members;
use crate::node::Context;
use crate::timing::doubled;
use crate::{Node, NodeId, Time};

const FORMER_FOR: Duration = Duration::from_millis(500);
/// An unreliable head keeps its place this long, doubled for each that was so before it, since in
/// a row that is half liars every correct head seems unreliable.
const TENURE_MIN: Duration = Duration::from_millis(125);
const TENURE_MAX: Duration = Duration::from_secs(60);

struct Row {
    head: NodeId,
    appointed_at: Time,
    /// The head before it, which may still finish the polls that it has begun.
    former: Option<(NodeId, Time)>,
    audit: Audit,
    failed_audits: u32,
}

impl Row {
    fn appoint(&mut self, head: NodeId, now: Time) {
        self.former = Some((self.head, now + FORMER_FOR));
        (self.head, self.appointed_at, self.audit) = (head, now, Audit::default());
    }
}

pub(crate) struct Heads {
    rows: Vec<Row>,
}

impl Heads {
    pub fn new(cx: &Context) -> Self {
        let row = |row: usize| {
            let members = cx.grid.row_members(row);
            Row {
                head: members[(usize::from(cx.me) + members.len() / 2) % members.len()],
                appointed_at: cx.now,
                former: None,
                audit: Audit::default(),
                failed_audits: 0,
            }
        };
        Self { rows: (0..cx.grid.rows().len()).map(row).collect() }
    }

    /// A successor starts with the heads that work now.
    pub fn inherit(&mut self, cx: &Context, heads: &[NodeId]) {
        for (at, (row, head)) in self.rows.iter_mut().zip(heads).enumerate() {
            if row.head != *head && cx.grid.contains(&cx.grid.rows()[at], *head) {
                row.appoint(*head, cx.now);
            }
        }
    }

    pub fn head(&self, row: usize) -> NodeId {
        self.rows[row].head
    }

    pub(super) fn all(&self) -> Vec<NodeId> {
        self.rows.iter().map(|row| row.head).collect()
    }

    pub(super) fn note_won(&mut self, topic: Digest, now: Time) {
        self.rows.iter_mut().for_each(|row| row.audit.note_won(topic, now));
    }

    pub fn serves_polls(&self, peer: NodeId, now: Time) -> bool {
        let was_head = |row: &Row| row.former.is_some_and(|(id, until)| id == peer && now < until);
        self.is_head(peer) || self.rows.iter().any(was_head)
    }

    pub fn is_head(&self, peer: NodeId) -> bool {
        self.rows.iter().any(|row| row.head == peer)
    }
}

impl Node {
    fn audit_limits(&self) -> Limits {
        let round_trip = self.peers.round_trip;
        let slack = (self.row_linger() + self.peers.pings.stall()) * 2 + round_trip / 4;
        // A head that checks its sums may have a search to do.
        let is_strict = self.caller.is_strict(self.cx.now);
        let silence = self.fetch_grace() * if is_strict { 3 } else { 1 };
        Limits { usual: round_trip + slack + self.disk.sync_time, slack, silence }
    }

    /// Notes a call that every voter should answer. Returns the voters to which it should go directly as well.
    pub(super) fn audit_call(&mut self, topic: Digest, is_ballot: bool) -> Vec<NodeId> {
        let (now, limits, mut probes) = (self.cx.now, self.audit_limits(), Vec::new());
        for (at, row) in self.heads.rows.iter_mut().enumerate() {
            let mut voters = self.cx.grid.row_members(at).to_vec();
            voters.retain(|id| {
                ![row.head, self.cx.me].contains(id) && self.peers.is_usable(*id, now)
            });
            probes.extend(row.audit.pick_probes(&mut self.cx, voters, is_ballot, limits));
            row.audit.note_call(topic, now);
        }
        probes
    }

    pub(super) fn audit_sum(&mut self, from: NodeId, topic: Digest, signers: &Members) {
        let (now, limits, at) = (self.cx.now, self.audit_limits(), self.cx.grid.row_of(from));
        let row = &mut self.heads.rows[at];
        if row.head == from {
            row.audit.note_sum(topic, signers, limits, now);
            self.caller.note_delivered(signers, now);
        } else if signers.iter().eq([from]) {
            row.audit.note_direct(topic, from, now);
        }
    }

    /// Replaces heads that are down, or that fail their audits.
    pub(crate) fn advance_heads(&mut self) {
        let (now, limits, linger) = (self.cx.now, self.audit_limits(), self.row_linger());
        for at in 0..self.heads.rows.len() {
            let (row, members) = (&mut self.heads.rows[at], self.cx.grid.rows()[at].len());
            let tenure = doubled(TENURE_MIN, row.failed_audits, TENURE_MAX);
            let is_down = !self.peers.is_usable(row.head, now) && now > row.appointed_at + linger;
            // Voters in the last certificate are alive, and quick enough to have made its quorum.
            let quick = match row.audit.verdict(&mut self.cx, members, limits) {
                Some(Verdict::Mute(witnesses)) => witnesses,
                Some(Verdict::Unreliable) if now > row.appointed_at + tenure => {
                    let is_run = now < row.appointed_at + 2 * TENURE_MAX;
                    row.failed_audits = if is_run { row.failed_audits + 1 } else { 0 };
                    self.chain.best.votes.signers.clone()
                }
                _ if is_down && members > 1 => self.chain.best.votes.signers.clone(),
                _ => continue,
            };
            self.replace_head(at, &quick);
        }
    }

    /// Picks one of `quick`, unless another member has a better record.
    fn replace_head(&mut self, at: usize, quick: &Members) {
        let (now, old) = (self.cx.now, self.heads.head(at));
        self.peers.strike(old, now);
        let mut others = self.cx.grid.row_members(at).to_vec();
        others.retain(|id| *id != old);
        let is_quick = |id: &NodeId| quick.contains(*id) && self.peers.is_usable(*id, now);
        let quick: Vec<_> = others.iter().copied().filter(is_quick).collect();
        let picks = [self.pick_peer(&quick), self.pick_peer(&others)].into_iter().flatten();
        let next = picks
            .min_by_key(|id| (!self.peers.is_heard_of(*id, now), self.peers.strikes(*id, now)));
        self.heads.rows[at].appoint(next.unwrap_or(old), now);
    }
}
