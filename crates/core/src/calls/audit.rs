//! Finds heads that are mute, slow or lose calls, by now and then asking their voters directly.
//!
//! Only such a voter's answer counts against a head. A row that is down, or a fleet that is stuck or
//! does not serve this proposer, would do no better under other heads.
//!
//! A voter can frame its head by answering only the proposer. So a head has failed only if it leaves
//! out more than it passes on: grossly for one call, or too often for a busy machine to explain it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::crypto::Digest;
use crate::members::Members;
use crate::node::Context;
use crate::recent::Recent;
use crate::{NodeId, Time};

/// A row with a clean record is probed once in this many ballots.
const PROBE_EVERY: usize = 4;
const RECORD_FOR: Duration = Duration::from_secs(10);
/// A head has failed once it has missed shares for this many calls.
const MISSED_CALLS_MAX: usize = 4;
/// A head is cleared if it has missed fewer than one probe in this many.
const MISSED_ONE_IN: usize = 4;
/// A head that passes on under half of its row has the rest probed at most this often.
const SHORT_PROBED_EVERY: Duration = Duration::from_secs(1);
const DIRECT_MAX: usize = 64;

/// What a head is allowed.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// From a call to a sum, if the voters have all that they need.
    pub usual: Duration,
    /// From a voter's direct answer to a sum that holds it.
    pub slack: Duration,
    /// From a call's quorum to a sum of most of those who have answered.
    pub grace: Duration,
}

pub(super) enum Verdict {
    /// It has passed nothing on, while these voters have answered directly.
    Mute(Members),
    Unreliable,
}

/// The row's answers to one call.
#[derive(Default)]
struct Answers {
    called_at: Time,
    passed: Members,
    /// Who has answered directly and is in no sum, and when the last did.
    left_out: Members,
    left_out_at: Time,
    /// When the call had its quorum. Until then only liars may have been able to answer.
    won_at: Option<Time>,
}

/// What one row's head has done since it was appointed.
#[derive(Default)]
pub(super) struct Audit {
    calls: Recent<Answers, 16>,
    /// Shares that came directly, and when.
    direct: VecDeque<(Time, Digest, NodeId)>,
    missed: Members,
    /// Probes of voters that had not been missed before.
    probes: usize,
    /// One pause of the head's makes it miss many shares, so calls count and not shares.
    missed_topics: Recent<(), 16>,
    since: Time,
    /// The head has been slow or has missed a share since the last probe.
    is_suspect: bool,
    short_probed_at: Option<Time>,
}

impl Audit {
    pub fn note_call(&mut self, topic: Digest, now: Time) {
        self.calls.insert(topic, Answers { called_at: now, ..Answers::default() });
    }

    pub fn note_sum(&mut self, topic: Digest, signers: &Members, limits: Limits, now: Time) {
        let Some(call) = self.calls.get_mut(topic) else { return };
        self.is_suspect |= call.passed.is_empty() && now > call.called_at + limits.usual;
        call.passed.extend(signers.iter());
        signers.iter().for_each(|voter| call.left_out.remove(voter));
    }

    pub fn note_direct(&mut self, topic: Digest, voter: NodeId, now: Time) {
        let Some(call) = self.calls.get_mut(topic) else { return };
        if !call.passed.contains(voter) && !call.left_out.contains(voter) {
            call.left_out.insert(voter);
            call.left_out_at = now;
        }
        if self.direct.len() < DIRECT_MAX {
            self.direct.push_back((now, topic, voter));
        }
    }

    pub fn note_won(&mut self, topic: Digest, now: Time) {
        if let Some(call) = self.calls.get_mut(topic) {
            call.won_at = Some(now);
        }
    }

    pub fn verdict(&mut self, cx: &mut Context, members: usize, limits: Limits) -> Option<Verdict> {
        let has_failed_often = self.has_failed_often(cx.now, members, limits);
        let is_gross = |call: &&Answers| {
            let due_at =
                |won_at: Time| (won_at + limits.grace).max(call.left_out_at + limits.slack);
            call.left_out.len() > call.passed.len().max(members / 5).max(1)
                && call.won_at.is_some_and(|at| cx.is_due(due_at(at)))
        };
        match self.calls.iter().map(|(_, call)| call).find(is_gross) {
            Some(call) if call.passed.len() <= 1 => Some(Verdict::Mute(call.left_out.clone())),
            gross => (gross.is_some() || has_failed_often).then_some(Verdict::Unreliable),
        }
    }

    fn has_failed_often(&mut self, now: Time, members: usize, limits: Limits) -> bool {
        if now > self.since + RECORD_FOR || self.probes > MISSED_ONE_IN * (self.missed.len() + 1) {
            (self.missed, self.missed_topics) = Default::default();
            (self.probes, self.since) = (0, now);
        }
        let is_overdue = |(at, ..): &mut (Time, _, _)| *at + limits.slack < now;
        while let Some((_, topic, voter)) = self.direct.pop_front_if(is_overdue) {
            self.probes += usize::from(!self.missed.is_empty() && !self.missed.contains(voter));
            if self.calls.get(topic).is_some_and(|call| call.left_out.contains(voter)) {
                self.is_suspect = true;
                self.missed.insert(voter);
                self.missed_topics.insert(topic, ());
            }
        }
        2 * self.missed.len() >= members && self.missed_topics.iter().count() >= MISSED_CALLS_MAX
    }

    /// Those of `voters` that the next call should go to directly as well.
    pub fn pick_probes(
        &mut self,
        cx: &mut Context,
        mut voters: Vec<NodeId>,
        is_ballot: bool,
        limits: Limits,
    ) -> Vec<NodeId> {
        let now = cx.now;
        let mut calls = self.calls.iter().map(|(_, call)| call);
        let last = calls.find(|call| call.won_at.is_some() && now > call.called_at + limits.usual);
        if let Some(Answers { passed, .. }) = last.filter(|it| 2 * it.passed.len() <= voters.len())
        {
            let is_due = self.short_probed_at.is_none_or(|at| now > at + SHORT_PROBED_EVERY);
            if is_due || passed.len() <= 1 {
                self.short_probed_at = Some(now);
                voters.retain(|id| !passed.contains(*id));
                return voters;
            }
        }
        let count = match std::mem::take(&mut self.is_suspect) {
            // One late sum proves little, and is not worth many messages.
            true => (2 * self.missed.len()).min(voters.len().div_ceil(2)).max(1),
            false if !self.missed.is_empty() => 1,
            false => usize::from(is_ballot && cx.below(PROBE_EVERY) == 0),
        };
        if voters.iter().any(|id| !self.missed.contains(*id)) {
            voters.retain(|id| !self.missed.contains(*id));
        }
        (0..count.min(voters.len())).map(|_| voters.swap_remove(cx.below(voters.len()))).collect()
    }
}
