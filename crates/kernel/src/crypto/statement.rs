//! Everything that a member ever signs.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Digest, hash_of};
use crate::Roster;
use crate::lattice::{Ballot, Coding, Cut, Entry};

/// The numbers are part of stored certificates and saved proofs, and never change.
#[derive(Clone, Copy, Debug, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Statement<'a> {
    /// An owner publishes a value (R1). Ed25519.
    Entry(&'a Entry) = 0,
    /// What a voucher signed under disk format 2. No one signs it now (R14). BLS.
    Format2Vouch(Digest, Option<Coding>) = 3,
    /// A voter votes (R7). BLS.
    Vote(&'a Ballot) = 4,
    /// A member's best bid is for this successor, at this level or above (H5). BLS.
    Back(Rank) = 7,
    /// The same, and it has held no rival's bid that ranks above the level below (H5). BLS.
    Commit(Rank) = 8,
    /// A voter vouches for a cut, and for its own entry in it (R3). BLS.
    Vouch(&'a Cut) = 9,
    /// A voter puts its name to its share on this topic, so that a bad one convicts it. Ed25519.
    Share(Digest, &'a [u8; 96]) = 10,
    /// A voter has closed for the roster with this digest (H1). Ed25519.
    Closed(Digest) = 11,
    /// A voter has entered the roster with this digest (H9). Ed25519.
    Entered(Digest) = 12,
    /// An owner has granted the reservation whose receipt has this hash. Ed25519.
    Receipt(Digest) = 20,
}

impl Statement<'_> {
    /// What is signed: it binds the statement's kind, the cluster and the roster's number.
    pub fn topic(&self, roster: &Roster) -> Digest {
        self.topic_under(roster, roster.number())
    }

    /// Its topic under the same cluster's roster with that number.
    pub(crate) fn topic_under(&self, roster: &Roster, number: u32) -> Digest {
        hash_of("statement", &(roster.listing().cluster, number, self))
    }
}

/// Orders bids for the next roster (H5). Rivals differ in `successor`, so no two tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rank {
    pub level: u32,
    /// The digest of the roster that the change makes.
    pub successor: Digest,
}

impl Rank {
    /// The bid whose backing this one rests on.
    pub fn below(self) -> Option<Self> {
        Some(Self { level: self.level.checked_sub(1)?, ..self })
    }
}
