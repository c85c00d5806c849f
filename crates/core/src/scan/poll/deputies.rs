//! A portal goes around heads that fail its polls, which the lead may not know or may have meant.
//!
//! Each row has a few deputies, which no lead picks. A portal samples its own questions, and turns
//! to a row's next deputy when the row keeps failing them. A portal's deputies can stand in for it.

use std::time::Duration;

use super::{Question, Tags};
use crate::crypto::Digest;
use crate::node::doubled;
use crate::{Node, NodeId, Time};

const DEPUTIES: usize = 3;
/// After this many rounds a row's oldest deputy makes way for a new one.
const SHIFT_ROUNDS: u64 = 256;
/// A row's failure counts as much as this many of its successes.
const FAILURE: u32 = 4;
const FAILURES_MAX: u32 = 2;
/// Portals that share a head share its messages too, so each goes back to it after this time.
const RETURN_AFTER: Duration = Duration::from_secs(10);
/// A row that fails under every deputy is itself at fault, and is left with its head for a while.
const REST_FOR: Duration = Duration::from_secs(1);
const WAIT_MAX: Duration = Duration::from_secs(300);

#[derive(Clone, Default)]
struct Row {
    /// The head that this is about, and the deputy in its place.
    head: NodeId,
    deputy: Option<usize>,
    failures: u32,
    /// How often the head has been left.
    departures: u32,
    /// When to go back to the head, or until when to stay with it.
    until: Time,
}

/// A question whose answers are being counted.
struct Sample {
    question: Question,
    ends_at: Time,
    answers: Vec<usize>,
}

pub(super) struct Deputies {
    rows: Vec<Row>,
    sample: Option<Sample>,
}

impl Deputies {
    pub fn new(rows: usize) -> Self {
        Self { rows: vec![Row::default(); rows], sample: None }
    }
}

impl Node {
    fn deputy(&self, row: usize, rank: usize) -> NodeId {
        let members = self.cx.grid.row_members(row);
        let shift = (self.chain.current_round() / SHIFT_ROUNDS % members.len() as u64) as usize;
        members[(shift + rank) % members.len()]
    }

    /// Whether `peer` may put questions to its row.
    pub(super) fn asks_its_row(&self, peer: NodeId) -> bool {
        let row = self.cx.grid.row_of(peer);
        self.heads.serves_polls(peer, self.cx.now)
            || (0..DEPUTIES).any(|rank| self.deputy(row, rank) == peer)
    }

    /// Whether `peer` may put questions to every row.
    pub(super) fn is_portal(&self, peer: NodeId) -> bool {
        let row = self.cx.grid.row_of(peer);
        self.heads.serves_polls(peer, self.cx.now)
            || (self.cx.grid.portal_row(row) == row && self.asks_its_row(peer))
    }

    /// The usable portals, in the order in which this node would try them.
    pub(super) fn portals(&self) -> impl Iterator<Item = NodeId> {
        let (first, rows) = (self.cx.grid.portal_row(self.cx.row()), self.cx.grid.rows().len());
        let head = move |step| self.heads.head((first + step) % rows);
        let deputy = move |step: usize| {
            let rank = step.checked_sub(1).filter(|rank| *rank < DEPUTIES)?;
            Some(self.deputy(first, rank)).filter(|id| *id != head(0))
        };
        let portals = (0..rows).flat_map(move |step| [Some(head(step)), deputy(step)]).flatten();
        portals.filter(|id| self.peers.is_usable(*id, self.cx.now))
    }

    /// Whom this portal asks in each row.
    pub(super) fn row_askers(&self) -> Vec<NodeId> {
        let asker = |(at, row): (usize, &Row)| match row.deputy {
            Some(rank) if row.head == self.heads.head(at) => self.deputy(at, rank),
            _ => self.heads.head(at),
        };
        self.polls.deputies.rows.iter().enumerate().map(asker).collect()
    }

    /// Starts to count the answers to `question`, unless another's are being counted.
    pub(super) fn sample(&mut self, question: &mut Question) {
        let rows = self.cx.grid.rows().len();
        if self.polls.deputies.sample.is_some() || rows == self.cx.roster.voters().len() {
            return;
        }
        // Tags have been spoilt, and a portal can check only those that are for itself.
        if question.singly && !question.scanners.contains(&self.cx.me) {
            question.scanners.push(self.cx.me);
        }
        let ends_at = self.cx.after(self.poll_wait() * 3 / 4);
        let sample = Sample { question: question.clone(), ends_at, answers: vec![0; rows] };
        self.polls.deputies.sample = Some(sample);
    }

    pub(super) fn count_sampled(&mut self, from: NodeId, root: Digest, part: &Tags) {
        let sample = self.polls.deputies.sample.as_ref();
        let Some(Sample { question, .. }) = sample.filter(|it| it.question.root == root) else {
            return;
        };
        let own = question.scanners.iter().position(|id| *id == self.cx.me);
        let count = match own.filter(|_| question.singly) {
            _ if !part.fits(question) => 0,
            Some(own) => {
                self.check_tags(root, &part.for_scanner(own, question.scanners.len())).len()
            }
            None => part.voters.len(),
        };
        if let Some(sample) = &mut self.polls.deputies.sample {
            sample.answers[self.cx.grid.row_of(from)] += count;
        }
    }

    pub(super) fn advance_deputies(&mut self) {
        let (now, roster) = (self.cx.now, self.cx.roster.clone());
        let deputies = &mut self.polls.deputies;
        let Some(Sample { answers, .. }) = deputies.sample.take_if(|it| self.cx.is_due(it.ends_at))
        else {
            return;
        };
        let total: usize = answers.iter().sum();
        // Deputies cost messages, so they are no cure for a fleet that is short of processor.
        let is_strained = !self.peers.pings.stall().is_zero() && total < roster.faults();
        let is_short = total < roster.quorum() + roster.faults() / 3 && !is_strained;
        for (at, row) in deputies.rows.iter_mut().enumerate() {
            let head = self.heads.head(at);
            if row.head != head {
                *row = Row { head, ..Row::default() };
            }
            if row.deputy.is_some() && now >= row.until {
                (row.deputy, row.failures) = (None, 0);
            }
            let has_failed = is_short && 2 * answers[at] < self.cx.grid.rows()[at].len();
            row.failures =
                if has_failed { row.failures + FAILURE } else { row.failures.saturating_sub(1) };
            if row.failures > FAILURE * (FAILURES_MAX - 1) {
                row.turn_to_next(now);
            }
        }
    }
}

impl Row {
    fn turn_to_next(&mut self, now: Time) {
        self.failures = 0;
        match self.deputy {
            None if now < self.until => {}
            None => {
                self.deputy = Some(0);
                self.until = now + doubled(RETURN_AFTER, self.departures, WAIT_MAX);
                self.departures += 1;
            }
            Some(rank) if rank + 1 < DEPUTIES => self.deputy = Some(rank + 1),
            Some(_) => {
                self.deputy = None;
                self.until = now + doubled(REST_FOR, self.departures - 1, WAIT_MAX);
            }
        }
    }
}
