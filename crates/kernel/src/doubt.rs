//! What members tell one whose disk may be older than the roster in force (H6).

use borsh::{BorshDeserialize, BorshSerialize};

/// How far through the rosters a site has gone. It only rises, unless the disk is replaced.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Progress(u32);

impl Progress {
    /// Denies nothing.
    pub const UNKNOWN: Self = Self(u32::MAX);

    pub fn entered(number: u32) -> Self {
        Self(2 * number)
    }

    pub fn closed(number: u32) -> Self {
        Self(2 * number + 1)
    }
}
