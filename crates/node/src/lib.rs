//! Runs a Stillframe member: the sockets, the disk and the clock around the protocol core.
//!
//! A node has five busy threads. One serves clients, and one, in `reads`, serves scans and receives
//! datagrams. The others have a lower priority. The `driver` runs the rest of the core on two, one for
//! rounds and one for the TCP connections, and the last waits for the disk.

mod alarm;
mod allowance;
mod away_note;
mod budget;
mod checking;
mod clients;
mod crossing;
mod daemon;
mod datagram;
mod disk;
mod driver;
mod evidence;
mod files;
mod guests;
mod health;
mod holder;
mod metrics;
mod notify;
mod old_log;
mod post;
pub mod provision;
mod reads;
mod refuge;
mod report;
mod requests;
mod role;
mod roster_file;
mod roster_note;
mod staging;
#[cfg(test)]
mod testing;
mod transport;
mod unvoted;
mod usage;
mod volatile;

pub use clients::{check_api, interruption, serve_routes};
pub use daemon::{Meddlers, run, run_with, run_with_meddlers};
pub use guests::{
    Answer, FeedMeddler, Intruder, LightSite, Meddler, await_admission, intrude, run_guest,
    run_guest_with, start_crowd,
};
pub use role::NewRole;
pub use transport::{Twin, can_dial_a_correct_one};
