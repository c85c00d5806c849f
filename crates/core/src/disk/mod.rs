//! What must be on disk before a vote leaves (R8, R15), and reading it back.
//!
//! The store holds a checkpoint, which has a whole snapshot, and records of what has changed since.
//! Those leave out the values of coded batches: each voucher has stored one shard of those instead.

mod coding;
mod reader;
mod rebuild;
mod record;
mod shards;
mod writer;

pub use coding::Shard;
pub(crate) use coding::prepare_coding;
pub(crate) use reader::recover;
pub(crate) use rebuild::Rebuild;
pub(crate) use record::first_record;
pub(crate) use shards::Shards;
pub(crate) use writer::Disk;
