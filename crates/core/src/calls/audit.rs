//! Finds heads that are slow or lose calls, by now and then asking one of their voters directly.
//!
//! A voter can frame its head by answering only the proposer, so a head has failed only once it
//! has let down most of its row.

use std::collections::VecDeque;
use std::time::Duration;

use crate::crypto::Digest;
use crate::members::Members;
use crate::recent::Recent;
use crate::{Node, NodeId, Time};

/// A row with a clean record is probed once in this many ballots.
const PROBE_EVERY: usize = 8;
const RECORD_FOR: Duration = Duration::from_secs(10);
const CLAIMS_MAX: usize = 64;

/// What one row's head has done lately.
#[derive(Default)]
pub(super) struct Audit {
    sums: Recent<Members, 16>,
    /// Shares that came directly, and when the head should have passed each on.
    claims: VecDeque<(Time, Digest, NodeId)>,
    missed: Members,
    /// One pause of the head's makes it miss many shares, so calls count and not shares.
    missed_topics: Recent<(), 16>,
    since: Time,
}

impl Audit {
    pub fn note_sum(&mut self, topic: Digest, signers: &Members) {
        self.sums.insert(topic, signers.clone());
    }

    pub fn note_direct(&mut self, due_at: Time, topic: Digest, voter: NodeId) {
        if self.claims.len() < CLAIMS_MAX {
            self.claims.push_back((due_at, topic, voter));
        }
    }

    pub fn has_failed(&mut self, now: Time, members: usize) -> bool {
        if now > self.since + RECORD_FOR {
            (self.missed, self.missed_topics, self.since) =
                (Members::default(), Recent::default(), now);
        }
        while let Some((_, topic, voter)) = self.claims.pop_front_if(|(at, ..)| *at < now) {
            if !self.sums.get(topic).is_some_and(|signers| signers.contains(voter)) {
                self.missed.insert(voter);
                self.missed_topics.insert(topic, ());
            }
        }
        2 * self.missed.len() >= members && self.missed_topics.iter().count() >= 6
    }
}

impl Node {
    /// A voter of this row to call directly as well, if one is due.
    pub(super) fn pick_probe(&mut self, row: usize) -> Option<NodeId> {
        let (audit, head) = (self.heads.audit(row), self.heads.head(row));
        let every = PROBE_EVERY >> audit.missed.len().min(3);
        if self.cx.below(every) > 0 {
            return None;
        }
        let members = self.cx.grid.row_members(row).iter().copied();
        let rest: Vec<_> = members.filter(|id| *id != head && *id != self.cx.me).collect();
        self.cx.pick(&rest).filter(|id| self.peers.is_usable(*id, self.cx.now))
    }
}
