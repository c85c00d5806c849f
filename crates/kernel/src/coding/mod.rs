//! The Reed-Solomon coding of a batch's values (R15).

#[cfg(target_arch = "x86_64")]
mod gfni;
mod laid_out;

use std::cell::Cell;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use reed_solomon_simd::engine::{DefaultEngine, Engine};
use reed_solomon_simd::rate::{
    DefaultRateDecoder, DefaultRateEncoder, EncoderWork, RateDecoder, RateEncoder,
};

use self::laid_out::LaidOut;
use crate::crypto::{Digest, Hasher, hash_of};
use crate::{NodeId, Roster};

/// More voters than this share shards, which keeps a shard large enough to hash and code quickly.
const SHARDS_MAX: usize = 160;
/// Shards' hashes are hashed in groups of this many, to keep a shard's proof short.
const GROUP: usize = 16;
/// Shards are coded this much at a time, so that the work fits a core's own cache. BLAKE3 is slow on less.
const STRIPE_BYTES: usize = 16 << 10;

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
        let holds = self.group.get(index % GROUP) == Some(&Digest::plain(&self.bytes))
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
    pub fn encode<'a>(&self, values: impl IntoIterator<Item = &'a Bytes>, index: usize) -> Shard {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = gfni::Gfni::new() {
            return self.encode_with(engine, &LaidOut::new(values), index);
        }
        self.encode_with(DefaultEngine::new(), &LaidOut::new(values), index)
    }

    fn encode_with(&self, engine: impl Engine, values: &LaidOut, index: usize) -> Shard {
        // BLAKE3 hashes whole runs of kilobytes side by side, and a ragged end on its own.
        let least = values.end.div_ceil(self.needed);
        let size = least.next_multiple_of((least.next_power_of_two() / 8).max(64));
        let (original, extra) = (self.needed, self.shards - self.needed);
        let supported = "the library takes these counts, and any even size";
        let mut piece = vec![0; size.min(STRIPE_BYTES)];
        let encoder = DefaultRateEncoder::new(original, extra, piece.len(), engine, SCRATCH.take());
        let mut encoder = encoder.expect(supported);
        let (mut hashers, mut own) =
            (vec![Hasher::default(); self.shards], Vec::with_capacity(size));
        for offset in (0..size).step_by(STRIPE_BYTES) {
            let mut append = |shard: usize, piece: &[u8]| {
                hashers[shard].update(piece);
                own.extend_from_slice(if shard == index { piece } else { &[] });
            };
            piece.truncate(size - offset);
            encoder.reset(original, extra, piece.len()).expect(supported);
            for shard in 0..original {
                values.read(shard * size + offset, &mut piece);
                append(shard, &piece);
                encoder.add_original_shard(&piece).expect(supported);
            }
            let coded = encoder.encode().expect(supported);
            (original..).zip(coded.recovery_iter()).for_each(|(shard, piece)| append(shard, piece));
        }
        SCRATCH.set(Some(encoder.into_parts().1));
        let hashes: Vec<_> = hashers.iter().map(Hasher::digest).collect();
        Shard {
            index: index as u16,
            bytes: own.into(),
            group: hashes.chunks(GROUP).nth(index / GROUP).unwrap_or_default().to_vec(),
            groups: hashes.chunks(GROUP).map(|group| hash_of("shards", group)).collect(),
        }
    }

    /// The values, from enough different shards of one root.
    pub fn decode<'a>(&self, shards: impl Iterator<Item = &'a Shard>) -> Option<Vec<Bytes>> {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = gfni::Gfni::new() {
            return self.decode_with(engine, shards.collect());
        }
        self.decode_with(DefaultEngine::new(), shards.collect())
    }

    fn decode_with(&self, engine: impl Engine, shards: Vec<&Shard>) -> Option<Vec<Bytes>> {
        let (extra, size) = (self.shards - self.needed, shards.first()?.bytes.len());
        let mut decoder = DefaultRateDecoder::new(self.needed, extra, size, engine, None).ok()?;
        let mut original = vec![&[][..]; self.needed];
        for Shard { index, bytes, .. } in shards {
            let index = usize::from(*index);
            if let Some(index) = index.checked_sub(self.needed) {
                decoder.add_recovery_shard(index, bytes).ok()?;
            } else {
                decoder.add_original_shard(index, bytes).ok()?;
                original[index] = bytes;
            }
        }
        let restored = decoder.decode().ok()?;
        restored.restored_original_iter().for_each(|(index, bytes)| original[index] = bytes);
        Vec::deserialize(&mut &original.concat()[..]).ok()
    }
}

/// The engines build tables on first use, which should not delay a first wave.
pub(crate) fn prepare_coding(roster: &Roster) {
    if let Some(code) = Code::new(roster) {
        code.encode(&[], 0);
    }
}

thread_local! {
    /// Megabytes that would otherwise be mapped and zeroed afresh for every wave.
    static SCRATCH: Cell<Option<EncoderWork>> = Cell::default();
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;

    /// Stored seals sign roots that were made like this: all at once, by the library's own engine.
    fn code_at_once(code: &Code, values: &[Bytes], size: usize) -> Vec<Vec<u8>> {
        let mut all = crate::crypto::encode(values);
        all.resize(size * code.needed, 0);
        let extra = code.shards - code.needed;
        let extra = reed_solomon_simd::encode(code.needed, extra, all.chunks(size)).unwrap();
        all.chunks(size).map(<[u8]>::to_vec).chain(extra).collect()
    }

    #[test]
    fn stripes_and_every_engine_give_the_stored_coding() {
        let mut random = fastrand::Rng::with_seed(1);
        for voters in (4..=161).chain([321, 600, 2000]) {
            let code = Code::new(&Roster::stand_in(voters, 1).0).unwrap();
            let longest = [0, 9, 3000, 20_000][random.usize(..4)];
            let mut value =
                |_| Bytes::from_iter((0..random.usize(..=longest)).map(|_| random.u8(..)));
            let values = Vec::from_iter((0..code.shards).map(&mut value));
            let index = random.usize(..code.shards);
            let own = code.encode(&values, index);
            assert_eq!(own, code.encode_with(DefaultEngine::new(), &LaidOut::new(&values), index));

            let all = code_at_once(&code, &values, own.bytes.len());
            let hashes = Vec::from_iter(all.iter().map(|shard| Digest::plain(shard)));
            let groups = Vec::from_iter(hashes.chunks(GROUP).map(|it| hash_of("shards", it)));
            assert_eq!((&own.bytes[..], &own.groups), (&all[index][..], &groups), "{voters}");

            let shard =
                |(index, bytes): (_, Vec<u8>)| Shard { index, bytes: bytes.into(), ..own.clone() };
            let shards = Vec::from_iter((0..).zip(all).map(shard));
            let some = random.choose_multiple(&shards, code.needed);
            assert_eq!(code.decode(some.iter().copied()).as_ref(), Some(&values), "{voters}");
            assert_eq!(code.decode_with(DefaultEngine::new(), some), Some(values), "{voters}");
        }
    }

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
