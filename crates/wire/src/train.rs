//! A packet train: datagrams that leave together, so that the gaps with which they arrive show a link's rate.

use borsh::{BorshDeserialize, BorshSerialize};

/// With its headers, each then fills most of one datagram.
const PADDING_BYTES: usize = 1100;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TrainPacket {
    /// The number of the request.
    pub train: u32,
    /// How many follow this one.
    pub left: u16,
    /// The sender's own link is known to be quick, so it is not what slows the train.
    pub is_quick: bool,
    padding: [u8; PADDING_BYTES],
}

impl TrainPacket {
    /// About what one takes of a link.
    pub const BYTES: usize = PADDING_BYTES + 64;

    pub fn new(train: u32, left: u16, is_quick: bool) -> Self {
        Self { train, left, is_quick, padding: [0; _] }
    }
}

impl std::fmt::Debug for TrainPacket {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { train, left, is_quick, .. } = self;
        write!(f, "TrainPacket {{ train: {train}, left: {left}, is_quick: {is_quick} }}")
    }
}
