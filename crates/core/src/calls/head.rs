//! A head's work for its row: relays calls down, and adds up shares on their way back.

use std::sync::Arc;
use std::time::Duration;

use super::search::{Finding, Part, Search};
use crate::crypto::{Digest, MultiSignature};
use crate::members::Members;
use crate::message::{Body, Notice, Route, SignedCall};
use crate::recent::Recent;
use crate::{Message, Node, NodeId, Time};

/// The row's shares for one call.
#[derive(Default)]
struct RowShares {
    proposer: NodeId,
    heard: Members,
    /// When to close a sum of the shares that have come.
    close_at: Option<Time>,
    /// If so, shares go from `unchecked` through `search` to `checked`, and only then into a sum.
    strict: bool,
    unchecked: Vec<Part<NodeId>>,
    search: Search<NodeId>,
    checked: Vec<MultiSignature>,
    /// A sum has been closed, and waits for the search.
    is_owed: bool,
}

#[derive(Default)]
pub(crate) struct Head {
    topics: Recent<RowShares, 16>,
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
                    (known.strict, known.close_at) = (known.strict || strict, Some(self.cx.now));
                    to.retain(|id| !known.heard.contains(*id));
                }
                None => {
                    let row_shares =
                        RowShares { proposer: call.proposer, strict, ..RowShares::default() };
                    self.head.topics.insert(topic, row_shares);
                }
            }
        } else if !is_new {
            return;
        }
        let nonces = match &call.body {
            Body::Notice(Notice { outcome: Some(outcome), .. }) => {
                self.row_asks.answered_by(outcome)
            }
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
        let is_new = |row_shares: &&mut RowShares| is_own && !row_shares.heard.contains(from);
        let Some(row_shares) = self.head.topics.get_mut(topic).filter(is_new) else { return };
        row_shares.heard.insert(from);
        row_shares.unchecked.push((from, share));
        let is_in = |id: &NodeId| row_shares.heard.contains(*id) || !self.peers.is_usable(*id, now);
        let at = if row.iter().all(is_in) { now } else { now + linger };
        row_shares.close_at = Some(row_shares.close_at.map_or(at, |old| old.min(at)));
    }

    pub(crate) fn advance_head(&mut self) {
        let mut topics = std::mem::take(&mut self.head.topics);
        for (topic, row_shares) in topics.iter_mut() {
            if row_shares.close_at.take_if(|at| self.cx.is_due(*at)).is_some() {
                self.close_sum(topic, row_shares);
            }
            self.check_shares(topic, row_shares);
        }
        self.head.topics = topics;
    }

    /// Sends what has come, or has it checked first.
    fn close_sum(&mut self, topic: Digest, row_shares: &mut RowShares) {
        if !row_shares.strict {
            let shares = row_shares.unchecked.iter().map(|(_, share)| share);
            return self.send_sum(topic, row_shares, self.cx.roster.add_up(shares));
        }
        // What earlier heads have found shows in the certificate, which holds only good shares.
        let signers = &self.chain.best.votes.signers;
        let shares = std::mem::take(&mut row_shares.unchecked);
        row_shares.search.check(shares, |(id, _)| signers.contains(*id));
        row_shares.is_owed = true;
    }

    fn check_shares(&mut self, topic: Digest, row_shares: &mut RowShares) {
        let mut has_most = false;
        match row_shares.search.step(&mut self.cx, topic) {
            Some(Finding::Good(shares)) => {
                has_most = 2 * shares.len() > row_shares.heard.len();
                row_shares.checked.extend(shares.into_iter().map(|(_, share)| share));
            }
            Some(Finding::Bad(liar)) => self.shun_for_share(liar),
            None => {}
        }
        if row_shares.is_owed && (has_most || row_shares.search.is_done()) {
            row_shares.is_owed = !row_shares.search.is_done();
            self.send_sum(topic, row_shares, self.cx.roster.add_up(row_shares.checked.iter()));
        }
    }

    /// Each sum holds all the shares so far, so the proposer needs only the last.
    fn send_sum(&mut self, topic: Digest, row_shares: &RowShares, sum: MultiSignature) {
        if !sum.signers.is_empty() {
            let to = [vec![row_shares.proposer], self.counting_heads(topic)].concat();
            self.cx.send_all(to, Message::Sum { topic, sum, checked: row_shares.strict });
        }
    }
}
