//! Everything that a member ever signs.

use borsh::BorshSerialize;

use super::{Digest, hash_of};
use crate::Roster;
use crate::handover::Rank;
use crate::lattice::{Ballot, Coding, Entry, Height};

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum Statement<'a> {
    /// An owner publishes a value (R1). Ed25519.
    Entry(&'a Entry),
    /// A proposer asks something of the voters, through relays. Ed25519.
    Call(Digest),
    /// An owner states that its slot's entry in the batch with this id is its own (R14). BLS.
    Claim(Digest),
    /// A voter vouches for the batch with this id (R3, R4) and coding (R15). BLS.
    Vouch(Digest, Option<Coding>),
    /// A voter votes (R7). BLS.
    Vote(&'a Ballot),
    /// A member's lock is the ballot's view. Not a vote: no scan counts it (R12). BLS.
    Muster(&'a Ballot),
    /// A voter that has seen this root of nonces last voted at this height (R13). A keyed hash.
    Poll(Digest, Height),
    /// A member's best bid is for this successor, at this level or above (H5). BLS.
    Back(Rank),
    /// The same, and it has held no rival's bid that ranks above the level below (H5). BLS.
    Commit(Rank),
}

impl Statement<'_> {
    /// What is signed: it binds the statement's kind, the cluster and the roster's number.
    pub fn topic(&self, roster: &Roster) -> Digest {
        let listing = roster.listing();
        hash_of("statement", &(listing.cluster, listing.number, self))
    }
}
