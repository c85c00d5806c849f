//! The range of wire versions that opens a greeting.

use std::fmt;

/// The newest wire version that this release speaks.
pub const WIRE_VERSION: u16 = 8;

/// The wire versions that a node speaks. Two nodes exchange messages if they have one in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: u16,
    pub newest: u16,
}

impl Versions {
    /// Those of this release.
    pub const OWN: Self = Self { oldest: 8, newest: WIRE_VERSION };
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "{newest}") } else { write!(f, "{oldest} to {newest}") }
    }
}
