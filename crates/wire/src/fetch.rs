//! What one member can ask another for, and what it gets.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stillframe_kernel::crypto::Digest;
use stillframe_kernel::lattice::{Certificate, Coding, Entry, Height, Published, Seq, View};
use stillframe_kernel::{NodeId, Shard};
use stillframe_kernel::{budget, ids};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Want {
    /// The entries of the batch whose id is the job's.
    Batch = 0,
    /// As many of these as fit in `bytes_max`, and at least one.
    Entries {
        #[borsh(deserialize_with = "budget::list")]
        wanted: Vec<Wanted>,
        bytes_max: u32,
    } = 1,
    /// The peer's newest whole view, if it is higher than `above`. With `keep`, the peer is to keep
    /// its values while they are fetched.
    View { above: Height, keep: bool } = 2,
    /// The peer's shard (R15).
    Shard(Coding) = 3,
    /// [`Want::View`] from wire version 9 on, for a view of many slots. `outline` has the sum of each slot's seqs in
    /// the sender's own, as planes of bytes, compressed.
    Changes { above: Height, keep: bool, outline: Bytes } = 4,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Goods {
    Nothing = 0,
    Batch(#[borsh(deserialize_with = "budget::list")] Vec<Entry>) = 1,
    /// A signature that the sender lacks is all zeros.
    Entries(#[borsh(deserialize_with = "budget::list")] Vec<Published>) = 2,
    View(Box<Certificate>, Box<View>) = 3,
    Shard(Box<Shard>) = 4,
    /// The encoding of `Entries`' list, compressed.
    Packed(Bytes) = 5,
    /// A view, as the cells of the slots in which it differs from the outline in [`Want::Changes`].
    Changes(Box<Certificate>, #[borsh(deserialize_with = "budget::list")] Vec<Entry>) = 6,
}

/// An entry to fetch. The digest is absent when only its place in a batch is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wanted {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub slot: NodeId,
    pub seq: Seq,
    pub digest: Option<Digest>,
}

impl From<&Entry> for Wanted {
    fn from(entry: &Entry) -> Self {
        Self { slot: entry.slot, seq: entry.seq, digest: Some(entry.digest) }
    }
}

impl Wanted {
    pub fn matches(&self, entry: &Entry) -> bool {
        (self.slot, self.seq) == (entry.slot, entry.seq)
            && self.digest.is_none_or(|digest| digest == entry.digest)
    }
}
