//! Runs a Stillframe member: the sockets, the disk and the clock around the protocol core.
//!
//! A node has four busy threads. The driver's owns the core and the peers' sockets. The others wait
//! for the disk, serve clients, and do the core's chores.

mod allowance;
mod budget;
mod clients;
mod daemon;
mod datagram;
mod driver;
mod metrics;
mod notify;
pub mod provision;
mod report;
mod roster_file;
mod spare;
pub mod store;
#[cfg(test)]
mod testing;
mod transport;
mod volatile;

pub use clients::interruption;
pub use daemon::{run, run_with};
pub use transport::Twin;
