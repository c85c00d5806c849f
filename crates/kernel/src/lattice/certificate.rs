//! What a vote is for, and a quorum of them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Height, Round, View, ViewTree, Weight};
use crate::Roster;
use crate::crypto::{Digest, MultiSignature, Statement};
use crate::roster::Edit;

/// In place of a proposer, it says that a ballot's `challenge` is its roster's digest.
const NAMES_ROSTER: u16 = u16::MAX;

/// What a voter signs (R7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ballot {
    pub round: Round,
    /// [`View::hash`] of the proposed view.
    pub view: Digest,
    /// [`View::weight`] of the proposed view.
    pub weight: Weight,
    /// These three only [name the roster](Ballot::under) in a new ballot. Stored certificates and
    /// saved proofs sign others.
    pub challenge: Digest,
    pub term: u64,
    pub proposer: u16,
    /// The digest of the next roster, if the ballot hands the view over to it (H2).
    pub successor: Option<Digest>,
}

impl BorshSerialize for Ballot {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { view, challenge, term, proposer, successor, .. } = self;
        let [round, weight] = self.height().to_words();
        (round, view, weight, challenge, term, proposer, successor).serialize(writer)
    }
}

impl BorshDeserialize for Ballot {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (round, view, weight, challenge, term, proposer, successor) =
            BorshDeserialize::deserialize_reader(reader)?;
        let Height { round, weight } = Height::from_words([round, weight]);
        Ok(Self { round, view, weight, challenge, term, proposer, successor })
    }
}

impl Ballot {
    pub fn new(round: Round, view: Digest, weight: Weight, successor: Option<Digest>) -> Self {
        Self { round, view, weight, challenge: Digest::default(), term: 0, proposer: 0, successor }
    }

    /// H9: this ballot, for `roster` and its history alone. A cluster has only one first roster, and
    /// every signature names the cluster.
    pub fn under(self, roster: &Roster) -> Self {
        match roster.number() {
            0 => self,
            _ => Self { challenge: roster.digest(), proposer: NAMES_ROSTER, ..self },
        }
    }

    /// C1: whether `view` is the proposed one. Its hash is not enough, since a slot's digest can stand
    /// for the slot and its annex together. A view that hides an annex in that way weighs less.
    pub fn is_for(&self, view: &View) -> bool {
        self.has_weight_of(view) && view.hash() == self.view
    }

    /// H14: a restart gives any weight past 64 bits as the highest within them, as did release 0.4.1's votes.
    pub fn has_weight_of(&self, view: &View) -> bool {
        let weight = view.weight();
        self.weight == weight || self.weight == weight.min(u64::MAX.into())
    }

    /// One from before disk format 4 gives only its roster's number, which a rival has too.
    pub fn names(&self, roster: &Roster) -> bool {
        *self == self.under(roster)
    }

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
    /// A roster's first round certifies the empty view, and needs no votes.
    pub fn genesis(roster: &Roster) -> Self {
        let view = *roster.empty_view.get_or_init(|| ViewTree::hash_of_empty(roster.slots()));
        let ballot = Ballot::new(roster.first_round(), view, 0, None);
        Self { ballot, votes: MultiSignature::none() }
    }

    /// H8: the view that the operator has named for `roster` to begin from. It needs no votes either.
    pub fn restart(roster: &Roster) -> Option<Self> {
        let [Edit::Restart { view, weight }, ..] = roster.changes().last()?.change.edits[..] else {
            return None;
        };
        let ballot = Ballot::new(roster.first_round(), view, weight.into(), None);
        Some(Self { ballot, votes: MultiSignature::none() })
    }

    /// Never true of a hand-over, which answers no scan and acknowledges nothing (H2).
    pub fn is_valid(&self, roster: &Roster) -> bool {
        (self.ballot.successor.is_none() && self.has_quorum(roster))
            || *self == Self::genesis(roster)
            || Self::restart(roster).is_some_and(|restart| restart == *self)
    }

    /// Whether a quorum of `roster` made it, which shows that all earlier rosters have ended.
    pub fn is_made_under(&self, roster: &Roster) -> bool {
        self.ballot.round > roster.first_round() && self.is_valid(roster)
    }

    /// The same, and it can be of no rival of `roster` (H9).
    pub fn proves(&self, roster: &Roster) -> bool {
        self.ballot.names(roster) && self.is_made_under(roster)
    }

    /// Whether the roster before `roster` handed this view over to it.
    pub fn is_hand_over_to(&self, roster: &Roster) -> bool {
        self.ballot.successor == Some(roster.digest())
            && roster.previous().is_some_and(|previous| self.has_quorum(previous))
    }

    fn has_quorum(&self, roster: &Roster) -> bool {
        let topic = Statement::Vote(&self.ballot).topic(roster);
        let is_a_rivals = self.ballot.proposer == NAMES_ROSTER && !self.ballot.names(roster);
        !is_a_rivals && roster.is_multi_signed(topic, &self.votes, roster.quorum())
    }

    pub fn height(&self) -> Height {
        self.ballot.height()
    }
}
