//! The messages by which a scanner polls the voters.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::members::Members;
use stillframe_kernel::{LastVote, NodeId, Nonce};
use stillframe_kernel::{budget, ids};
use strum::{EnumDiscriminants, FromRepr};

/// The messages of polls (R13).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(ReadKind), vis(pub(crate)), derive(FromRepr))]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Read {
    Ping(u64) = 0,
    Pong(u64) = 1,
    Poll(Poll) = 2,
    /// From a hub to its block: its scanners, with their nonces.
    Question {
        number: u64,
        /// The block's beat, in microseconds, by which its members take turns.
        beat: u64,
        #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
        scanners: Vec<(NodeId, Nonce)>,
    } = 3,
    /// From a voter to a hub: its last vote and a tag for each scanner, if it may answer.
    Stated {
        number: u64,
        voted: LastVote,
        tags: Vec<u64>,
        /// It cannot vote. This is for operators' eyes only.
        abstains: bool,
    } = 4,
    /// From a hub to a scanner: all of the block's answers so far.
    Report(Box<Report>) = 5,
    /// Several of those, which share a packet. All polls but the first are for guests.
    Polls(#[borsh(deserialize_with = "budget::list")] Vec<Poll>) = 6,
    Reports(#[borsh(deserialize_with = "budget::list")] Vec<Report>) = 7,
}

/// A turn as a block's hub, counted on the block's beat.
pub type Tick = u64;

/// From a scanner to the hub of `tick`, or from a member of that block who passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub scanner: NodeId,
    pub tick: Tick,
    /// How often it has been passed on.
    pub hops: u8,
    pub request: Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub nonce: Nonce,
    /// Keep each voter's tag apart, because a sum has been spoilt.
    pub singly: bool,
    /// Report the slowest voters too.
    pub thorough: bool,
    /// No client waits for it.
    pub idle: bool,
    /// The light site or observer that the tags are for, if the scanner is only its gateway.
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub guest: Option<NodeId>,
}

/// It names voters by their place in the block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub nonce: Nonce,
    pub block: u16,
    #[borsh(deserialize_with = "budget::list")]
    pub parts: Vec<Tags>,
    pub abstaining: Members,
    /// The hub has more polls than it should.
    pub crowded: bool,
    pub beat: u64,
    /// Another member passed the poll on.
    pub is_relayed: bool,
    pub is_for_guest: bool,
}

/// Says that `voters` all stated `voted`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tags {
    pub voted: LastVote,
    pub voters: Members,
    /// The XOR of the voters' tags, or each in turn.
    pub tags: Vec<u64>,
}
