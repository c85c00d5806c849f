//! The numbered rules of `docs/dev/spec.md`, and the keys. Every answer that a client gets depends on
//! this crate. ARCHITECTURE.md lists what else can change one.
//!
//! [`Kernel`] is one member under one roster. It sends nothing and reads no clock: its caller decides
//! what to try and when, and may be wrong about that without harm to an answer. The caller is trusted
//! only to pass things on unchanged: the time, a fresh nonce, the folder and its records, which writes
//! are synced, clients' requests, what the transport has found out, and all that the kernel gives out.
//!
//! | Module | Holds | Gives |
//! |---|---|---|
//! | `verified` | nothing | entries, seals and certificates that only a check can construct |
//! | `owner` | its uncovered entries | signed entries, acknowledgments |
//! | `voucher` | its shards | vouches |
//! | `convictions` | proofs against owners | whose entries get no vouch |
//! | `marks` | the slots of those | tags that tell a guest of them |
//! | `acceptor` | the snapshot, the seals, the last vote | votes |
//! | `witness` | the keys shared with peers | tags, on any thread |
//! | `freshness` | nonces and answers | which scans may return which view |
//! | `confirmation` | the ballots that answers name | views that a scan may return ahead of their certificates |
//! | `sweep` | the late values that it has renewed | whether an earlier process's value can still land |
//! | `dating` | when certificates came and polls left | which views clients may see |
//! | `settling` | when R11 ended | when the member stops counting among the f |
//! | `recovery` | the steps of a restart | the floor, the right to vote |
//! | `opening` | nothing | the roster that a process starts under |
//! | `doubt` | what others say of later rosters | whether the member may muster |
//! | `choice` | the best bid | pledges for a successor |
//! | `ending` | since when it checks every signature | when it may commit |
//! | `closing` | the successor | an end to answers, on proof of a decision |
//! | `naming` | who speaks for a later roster | whether an old certificate shows it in force |
//! | `restart` | nothing | the record with which a site begins again after a disaster |
//! | `overrun` | what it signed under its last roster | proof that it served after that had ended |
//! | `salvage` | what no later view on disk covers | all that a restart can begin from |
//! | `guest` | a light site's or an observer's requests | answers from views that it has checked itself |
//! | `log` | write numbers | records. It alone releases a share, once that is synced |

#![cfg_attr(not(test), deny(clippy::unwrap_used))]

mod acceptor;
#[cfg(feature = "lies")]
mod branch;
pub mod budget;
mod choice;
mod closing;
mod coding;
mod confirmation;
mod contents;
mod convictions;
pub mod crypto;
mod dating;
mod doubt;
mod ending;
mod freshness;
mod guest;
pub mod ids;
mod kernel;
pub mod lattice;
pub mod lock;
mod log;
mod marks;
pub mod members;
mod naming;
mod opening;
mod overrun;
mod owner;
mod paged;
mod rebuild;
mod recovery;
mod restart;
pub mod roster;
mod salvage;
mod secrets;
mod settling;
mod share;
mod sweep;
mod verified;
mod voucher;
mod waiting;
mod witness;

pub use acceptor::NoVote;
pub use choice::{Bid, Decision, NotTaken, Pledge};
pub use coding::{Code, Shard};
pub use confirmation::LastVote;
pub use contents::Contents;
pub use dating::{DATE_HOLDS_FOR, Dated, Time};
pub use doubt::Progress;
pub use freshness::{Freshness, Release};
pub use guest::{Chosen, GuestKernel, Taken};
pub use kernel::{Effect, Halt, Kernel, RequestId, Storage};
pub use lattice::{Snapshot, VALUE_BYTES_MAX};
pub use log::Write;
pub use marks::MarksPolls;
pub use opening::{Fate, Listed, RosterProof};
pub use owner::SlotNote;
pub use rebuild::StoredBase;
pub use recovery::{Answer, Standing};
pub use restart::{RestartError, held_in, restart_edit, restart_record, unused_restart};
pub use roster::{NodeId, Roster};
pub use salvage::Salvage;
pub use share::{Share, Subject};
pub use verified::{Certified, Entrance, Filled, HandOver, Held, Quorate, Sealed};
pub use voucher::NoVouch;
pub use witness::{Nonce, Witness};
