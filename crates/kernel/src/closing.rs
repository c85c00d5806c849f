//! Closes a member for one successor, on proof that a quorum has chosen it (H1).
//!
//! A member that has closed answers no scan, and votes only to hand over to that roster.

use std::collections::btree_map::Entry;

use crate::crypto::{Digest, Rank, Signature, Statement};
use crate::lattice::Certificate;
use crate::roster::SignedChange;
use crate::{Decision, Kernel, NodeId, NotTaken};

impl Kernel {
    /// The digest of the roster that the member has closed for.
    pub fn closed_for(&self) -> Option<Digest> {
        self.acceptor.closed_for
    }

    /// The change that makes that roster.
    pub fn closing_change(&self) -> Option<&SignedChange> {
        self.header.next.as_ref()
    }

    /// The decision for that change, if the member has seen it.
    pub fn decision(&self) -> Option<&Decision> {
        self.header.choice.decision.as_ref()
    }

    /// Closes for `next`, if a quorum has committed to it.
    pub fn close_on_decision(
        &mut self,
        next: SignedChange,
        decision: Decision,
    ) -> Result<(), NotTaken> {
        let (rank, roster) =
            (Rank { level: decision.level, successor: next.change.digest() }, &self.roster);
        if !self.may_choose() || self.closed_for().is_some_and(|it| it != rank.successor) {
            return Err(NotTaken::Needless);
        }
        let topic = Statement::Commit(rank).topic(roster);
        if !roster.is_multi_signed(topic, &decision.commitments, roster.quorum())
            || self.follow(std::slice::from_ref(&next)).is_none()
        {
            return Err(NotTaken::Invalid);
        }
        self.header.choice.decision = Some(decision);
        self.close_for(next);
        Ok(())
    }

    /// Closes for `next`, if `certificate` hands over to the roster that it makes. It takes a pairing.
    pub fn close_on_hand_over(&mut self, next: &SignedChange, certificate: &Certificate) {
        if self.may_close()
            && let Some(later) = self.follow(std::slice::from_ref(next))
            && certificate.is_hand_over_to(&later)
        {
            self.close_for(next.clone());
        }
    }

    /// The successor that the member has closed for, with its signature on having done so.
    pub fn word_of_closing(&self) -> Option<(Digest, Signature)> {
        let successor = self.closed_for()?;
        Some((successor, self.keys.sign(Statement::Closed(successor).topic(&self.roster))))
    }

    /// Takes a voter's [`Kernel::word_of_closing`]. Once more than f have closed for the best bid's
    /// change, one of them is correct, and the member closes too. Otherwise those could leave the rest
    /// no quorum for the rounds of H10.
    pub fn hear_closed(
        &mut self,
        from: NodeId,
        successor: Digest,
        word: &Signature,
    ) -> Result<(), NotTaken> {
        let (roster, closed) = (&self.roster, &mut self.ending.closed);
        if let Entry::Vacant(place) = closed.entry(from) {
            let topic = Statement::Closed(successor).topic(roster);
            if !roster.is_signed(roster.voters(), from, topic, word) {
                return Err(NotTaken::Invalid);
            }
            place.insert(successor);
        }
        if closed.values().filter(|it| **it == successor).count() > roster.faults()
            && self.may_close()
            && self.best_rank().is_some_and(|best| best.successor == successor)
            && let Some(best) = self.best_bid()
        {
            self.close_for(best.next.clone());
        }
        Ok(())
    }

    fn may_close(&self) -> bool {
        self.closed_for().is_none() && !self.is_rebuilding()
    }

    fn close_for(&mut self, next: SignedChange) {
        let successor = next.change.digest();
        self.header.next = Some(next);
        self.store_closing(successor);
    }

    fn store_closing(&mut self, successor: Digest) {
        self.acceptor.closed_for.get_or_insert(successor);
        self.publish();
        self.save_header();
    }

    /// Closes with no proof, for a model check of what holds whatever is chosen.
    #[cfg(feature = "lies")]
    pub fn close(&mut self, successor: Digest) {
        self.store_closing(successor);
    }
}
