//! What a voter that is away, on a link too thin for the rounds, and one of its sponsors say to each other.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::lattice::Published;

use crate::guest::Ask;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[expect(clippy::large_enum_variant, reason = "a message holds it in a box")]
pub enum Lifeline {
    /// A guest's ask for a poll and all slots, and an entry that the view is to show. The tags and the certificate
    /// come unbidden. The slots come only after [`Lifeline::More`], in pieces of about `piece_bytes`.
    /// An ask to watch is for the pieces of the view with just that height.
    Ask { ask: Ask, entry: Option<Published>, piece_bytes: u16 } = 0,
    /// Send these pieces for the ask with this number. Each `u16::MAX` asks for an answer of zeros, to time the link.
    /// With the number 0, they need no ask.
    More { number: u32, pieces: Vec<u16> } = 1,
    /// A number and a list of what a gateway would send a guest, compressed. With a certificate the number is
    /// how many pieces its view has, and with slots it is which piece they are.
    Answer(Bytes) = 2,
    /// To a voter that is away: no round ends without it.
    Needed = 3,
    /// Pass this entry on, ahead of the next ask.
    Entry(Published) = 4,
}
