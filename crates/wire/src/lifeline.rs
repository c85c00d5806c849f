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
    /// A guest's ask for a poll and all slots, and an entry to pass on. The tags and the certificate come
    /// unbidden. The slots come only after [`Lifeline::More`], in messages of about `piece_bytes`.
    Ask { ask: Ask, entry: Option<Published>, piece_bytes: u16 } = 0,
    /// Send so many further messages for the ask with this number.
    More { number: u32, count: u8 } = 1,
    /// A list of what a gateway would send a guest, compressed.
    Answer(Bytes) = 2,
    /// To a voter that is away: no round ends without it.
    Needed = 3,
}
