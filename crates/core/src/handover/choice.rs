//! Passes on bids and decisions for the next roster, and gives pledges to those who ask (H5).
//!
//! The kernel says which bid is best, and what may be pledged. `campaign` collects the pledges.

use std::collections::BTreeMap;

use stillframe_kernel::{Bid, Decision, NotTaken};

use super::campaign::Campaign;
use super::news::Favour;
use super::turns::Turns;
use super::{Note, Site};
use crate::crypto::{Digest, Rank, Signature};
use crate::roster::SignedChange;
use crate::{NodeId, Time};

#[derive(Default)]
pub(super) struct Choosing {
    /// Each peer's last request, until it can be met.
    asked: BTreeMap<NodeId, Rank>,
    /// Whether the operator gave this process a change.
    pub is_submitter: bool,
    pub campaign: Option<Campaign>,
    /// Those for the best bid, once they have begun.
    turns: Option<Turns>,
    /// When to ask for pledges next.
    pub ask_at: Option<Time>,
}

impl Site {
    pub(super) fn on_submitted(&mut self, next: SignedChange) {
        self.on_bid(self.node.base.cx.me, Bid::first(next));
        (self.choosing.is_submitter, self.choosing.ask_at) = (true, Some(self.node.base.cx.now));
    }

    pub(super) fn on_bid(&mut self, from: NodeId, bid: Bid) {
        match self.node.base.kernel.take_bid(bid.clone()) {
            Ok(()) => {
                let to = self.audience(from);
                self.send(to, Note::Bid(bid));
                self.choosing.turns = None;
            }
            Err(NotTaken::Invalid) => self.node.base.ban(from),
            Err(NotTaken::Needless) => {
                let is_rival =
                    self.kernel().best_bid().is_some_and(|it| it.next.change != bid.next.change);
                if is_rival || !self.kernel().may_choose() {
                    self.show_choice(from);
                }
            }
        }
    }

    /// H11: `peer`'s answer to an inquiry counts only once this node holds a bid too.
    pub(super) fn on_wary_answer(&mut self, peer: NodeId) {
        if self.kernel().best_rank().is_none()
            && self.kernel().may_choose()
            && self.allows(peer, Favour::Ask)
        {
            self.send(vec![peer], Note::WantBid);
        }
    }

    /// Shows `peer` the decision, or else the best bid.
    pub(super) fn show_choice(&mut self, peer: NodeId) {
        if self.allows(peer, Favour::Tell) {
            let note = self.chosen().or_else(|| self.kernel().best_bid().cloned().map(Note::Bid));
            note.into_iter().for_each(|note| self.send(vec![peer], note));
        }
    }

    pub(super) fn chosen(&self) -> Option<Note> {
        let decision = self.kernel().decision().cloned()?;
        Some(Note::Chosen(self.kernel().closing_change().cloned()?, decision))
    }

    /// The bid comes by way of a row mate, and may be just behind the request.
    pub(super) fn on_want_pledge(&mut self, from: NodeId, rank: Rank) {
        self.choosing.asked.insert(from, rank);
    }

    pub(super) fn on_closed(&mut self, from: NodeId, successor: Digest, word: &Signature) {
        // The note names no roster, so a true one that is late fails the check too.
        let is_current = self.kernel().best_rank().is_some_and(|it| it.successor == successor);
        if self.node.base.kernel.hear_closed(from, successor, word).is_err() && is_current {
            self.node.base.ban(from);
        }
    }

    pub(super) fn on_chosen(&mut self, from: NodeId, next: SignedChange, decision: Decision) {
        match self.node.base.kernel.close_on_decision(next.clone(), decision.clone()) {
            Ok(()) => {
                let to = self.audience(from);
                self.news.gossip_at = self.node.base.cx.now + self.node.base.pace.step();
                self.send(to, Note::Chosen(next, decision));
            }
            Err(NotTaken::Invalid) => self.node.base.ban(from),
            Err(NotTaken::Needless) => {}
        }
    }

    fn advance_turns(&mut self) {
        let Some(best) = self.kernel().best_rank() else { return };
        let (turns, cx) = (&mut self.choosing.turns, &mut self.node.base.cx);
        *turns = turns.take().or_else(|| Turns::new(best, cx));
        let Some(member) = turns.as_mut().and_then(|turns| turns.advance(cx)) else { return };
        if member == cx.me {
            self.choosing.ask_at = Some(cx.now);
        } else if self.kernel().is_contested(best)
            && let Some(bid) = self.kernel().best_bid().cloned()
        {
            // Liars may have shown it only to members whose turns come late.
            self.send(vec![member], Note::Bid(bid));
        }
    }

    pub(super) fn advance_choice(&mut self) {
        if !self.kernel().may_choose() {
            return;
        }
        // A node that has closed without a decision, as on a hand-over, needs one to close the rest.
        if let (None, Some(next)) = (self.kernel().best_rank(), self.kernel().closing_change()) {
            self.on_bid(self.node.base.cx.me, Bid::first(next.clone()));
        }
        self.advance_turns();
        // Its own pledge may be all that a campaign needs, and then no message would wake it.
        self.advance_campaign();
        if self.send_pledges() {
            self.node.base.cx.deadline = self.node.base.cx.now;
        }
    }

    /// Returns whether one went to this node's own campaign.
    fn send_pledges(&mut self) -> bool {
        let Some(best) = self.kernel().best_rank() else { return false };
        let kernel = &self.node.base.kernel;
        // Backing below the best bid makes no bid that is new.
        let turns = self.choosing.turns.as_ref().filter(|_| self.kernel().is_contested(best));
        let must_wait = |peer, rank| rank == best && turns.is_some_and(|it| !it.serves(peer));
        let is_due = |peer: &_, rank: &mut _| kernel.may_pledge(*rank) && !must_wait(*peer, *rank);
        let met: Vec<_> = self.choosing.asked.extract_if(.., is_due).collect();
        let me = self.node.base.cx.me;
        for &(peer, rank) in &met {
            let Some(pledge) = self.node.base.kernel.pledge(rank) else { continue };
            if peer == me {
                self.on_pledge(me, pledge);
            } else {
                self.send(vec![peer], Note::Pledge(pledge));
                if rank < best {
                    self.show_choice(peer);
                }
            }
        }
        met.iter().any(|(peer, _)| *peer == me)
    }
}
