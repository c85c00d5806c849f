//! What a follower says to its gateways and its upstream, and what they say to it.
//!
//! These travel as [`guest`](crate::guest) messages, on connections that begin with this module's knock.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::{Certificate, Equivocation, Height, Published, Seq};
use stillframe_kernel::{NodeId, Nonce};

use crate::Tags;

/// A follower sends these before its TLS handshake. The last byte is the version of what follows.
pub const KNOCK: [u8; 2] = [b'F', 1];

/// From a follower. Only a voter heeds polls, entries and calls for a round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Up {
    /// It comes first, and again under each new roster. What follows it is under the roster with this number.
    Ping {
        roster: u32,
    } = 0,
    /// Feed me views. I hold the one with the hash `base`.
    Subscribe {
        number: u32,
        base: Option<Digest>,
    } = 1,
    Unsubscribe = 2,
    /// All has come up to the message with this receipt.
    Received(u32) = 3,
    /// Poll the voters. The fields are those of [`Errand::Poll`](crate::guest::Errand::Poll).
    Poll {
        nonce: Nonce,
        effort: u8,
        singly: bool,
    } = 4,
    /// Send this entry with the next wave.
    Publish(Box<Published>) = 5,
    /// Have the current round certified, even with nothing new.
    CallRound = 6,
}

/// To a follower, which believes none of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Down {
    /// It has the height of the sender's snapshot.
    Pong(Height) = 0,
    /// Begins the subscription with this number, from its base or else from the empty view.
    Begin { number: u32, has_base: bool, receipt: u32 } = 1,
    /// The next cells, in rising order, in which a view differs from the last one. A receipt ends the view.
    Cells { cells: Vec<Cell>, receipt: Option<u32> } = 2,
    /// A certificate for one of the last [`VIEWS_KEPT`] views.
    Certified(Box<Certificate>, Beat) = 3,
    /// Answers to a poll, which name voters by id, and the height of the sender's snapshot.
    Tags { nonce: Nonce, parts: Vec<Tags>, height: Height } = 4,
    /// Proofs of equivocation that this connection has not had.
    Marks(Vec<Equivocation>) = 5,
    /// The sender feeds too many, and this follower could take its place. It goes on feeding meanwhile.
    Refer(NodeId) = 6,
}

/// Both ends of a subscription remember this many of its views. The base is the first.
pub const VIEWS_KEPT: usize = 3;
/// A correct upstream sends no more views than this between two certificates.
pub const UNCERTIFIED_MAX: usize = 4;

/// How long after this arrives the next wave of entries leaves the voters, and how far apart waves are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beat {
    pub wave_in_micros: u32,
    pub period_micros: u32,
}

/// One cell of a view, with no signature: the view's hash proves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cell {
    pub cell: NodeId,
    pub seq: Seq,
    pub body: CellBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum CellBody {
    /// The cell is void, or unwritten if its seq is 0.
    None = 0,
    Whole(Bytes) = 1,
    /// Compressed by zstd, with the cell's body in the last view as the dictionary.
    Packed(Bytes) = 2,
    /// The fields in which it differs from that body, as `core::feed::fields` writes them.
    Fields(Bytes) = 3,
}

impl Cell {
    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        let (CellBody::Whole(body) | CellBody::Packed(body) | CellBody::Fields(body)) = &self.body
        else {
            return size_of::<(NodeId, Seq)>();
        };
        size_of::<(NodeId, Seq)>() + body.len()
    }
}
