//! The rules for a guest that is fed views or parts of them, often before their certificates (F1, F2).
//!
//! Its scans do not wait for each other, so it may have several polls open.

use std::sync::Arc;

use rand_chacha::rand_core::CryptoRng;

use super::{Chosen, GuestKernel, Poll, State, Taken};
use crate::confirmation::OpenVote;
use crate::lattice::{Ballot, Height};
use crate::members::Members;
use crate::witness::WitnessState;
use crate::{Certified, Contents, LastVote, NodeId, Nonce, Release, Time};

fn are_within<'a>(mut choices: impl Iterator<Item = &'a Chosen>, slots: &Members) -> bool {
    choices.all(|chosen| chosen.as_ref().is_some_and(|it| it.is_subset(slots)))
}

impl GuestKernel {
    pub fn id(&self) -> NodeId {
        self.me
    }

    /// Begins a poll beside the open ones. It serves every scan that waits now.
    pub fn add_poll(&mut self, now: Time, rng: &mut impl CryptoRng) -> Nonce {
        self.note_sweep();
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

    /// F2: whether a view with only these `slots` can serve every request, and settle every open poll and entry.
    pub fn is_served_by(&self, slots: &Members) -> bool {
        let State { scans, updates, watches, polls, signed_for, owner, .. } = &self.state;
        let signed = (!owner.uncovered_entries().is_empty()).then_some(signed_for);
        let requests = [scans, updates, watches].into_iter().flat_map(|it| it.0.values());
        are_within(requests.chain(polls.iter().map(|it| &it.chosen)).chain(signed), slots)
    }

    /// G1: [`GuestKernel::take_view`], for a view whose values have been hashed already.
    pub fn take_contents(&mut self, certified: &Certified, contents: &Contents) -> Option<Taken> {
        let snapshot = contents.to_snapshot(certified.certificate.clone());
        let is_true =
            contents.is_in_view_of(&certified.ballot) && snapshot.has(Some(&self.own_slot()));
        (is_true && certified.roster == self.roster.digest()).then_some(())?;
        let is_widened = snapshot.height() == self.height() && !self.witness.snapshot().has(None);
        let (is_higher, seen_at) = (snapshot.height() > self.height(), certified.seen_at);
        let taken = self.adopt(snapshot, seen_at);
        // No view comes with a poll's answers, so later polls need this one, though none may be open now.
        if is_higher || is_widened {
            let snapshot = taken.snapshot.clone();
            self.witness.publish(WitnessState { stated: None, snapshot, seen_at, open: None });
        }
        Some(taken)
    }

    /// F1: the scans of the newest poll in which a quorum has named a ballot for `contents`. Only they get
    /// that view, so nothing else here changes. `now` must have been read after the last answer came.
    pub fn confirm(&mut self, now: Time, contents: &Arc<Contents>) -> Option<Taken> {
        contents
            .part()
            .is_none_or(|it| are_within(self.state.scans.0.values(), &it.slots))
            .then_some(())?;
        let (hash, roster) = (contents.hash(), &self.roster);
        let release = self.freshness.heights_named_with(hash).into_iter().find_map(|height| {
            let ballot = Ballot::new(height.round, hash, height.weight, None).under(roster);
            contents.is_in_view_of(&ballot).then_some(())?;
            self.freshness.release_named(now, &OpenVote { ballot, contents: contents.clone() })
        });
        let Release::Confirmed { view: snapshot, scans, .. } = release? else { return None };
        self.state.scans.0.retain(|request, _| !scans.contains(request));
        Some(Taken { snapshot, scans })
    }
}
