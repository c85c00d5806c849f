//! The numbered rules of `docs/protocol.md`, and the keys. Every answer that a client gets depends on
//! this crate, and on no other part of the protocol.
//!
//! [`Kernel`] is one member under one roster. It has no clock and sends nothing: its caller decides
//! what to try and when, and may be wrong in any way without harm to an answer. The caller is trusted
//! for four things only: it gives a kernel the records that were stored, and a nonce that is fresh,
//! it calls a write synced only when it is, and it keeps the times of R17.
//!
//! | Module | Holds | Gives |
//! |---|---|---|
//! | `verified` | nothing | entries, seals and certificates that only a check can construct |
//! | `owner` | its uncovered entries | signed entries, acknowledgments |
//! | `voucher` | its shards | vouches |
//! | `convictions` | proofs against owners | whose entries get no vouch |
//! | `acceptor` | the snapshot, the seals, the last vote | votes |
//! | `freshness` | nonces and answers | which scans may return which view |
//! | `dating` | when certificates came and polls left | which views clients may see |
//! | `settling` | when R11 ended | when the member stops counting among the f |
//! | `recovery` | the steps of a restart | the floor, the right to vote |
//! | `ending` | since when it checks every signature | pledges for a successor |
//! | `overrun` | what it signed under its last roster | proof that it served after that had ended |
//! | `salvage` | what no later view on disk covers | all that a restart can begin from |
//! | `log` | write numbers | records. It alone releases a share, once that is synced |

#![cfg_attr(not(test), deny(clippy::unwrap_used))]

mod acceptor;
#[cfg(feature = "lies")]
mod branch;
mod choice;
mod coding;
mod convictions;
pub mod crypto;
mod dating;
mod doubt;
mod ending;
mod freshness;
mod kernel;
pub mod lattice;
mod log;
pub mod members;
mod overrun;
mod owner;
mod rebuild;
mod recovery;
pub mod roster;
mod salvage;
mod settling;
mod share;
mod verified;
mod voucher;
mod waiting;

pub use acceptor::{Contents, NoVote};
pub use choice::{Bid, Decision, Pledge};
pub use coding::{Code, Shard};
pub use dating::{DATE_HOLDS_FOR, Dated, Time};
pub use doubt::Progress;
pub use freshness::{Freshness, Nonce, Release, Witness};
pub use kernel::{Effect, Halt, Kernel, RequestId, Storage};
pub use lattice::{Snapshot, VALUE_BYTES_MAX};
pub use log::Write;
pub use recovery::{Answer, Standing};
pub use roster::{NodeId, Roster};
pub use salvage::Salvage;
pub use share::{Share, Subject};
pub use verified::{Certified, Entrance, Filled, HandOver, Held, Quorate, Sealed};
pub use voucher::NoVouch;
