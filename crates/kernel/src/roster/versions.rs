//! The wire version that a roster puts in force, and a voter's word that it can speak one (H13).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{NodeId, Roster};
use crate::crypto::{Digest, SecretKeys, Signature, hash_of};

/// The version of a roster whose history names none, as is true of all that release 0.3.0 made.
pub const FIRST_WIRE_VERSION: u16 = 8;

/// The operator draws one for each question, so that no earlier answer can be shown again.
pub type Challenge = [u8; 16];

/// The wire versions that a program speaks. Two nodes exchange messages if they have one in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Versions {
    pub oldest: u16,
    pub newest: u16,
}

impl Versions {
    pub fn contains(self, version: u16) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "{newest}") } else { write!(f, "{oldest} to {newest}") }
    }
}

impl Roster {
    /// The version that every voter speaks, and writes its log in, under this roster.
    pub fn wire_version(&self) -> u16 {
        self.edition.wire_version
    }

    /// From wire version 9 on, a process takes its slot before it writes (R23), and claims are signed
    /// apart from values (C1).
    pub fn has_takes(&self) -> bool {
        self.wire_version() > FIRST_WIRE_VERSION
    }

    /// A voter's word that its program speaks `versions`.
    pub fn sign_versions(
        &self,
        challenge: Challenge,
        versions: Versions,
        voter: &SecretKeys,
    ) -> Signature {
        voter.sign(self.versions_topic(challenge, versions))
    }

    pub fn are_versions_signed(
        &self,
        challenge: Challenge,
        versions: Versions,
        voter: NodeId,
        signature: &Signature,
    ) -> bool {
        self.is_signed(self.voters(), voter, self.versions_topic(challenge, versions), signature)
    }

    /// It names no roster, since the operator's file may be ahead of the fleet.
    fn versions_topic(&self, challenge: Challenge, versions: Versions) -> Digest {
        hash_of("wire versions", &(self.listing().cluster, challenge, versions))
    }
}
