//! What a vote is for, and a quorum of them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Round, View};
use crate::crypto::{Digest, MultiSignature, Statement};
use crate::{NodeId, Roster};

/// What a voter signs (R7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub round: Round,
    /// [`View::hash`] of the proposed view.
    pub view: Digest,
    /// [`View::weight`] of the proposed view.
    pub weight: u64,
    /// The root of the nonces that were waiting (R9).
    pub challenge: Digest,
    /// Names the lead that the voters follow. Only a hint: nothing is ordered by it.
    pub term: u64,
    pub proposer: NodeId,
}

/// Orders certificates: the view of a higher one covers the view of a lower one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Height {
    pub round: Round,
    pub weight: u64,
}

impl Ballot {
    pub fn height(&self) -> Height {
        Height { round: self.round, weight: self.weight }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub ballot: Ballot,
    pub votes: MultiSignature,
}

impl Certificate {
    /// Round 0 certifies the empty view, and needs no votes.
    pub fn genesis(roster: &Roster) -> Self {
        let view = View::empty(roster.slots()).hash();
        let ballot = Ballot {
            round: 0,
            view,
            weight: 0,
            challenge: Digest::default(),
            term: 0,
            proposer: 0,
        };
        Self { ballot, votes: MultiSignature::none() }
    }

    pub fn is_valid(&self, roster: &Roster) -> bool {
        let topic = Statement::Vote(&self.ballot).topic(roster);
        roster.is_multi_signed(topic, &self.votes, roster.quorum())
            || *self == Self::genesis(roster)
    }

    pub fn height(&self) -> Height {
        self.ballot.height()
    }
}
