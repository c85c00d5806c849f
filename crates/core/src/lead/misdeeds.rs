//! Turns all voters from a lead that has wronged some of them, by passing on the proof.
//!
//! Those voters may be too few to replace the lead, and too many for it to get a quorum. Besides its
//! equivocation, a call can be a proof. A **fork** is a view that is not comparable with the lead's
//! certified one, which its voters then have to work out. A **false call** holds a multi-signature that
//! does not check.
//!
//! A lead that has restarted can fork in good faith. It loses its place, and is not shunned.

use std::sync::Arc;

use crate::lattice::{SealName, Seq, View};
use crate::members::Members;
use crate::message::{Body, Call, SignedCall};
use crate::recent::Recent;
use crate::{Message, Node, NodeId, Roster, Snapshot, Time};

/// Only so many of a ballot's seals are checked for a proof.
const SEALS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Misdeeds {
    /// The lead's ballots since the last snapshot, by their views.
    ballots: Recent<Arc<SignedCall>, 4>,
    /// A term whose lead is proven to have misbehaved, and until when this node acts on that.
    proven: Option<(u64, Time)>,
    /// The peers that have had a call of this term checked in vain.
    mistaken: (u64, Members),
    /// Those calls, by their topics. Every subscriber shows a fork, even to a node that cannot see it yet.
    cleared: Recent<(), 4>,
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

fn is_false(call: &Call, roster: &Roster) -> bool {
    let is_forged =
        |seal: &SealName| seal.origin.is_none() && !seal.attestation(roster).is_valid(roster);
    let has_false_body = match &call.body {
        Body::Vouch { batch, claims: Some(claims), .. } => {
            !batch.claimed_by(claims, roster).is_valid(roster)
        }
        Body::Propose { seals, .. } => seals.iter().take(SEALS_MAX).any(is_forged),
        body => body.certificate().is_some_and(|won| !won.is_valid(roster)),
    };
    has_false_body || !call.certificate.is_valid(roster)
}

impl Node {
    /// Follows the work on a call, which must have a valid signature.
    pub(crate) fn expose_if_false(&mut self, signed: &Arc<SignedCall>) {
        if self.peers.is_shunned(signed.call.proposer, self.cx.now)
            && self.is_unproven(&signed.call)
            && is_false(&signed.call, &self.cx.roster)
        {
            self.turn_from_lead(Message::Misdeed(signed.clone()));
        }
    }

    /// That takes several pairings, so only those who take bundles from this node are believed, and
    /// only until they are mistaken.
    fn is_shown_false(&mut self, by: NodeId, call: &Call) -> bool {
        let (term, mistaken) = &mut self.misdeeds.mistaken;
        if std::mem::replace(term, call.term) != call.term {
            *mistaken = Members::default();
        }
        let (topic, cleared) = (call.topic(&self.cx.roster), &mut self.misdeeds.cleared);
        if mistaken.contains(by) || cleared.contains(topic) || !self.relay.serves(by) {
            return false;
        }
        let is_false = is_false(call, &self.cx.roster);
        if !is_false {
            mistaken.insert(by);
            cleared.insert(topic, ());
        }
        is_false
    }

    /// `signed` must have a valid signature.
    pub(crate) fn keep_ballot(&mut self, signed: &Arc<SignedCall>) {
        if let Body::Propose { ballot, .. } = &signed.call.body
            && self.is_unproven(&signed.call)
        {
            self.misdeeds.ballots.insert(ballot.view, signed.clone());
        }
    }

    /// Sets the lead's ballots against a new snapshot.
    pub(crate) fn look_for_fork(&mut self) {
        let ballots = std::mem::take(&mut self.misdeeds.ballots);
        let is_proof = |call| self.is_unproven(call) && is_fork(call, &self.chain.snapshot);
        if let Some((_, signed)) = ballots.iter().find(|(_, it)| is_proof(&it.call)) {
            self.turn_from_lead(Message::Misdeed(signed.clone()));
        }
    }

    pub(crate) fn on_misdeed(&mut self, from: NodeId, signed: Arc<SignedCall>) {
        let (SignedCall { call, signature }, roster) = (&*signed, &self.cx.roster);
        if !self.is_unproven(call) {
            return;
        }
        if !roster.is_signed(call.proposer, call.topic(roster), signature) {
            self.shun(from);
        } else if is_fork(call, &self.chain.snapshot) || self.is_shown_false(from, call) {
            self.turn_from_lead(Message::Misdeed(signed));
        }
    }

    /// Whether `call` is the lead's, against whom this node holds no proof.
    fn is_unproven(&self, call: &Call) -> bool {
        let is_known = |(term, until)| term == call.term && self.cx.now < until;
        self.is_from_lead(call)
            && !self.cx.tuning.leaderless
            && !self.misdeeds.proven.is_some_and(is_known)
    }

    /// R5: two processes that lead under one key split the voters in every round.
    pub(super) fn judge_leads_record(&mut self) {
        let is_new = self.misdeeds.proven.is_none_or(|(term, _)| term != self.follower.term);
        if let Some(proof) = self.peers.proofs.against(self.lead()).filter(|_| is_new) {
            self.turn_from_lead(Message::Evidence(Box::new(*proof)));
        }
    }

    /// The proof travels back along the grid, whose connections are open already.
    fn turn_from_lead(&mut self, proof: Message) {
        let until = self.cx.now + self.wave_patience() + self.cx.time_to_reach_all() * 3;
        self.misdeeds.proven = Some((self.follower.term, until));
        self.follower.aggrieved_until = until;
        self.cx.send_all(self.sources.current(), proof);
    }
}
