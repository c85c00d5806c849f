//! Finds heads that are mute, slow or lose calls, by now and then asking their voters directly.
//!
//! Only such a voter's answer counts against a head. A row that is down, or a fleet that is stuck or
//! does not serve this proposer, would do no better under other heads.
//!
//! A voter can frame its head by answering only the proposer. So a head that passes on anything has
//! failed only once it has let down half of its row, and too often for a busy machine to explain it.

use std::collections::{BTreeMap, VecDeque};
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
/// A head is cleared of a voter, or of all, if it has missed fewer than one share in this many.
const MISSED_ONE_IN: usize = 4;
const DIRECT_MAX: usize = 64;

/// What a head is allowed.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// From a call to a sum, if the voters have all that they need.
    pub usual: Duration,
    /// From a voter's direct answer to a sum that holds it.
    pub slack: Duration,
    /// From a call's quorum to any sum at all.
    pub silence: Duration,
}

pub(super) enum Verdict {
    /// It has passed nothing on, while these voters have answered directly.
    Mute(Members),
    Unreliable,
}

/// The calls since a head last passed on another's share.
struct Silence {
    since: Time,
    /// Who has answered any of them directly.
    witnesses: Members,
    /// When one had its quorum. Until then only liars may have been able to answer.
    won_at: Option<Time>,
}

/// What one row's head has done since it was appointed.
#[derive(Default)]
pub(super) struct Conduct {
    /// When each call was made, and whose shares the head has passed on for it.
    calls: Recent<(Time, Members), 16>,
    silence: Option<Silence>,
    /// Shares that came directly, and when.
    direct: VecDeque<(Time, Digest, NodeId)>,
    /// The voters that the head has missed, and how many of their shares it must pass on to clear that.
    missed: BTreeMap<NodeId, usize>,
    /// Probes of voters that had not been missed before.
    probes: usize,
    /// One pause of the head's makes it miss many shares, so calls count and not shares.
    missed_topics: Recent<(), 16>,
    since: Time,
    /// The head has been slow or has missed a share since the last probe.
    is_suspect: bool,
}

impl Conduct {
    pub fn note_call(&mut self, topic: Digest, now: Time) {
        self.calls.insert(topic, (now, Members::default()));
        self.silence.get_or_insert(Silence {
            since: now,
            witnesses: Members::default(),
            won_at: None,
        });
    }

    pub fn note_sum(&mut self, topic: Digest, signers: &Members, limits: Limits, now: Time) {
        let Some((_, passed)) = self.calls.get_mut(topic) else { return };
        passed.extend(signers.iter());
        if let Some(silence) = self.silence.take_if(|_| signers.len() > 1) {
            self.is_suspect |= now > silence.since + limits.usual;
        }
    }

    pub fn note_direct(&mut self, topic: Digest, voter: NodeId, now: Time) {
        if let Some(silence) = self.silence_about(topic) {
            silence.witnesses.insert(voter);
        }
        if self.calls.contains(topic) && self.direct.len() < DIRECT_MAX {
            self.direct.push_back((now, topic, voter));
        }
    }

    pub fn note_won(&mut self, topic: Digest, now: Time) {
        if let Some(silence) = self.silence_about(topic) {
            silence.won_at.get_or_insert(now);
        }
    }

    fn silence_about(&mut self, topic: Digest) -> Option<&mut Silence> {
        let (called_at, _) = self.calls.get(topic)?;
        self.silence.as_mut().filter(|silence| silence.since <= *called_at)
    }

    pub fn verdict(&mut self, cx: &mut Context, members: usize, limits: Limits) -> Option<Verdict> {
        let now = cx.now;
        if let Some(Silence { witnesses, won_at: Some(at), .. }) = &self.silence
            && witnesses.len() >= (members / 4).max(2)
            && cx.is_due(*at + limits.silence)
        {
            return Some(Verdict::Mute(witnesses.clone()));
        }
        if now > self.since + RECORD_FOR || self.probes > MISSED_ONE_IN * (self.missed.len() + 1) {
            (self.missed, self.missed_topics) = Default::default();
            (self.probes, self.since) = (0, now);
        }
        let is_overdue = |(at, ..): &mut (Time, _, _)| *at + limits.slack < now;
        while let Some((_, topic, voter)) = self.direct.pop_front_if(is_overdue) {
            self.probes +=
                usize::from(!self.missed.is_empty() && !self.missed.contains_key(&voter));
            if self.calls.get(topic).is_some_and(|(_, passed)| !passed.contains(voter)) {
                self.is_suspect = true;
                *self.missed.entry(voter).or_default() += MISSED_ONE_IN - 1;
                self.missed_topics.insert(topic, ());
            } else if let Some(owed) = self.missed.remove(&voter).filter(|owed| *owed > 1) {
                self.missed.insert(voter, owed - 1);
            }
        }
        let is_often = self.missed_topics.iter().count() >= MISSED_CALLS_MAX;
        (is_often && 2 * self.missed.len() >= members).then_some(Verdict::Unreliable)
    }

    /// Those of `voters` that the next call should go to directly as well.
    pub fn pick_probes(
        &mut self,
        cx: &mut Context,
        mut voters: Vec<NodeId>,
        is_ballot: bool,
        limits: Limits,
    ) -> Vec<NodeId> {
        let most = voters.len().div_ceil(2);
        let won_at = self.silence.as_ref().and_then(|silence| silence.won_at);
        let is_silent = won_at.is_some_and(|at| cx.now > at + limits.slack);
        let count = match std::mem::take(&mut self.is_suspect) {
            _ if is_silent => most,
            // One late sum proves little, and is not worth many messages.
            true => (2 * self.missed.len()).clamp(1, most.max(1)),
            false if !self.missed.is_empty() => 1,
            false => usize::from(is_ballot && cx.below(PROBE_EVERY) == 0),
        };
        if !is_silent && voters.iter().any(|id| !self.missed.contains_key(id)) {
            voters.retain(|id| !self.missed.contains_key(id));
        }
        (0..count.min(voters.len())).map(|_| voters.swap_remove(cx.below(voters.len()))).collect()
    }
}
