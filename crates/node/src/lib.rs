//! Runs a Stillframe member: the sockets, the disk and the clock around the protocol core.
//!
//! A node has three busy threads. The driver's owns the core and the peers' sockets; one does the
//! disk's waiting; one serves clients.

mod allowance;
mod daemon;
mod driver;
mod metrics;
pub mod provision;
mod report;
mod rosters;
mod spare;
pub mod store;
mod transport;

pub use daemon::{interruption, run, run_with};
pub use transport::Twin;
