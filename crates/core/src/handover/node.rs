//! A [`Node`]'s part in a change of roster: how it ends, and how the next one begins.

use std::sync::Arc;

use bytes::Bytes;

use crate::agree::Contents;
use crate::calls::Lack;
use crate::crypto::{Digest, hash_of};
use crate::lattice::{Ballot, Batch, Certificate, Entry, Round, Seal, SealName, View};
use crate::recent::Recent;
use crate::{Node, NodeId, Roster};

#[derive(Default)]
pub(crate) struct Closing {
    /// The digest of the roster that the node has closed for.
    pub successor: Option<Digest>,
    /// A hand-over that this node has just made as a proposer.
    pub hand_over: Option<(Certificate, Arc<Contents>)>,
    /// Hand-overs to this roster that are known to be valid.
    checked: Recent<(), 4>,
}

/// A hand-over with its values.
#[derive(Clone)]
pub(super) struct Whole {
    pub certificate: Certificate,
    pub contents: Arc<Contents>,
}

impl Node {
    /// H1. Answering counts as voting, and a closed voter may be in a hand-over already.
    pub(crate) fn may_answer(&self) -> bool {
        self.restart.may_vote() && self.closing.successor.is_none()
    }

    /// The best that this roster has made, as far as the node knows.
    pub(super) fn certificate(&self) -> Option<&Certificate> {
        Some(&self.chain.best).filter(|best| best.ballot.round > self.cx.roster.first_round())
    }

    /// Whether the node has voted under this roster, or seen a quorum do so.
    pub(super) fn has_begun(&self) -> bool {
        self.certificate().is_some() || self.lock.voted.round > self.cx.roster.first_round()
    }

    /// The round that the node asks for, so that a change finishes even if no client waits.
    pub(crate) fn handover_round(&self) -> Round {
        let (best, first) = (self.chain.best.ballot.round, self.cx.roster.first_round());
        let is_changing = self.closing.successor.is_some() || (best == first && first > 0);
        if is_changing { best + 1 } else { 0 }
    }

    /// H1. The write carries the site's header, and every later vote waits for it.
    pub(super) fn close(&mut self, successor: Digest) {
        self.closing.successor = Some(successor);
        self.save_state();
        self.jobs.retry();
    }

    /// H3: a hand-over to this roster is a seal on the entries of its view.
    pub(crate) fn check_hand_over(
        &mut self,
        shower: NodeId,
        name: &SealName,
        ballot: &Ballot,
    ) -> Result<Seal, Lack> {
        let certificate = Certificate { ballot: *ballot, votes: name.vouchers.clone() };
        let identity = hash_of("hand-over", &certificate);
        if self.closing.checked.contains(identity) || certificate.is_hand_over_to(&self.cx.roster) {
            self.closing.checked.insert(identity, ());
            let batch = self.resolve(&name.batch, false)?;
            let mut view = View::empty(self.cx.roster.previous().map_or(0, Roster::slots));
            if batch.entries().iter().all(|entry| view.join(entry)) && view.hash() == ballot.view {
                return Ok(Seal::handed_over(batch, *ballot, certificate.votes));
            }
        }
        self.shun(shower);
        Err(Lack::Hope)
    }

    /// The hand-over that is all of the lock, while the roster has no certificate.
    pub(super) fn held_hand_over(&self, entered_on: Option<&Certificate>) -> Option<Whole> {
        let contents = self.lock.contents.clone();
        let seals = self.lock.seals.iter();
        let joined = seals.flat_map(|seal| {
            Some(Certificate { ballot: **seal.origin.as_ref()?, votes: seal.vouchers.clone() })
        });
        let certificate =
            joined.chain(entered_on.cloned()).find(|Certificate { ballot, .. }| {
                ballot.successor.is_some() && ballot.weight == contents.view.weight()
            })?;
        Some(Whole { certificate, contents })
    }

    /// H3: the lock begins with a hand-over, and no scan can take the empty view for fresh.
    pub(super) fn begin_with(&mut self, Whole { certificate, contents }: &Whole) {
        let Certificate { ballot, votes } = certificate;
        let batch = Batch::new(contents.view.entries().collect()).expect("a view is in slot order");
        let seals = vec![Seal::handed_over(Arc::new(batch), *ballot, votes.clone())];
        let value = |entry: &Entry| -> Option<Bytes> {
            contents.view.value(&contents.values, entry).cloned()
        };
        let joined = self.lock.joined(&seals, value).expect("the hand-over is whole");
        self.lock.accept(joined, seals, &self.chain.snapshot.view);
        self.lock.raise_voted(self.chain.current_round());
        self.lock.stated = self.lock.voted;
    }

    /// Takes on the clients of `old`, the same process's node under an earlier roster, and what it
    /// has learnt of the network.
    pub(super) fn succeed(&mut self, old: &mut Self) {
        self.owner.take_updates(&mut old.owner);
        old.scans.waiting.requests().for_each(|request| self.scans.waiting.push(request));
        // Most of these values are still current, and need not be fetched again.
        self.lock.earlier.insert(old.lock.contents.hash, old.lock.contents.clone());
        self.peers.round_trip = old.peers.round_trip;
        self.disk.sync_time = old.disk.sync_time;
        // No one is still booting, so a lead that stays silent is left as soon as usual.
        self.follower.lead_heard_at = self.cx.now;
        let is_same = |id: NodeId| old.cx.roster.keys(id) == self.cx.roster.keys(id);
        let now = self.cx.now;
        let heard = old.cx.roster.voters().iter().filter(|id| old.peers.is_heard_of(*id, now));
        self.peers.note_report(&heard.filter(|id| is_same(*id)).collect(), now);
        let is_absent = |id: &NodeId| !is_same(*id) || old.peers.is_down(*id);
        let absent: Vec<_> = self.cx.roster.voters().iter().filter(is_absent).collect();
        absent.into_iter().for_each(|id| crate::Machine::handle_link(self, self.cx.now, id, false));
    }
}
