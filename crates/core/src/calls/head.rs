//! A head's work for its row: relays calls down, and adds up shares on their way back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::crypto::{Digest, MultiSignature};
use crate::message::{Body, Notice, Route, SignedCall};
use crate::recent::Recent;
use crate::{Message, Node, NodeId, Roster, Time};

struct Gathered {
    proposer: NodeId,
    shares: BTreeMap<NodeId, MultiSignature>,
    /// Check the sum before sending it.
    strict: bool,
    /// When to send the shares that have come since the last sum.
    send_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Head {
    topics: Recent<Gathered, 16>,
    /// When members that are skipping are next given a call.
    skippers_at: Time,
}

impl Node {
    pub(super) fn relay_call(&mut self, signed: &Arc<SignedCall>, route: &Route, is_new: bool) {
        let Route::ToHead { strict } = *route else { return };
        let call = &signed.call;
        if is_new && self.is_followed(call) {
            self.count_as_head(call);
        }
        // Members that skip need only know that the lead is alive. It calls them if it needs them.
        let mut to = self.row_listeners();
        if self.cx.now >= self.head.skippers_at {
            self.head.skippers_at = self.cx.now + self.heartbeat() / 2;
            to = self.cx.grid.row_members(self.cx.row()).to_vec();
        }
        to.retain(|id| *id != self.cx.me);
        if let Some(topic) = call.body.topic(&self.cx.roster) {
            match self.head.topics.get_mut(topic).filter(|known| known.proposer == call.proposer) {
                Some(known) => {
                    (known.strict, known.send_at) = (strict, Some(self.cx.now));
                    to.retain(|id| !known.shares.contains_key(id));
                }
                None => {
                    let (proposer, shares) = (call.proposer, BTreeMap::new());
                    self.head
                        .topics
                        .insert(topic, Gathered { proposer, shares, strict, send_at: None });
                }
            }
        } else if !is_new {
            return;
        }
        let nonces = match &call.body {
            Body::Notice(Notice { outcome: Some(outcome), .. }) => self.asker.row_nonces(outcome),
            _ => Vec::new(),
        };
        self.cx.send_all(to, Message::Call(signed.clone(), Route::FromHead { nonces }));
    }

    /// The row, less those who take no bundles: calls and polls alone could fill their links.
    pub(crate) fn row_listeners(&self) -> Vec<NodeId> {
        let row = self.cx.grid.row_members(self.cx.row()).iter().copied();
        row.filter(|id| !self.is_skipping_neighbour(*id)).collect()
    }

    pub(crate) fn on_share(&mut self, from: NodeId, topic: Digest, share: MultiSignature) {
        // A head's own share is a round trip ahead of its row's.
        let ahead = if from == self.cx.me { self.peers.pings.near } else { Duration::ZERO };
        let (now, linger) = (self.cx.now, self.row_linger() + ahead);
        let row = self.cx.grid.row_members(self.cx.row());
        let is_own = share.signers.iter().eq([from]) && row.contains(&from);
        let Some(gathered) = self.head.topics.get_mut(topic).filter(|_| is_own) else { return };
        if gathered.shares.insert(from, share).is_none() {
            let is_in =
                |id: &NodeId| gathered.shares.contains_key(id) || !self.peers.is_usable(*id, now);
            let is_complete = row.iter().all(is_in);
            gathered.send_at = Some(if is_complete {
                now
            } else {
                gathered.send_at.map_or(now + linger, |at| at.min(now + linger))
            });
        }
    }

    pub(crate) fn advance_head(&mut self) {
        let topics = self.head.topics.iter();
        let due =
            topics.filter(|(_, gathered)| gathered.send_at.is_some_and(|at| self.cx.is_due(at)));
        for topic in due.map(|(topic, _)| topic).collect::<Vec<_>>() {
            self.send_sum(topic);
        }
    }

    /// Each sum holds all the shares so far, so the proposer needs only the last.
    fn send_sum(&mut self, topic: Digest) {
        let Some(gathered) = self.head.topics.get_mut(topic) else { return };
        let roster = &self.cx.roster;
        gathered.send_at = None;
        let mut sum = roster.add_up(gathered.shares.values());
        let mut liars = Vec::new();
        if gathered.strict && !roster.is_multi_signed(topic, &sum, 1) {
            liars = bad_signers(roster, topic, &gathered.shares.values().collect::<Vec<_>>());
            gathered.shares.retain(|id, _| !liars.contains(id));
            sum = roster.add_up(gathered.shares.values());
        }
        if !sum.signers.is_empty() {
            let to = [vec![gathered.proposer], self.counting_heads(topic)].concat();
            self.cx.send_all(to, Message::Sum { topic, sum });
        }
        liars.into_iter().for_each(|liar| self.shun(liar));
    }
}

/// Halves `shares`, whose sum is bad, until it finds who is to blame.
fn bad_signers(roster: &Roster, topic: Digest, shares: &[&MultiSignature]) -> Vec<NodeId> {
    if let [share] = shares {
        return share.signers.iter().collect();
    }
    let is_bad = |half: &&[&MultiSignature]| {
        !roster.is_multi_signed(topic, &roster.add_up(half.iter().copied()), half.len())
    };
    let halves = shares.chunks(shares.len().div_ceil(2).max(1)).filter(is_bad);
    halves.flat_map(|half| bad_signers(roster, topic, half)).collect()
}
