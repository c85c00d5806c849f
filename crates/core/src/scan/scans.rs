//! This node's own scans.

use std::collections::{BTreeMap, VecDeque};

use super::gathering::root;
use crate::crypto::Digest;
use crate::io::Standing;
use crate::lattice::{Certificate, Height, Round};
use crate::members::Members;
use crate::message::{Outcome, Route};
use crate::waiting::Waiting;
use crate::{Message, Node, NodeId, Output, Time};

/// With this many nonces unanswered, new scans wait to share the next.
const NONCES_MAX: usize = 16;

/// Serves the scans numbered up to `scans`, all of which began before it was drawn (R9).
struct Nonce {
    nonce: Digest,
    scans: u64,
    drawn_at: Time,
    /// R10: the voters that stated their last votes after they saw it, and how many stated each.
    answered: Members,
    answers: BTreeMap<Height, usize>,
    /// R12: the same from members that may not vote yet.
    present: BTreeMap<NodeId, Height>,
}

impl Nonce {
    /// The lowest height that is at least as high as `count` answers.
    fn height_above(&self, mut count: usize) -> Option<Height> {
        let is_enough = |(_, voters): &(&Height, &usize)| {
            count = count.saturating_sub(**voters);
            count == 0
        };
        self.answers.iter().find(is_enough).map(|(height, _)| *height)
    }
}

#[derive(Default)]
pub(crate) struct Scans {
    pub waiting: Waiting,
    /// The last scan that has a nonce.
    drawn: u64,
    nonces: VecDeque<Nonce>,
    /// The nonce that has been put to every voter directly.
    inquiry: Option<Digest>,
    wanted_round: Round,
    /// The scans up to each number may return any snapshot of at least that height.
    fresh: VecDeque<(u64, Height)>,
}

impl Scans {
    pub fn newest_nonce(&self) -> Option<Digest> {
        self.nonces.back().map(|nonce| nonce.nonce)
    }

    pub fn oldest_nonce_at(&self) -> Option<Time> {
        self.nonces.front().map(|nonce| nonce.drawn_at)
    }

    pub fn wanted_round(&self) -> Round {
        self.wanted_round
    }

    /// The nonce to put to every voter. An inquiry keeps its nonce until that is answered.
    pub fn inquire(&mut self) -> Option<Digest> {
        let nonce = self.newest_nonce()?;
        Some(*self.inquiry.get_or_insert(nonce))
    }

    /// R12: whether `count` members, voting or not, have answered one nonce with a last vote no
    /// higher than `height`.
    pub fn has_answers(&self, count: usize, height: Height) -> bool {
        self.nonces.iter().any(|own| {
            let voters: usize = own.answers.range(..=height).map(|(_, voters)| voters).sum();
            let others = own.present.iter().filter(|(id, _)| !own.answered.contains(**id));
            voters + others.filter(|(_, voted)| **voted <= height).count() >= count
        })
    }

    pub fn note_present(&mut self, from: NodeId, nonce: Digest, voted: Height) {
        if let Some(own) = self.nonces.iter_mut().find(|own| own.nonce == nonce) {
            own.present.entry(from).or_insert(voted);
        }
    }

    /// Each voter's first answer to a nonce stands.
    pub(super) fn note_answers(&mut self, nonce: Digest, voted: Height, voters: &[NodeId]) {
        let Some(own) = self.nonces.iter_mut().find(|own| own.nonce == nonce) else { return };
        let new: Vec<_> =
            voters.iter().copied().filter(|voter| !own.answered.contains(*voter)).collect();
        if !new.is_empty() {
            *own.answers.entry(voted).or_default() += new.len();
            own.answered.extend(new);
        }
    }

    /// Whether `quorum` voters have answered `nonce` with a last vote no higher than `height`.
    pub(super) fn has_quorum(&self, nonce: Digest, height: Height, quorum: usize) -> bool {
        let own = self.nonces.iter().find(|own| own.nonce == nonce);
        own.and_then(|own| own.height_above(quorum)).is_some_and(|needed| needed <= height)
    }

    pub(super) fn has_any_answer(&self) -> bool {
        self.nonces.iter().any(|own| !own.answered.is_empty())
    }

    /// The newest of this node's nonces among `nonces`.
    pub(super) fn find(&self, nonces: &[Digest]) -> Option<Digest> {
        self.nonces.iter().map(|own| own.nonce).rfind(|own| nonces.contains(own))
    }
}

