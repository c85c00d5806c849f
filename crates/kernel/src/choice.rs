//! A member's part in choosing one successor for its roster (H5).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::{MultiSignature, Rank};
use crate::roster::SignedChange;

/// A change that stands to be chosen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bid {
    pub next: SignedChange,
    pub level: u32,
    /// A quorum's backing at the level below. At level 0 the operator's signature is enough.
    pub backing: MultiSignature,
}

impl Bid {
    pub fn first(next: SignedChange) -> Self {
        Self { next, level: 0, backing: MultiSignature::none() }
    }

    pub fn rank(&self) -> Rank {
        Rank { level: self.level, successor: self.next.change.digest() }
    }
}

/// One member's signatures on a rank.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub rank: Rank,
    pub backing: MultiSignature,
    /// Withheld if the member may have backed a rival that ranks above the level below.
    pub commitment: Option<MultiSignature>,
}

/// A quorum has committed to a change at this level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub level: u32,
    pub commitments: MultiSignature,
}
