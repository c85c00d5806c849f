//! The Reed-Solomon coding of a batch's values (R15).

use std::cell::Cell;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use reed_solomon_simd::ReedSolomonEncoder;

use crate::crypto::{Digest, hash_of};
use crate::{NodeId, Roster};

/// More voters than this share shards, which keeps a shard large enough to hash and code quickly.
const SHARDS_MAX: usize = 160;
/// Shards' hashes are hashed in groups of this many, to keep a shard's proof short.
const GROUP: usize = 16;
/// Scratch space larger than a few ordinary waves is given back.
const SCRATCH_KEPT_BYTES_MAX: usize = 6 << 20;

/// One piece of a batch's values, with what ties it to the root that the batch's seal signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub index: u16,
    pub bytes: Bytes,
    /// The hashes of the shards in its group, and the hashes of all groups.
    pub group: Vec<Digest>,
    pub groups: Vec<Digest>,
}

impl Shard {
    /// The root that it belongs to, if its proof holds together.
    pub fn root(&self) -> Option<Digest> {
        let index = usize::from(self.index);
        let holds = self.group.get(index % GROUP) == Some(&Digest::of(&self.bytes))
            && self.groups.get(index / GROUP) == Some(&hash_of("shards", &self.group));
        holds.then(|| self.claimed_root())
    }

    pub(crate) fn claimed_root(&self) -> Digest {
        hash_of("coding", &self.groups)
    }
}

pub struct Code {
    shards: usize,
    /// Any q - f voters hold this many different shards, which are enough.
    pub needed: usize,
}

impl Code {
    /// `None` for a cluster so small that a shard would be no smaller than the whole.
    pub fn new(roster: &Roster) -> Option<Self> {
        let voters = roster.voters().len();
        let holders = voters.div_ceil(SHARDS_MAX);
        let shards = voters.div_ceil(holders);
        let needed = (roster.quorum() - roster.faults()).div_ceil(holders);
        (1 < needed && needed < shards).then_some(Self { shards, needed })
    }

    /// Which shard `voter` stores.
    pub fn index(&self, roster: &Roster, voter: NodeId) -> usize {
        self.index_of_rank(roster.voters().iter().take_while(|id| *id < voter).count())
    }

    /// Which shard the voter stores that has `rank` voters before it.
    pub fn index_of_rank(&self, rank: usize) -> usize {
        rank % self.shards
    }

    /// Codes `values`, and keeps one shard.
    pub fn encode(&self, values: &[Bytes], index: usize) -> Shard {
        let mut scratch = SCRATCH.take();
        let shard = self.encode_in(&mut scratch, values, index);
        if scratch.buffer.len() <= SCRATCH_KEPT_BYTES_MAX {
            SCRATCH.set(scratch);
        }
        shard
    }

    fn encode_in(&self, scratch: &mut Scratch, values: &[Bytes], index: usize) -> Shard {
        let Scratch { encoder, buffer } = scratch;
        buffer.clear();
        values.serialize(buffer).expect("writing to memory cannot fail");
        // BLAKE3 hashes whole runs of kilobytes side by side, and a ragged end on its own.
        let least = buffer.len().div_ceil(self.needed);
        let size = least.next_multiple_of((least.next_power_of_two() / 8).max(64));
        buffer.resize(size * self.needed, 0);
        let (original, extra) = (self.needed, self.shards - self.needed);
        let supported = "the library takes these counts, and any even size";
        let encoder = match encoder {
            Some(encoder) => encoder.reset(original, extra, size).map(|()| encoder),
            None => ReedSolomonEncoder::new(original, extra, size).map(|new| encoder.insert(new)),
        };
        let encoder = encoder.expect(supported);
        buffer
            .chunks(size)
            .try_for_each(|shard| encoder.add_original_shard(shard))
            .expect(supported);
        let coded = encoder.encode().expect(supported);
        let shards: Vec<&[u8]> = buffer.chunks(size).chain(coded.recovery_iter()).collect();
        let hashes: Vec<_> = shards.iter().map(|shard| Digest::of(shard)).collect();
        Shard {
            index: index as u16,
            bytes: Bytes::copy_from_slice(shards[index]),
            group: hashes.chunks(GROUP).nth(index / GROUP).unwrap_or_default().to_vec(),
            groups: hashes.chunks(GROUP).map(|group| hash_of("shards", group)).collect(),
        }
    }

    /// The values, from enough different shards of one root.
    pub fn decode<'a>(&self, shards: impl Iterator<Item = &'a Shard>) -> Option<Vec<Bytes>> {
        let indexed = shards.map(|shard| (usize::from(shard.index), &shard.bytes[..]));
        let (original, extra): (Vec<_>, Vec<_>) =
            indexed.partition(|(index, _)| *index < self.needed);
        let extra = extra.into_iter().map(|(index, bytes)| (index - self.needed, bytes));
        let counts = (self.needed, self.shards - self.needed);
        let mut all =
            reed_solomon_simd::decode(counts.0, counts.1, original.iter().copied(), extra).ok()?;
        all.extend(original.into_iter().map(|(index, bytes)| (index, bytes.to_vec())));
        let buffer = Vec::from_iter(all.into_values()).concat();
        Vec::deserialize(&mut &buffer[..]).ok()
    }
}

/// The library builds megabytes of tables on first use, which should not delay a first wave.
pub(crate) fn prepare_coding(roster: &Roster) {
    if let Some(code) = Code::new(roster) {
        code.encode(&[], 0);
    }
}

/// Megabytes that would otherwise be mapped and zeroed afresh for every wave.
#[derive(Default)]
struct Scratch {
    encoder: Option<ReedSolomonEncoder>,
    buffer: Vec<u8>,
}

thread_local! {
    static SCRATCH: Cell<Scratch> = Cell::default();
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;

    #[test]
    fn any_run_of_correct_vouchers_can_decode() {
        let values: Vec<Bytes> = (0..40_u8).map(|i| vec![i; usize::from(i) * 37].into()).collect();
        for voters in [4, 7, 100, 161, 600] {
            let (roster, _) = Roster::stand_in(voters, 1);
            let code = Code::new(&roster).unwrap();
            // The worst case: holders crowd onto as few shards as they can, and onto parity only.
            let mut holders: Vec<_> =
                roster.voters().iter().map(|id| code.index(&roster, id)).collect();
            holders.sort_by_key(|index| {
                (
                    voters.div_ceil(code.shards) * code.shards - code.shards + index >= voters,
                    usize::MAX - index,
                )
            });
            holders.truncate(roster.quorum() - roster.faults());
            holders.dedup();
            let shards: Vec<_> = holders.iter().map(|at| code.encode(&values, *at)).collect();
            assert!(
                shards
                    .iter()
                    .all(|shard| shard.root().is_some() && shard.root() == shards[0].root())
            );
            assert_eq!(code.decode(shards.iter()).as_ref(), Some(&values), "{voters} voters");
            assert_eq!(code.decode(shards.iter().take(code.needed - 1)), None);
            let moved = Shard { index: shards[0].index ^ 1, ..shards[0].clone() };
            assert_eq!(moved.root(), None);
        }
    }
}
