//! A member's part in choosing one successor, before anyone closes (H5).
//!
//! It keeps the highest bid that it has seen, and pledges only for that bid's change. The roster
//! goes on serving meanwhile. `campaign` collects the pledges.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::{Bid, Decision, Kernel, Pledge};

use super::campaign::Campaign;
use super::news::Favour;
use super::turns::Turns;
use super::{Note, Site};
use crate::crypto::{Digest, Rank, Statement};
use crate::lattice::Certificate;
use crate::roster::SignedChange;
use crate::{NodeId, Roster, Time};

/// What a member must remember across a restart.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Choice {
    pub best: Option<Bid>,
    /// The highest bid for another change that has ever been `best`.
    outbid: Option<Rank>,
    /// For the change that the node has closed for.
    pub decision: Option<Decision>,
}

/// What it may forget.
#[derive(Default)]
pub(super) struct Choosing {
    /// That of [`Choice::best`], which takes time to hash.
    pub best: Option<Rank>,
    /// The write that holds it.
    saved_in: u64,
    /// The best bid that is synced, and the next that will be. A liar can bid faster than a disk syncs.
    saved: Option<Rank>,
    saving: Option<(u64, Rank)>,
    /// Each peer's last request, until it can be met.
    asked: BTreeMap<NodeId, Rank>,
    /// Those made since the best bid last changed, by level, so that asking again costs no signing.
    pledges: BTreeMap<u32, Pledge>,
    /// What each peer has said that it has closed for.
    closed: BTreeMap<NodeId, Digest>,
    /// Whether the operator gave this process a change.
    pub is_submitter: bool,
    pub campaign: Option<Campaign>,
    /// Those for the best bid, once they have begun.
    turns: Option<Turns>,
    /// When to ask for pledges next.
    pub ask_at: Option<Time>,
}

impl Choosing {
    pub fn resume(choice: &Choice, kernel: &mut Kernel) -> Self {
        choice.best.is_some().then(|| kernel.grow_wary());
        Self { best: choice.best.as_ref().map(Bid::rank), ..Self::default() }
    }
}

impl Site {
    /// A node cannot write while it rebuilds its lock. It will be told again.
    pub(super) fn may_choose(&self) -> bool {
        self.header.choice.decision.is_none() && !self.node.base.kernel.is_rebuilding()
    }

    pub(super) fn on_submitted(&mut self, next: SignedChange) {
        self.on_bid(self.node.base.cx.me, Bid::first(next));
        (self.choosing.is_submitter, self.choosing.ask_at) = (true, Some(self.node.base.cx.now));
    }

    pub(super) fn on_bid(&mut self, from: NodeId, bid: Bid) {
        if !self.may_choose() {
            return self.show_choice(from);
        }
        let rank = bid.rank();
        if let Some(best) = self.choosing.best.filter(|best| *best >= rank) {
            if best.successor != rank.successor {
                self.show_choice(from);
            }
            return;
        }
        let roster = self.roster();
        let is_backed = rank.below().is_none_or(|below| {
            let topic = Statement::Back(below).topic(roster);
            roster.is_multi_signed(topic, &bid.backing, roster.quorum())
        });
        // H8: a restart is never chosen, so no one closes for it.
        let is_ordinary = |next: Arc<Roster>| Certificate::restart(&next).is_none();
        if !is_backed || !self.build(std::slice::from_ref(&bid.next)).is_some_and(is_ordinary) {
            return self.node.base.ban(from);
        }
        let to = self.audience(from);
        self.send(to, Note::Bid(bid.clone()));
        self.collect_outputs();
        let Self { header, choosing, .. } = self;
        if let Some(rival) = choosing.best.replace(rank).filter(|it| it.successor != rank.successor)
        {
            header.choice.outbid = Some(rival);
        }
        (header.choice.best, self.is_header_new) = (Some(bid), true);
        choosing.pledges.clear();
        choosing.turns = None;
        self.node.base.kernel.grow_wary();
        choosing.saved_in = self.node.base.kernel.save_state();
    }

    /// H11: `peer`'s answer to an inquiry counts only once this node holds a bid too.
    pub(super) fn on_wary_answer(&mut self, peer: NodeId) {
        if self.choosing.best.is_none() && self.may_choose() && self.allows(peer, Favour::Ask) {
            self.send(vec![peer], Note::WantBid);
        }
    }

    /// Shows `peer` the decision, or else the best bid.
    pub(super) fn show_choice(&mut self, peer: NodeId) {
        if self.allows(peer, Favour::Tell) {
            let note = self.chosen().or_else(|| self.header.choice.best.clone().map(Note::Bid));
            note.into_iter().for_each(|note| self.send(vec![peer], note));
        }
    }

    pub(super) fn chosen(&self) -> Option<Note> {
        let decision = self.header.choice.decision.clone()?;
        Some(Note::Chosen(self.header.next.clone()?, decision))
    }

