//! Hostile input for every decoder, and for running nodes. Each function takes any bytes, and
//! panics only if it finds a bug. This crate's property tests and the targets in `fuzz/` call them.
//!
//! Random bytes seldom get past a decoder's first check, so most inputs are read as a script of
//! damage to do to real messages and files. No corpus has to be kept.

mod decoders;
pub mod dense;
mod nodes;
mod script;

pub use decoders::{answer, history, message, settings, store};
pub use nodes::{messages_to_nodes, records_to_node};
