//! A member's log on disk: its formats, its two files, and how it is read back after a crash.
//!
//! Records are opaque bytes here. The kernel says what they hold.

mod anchor;
mod birth;
mod direct;
mod folder;
pub mod format;
mod log;
mod milestone;
mod receipt;
mod tail;
mod tally;
#[cfg(test)]
mod tests;
mod watermark;

pub use birth::birthmark;
pub use folder::{Held, Locked};
pub use log::{Found, Log};
