//! The few entries a slot that this node has received and no snapshot of its covers yet.

use std::ops::Deref;
use std::sync::Arc;

use crate::lattice::{Entry, Hashed, Published, Seq, View};
use crate::{Node, NodeId, VALUE_BYTES_MAX};

const HELD_PER_SLOT_MAX: usize = 4;
/// What an entry carries if it is supplied from a view, which keeps no signatures.
pub(super) const NO_SIGNATURE: [u8; 64] = [0; 64];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    Unchecked,
    Valid,
    Invalid,
}

#[derive(Clone)]
pub(crate) struct Held {
    pub hashed: Arc<Hashed>,
    pub check: Check,
    /// The relay that pushed it here.
    pub source: Option<NodeId>,
}

impl Deref for Held {
    type Target = Hashed;

    fn deref(&self) -> &Hashed {
        &self.hashed
    }
}

impl Held {
    pub fn published(&self) -> Published {
        let Entry { slot, seq, .. } = self.signed.entry;
        Published { slot, seq, signature: self.signed.signature, value: self.value.clone() }
    }
}

#[derive(Clone, Default)]
struct Slot {
    /// In order of arrival.
    held: Vec<Held>,
    /// The highest seq pushed here, even if it has been forgotten since.
    pushed: Seq,
}

pub(crate) struct Pool {
    slots: Vec<Slot>,
    /// Rises whenever there may be something new to batch.
    pub changes: u64,
    bytes: usize,
}

impl Pool {
    pub fn new(slots: usize) -> Self {
        let slots = vec![Slot::default(); slots];
        Self { slots, changes: 0, bytes: 0 }
    }

    /// The size of all values held.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn note_change(&mut self) {
        self.changes += 1;
    }

    pub fn held(&self, slot: NodeId) -> &[Held] {
        self.slots.get(usize::from(slot)).map_or(&[], |slot| &slot.held)
    }

    pub fn get(&self, entry: &Entry) -> Option<&Held> {
        self.held(entry.slot).iter().find(|held| held.signed.entry == *entry)
    }

    /// The latest arrival for a slot and seq, unless its signature is known to be bad.
    pub fn at(&self, slot: NodeId, seq: Seq) -> Option<&Held> {
        let is_there = |held: &&Held| held.signed.entry.seq == seq && held.check != Check::Invalid;
        self.held(slot).iter().rfind(is_there)
    }

    /// The entry with the highest seq up to `seq_max`, unless its signature is known to be bad.
    pub fn newest(&self, slot: NodeId, seq_max: Seq) -> Option<&Held> {
        let fits = |held: &&Held| held.signed.entry.seq <= seq_max && held.check != Check::Invalid;
        self.held(slot).iter().filter(fits).max_by_key(|held| held.signed.entry.seq)
    }

    pub fn pushed(&self, slot: NodeId) -> Seq {
        self.slots[usize::from(slot)].pushed
    }

    pub fn note_pushed(&mut self, slot: NodeId, seq: Seq) {
        let slot = &mut self.slots[usize::from(slot)];
        slot.pushed = slot.pushed.max(seq);
    }

    /// Entries at the view's own seqs stay, so that their signatures can still be passed on.
    pub fn forget_below(&mut self, view: &View) {
        self.bytes = 0;
        for (slot, version) in self.slots.iter_mut().zip(&view.0) {
            slot.held.retain(|held| held.signed.entry.seq >= version.seq);
            let above = slot.held.iter().filter(|held| held.signed.entry.seq > version.seq);
            self.bytes += above.map(|held| held.value.len()).sum::<usize>();
        }
        self.note_change();
    }

    /// Says whether the entry, or its signature, is new.
    fn insert(&mut self, new: Held) -> bool {
        let held = &mut self.slots[usize::from(new.signed.entry.slot)].held;
        if let Some(old) = held.iter_mut().find(|old| old.signed.entry == new.signed.entry) {
            let is_other =
                old.signed.signature != new.signed.signature && new.check != Check::Invalid;
            let replaces = is_other && old.check != Check::Valid;
            if replaces {
                *old = new;
            }
            return replaces;
        }
        if held.len() == HELD_PER_SLOT_MAX {
            let worth = |at: &usize| (held[*at].check == Check::Valid, *at);
            let victim = (0..held.len()).min_by_key(worth).unwrap_or(0);
            // If even the least is valid, or the rest are, keep room for entries that are fetched.
            let valid = held.iter().filter(|held| held.check == Check::Valid).count();
            let old = held.remove(if valid >= HELD_PER_SLOT_MAX - 1 { 0 } else { victim });
            self.bytes = self.bytes.saturating_sub(old.value.len());
        }
        self.bytes += new.value.len();
        held.push(new);
        true
    }

    /// Takes over the verdict on a copy of a held entry.
    pub(super) fn note_check(&mut self, checked: &Held) {
        let slot = &mut self.slots[usize::from(checked.signed.entry.slot)];
        if let Some(held) = slot.held.iter_mut().find(|held| held.signed == checked.signed) {
            held.check = checked.check;
        }
    }
}

impl Node {
    /// Hashes an entry that arrived, unless it could not be any slot's.
    pub(crate) fn unpack(&self, entry: Published) -> Option<Held> {
        let fits = self.cx.roster.slots() > usize::from(entry.slot)
            && entry.value.len() <= VALUE_BYTES_MAX
            && entry.seq > 0;
        let check = if entry.signature == NO_SIGNATURE { Check::Invalid } else { Check::Unchecked };
        fits.then(|| Held {
            hashed: self.cx.roster.intern_entry(entry.hashed()),
            check,
            source: None,
        })
    }

    /// Says whether the entry is new. Its signature is checked only when something rests on it.
    pub(crate) fn hold(&mut self, held: Held) -> bool {
        let (entry, value) = (held.signed.entry, held.value.clone());
        if !self.pool.insert(held) {
            return false;
        }
        self.pool.note_change();
        self.relay.packer.note_value(entry.slot, entry.seq, &value);
        self.jobs.retry();
        if self.jobs.wants(&entry) {
            self.jobs.fed_at = self.cx.now;
        }
        self.look_for_equivocation(entry.slot, entry.seq);
        true
    }
}
