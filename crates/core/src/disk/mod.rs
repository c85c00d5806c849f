//! What must be on disk before a vote leaves (R8), and reading it back.

mod record;
mod writer;

pub(crate) use record::{first_record, recover};
pub(crate) use writer::Disk;