    /// The bid comes by way of a row mate, and may be just behind the request.
    pub(super) fn on_want_pledge(&mut self, from: NodeId, rank: Rank) {
        self.choosing.asked.insert(from, rank);
    }

    /// H1: of more than f, one is correct. They may leave the rest no quorum for the rounds of H10.
    pub(super) fn on_closed(&mut self, from: NodeId, successor: Digest) {
        self.choosing.closed.insert(from, successor);
        let count = self.choosing.closed.values().filter(|it| **it == successor).count();
        if count > self.roster().faults()
            && self.may_choose()
            && self.header.next.is_none()
            && self.choosing.best.is_some_and(|best| best.successor == successor)
            && let Some(best) = &self.header.choice.best
        {
            self.close_for(best.next.clone(), None);
        }
    }

    pub(super) fn on_chosen(&mut self, from: NodeId, next: SignedChange, decision: Decision) {
        // H1: a node closes for one successor only.
        let is_closed_for_rival = |closed: &SignedChange| closed.change != next.change;
        if !self.may_choose() || self.header.next.as_ref().is_some_and(is_closed_for_rival) {
            return;
        }
        let rank = Rank { level: decision.level, successor: next.change.digest() };
        let roster = self.roster();
        let topic = Statement::Commit(rank).topic(roster);
        if !roster.is_multi_signed(topic, &decision.commitments, roster.quorum())
            || self.build(std::slice::from_ref(&next)).is_none()
        {
            return self.node.base.ban(from);
        }
        let to = self.audience(from);
        self.send(to, Note::Chosen(next.clone(), decision.clone()));
        self.close_for(next, Some(decision));
    }

    /// Whether this member has held a rival whose next level would outrank `rank`. Liars may be hiding that.
    fn is_contested(&self, rank: Rank) -> bool {
        self.header.choice.outbid >= rank.below()
    }

    fn advance_turns(&mut self) {
        let Some(best) = self.choosing.best else { return };
        let (turns, cx) = (&mut self.choosing.turns, &mut self.node.base.cx);
        *turns = turns.take().or_else(|| Turns::new(best, cx));
        let Some(member) = turns.as_mut().and_then(|turns| turns.advance(cx)) else { return };
        if member == cx.me {
            self.choosing.ask_at = Some(cx.now);
        } else if self.is_contested(best)
            && let Some(bid) = self.header.choice.best.clone()
        {
            // Liars may have shown it only to members whose turns come late.
            self.send(vec![member], Note::Bid(bid));
        }
    }

    pub(super) fn advance_choice(&mut self) {
        if !self.may_choose() {
            return;
        }
        // A node that has closed without a decision, as on a hand-over, needs one to close the rest.
        if let (None, Some(next)) = (self.choosing.best, &self.header.next) {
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
        let Some(best) = self.choosing.best else { return false };
        let (choosing, kernel) = (&mut self.choosing, &self.node.base.kernel);
        if let Some((_, rank)) = choosing.saving.take_if(|(write, _)| kernel.is_synced(*write)) {
            choosing.saved = Some(rank);
        }
        if kernel.is_synced(choosing.saved_in) {
            choosing.saved = Some(best);
        } else {
            choosing.saving.get_or_insert((choosing.saved_in, best));
        }
        let saved = choosing.saved.filter(|it| it.successor == best.successor);
        // A node that has lost its disk does not know what it has pledged.
        let Some(saved) = saved.filter(|_| self.node.base.kernel.is_sound()) else { return false };
        // H10. Backing alone would only make the campaign climb.
        let is_ripe = |rank: &Rank| rank.level == 0 || self.node.base.kernel.may_commit();
        let is_met =
            |rank: &Rank| rank.successor == best.successor && *rank <= saved && is_ripe(rank);
        // Backing below the best bid makes no bid that is new.
        let turns = self.choosing.turns.as_ref().filter(|_| self.is_contested(best));
        let must_wait = |peer, rank| rank == best && turns.is_some_and(|it| !it.serves(peer));
        let is_due = |peer: &_, rank: &mut _| is_met(rank) && !must_wait(*peer, *rank);
        let met: Vec<_> = self.choosing.asked.extract_if(.., is_due).collect();
        let me = self.node.base.cx.me;
        for &(peer, rank) in &met {
            let pledge = self.pledge(rank);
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

    fn pledge(&mut self, rank: Rank) -> Pledge {
        let (kernel, is_contested) = (&self.node.base.kernel, self.is_contested(rank));
        let make = || Pledge {
            rank,
            backing: kernel.back(rank),
            commitment: (!is_contested).then(|| kernel.commit(rank)).flatten(),
        };
        self.choosing.pledges.entry(rank.level).or_insert_with(make).clone()
    }
}
