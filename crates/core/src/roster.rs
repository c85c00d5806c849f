//! Who the members are, and how many of them make a quorum.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{self, Digest, KeyFault, PublicKeys, Verifier};
use crate::members::Members;

/// A member's number, which is also the number of its slot.
pub type NodeId = u16;

/// The most slots that a roster can list.
pub const SLOTS_MAX: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub keys: PublicKeys,
    /// Where peers reach it, as `host:port`.
    pub address: String,
    /// Members of one region are assumed to be near each other. This affects only speed.
    pub region: String,
}

/// A roster as plain data. Member `i` owns slot `i`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// Random, and part of every signed statement.
    pub cluster: [u8; 16],
    /// Part of every signed statement. The first roster is number 0.
    pub number: u32,
    /// How many faulty members the cluster tolerates: f.
    pub faults: u16,
    pub members: Vec<Member>,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum RosterError {
    #[error("a roster needs 1 to {SLOTS_MAX} members, and this one has {0}")]
    Size(usize),
    #[error("{members} members cannot tolerate {faults} faults, which takes {}", 3 * faults + 1)]
    TooManyFaults { members: usize, faults: usize },
    #[error("member {member} has a bad key: {fault}")]
    BadKey { member: NodeId, fault: KeyFault },
    #[error("members {0} and {1} share a key")]
    SharedKey(NodeId, NodeId),
}

/// A [`Listing`] with its keys parsed.
pub struct Roster {
    listing: Listing,
    voters: Members,
    pub(crate) verifier: Verifier,
}

impl Roster {
    /// Parses the keys and refuses weak or shared ones. Call [`Roster::check_proofs`] as well
    /// before trusting a listing for the first time.
    pub fn new(listing: Listing) -> Result<Self, RosterError> {
        let (members, faults) = (listing.members.len(), usize::from(listing.faults));
        if !(1..=SLOTS_MAX).contains(&members) {
            return Err(RosterError::Size(members));
        }
        if members <= 3 * faults {
            return Err(RosterError::TooManyFaults { members, faults });
        }
        let mut holders = BTreeMap::new();
        for (id, Member { keys, .. }) in (0..).zip(&listing.members) {
            for key in [&keys.signing[..], &keys.voting[..], &keys.exchange[..]] {
                if let Some(first) = holders.insert(key, id) {
                    return Err(RosterError::SharedKey(first, id));
                }
            }
        }
        let verifier = Verifier::new(listing.members.iter().map(|member| &member.keys))
            .map_err(|(member, fault)| RosterError::BadKey { member, fault })?;
        Ok(Self { voters: (0..members as NodeId).collect(), listing, verifier })
    }

    /// Checks every voting key's proof of possession, at about a millisecond a member.
    pub fn check_proofs(&self) -> Result<(), RosterError> {
        (0..).zip(&self.listing.members).try_for_each(|(member, Member { keys, .. })| {
            keys.check().map_err(|fault| RosterError::BadKey { member, fault })
        })
    }

    /// A roster of `members` in `regions` regions whose signatures are cheap and forgeable, with
    /// each member's keys.
    #[cfg(feature = "stand-in")]
    pub fn stand_in(members: usize, regions: usize) -> (Self, Vec<crypto::SecretKeys>) {
        let keys: Vec<_> = (0..members as NodeId).map(crypto::SecretKeys::stand_in).collect();
        let member = |(id, keys): (usize, &crypto::SecretKeys)| Member {
            keys: keys.public(),
            address: format!("member-{id}:1"),
            region: format!("region-{}", id * regions / members),
        };
        let listing = Listing {
            cluster: [0; 16],
            number: 0,
            faults: most_faults(members),
            members: keys.iter().enumerate().map(member).collect(),
        };
        let voters = (0..members as NodeId).collect();
        (Self { listing, voters, verifier: Verifier::StandIn }, keys)
    }

    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Identifies the whole listing.
    pub fn digest(&self) -> Digest {
        crypto::hash_of("roster", &self.listing)
    }

    /// How many slots a view has.
    pub fn slots(&self) -> usize {
        self.listing.members.len()
    }

    pub fn voters(&self) -> &Members {
        &self.voters
    }

    /// f: how many faulty members the cluster tolerates.
    pub fn faults(&self) -> usize {
        usize::from(self.listing.faults)
    }

    /// q: any two sets of this many voters share a correct one.
    pub fn quorum(&self) -> usize {
        (self.voters.len() + self.faults()) / 2 + 1
    }

    /// n - f: the most voters that one can wait for.
    pub fn correct(&self) -> usize {
        self.voters.len() - self.faults()
    }
}

/// The largest f that `members` members allow.
pub fn most_faults(members: usize) -> u16 {
    (members.saturating_sub(1) / 3) as u16
}
