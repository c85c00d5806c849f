//! Sends a value as its difference from the slot's last certified one.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zstd_safe::{CCtx, DCtx};

use crate::crypto::Signature;
use crate::lattice::{Published, Seq};
use crate::{Node, NodeId, Snapshot, VALUE_BYTES_MAX};

/// The owner packs once and everyone carries the result, so effort here pays many times over.
const ZSTD_LEVEL: i32 = 12;

/// How many differences a slot may have waiting for their earlier values, and how large each may be.
const EARLY_MAX: usize = 4;
const EARLY_BYTES_MAX: usize = 4 << 10;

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
    /// Each difference rests on the last. Were those dropped that come before their earlier value, a
    /// node that missed one wave could read no later one, and would fetch whole views for ever.
    early: BTreeMap<(NodeId, Seq), Delta>,
    /// The pool's count of changes when they were last tried.
    tried: u64,
    /// The snapshot and the one before, on which the differences of owners that lag may still rest.
    snapshots: [Option<Arc<Snapshot>>; 2],
}

impl Node {
    /// `None` unless it saves at least an eighth.
    pub(super) fn pack(&mut self, entry: &Published) -> Option<Delta> {
        let (snapshot, packer) = (&self.chain.snapshot, &mut self.relay.packer);
        let base = Some(snapshot.view.seq(entry.slot)).filter(|base| *base > 0)?;
        let back = u8::try_from(entry.seq - base).ok()?;
        if packer.rest > 0 {
            packer.rest -= 1;
            return None;
        }
        let mut packed = vec![0; entry.value.len() * 7 / 8];
        let (context, base) =
            (packer.packing.get_or_insert_default(), &snapshot.values[usize::from(entry.slot)]);
        let Ok(length) =
            context.compress_using_dict(&mut packed[..], &entry.value, base, ZSTD_LEVEL)
        else {
            packer.rest = 7;
            return None;
        };
        packed.truncate(length);
        Some(Delta {
            slot: entry.slot,
            seq: entry.seq,
            signature: entry.signature,
            back,
            packed: packed.into(),
        })
    }

    /// Takes in a pushed entry, now or once this node has the earlier value.
    pub(super) fn hold_delta(&mut self, delta: Delta) {
        let Some(base) = self.base_of(&delta) else {
            let (slot, early) = (delta.slot, &mut self.relay.packer.early);
            if delta.packed.len() <= EARLY_BYTES_MAX {
                early.insert((slot, delta.seq), delta);
            }
            let surplus = early.range((slot, 0)..=(slot, Seq::MAX)).nth_back(EARLY_MAX);
            if let Some((&oldest, _)) = surplus {
                early.remove(&oldest);
            }
            return;
        };
        if let Some(entry) = self.relay.packer.unpack(&delta, &base) {
            self.hold_pushed(entry);
        }
    }

    pub(super) fn retry_deltas(&mut self) {
        let packer = &mut self.relay.packer;
        if std::mem::replace(&mut packer.tried, self.pool.changes) == self.pool.changes {
            return;
        }
        let snapshot = &self.chain.snapshot;
        let is_new = packer.snapshots[0].as_ref().is_none_or(|last| !Arc::ptr_eq(last, snapshot));
        if is_new && packer.unpacking.is_some() {
            packer.snapshots = [Some(snapshot.clone()), packer.snapshots[0].take()];
        }
        let mut early = std::mem::take(&mut packer.early);
        early.retain(|&(slot, seq), delta| {
            let is_needed = seq > self.chain.snapshot.view.seq(slot);
            let is_early = self.base_of(delta).is_none();
            if is_needed && !is_early {
                self.hold_delta(delta.clone());
            }
            is_needed && is_early
        });
        self.relay.packer.early = early;
    }

    fn base_of(&self, delta: &Delta) -> Option<Bytes> {
        let (slot, base) = (delta.slot, delta.seq.checked_sub(delta.back.into())?);
        let earlier = self.relay.packer.snapshots.iter().flatten();
        match [&self.chain.snapshot].into_iter().chain(earlier).find(|it| it.view.seq(slot) == base)
        {
            Some(snapshot) => snapshot.values.get(usize::from(slot)).cloned(),
            None => self.pool.at(slot, base).map(|held| held.value.clone()),
        }
    }
}

impl Packer {
    fn unpack(&mut self, delta: &Delta, base: &[u8]) -> Option<Published> {
        let Delta { slot, seq, signature, ref packed, .. } = *delta;
        let length = zstd_safe::get_frame_content_size(packed).ok()??;
        let mut value = Vec::with_capacity(length.min(VALUE_BYTES_MAX as u64) as usize);
        let context = self.unpacking.get_or_insert_default();
        context.decompress_using_dict(&mut value, packed, base).ok()?;
        Some(Published { slot, seq, signature, value: value.into() })
    }
}
