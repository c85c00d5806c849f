//! One voter's part of a seal or a certificate.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{Digest, MultiSignature, SecretKeys, Signature, Statement};
use crate::ids;
use crate::lattice::{Ballot, Cut, Round};
use crate::{NodeId, Roster};

/// What a share is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Cut(Cut),
    Ballot(Ballot),
}

impl Subject {
    pub fn topic(&self, roster: &Roster) -> Digest {
        match self {
            Self::Cut(cut) => Statement::Vouch(cut).topic(roster),
            Self::Ballot(ballot) => Statement::Vote(ballot).topic(roster),
        }
    }

    pub fn round(&self) -> Round {
        match self {
            Self::Cut(Cut { round, .. }) | Self::Ballot(Ballot { round, .. }) => *round,
        }
    }
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub subject: Subject,
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub voter: NodeId,
    pub point: [u8; 96],
    /// On the topic and the point. It is checked only once a sum has turned out bad.
    pub signature: Signature,
}

impl Share {
    pub(crate) fn sign(
        roster: &Roster,
        keys: &SecretKeys,
        voter: NodeId,
        subject: Subject,
    ) -> Self {
        let topic = subject.topic(roster);
        let point = keys.sign_share(voter, topic).sum;
        let signature = keys.sign(Statement::Share(topic, &point).topic(roster));
        Self { subject, voter, point, signature }
    }

    /// A share that no rule has allowed.
    #[cfg(feature = "lies")]
    pub fn forge(roster: &Roster, keys: &SecretKeys, voter: NodeId, subject: Subject) -> Self {
        Self::sign(roster, keys, voter, subject)
    }

    pub fn multi(&self) -> MultiSignature {
        MultiSignature { signers: [self.voter].into_iter().collect(), sum: self.point }
    }

    /// What [`Share::signature`] signs.
    pub fn signed_topic(&self, roster: &Roster) -> Digest {
        Statement::Share(self.subject.topic(roster), &self.point).topic(roster)
    }

    /// Whether its voter has put its name to a point that is no share. That takes a pairing.
    pub fn convicts(&self, roster: &Roster) -> bool {
        roster.is_signed(roster.voters(), self.voter, self.signed_topic(roster), &self.signature)
            && !roster.is_multi_signed(self.subject.topic(roster), &self.multi(), 1)
    }
}

impl std::fmt::Debug for Share {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} signs {:?}", self.voter, self.subject)
    }
}
