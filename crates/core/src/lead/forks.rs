//! Proves that a lead has proposed two views that are not comparable, and turns the voters from it.
//!
//! That breaks no promise, but those who were shown the losing view have to fetch the other, and their
//! scans wait for it. They may be too few to replace the lead, so they show the rest its ballot.
//!
//! A lead that has restarted can fork in good faith. It loses its place, and is not shunned.

use std::sync::Arc;

use crate::lattice::{Seq, View};
use crate::message::{Body, Call, SignedCall};
use crate::recent::Recent;
use crate::{Message, Node, NodeId, Snapshot, Time};

#[derive(Default)]
pub(crate) struct Forks {
    /// The lead's ballots since the last snapshot, by their views.
    ballots: Recent<Arc<SignedCall>, 4>,
    /// A term whose lead has forked, and until when this node acts on that.
    proven: Option<(u64, Time)>,
}

/// Whether `call` asks for a view that is neither above nor below one that its proposer had certified.
/// A correct proposer's lock only grows, so the higher of any two of its views is their join.
fn is_fork(call: &Call, certified: &Snapshot) -> bool {
    let (Body::Propose { ballot, seals, .. }, won) = (&call.body, certified.certificate.ballot)
    else {
        return false;
    };
    if (call.proposer, call.term) != (won.proposer, won.term) || ballot.view == won.view {
        return false;
    }
    let slots = certified.values.len();
    let places = seals.iter().take(slots).flat_map(|seal| seal.batch.places(slots)).flatten();
    joined_weight(&certified.view, slots, places) > ballot.weight.max(won.weight)
}

fn joined_weight(view: &View, slots: usize, places: impl Iterator<Item = (NodeId, Seq)>) -> u64 {
    let mut seqs: Vec<_> = (0..).take(slots).map(|slot| view.seq(slot)).collect();
    for (slot, seq) in places {
        seqs[usize::from(slot)] = seq.max(seqs[usize::from(slot)]);
    }
    seqs.into_iter().fold(0, u64::saturating_add)
}

impl Node {
    /// `signed` must have a valid signature.
    pub(crate) fn keep_ballot(&mut self, signed: &Arc<SignedCall>) {
        if let Body::Propose { ballot, .. } = &signed.call.body
            && self.is_unproven(&signed.call)
        {
            self.forks.ballots.insert(ballot.view, signed.clone());
        }
    }

    /// Sets the lead's ballots against a new snapshot.
    pub(crate) fn look_for_fork(&mut self) {
        let ballots = std::mem::take(&mut self.forks.ballots);
        let is_proof = |call| self.is_unproven(call) && is_fork(call, &self.chain.snapshot);
        if let Some((_, signed)) = ballots.iter().find(|(_, it)| is_proof(&it.call)) {
            self.turn_from_fork(signed.clone());
        }
    }

    pub(crate) fn on_fork(&mut self, from: NodeId, signed: Arc<SignedCall>) {
        let (SignedCall { call, signature }, roster) = (&*signed, &self.cx.roster);
        if !self.is_unproven(call) {
            return;
        }
        if !roster.is_signed(call.proposer, call.topic(roster), signature) {
            self.shun(from);
        } else if is_fork(call, &self.chain.snapshot) {
            self.turn_from_fork(signed);
        }
    }

    /// Whether `call` is the lead's, against whom this node holds no proof.
    fn is_unproven(&self, call: &Call) -> bool {
        let is_known = |(term, until)| term == call.term && self.cx.now < until;
        self.is_from_lead(call)
            && !self.cx.tuning.leaderless
            && !self.forks.proven.is_some_and(is_known)
    }

    /// The proof travels back along the grid, whose connections are open already.
    fn turn_from_fork(&mut self, signed: Arc<SignedCall>) {
        let until = self.cx.now + self.wave_patience() + self.cx.time_to_reach_all() * 3;
        self.forks.proven = Some((signed.call.term, until));
        self.follower.aggrieved_until = until;
        self.cx.send_all(self.sources.current(), Message::Fork(signed));
    }
}
