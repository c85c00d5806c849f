//! What must be on disk before a share leaves (R8, R15), and reading it back.
//!
//! The store holds a checkpoint, which has a whole snapshot, and records of what has changed since.
//! Those leave out the values of coded batches: each voucher has stored one shard of those instead.

mod format2;
mod header;
mod inventory;
mod reader;
mod record;
mod settled;
mod writer;

pub(crate) use header::Header;
pub(crate) use reader::{Stored, recover};
pub(crate) use record::{CodedBatch, StoredSeal, first_record};
pub(crate) use writer::Log;
pub use writer::Write;
