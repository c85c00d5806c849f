//! What members send each other.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Roster;

/// The version of the wire format. Peers must agree on it before they exchange messages.
pub const WIRE_VERSION: u16 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Ping(u64),
    Pong(u64),
}

/// Small messages must never wait behind bulky ones, so each lane has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Bulk,
}

impl Message {
    pub fn lane(&self) -> Lane {
        Lane::Control
    }

    /// The longest message that a correct member of `roster` sends.
    pub fn bytes_max(roster: &Roster) -> usize {
        (1 << 20) + roster.slots() * 256
    }

    pub fn encode(&self) -> Vec<u8> {
        crate::crypto::encode(self)
    }

    /// Refuses malformed input and leftover bytes.
    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }
}
