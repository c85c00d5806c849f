//! The values that no longer rest on shards (R15), as wire version 9 stores them.
//!
//! Among many slow slots these are most of what a voter writes. So they are compressed together, and have
//! no digests, which a reader works out again.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::crypto::{Digest, encode};
use crate::lattice::{Entry, Seq};
use crate::{NodeId, Snapshot};

/// A vote waits for this, so it is the quickest level that still codes bytes by their frequency.
const ZSTD_LEVEL: i32 = 1;
/// A few bytes can unpack to any size, so a reader needs a limit. A state with more is stored plain.
const PLAIN_BYTES_MAX: usize = 64 << 20;

/// Like things lie together, since they then pack better. So each cell takes four bytes, narrow or not.
type Columns = (Vec<NodeId>, Vec<Seq>, Vec<Bytes>);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Settled(Vec<u8>);

impl Settled {
    /// `entries` are of `snapshot`, and none is void. `None` if there are none, or their values are too large.
    pub fn pack(snapshot: &Snapshot, entries: &[Entry]) -> Option<Self> {
        let cell = |it: &Entry| (it.slot, it.seq, snapshot.body(it.slot).clone());
        let plain = encode(&entries.iter().map(cell).collect::<Columns>());
        (!entries.is_empty() && plain.len() <= PLAIN_BYTES_MAX).then_some(())?;
        let mut packed = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
        zstd_safe::compress(&mut packed, &plain, ZSTD_LEVEL).ok()?;
        Some(Self(packed))
    }

    /// `None` if it is damaged.
    pub fn unpack(&self) -> Option<impl Iterator<Item = (Entry, Bytes)> + use<>> {
        let length = usize::try_from(zstd_safe::get_frame_content_size(&self.0).ok()??).ok()?;
        let mut plain = Vec::with_capacity(Some(length).filter(|it| *it <= PLAIN_BYTES_MAX)?);
        zstd_safe::decompress(&mut plain, &self.0).ok()?;
        let (cells, seqs, bodies): Columns = borsh::from_slice(&plain).ok()?;
        let entry = |((slot, seq), body): (_, Bytes)| {
            (Entry { slot, seq, digest: Digest::of(&body) }, body)
        };
        Some(cells.into_iter().zip(seqs).zip(bodies).map(entry))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No fixture's cluster writes enough to have such a record, so its bytes are kept here.
    #[test]
    fn stored_values_are_read_as_they_were_written_and_damaged_ones_not_at_all() {
        let stored = b"\x28\xb5\x2f\xfd\x20\x38\x85\x01\x00\x54\x02\x02\x00\x00\x00\x1f\x00\x00\
            \x00\x84\x03\x00\x00\x02\x00\x00\x00\x06\x00\x08\x00\x02\x63\x68\x61\x72\
            \x67\x69\x6e\x67\x04\x00\x00\x00\x69\x64\x6c\x65\x03\x00\x2f\x59\x80\x81\
            \x0d\x20\x0c";
        let read = |bytes: &[u8]| Settled(bytes.to_vec()).unpack().map(Vec::from_iter);
        let cell = |slot, seq, body: &'static [u8]| {
            (Entry { slot, seq, digest: Digest::of(body) }, Bytes::from(body))
        };
        assert_eq!(read(stored), Some(vec![cell(31, 6, b"charging"), cell(900, 8, b"idle")]));
        assert!((0..stored.len()).all(|length| read(&stored[..length]).is_none()));
    }
}
