//! Stillframe's protocol, with no I/O, clock or threads of its own.
//!
//! [`Node`] is the whole state machine; the daemon and the simulator both drive it. Comments cite
//! the numbered rules (R1, R2, ...) of `docs/protocol.md`.

pub mod crypto;
pub mod io;
pub mod lattice;
pub mod members;
pub mod message;
mod node;
pub mod roster;

pub use io::{Output, RequestId, Status, Time, Tuning};
pub use lattice::{Snapshot, VALUE_BYTES_MAX};
pub use message::Message;
pub use node::Node;
pub use roster::{NodeId, Roster};