impl Node {
    pub(crate) fn advance_scans(&mut self) {
        self.count_answers();
        let scans = &mut self.scans;
        let snapshot = &self.chain.snapshot;
        let is_held = |(_, height): &mut (u64, Height)| *height <= snapshot.certificate.height();
        while let Some((last, _)) = scans.fresh.pop_front_if(is_held) {
            for request in scans.waiting.take_up_to(last).into_values() {
                self.cx.outputs.push_back(Output::Scanned { request, snapshot: snapshot.clone() });
            }
        }
        let is_needed = scans.waiting.last() > scans.drawn
            || (scans.nonces.is_empty() && self.restart.needs_nonce());
        if is_needed && scans.nonces.len() < NONCES_MAX {
            scans.drawn = scans.waiting.last();
            scans.nonces.push_back(Nonce {
                nonce: self.cx.nonce(),
                scans: scans.waiting.last(),
                drawn_at: self.cx.now,
                answered: Members::default(),
                answers: BTreeMap::new(),
                present: BTreeMap::new(),
            });
        }
    }

    /// No view certified before `nonce` was drawn is higher than `height`.
    fn on_fresh(&mut self, nonce: Digest, height: Height) {
        let scans = &mut self.scans;
        let Some(at) = scans.nonces.iter().position(|own| own.nonce == nonce) else { return };
        let last = scans.nonces[at].scans;
        scans.nonces.drain(..=at);
        scans.fresh.retain(|(earlier, _)| scans.waiting.has_up_to(*earlier));
        scans.fresh.push_back((last, height));
        scans.inquiry.take_if(|inquiry| scans.nonces.iter().all(|own| own.nonce != *inquiry));
        self.restart.learn_horizon(height.round);
    }

    /// R9: a certificate is fresh for every nonce in the tree under its challenge.
    pub(crate) fn on_outcome(&mut self, proposer: NodeId, outcome: &Outcome, route: &Route) {
        let Outcome { certificate, muster, nonces } = outcome;
        if root(nonces) != certificate.ballot.challenge {
            return self.shun(proposer);
        }
        let row = match route {
            Route::FromHead { nonces: row } if nonces.contains(&root(row)) => row.clone(),
            _ => self.row_asks.answered_by(outcome),
        };
        let own = self.scans.find(&[nonces, &row[..]].concat());
        if *muster {
            return self.on_muster(proposer, certificate, own);
        }
        self.row_asks.note_answered(outcome);
        // Checking costs a pairing, so an old view's certificate is checked only if it is of use.
        let heard_at = self.chain.quorum_heard_at;
        let is_due = heard_at.is_none_or(|at| self.cx.now > at + crate::timing::CERTIFY_EVERY / 2);
        if (own.is_some() || is_due || self.is_news(certificate))
            && self.check_certificate(proposer, certificate)
        {
            own.into_iter().for_each(|nonce| self.on_fresh(nonce, certificate.height()));
        }
    }

    /// R10: answering counts as voting.
    pub(crate) fn answer_inquiry(&mut self, from: NodeId, nonce: Digest) {
        if self.may_answer() {
            let certificate = Box::new(self.chain.best.clone());
            self.cx.send(from, Message::Answer { nonce, voted: self.lock.stated, certificate });
        } else if self.restart.standing == Standing::CatchingUp && from != self.cx.me {
            self.cx.send(from, Message::Present { nonce, voted: self.lock.stated });
        }
    }

    pub(crate) fn on_answer(
        &mut self,
        from: NodeId,
        nonce: Digest,
        voted: Height,
        best: &Certificate,
    ) {
        if self.learn(from, best) {
            self.scans.note_answers(nonce, voted, &[from]);
        }
    }

    /// R10: every earlier certificate has a correct signer among any q answers, and is no higher
    /// than that signer's last vote.
    fn count_answers(&mut self) {
        let (best, quorum) = (self.chain.best.height(), self.cx.roster.quorum());
        let heights =
            self.scans.nonces.iter().flat_map(|own| Some((own.nonce, own.height_above(quorum)?)));
        let (covered, above): (Vec<_>, Vec<_>) = heights.partition(|(_, height)| *height <= best);
        if let Some((nonce, height)) = covered.last() {
            self.on_fresh(*nonce, *height);
        }
        // Votes that no certificate ever covers are passed by any later round.
        let is_blocked = above.iter().any(|(nonce, _)| self.scans.inquiry == Some(*nonce));
        let is_blocked = is_blocked || self.is_view_lost();
        self.scans.wanted_round = if is_blocked { self.chain.current_round() } else { 0 };
    }
}
