//! How members ask each other how they are, when an operator wants to know.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::crypto::Signature;
use stillframe_kernel::roster::{Challenge, Versions};
use stillframe_kernel::{NodeId, ids};

/// A voter names at most this many guests that cannot follow the newest wire version.
pub const OLD_GUESTS_MAX: usize = 256;

/// A voter passes on the positions of at most this many followers, which is more than it has seats for.
pub const POSITIONS_MAX: usize = 512;

/// A follower's own word on how it is fed. No rule rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub upstream: Option<NodeId>,
    /// How many rounds it was behind both of its voters, at their last pongs.
    pub lag: u32,
}

/// The asker's clock and round. The answer repeats them, so the asker need remember nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    pub micros: u64,
    pub round: u64,
    /// The operator's, if the answer is to be signed.
    pub challenge: Option<Challenge>,
}

/// A member's own word on its last few seconds. No rule rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Health {
    pub round: u64,
    /// A typical round trip to a peer.
    pub trip_micros: u32,
    /// A typical write to the log, if there was any.
    pub sync_micros: Option<u32>,
    /// How much of the time it stood still with work to do.
    pub paused_percent: u8,
    pub is_catching_up: bool,
    pub release: [u16; 3],
    pub versions: Versions,
    /// On `versions` and the survey's challenge, if it has one.
    pub signature: Option<Signature>,
}
