//! What members send each other, and how it is encoded.
//!
//! Releases can serve side by side if their [`Versions`] overlap. To keep that true:
//!
//! - Each kind of message has a number, which is never changed or used again.
//! - The fields of a released kind never change, nor do the types in them. Add a new kind instead.
//! - A node skips a kind of [`Message`], [`Read`], [`Note`] or [`Nat`] that it does not know.
//! - A kind that rounds or scans need is sent only under a roster whose wire version has it.
//! - The greeting, [`Note`], [`Survey`] and [`Health`] serve every version, since they carry a node from
//!   one roster to the next. So does each version of [`guest`] that a release has had.

mod codec;
mod envelope;
pub mod feed;
mod fetch;
pub mod guest;
mod lane;
mod lifeline;
mod message;
pub mod nat;
mod note;
mod read;
mod round;
mod survey;
mod train;
mod tunnel;
mod versions;

pub use codec::{DecodeError, NO_KIND};
pub use envelope::Enclosed;
pub use fetch::{Goods, Want, Wanted};
pub use lane::Lane;
pub use lifeline::Lifeline;
pub use message::{Message, URGENT_PROOFS_MAX};
pub use nat::Nat;
pub use note::Note;
pub use read::{Poll, Read, Report, Request, Tags, Tick};
pub use round::{Convicted, Proof, Proposal, Pushed, Recap};
pub use stillframe_kernel::roster::Versions;
pub use stillframe_kernel::{Answer, LastVote, Nonce, Shard, Share, Subject};
pub use survey::{Health, OLD_GUESTS_MAX, POSITIONS_MAX, Position, Survey};
pub use train::TrainPacket;
pub use tunnel::{Frame, Tunnel, Way};
pub use versions::{OWN_VERSIONS, WIRE_VERSION, check_version};
