//! The rules for vouches and votes, as far as the wire and the disks show them.

use std::collections::BTreeMap;

use stillframe_core::crypto::{Digest, encode};
use stillframe_core::lattice::{Ballot, Cut, LIVE_ROUNDS, Round};
use stillframe_core::members::Members;
use stillframe_core::message::{LastVote, Subject};
use stillframe_core::{Message, NodeId};

use super::Watch;
use super::chain::Chain;
use crate::process::Process;
use crate::wire;

#[derive(Default)]
pub(super) struct Shares {
    /// What each member has voted for under each roster, since it last lost its disk.
    votes: BTreeMap<(NodeId, u32), Chain>,
    /// Who has sent a share, by what it signs.
    signers: BTreeMap<Digest, Members>,
    /// Under each roster, the ballots that liars could certify with the votes that have been sent,
    /// whether or not anyone has shown a certificate.
    certifiable: BTreeMap<u32, Chain>,
    /// Who has signed each vote and has it on disk, even if a crash then kept it from leaving.
    synced: BTreeMap<LastVote, Members>,
}

impl Watch {
    /// The members that have sent a share on this [`Subject::topic`], whether it arrived or not.
    pub fn signers(&self, topic: Digest) -> Members {
        self.shares.signers.get(&topic).cloned().unwrap_or_default()
    }

    pub(crate) fn forget_votes(&mut self, id: NodeId) {
        self.shares.votes.retain(|(voter, _), _| *voter != id);
    }

    /// `voter` has given the message out, and it is yet to be sent.
    pub(crate) fn given_out(&mut self, voter: &Process, message: &Message) {
        let own = wire::share(message).filter(|share| self.enabled && share.voter == voter.id);
        if let Some(Subject::Ballot(ballot)) = own.map(|share| share.subject)
            && voter.disk.voted().is_some_and(|voted| voted >= ballot.height())
        {
            self.shares.synced.entry(ballot.into()).or_default().insert(voter.id);
        }
    }

    /// R18: whether liars and those who have synced an ordinary vote for the ballot are a quorum.
    pub(super) fn has_synced_quorum(&self, scanner: &Process, ballot: Ballot) -> bool {
        // A member that is a quorum by itself sends its vote to no one.
        let is_alone = self.roster.quorum() == 1 && scanner.disk.voted() == Some(ballot.height());
        is_alone && ballot.successor.is_none() || self.has_sent_quorum(ballot)
    }

    pub(super) fn has_sent_quorum(&self, ballot: Ballot) -> bool {
        let mut voters = self.shares.synced.get(&ballot.into()).cloned().unwrap_or_default();
        voters.extend(self.dishonest.iter().filter(|id| self.roster.voters().contains(*id)));
        ballot.successor.is_none() && voters.len() >= self.roster.quorum()
    }

    pub(super) fn share(&mut self, voter: &Process, subject: Subject) {
        let topic = subject.topic(&self.roster);
        let signers = self.shares.signers.entry(topic).or_default();
        let may_be_held = self.has_routers && signers.contains(voter.id);
        signers.insert(voter.id);
        if self.dishonest.contains(voter.id) || may_be_held {
            return;
        }
        match subject {
            Subject::Cut(cut) => self.vouch(voter, &cut),
            Subject::Ballot(ballot) => {
                self.vote(voter, &ballot);
                self.hidden_certificate(&ballot, topic);
            }
        }
    }

    /// The weight of the lowest certificate that lets `round` begin, if one has been made.
    fn opening_weight(&self, round: Round) -> Option<u128> {
        if round <= self.roster.first_round() + 1 {
            return Some(0);
        }
        self.certified.first_in(round - 1).map(|height| height.weight)
    }

    /// R3: its round has begun. R15: its shard is on its disk, unless a checkpoint of a late enough
    /// round has replaced it.
    fn vouch(&mut self, voter: &Process, cut: &Cut) {
        if self.opening_weight(cut.round).is_none() {
            self.report(voter.id, "early", format!("vouched for {cut:?} before its round"));
        }
        let is_passed =
            || voter.disk.checkpoint_round().is_some_and(|it| it >= cut.round + LIVE_ROUNDS);
        if cut.coding().is_some_and(|coding| !voter.disk.holds(&encode(&coding))) && !is_passed() {
            self.report(voter.id, "unsynced", "vouched before its shard was synced".into());
        }
    }

    /// R6 to R8: a ballot builds on a certificate of the round before, a voter's ballots form a rising
    /// chain across restarts, and the height of this one, or of a higher one, has been synced.
    fn vote(&mut self, voter: &Process, ballot: &Ballot) {
        if self.opening_weight(ballot.round).is_none_or(|weight| ballot.weight < weight) {
            self.report(voter.id, "early", format!("voted for {ballot:?}, on no certificate"));
        }
        if voter.disk.voted().is_none_or(|voted| voted < ballot.height()) {
            self.report(voter.id, "unsynced", format!("sent a vote for {ballot:?} before a sync"));
        }
        if voter.amnesiac {
            return;
        }
        let votes = self.shares.votes.entry((voter.id, self.roster.number())).or_default();
        let last = votes.top();
        let goes_back = ballot.height() < last && !votes.holds(ballot);
        votes.forget_passed_over(&self.certified, ballot.round);
        if let Err(both) = votes.add(&self.roster, ballot) {
            self.report(voter.id, "votes", format!("voted for {both}"));
        } else if goes_back {
            self.report(voter.id, "votes", format!("voted for {ballot:?} after {last:?}"));
        }
    }

    /// Liars may add their own votes to those that they have seen, and show the sum at any later time.
    fn hidden_certificate(&mut self, ballot: &Ballot, topic: Digest) {
        let mut signers = self.signers(topic);
        signers.extend(self.dishonest.iter().filter(|id| self.roster.voters().contains(*id)));
        let chain = self.shares.certifiable.entry(self.roster.number()).or_default();
        if signers.len() >= self.roster.quorum()
            && let Err(both) = chain.add(&self.roster, ballot)
        {
            self.fail("fork", format!("{both} have the votes for a certificate"));
        }
    }
}
