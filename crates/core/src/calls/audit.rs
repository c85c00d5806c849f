//! Finds heads that are slow or lose calls, by now and then asking one of their voters directly.
//!
//! A voter can frame its head by answering only the proposer, so a head has failed only once it
//! has let down half of its row, and often enough that no busy machine would explain it.

use std::collections::VecDeque;
use std::time::Duration;

use rand_chacha::rand_core::Rng;

use crate::crypto::Digest;
use crate::members::Members;
use crate::recent::Recent;
use crate::{Node, NodeId, Time};

/// A row with a clean record is probed once in this many ballots.
const PROBE_EVERY: u32 = 4;
const RECORD_FOR: Duration = Duration::from_secs(10);
/// A head has failed once it has missed shares for this many calls.
const MISSED_CALLS_MAX: usize = 4;
/// A head is cleared if it has missed fewer than one probe in this many.
const MISSED_ONE_IN: usize = 4;
const DIRECT_MAX: usize = 64;

/// What one row's head has done lately.
#[derive(Default)]
pub(super) struct Audit {
    sums: Recent<Members, 16>,
    /// Shares that came directly, and when the head should have passed each on.
    direct: VecDeque<(Time, Digest, NodeId)>,
    missed: Members,
    /// Probes of voters that had not been missed before.
    probes: usize,
    /// One pause of the head's makes it miss many shares, so calls count and not shares.
    missed_topics: Recent<(), 16>,
    since: Time,
    /// The head has been slow or has missed a share since the last probe.
    is_suspect: bool,
}

impl Audit {
    pub fn note_sum(&mut self, topic: Digest, signers: &Members, is_late: bool) {
        self.is_suspect |= is_late;
        self.sums.insert(topic, signers.clone());
    }

    pub fn note_direct(&mut self, due_at: Time, topic: Digest, voter: NodeId) {
        if self.direct.len() < DIRECT_MAX {
            self.direct.push_back((due_at, topic, voter));
        }
    }

    pub fn has_failed(&mut self, now: Time, members: usize) -> bool {
        if now > self.since + RECORD_FOR || self.probes > MISSED_ONE_IN * (self.missed.len() + 1) {
            (self.missed, self.missed_topics) = Default::default();
            (self.probes, self.since) = (0, now);
        }
        while let Some((_, topic, voter)) = self.direct.pop_front_if(|(at, ..)| *at < now) {
            self.probes += usize::from(!self.missed.is_empty() && !self.missed.contains(voter));
            if !self.sums.get(topic).is_some_and(|signers| signers.contains(voter)) {
                self.is_suspect = true;
                self.missed.insert(voter);
                self.missed_topics.insert(topic, ());
            }
        }
        2 * self.missed.len() >= members && self.missed_topics.iter().count() >= MISSED_CALLS_MAX
    }
}

impl Node {
    /// Voters of this row to call directly as well, if any are due.
    pub(super) fn pick_probes(&mut self, row: usize, is_ballot: bool) -> Vec<NodeId> {
        let (head, members) = (self.heads.head(row), self.cx.grid.row_members(row));
        let audit = self.heads.audit(row);
        // One late sum proves little, and is not worth many messages.
        let count = match std::mem::take(&mut audit.is_suspect) {
            true => (2 * audit.missed.len()).clamp(1, members.len().div_ceil(2)),
            false if !audit.missed.is_empty() => 1,
            false => usize::from(is_ballot && self.cx.rng.next_u32().is_multiple_of(PROBE_EVERY)),
        };
        let is_new = |id: &NodeId| !audit.missed.contains(*id) && ![head, self.cx.me].contains(id);
        let mut rest: Vec<_> = members.iter().copied().filter(is_new).collect();
        rest.retain(|id| self.peers.is_usable(*id, self.cx.now));
        if rest.is_empty() {
            rest = members.iter().copied().filter(|id| *id != head).collect();
        }
        (0..count.min(rest.len())).map(|_| rest.swap_remove(self.cx.below(rest.len()))).collect()
    }
}
