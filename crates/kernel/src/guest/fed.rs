//! The rules for a guest that is fed whole views, often before their certificates (F1).
//!
//! Its scans do not wait for each other, so it may have several polls open.

use std::sync::Arc;

use rand_chacha::rand_core::CryptoRng;

use super::{GuestKernel, Poll, State, Taken};
use crate::confirmation::OpenVote;
use crate::lattice::{Ballot, Height};
use crate::witness::WitnessState;
use crate::{Certified, Contents, LastVote, NodeId, Nonce, Release, Snapshot, Time};

impl GuestKernel {
    pub fn id(&self) -> NodeId {
        self.me
    }

    /// Begins a poll beside the open ones. It serves every scan that waits now.
    pub fn add_poll(&mut self, now: Time, rng: &mut impl CryptoRng) -> Nonce {
        let nonce = self.freshness.begin_poll(now, rng);
        let (chosen, update) = (self.chosen_by_scans(), self.state.owner.last_update());
        self.state.polls.push_back(Poll { nonce, chosen, overdue: self.overdue(), update });
        nonce
    }

    /// Whether a scan waits that no open poll serves.
    pub fn needs_poll(&self) -> bool {
        self.freshness.needs_poll()
    }

    /// Whether a certified view has yet to settle that poll, or a later one.
    pub fn is_open(&self, nonce: Nonce) -> bool {
        self.state.polls.iter().any(|poll| poll.nonce == nonce)
    }

    /// [`Freshness::take_tags`](crate::Freshness::take_tags).
    pub fn take_tags_on(
        &mut self,
        nonce: Nonce,
        voted: LastVote,
        voters: &[NodeId],
        tags: &[u64],
    ) -> Vec<NodeId> {
        self.freshness.take_tags(nonce, voted, voters, tags)
    }

    /// The height from which a view is fresh for that poll, once a quorum has answered it.
    pub fn fresh_from(&self, nonce: Nonce) -> Option<Height> {
        self.freshness.fresh_from(nonce)
    }

    /// Whether an update has come since the last entry was signed.
    pub fn has_unsigned_update(&self) -> bool {
        let State { owner, highest, .. } = &self.state;
        highest.as_ref().is_some_and(|it| owner.has_unsigned_update(&self.roster, self.me, it))
    }

    /// G1: [`GuestKernel::take_view`], for a view whose values have been hashed already.
    pub fn take_contents(&mut self, certified: &Certified, contents: &Contents) -> Option<Taken> {
        let is_true = contents.is_view_of(&certified.ballot);
        (is_true && certified.roster == self.roster.digest()).then_some(())?;
        let (view, values) = (contents.view().clone(), contents.values().clone());
        let certificate = certified.certificate.clone();
        let (is_higher, seen_at) = (certificate.height() > self.height(), certified.seen_at);
        let taken = self.adopt(Snapshot { certificate, view, values, part: None }, seen_at);
        // No view comes with a poll's answers, so later polls need this one, though none may be open now.
        if is_higher {
            let snapshot = taken.snapshot.clone();
            self.witness.publish(WitnessState { stated: None, snapshot, seen_at, open: None });
        }
        Some(taken)
    }

    /// F1: the scans of the newest poll in which a quorum has named a ballot for `contents`. Only they get
    /// that view, so nothing else here changes. `now` must have been read after the last answer came.
    pub fn confirm(&mut self, now: Time, contents: &Arc<Contents>) -> Option<Taken> {
        let (hash, weight, roster) = (contents.hash(), contents.view().weight(), &self.roster);
        let release = self.freshness.rounds_named_with(hash).into_iter().find_map(|round| {
            let ballot = Ballot::new(round, hash, weight, None).under(roster);
            self.freshness.release_named(now, &OpenVote { ballot, contents: contents.clone() })
        });
        let Release::Confirmed { view: snapshot, scans, .. } = release? else { return None };
        self.state.scans.0.retain(|request, _| !scans.contains(request));
        Some(Taken { snapshot, scans })
    }
}
