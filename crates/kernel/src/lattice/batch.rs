//! Entries that are sealed together.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Entry, Seq};
use crate::NodeId;
use crate::crypto::{Digest, hash_of};
use crate::members::Members;

const SLOTS_PER_PART: NodeId = 32;

/// At most one entry a slot, in slot order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    id: Digest,
    entries: Vec<Entry>,
}

impl Batch {
    /// `None` unless the slots rise strictly.
    pub fn new(entries: Vec<Entry>) -> Option<Self> {
        let in_order = entries.is_sorted_by(|a, b| a.slot < b.slot);
        in_order.then(|| Self { id: id_of(&entries), entries })
    }

    /// That of these slots and seqs, with one value each.
    pub fn of(places: &[(NodeId, Seq)], values: &[Bytes]) -> Option<Self> {
        let entry = |(&(slot, seq), value): (&(NodeId, Seq), &Bytes)| Entry {
            slot,
            seq,
            digest: Digest::of(value),
        };
        Self::new(places.iter().zip(values).map(entry).collect())
    }

    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn entry(&self, slot: NodeId) -> Option<&Entry> {
        self.entries
            .binary_search_by_key(&slot, |entry| entry.slot)
            .ok()
            .map(|at| &self.entries[at])
    }

    pub fn places(&self) -> Places {
        Places::of(&self.entries)
    }
}

/// Stored seals sign this two-level hash, so its shape is part of the disk format.
fn id_of(mut entries: &[Entry]) -> Digest {
    let mut parts = Vec::new();
    while !entries.is_empty() {
        let is_in_part = |entry: &Entry| usize::from(entry.slot / SLOTS_PER_PART) == parts.len();
        let (part, rest) = entries.split_at(entries.partition_point(is_in_part));
        parts.push(hash_of("part", part));
        entries = rest;
    }
    hash_of("batch", &parts)
}

/// A batch's slots and seqs, in about a bit a slot for a seq that many share and at most ten bytes
/// for any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Places {
    pub common: Vec<(Seq, Members)>,
    pub rare: Vec<(NodeId, Seq)>,
}

impl Places {
    pub fn of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut by_seq = BTreeMap::<Seq, Vec<NodeId>>::new();
        entries.into_iter().for_each(|entry| by_seq.entry(entry.seq).or_default().push(entry.slot));
        let mut places = Self::default();
        for (seq, slots) in by_seq {
            let bitmap_bytes = 12 + usize::from(slots[slots.len() - 1]) / 8;
            if slots.len() * 10 > bitmap_bytes {
                places.common.push((seq, slots.into_iter().collect()));
            } else {
                places.rare.extend(slots.into_iter().map(|slot| (slot, seq)));
            }
        }
        places
    }

    /// The slots and their seqs in slot order, or `None` if they do not fit among `slots` slots.
    pub fn list(&self, slots: usize) -> Option<Vec<(NodeId, Seq)>> {
        let common = self.common.iter();
        let common = common.flat_map(|(seq, slots)| slots.iter().map(move |slot| (slot, *seq)));
        let mut list: Vec<_> = common.chain(self.rare.iter().copied()).take(slots + 1).collect();
        list.sort_unstable();
        let fits = list.last().is_none_or(|(slot, _)| usize::from(*slot) < slots);
        (fits && list.is_sorted_by(|a, b| a.0 < b.0)).then_some(list)
    }
}
