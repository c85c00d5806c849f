//! Stillframe's protocol, with no I/O, clock or threads of its own.
//!
//! [`Node`] is the whole state machine under one roster, and [`Site`] carries it from one roster to
//! the next. The daemon and the simulator both drive that. Comments cite
//! the numbered rules (R1, R2, ...) of `docs/protocol.md`.
//!
//! | Module | Step |
//! |---|---|
//! | `owner` | signs this node's updates and acknowledges them |
//! | `spread` | carries values to every node |
//! | `seal` | has a quorum vouch for batches of entries |
//! | `agree` | lattice agreement over sealed entries |
//! | `scan` | proves a certified view fresh |
//! | `restart`, `disk` | what survives a crash, and how a node comes back |
//! | `handover` | moves from one roster to the next |
//! | `calls`, `lead` | who speaks first and through whom; these affect only speed |

mod agree;
mod calls;
mod chores;
pub mod crypto;
mod disk;
pub mod grid;
pub mod handover;
pub mod io;
pub mod lattice;
mod lead;
pub mod members;
pub mod message;
mod node;
mod owner;
mod peers;
mod recent;
mod restart;
pub mod roster;
mod scan;
mod seal;
mod spread;
mod timing;
mod waiting;

pub use chores::Chore;
pub use handover::Site;
pub use io::{Machine, Output, RequestId, Status, Time, Tuning};
pub use lattice::{Snapshot, VALUE_BYTES_MAX};
pub use message::Message;
pub use node::Node;
pub use roster::{NodeId, Roster};
