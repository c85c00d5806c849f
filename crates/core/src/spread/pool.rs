//! The few entries a slot that this node has received and no snapshot of its covers yet.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::crypto::Statement;
use crate::lattice::{Entry, Equivocation, Published, Seq, SignedEntry, View};
use crate::{Node, NodeId, VALUE_BYTES_MAX};

pub(crate) const PROOFS_PER_NOTICE_MAX: usize = 8;
const HELD_PER_SLOT_MAX: usize = 4;
/// A failed batch of signatures is checked again in parts of this many.
const RECHECK_PART: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    Unchecked,
    Valid,
    Invalid,
}

#[derive(Clone)]
pub(crate) struct Held {
    pub signed: SignedEntry,
    pub value: Bytes,
    pub check: Check,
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
    /// It has had a bad signature, so its entries are kept out of batch checks.
    doubted: bool,
}

pub(crate) struct Pool {
    slots: Vec<Slot>,
    /// One proof for each owner that has equivocated (R5).
    proofs: BTreeMap<NodeId, Equivocation>,
    unannounced: Vec<Equivocation>,
    /// Rises whenever there may be something new to batch.
    pub changes: u64,
    bytes: usize,
}

impl Pool {
    pub fn new(slots: usize) -> Self {
        let slots = vec![Slot::default(); slots];
        Self { slots, proofs: BTreeMap::new(), unannounced: Vec::new(), changes: 0, bytes: 0 }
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

    /// Whether an entry for `slot` has ever had a bad signature.
    pub fn is_doubted(&self, slot: NodeId) -> bool {
        self.slots[usize::from(slot)].doubted
    }

    pub fn is_proven_liar(&self, slot: NodeId) -> bool {
        self.proofs.contains_key(&slot)
    }

    pub fn proof(&self, slot: NodeId) -> Option<&Equivocation> {
        self.proofs.get(&slot)
    }

    pub fn equivocations(&self) -> impl Iterator<Item = Equivocation> + '_ {
        self.proofs.values().copied()
    }

    /// A few proofs that this node has not yet told everyone of.
    pub fn take_unannounced(&mut self) -> Vec<Equivocation> {
        self.unannounced.split_off(self.unannounced.len().saturating_sub(PROOFS_PER_NOTICE_MAX))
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

    fn set_check(&mut self, signed: &SignedEntry, is_valid: bool) {
        let slot = &mut self.slots[usize::from(signed.entry.slot)];
        slot.doubted |= !is_valid;
        if let Some(held) = slot.held.iter_mut().find(|held| held.signed == *signed) {
            held.check = if is_valid { Check::Valid } else { Check::Invalid };
        }
    }
}

impl Node {
    /// Hashes an entry that arrived, unless it could not be any slot's.
    pub(crate) fn unpack(&self, entry: Published) -> Option<Held> {
        let fits = self.cx.roster.slots() > usize::from(entry.slot)
            && entry.value.len() <= VALUE_BYTES_MAX
            && entry.seq > 0;
        let check = if entry.signature == [0; 64] { Check::Invalid } else { Check::Unchecked };
        fits.then(|| Held { signed: entry.signed_entry(), value: entry.value, check })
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
        let at_seq =
            |held: &&Held| held.signed.entry.seq == entry.seq && held.check != Check::Invalid;
        let rivals = |node: &Self| -> Vec<_> {
            node.pool.held(entry.slot).iter().filter(at_seq).map(|held| held.signed).collect()
        };
        if self.pool.held(entry.slot).iter().filter(at_seq).count() > 1
            && !self.pool.is_proven_liar(entry.slot)
        {
            let entries: Vec<_> = rivals(self).iter().map(|signed| signed.entry).collect();
            self.check_signatures(&entries);
            if let [first, second, ..] = rivals(self)[..] {
                self.convict(Equivocation(first, second));
            }
        }
        true
    }

    /// Checks the signatures of those of `entries` that are held and unchecked.
    pub(crate) fn check_signatures(&mut self, entries: &[Entry]) {
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let unchecked = held.filter(|held| held.check == Check::Unchecked).map(|held| held.signed);
        let (doubted, rest): (Vec<_>, Vec<_>) =
            unchecked.partition(|signed| self.pool.slots[usize::from(signed.entry.slot)].doubted);
        doubted.chunks(1).for_each(|one| self.check_together(one));
        self.check_together(&rest);
    }

    fn check_together(&mut self, entries: &[SignedEntry]) {
        let roster = &self.cx.roster;
        let item = |signed: &SignedEntry| {
            (signed.entry.slot, Statement::Entry(&signed.entry).topic(roster), signed.signature)
        };
        let items: Vec<_> = entries.iter().map(item).collect();
        let are_valid = roster.are_signed(&items, &mut self.cx.rng);
        if are_valid || entries.len() == 1 {
            entries.iter().for_each(|signed| self.pool.set_check(signed, are_valid));
        } else {
            let part = if entries.len() > RECHECK_PART { RECHECK_PART } else { 1 };
            entries.chunks(part).for_each(|part| self.check_together(part));
        }
    }

    pub(crate) fn on_evidence(&mut self, from: NodeId, proof: Equivocation) {
        let slot = proof.0.entry.slot;
        if self.pool.is_proven_liar(slot) && slot != self.cx.me {
            return;
        }
        if proof.is_valid(&self.cx.roster) { self.convict(proof) } else { self.shun(from) }
    }

    /// R5. `proof` must be valid. It climbs to the lead, who tells everyone.
    fn convict(&mut self, proof: Equivocation) {
        let Entry { slot, seq, .. } = proof.0.entry;
        if slot == self.cx.me {
            self.halt_if_twin(seq);
        }
        if self.pool.proofs.insert(slot, proof).is_none() {
            self.pool.unannounced.push(proof);
            self.sealer.note_unsealable(slot);
            if self.heads_upward() != self.cx.me {
                self.cx.send(self.heads_upward(), crate::Message::Evidence(Box::new(proof)));
            }
        }
    }
}
