//! What a vouch is for, and a quorum of them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Ballot, Round};
use crate::crypto::{Digest, MultiSignature, hash_of};

/// A cut of round c counts in rounds c to c+2 (R6). In round c+3 it can only be renewed (R9).
pub const LIVE_ROUNDS: Round = 3;

/// What a voucher signs (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    pub round: Round,
    /// [`Batch::id`](super::Batch::id).
    pub batch: Digest,
    /// The root of the values' shards, unless voters store them whole (R15).
    pub root: Option<Digest>,
    /// Its vouchers have seen the batch sealed before (R9).
    pub renewed: bool,
}

impl Cut {
    pub fn coding(&self) -> Option<Coding> {
        self.root.map(|root| Coding { round: self.round, root })
    }

    pub fn is_live_in(&self, round: Round) -> bool {
        self.round <= round && round - self.round < LIVE_ROUNDS
    }

    /// The same batch, for the first round in which this cut is not live.
    pub fn renewal(&self) -> Self {
        Self { round: self.round.saturating_add(LIVE_ROUNDS), renewed: true, ..*self }
    }
}

/// Names the shards of a cut's values (R15).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Coding {
    pub round: Round,
    pub root: Digest,
}

/// What a seal's quorum signed. The last two never lapse (R14).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    Cut(Cut),
    /// The last roster's vote to hand its view over, and the batch of that view's entries (H3).
    HandOver {
        ballot: Ballot,
        batch: Digest,
    },
    /// A batch that was sealed before an upgrade from disk format 2.
    Format2 {
        batch: Digest,
        coding: Option<Coding>,
    },
}

impl Warrant {
    pub fn id(&self) -> Digest {
        hash_of("warrant", self)
    }

    pub fn batch(&self) -> Digest {
        match self {
            Self::Cut(Cut { batch, .. })
            | Self::HandOver { batch, .. }
            | Self::Format2 { batch, .. } => *batch,
        }
    }

    pub fn cut(&self) -> Option<&Cut> {
        if let Self::Cut(cut) = self { Some(cut) } else { None }
    }

    pub fn coding(&self) -> Option<Coding> {
        match self {
            Self::Cut(cut) => cut.coding(),
            Self::HandOver { .. } => None,
            Self::Format2 { coding, .. } => *coding,
        }
    }

    pub fn is_live_in(&self, round: Round) -> bool {
        self.cut().is_none_or(|cut| cut.is_live_in(round))
    }

    /// Whether it can no longer be voted on or renewed in `round`.
    pub fn is_dead_in(&self, round: Round) -> bool {
        self.cut().is_some_and(|cut| cut.renewal().round < round)
    }
}

/// A quorum's word that a batch's values are in hand, as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub warrant: Warrant,
    pub vouchers: MultiSignature,
}
