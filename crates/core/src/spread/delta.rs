//! Sends a value as its difference from the slot's last certified one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zstd_safe::{CCtx, DCtx};

use crate::crypto::Signature;
use crate::lattice::{Height, Published, Seq};
use crate::{Node, NodeId, VALUE_BYTES_MAX};

/// The owner packs once and everyone carries the result, so effort here pays many times over.
const ZSTD_LEVEL: i32 = 12;

/// The most that a slot's differences may hold while they wait for their earlier values: enough for
/// the waves that pass while a slow link fetches a view.
const EARLY_BYTES_MAX: usize = 16 << 10;
const RECENT_MAX: usize = 4;
const RECENT_BYTES_MAX: usize = 8 << 10;

/// A signed entry whose value is compressed with an earlier value of the slot as the dictionary.
/// Relays pass it on as it is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delta {
    pub slot: NodeId,
    pub seq: Seq,
    pub signature: Signature,
    /// How far the earlier value's seq lies below `seq`.
    pub back: u8,
    pub packed: Bytes,
}

#[derive(Default)]
pub(crate) struct Packer {
    packing: Option<CCtx<'static>>,
    unpacking: Option<DCtx<'static>>,
    /// How many entries to send whole before trying again, after packing saved nothing.
    rest: u32,
    /// Whether any value has been seen to travel as a difference.
    pub is_in_use: bool,
    /// Each difference rests on the last. Were those dropped that come before their earlier value, a
    /// node that missed one wave could read no later one, and would fetch whole views for ever.
    early: BTreeMap<NodeId, VecDeque<Delta>>,
    /// Slots that have gained a value since their differences were last tried.
    gained: BTreeSet<NodeId>,
    /// Each slot's last few values. An owner that is behind packs against one that the pool has forgotten.
    recent: BTreeMap<NodeId, BTreeMap<Seq, Bytes>>,
    /// That of the last snapshot whose values were noted.
    height: Height,
}

impl Node {
    /// `None` unless it saves at least an eighth.
    pub(super) fn pack(&mut self, entry: &Published) -> Option<Delta> {
        let (snapshot, packer) = (&self.chain.snapshot, &mut self.relay.packer);
        let certified = (snapshot.view.seq(entry.slot), &snapshot.values[usize::from(entry.slot)]);
        // Where waves overlap, the voters hold a newer value than that by the time this one comes.
        let batched = self.pool.at(entry.slot, self.owner.batched);
        let batched = batched.filter(|_| self.peers.pings.is_fleet_far());
        let (base, value) = match batched.filter(|_| self.owner.batched > certified.0) {
            Some(held) => (self.owner.batched, &held.value),
            None => certified,
        };
        let back = u8::try_from(entry.seq - base).ok().filter(|_| base > 0)?;
        if packer.rest > 0 {
            packer.rest -= 1;
            return None;
        }
        let mut packed = vec![0; entry.value.len() * 7 / 8];
        let context = packer.packing.get_or_insert_default();
        let Ok(length) =
            context.compress_using_dict(&mut packed[..], &entry.value, value, ZSTD_LEVEL)
        else {
            packer.rest = 7;
            return None;
        };
        packed.truncate(length);
        packer.is_in_use = true;
        Some(Delta {
            slot: entry.slot,
            seq: entry.seq,
            signature: entry.signature,
            back,
            packed: packed.into(),
        })
    }

    /// Keeps a difference whose earlier value this node lacks, until it has that.
    pub(super) fn unpack_delta(&mut self, delta: &Delta) -> Option<Published> {
        self.relay.packer.is_in_use = true;
        if let Some(base) = self.base_of(delta) {
            return self.relay.packer.unpack(delta, &base);
        }
        let early = self.relay.packer.early.entry(delta.slot).or_default();
        early.push_back(delta.clone());
        let bytes = |delta: &Delta| size_of::<Delta>() + delta.packed.len();
        while early.iter().map(bytes).sum::<usize>() > EARLY_BYTES_MAX {
            early.pop_front();
        }
        None
    }

    pub(super) fn retry_deltas(&mut self) {
        let (packer, snapshot) = (&mut self.relay.packer, &self.chain.snapshot);
        let height = snapshot.certificate.height();
        if packer.is_in_use && std::mem::replace(&mut packer.height, height) < height {
            for (slot, seq, value) in snapshot.slots() {
                value.into_iter().for_each(|value| packer.note_value(slot, seq, value));
            }
        }
        for slot in std::mem::take(&mut packer.gained) {
            let early = self.relay.packer.early.remove(&slot).unwrap_or_default();
            let certified = self.chain.snapshot.view.seq(slot);
            for delta in early.iter().filter(|it| it.seq > certified) {
                if let Some(held) = self.unpack_delta(delta).and_then(|it| self.unpack_pushed(it)) {
                    self.hold_pushed(held);
                }
            }
        }
    }

    fn base_of(&self, delta: &Delta) -> Option<Bytes> {
        let (slot, base) = (delta.slot, delta.seq.checked_sub(delta.back.into())?);
        let snapshot = &self.chain.snapshot;
        if snapshot.view.seq(slot) == base {
            return snapshot.values.get(usize::from(slot)).cloned();
        }
        let pooled = self.pool.at(slot, base).map(|held| &held.value);
        pooled.or_else(|| self.relay.packer.recent.get(&slot)?.get(&base)).cloned()
    }
}

impl Packer {
    pub(super) fn note_value(&mut self, slot: NodeId, seq: Seq, value: &Bytes) {
        if self.is_in_use && value.len() <= RECENT_BYTES_MAX {
            let recent = self.recent.entry(slot).or_default();
            recent.insert(seq, value.clone());
            if recent.len() > RECENT_MAX {
                recent.pop_first();
            }
        }
        if self.early.contains_key(&slot) {
            self.gained.insert(slot);
        }
    }

    fn unpack(&mut self, delta: &Delta, base: &[u8]) -> Option<Published> {
        let Delta { slot, seq, signature, ref packed, .. } = *delta;
        let length = zstd_safe::get_frame_content_size(packed).ok()??;
        let mut value = Vec::with_capacity(length.min(VALUE_BYTES_MAX as u64) as usize);
        let context = self.unpacking.get_or_insert_default();
        context.decompress_using_dict(&mut value, packed, base).ok()?;
        Some(Published { slot, seq, signature, value: value.into() })
    }
}
