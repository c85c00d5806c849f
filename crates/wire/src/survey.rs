//! How members ask each other how they are, when an operator wants to know.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::crypto::Signature;
use stillframe_kernel::roster::{Challenge, Versions};

/// A voter names at most this many guests that cannot follow the newest wire version.
pub const OLD_GUESTS_MAX: usize = 256;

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
