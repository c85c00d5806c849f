//! What the members agree on: entries, batches, views and certificates.

mod batch;
mod certificate;
mod entry;
mod view;

pub use batch::{Batch, BatchName, Coding, Seal, SealName};
pub use certificate::{Ballot, Certificate, Height};
pub(crate) use entry::Hashed;
pub use entry::{Entry, Equivocation, Published, SignedEntry, VALUE_BYTES_MAX};
pub use view::{Snapshot, Version, View};

/// Counts certificates: each round can begin only once the one before it has a certificate.
pub type Round = u64;

/// Orders one slot's entries. It is the round in which the owner signed (R1); 0 is "never written".
pub type Seq = u64;
