//! One value of one slot.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Body, Seq};
use crate::crypto::{Digest, Signature, Statement};
use crate::ids;
use crate::roster::number_at;
use crate::{NodeId, Roster};

/// The largest value that a slot holds.
pub const VALUE_BYTES_MAX: usize = 65_536;

/// A slot has a cell for its value, one for its claims and one for its take.
pub const CELLS_A_SLOT: usize = 3;

const FIRST_ANNEX: NodeId = ids::RANGE;
const FIRST_TAKE: NodeId = 2 * FIRST_ANNEX;

/// C1: a slot's **annex** is a second cell of the view, for the entries that have claims and no
/// value. So a claim never takes the place of a value that its process does not know of.
pub fn annex_of(slot: NodeId) -> NodeId {
    slot_of(slot).saturating_add(FIRST_ANNEX)
}

/// R23: the slot's third cell, which says what process holds the slot.
pub fn take_of(slot: NodeId) -> NodeId {
    slot_of(slot).saturating_add(FIRST_TAKE)
}

/// In rising order.
pub fn cells_of(slot: NodeId) -> [NodeId; CELLS_A_SLOT] {
    [slot, annex_of(slot), take_of(slot)]
}

/// The cell's place in [`cells_of`] its slot, and that slot.
pub(crate) fn place_of(cell: NodeId) -> (usize, usize) {
    ((cell / FIRST_ANNEX) as usize, (cell % FIRST_ANNEX) as usize)
}

/// Whether it is either of the cells that go with a slot, and not the slot itself.
pub fn is_annex(cell: NodeId) -> bool {
    cell >= FIRST_ANNEX
}

pub fn is_take_cell(cell: NodeId) -> bool {
    cell >= FIRST_TAKE
}

/// The slot that this cell is, or goes with. A number that is no cell gives no slot.
pub fn slot_of(cell: NodeId) -> NodeId {
    if cell < FIRST_TAKE + FIRST_ANNEX { cell % FIRST_ANNEX } else { cell }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Entry {
    /// Its owner's slot, where it is signed or cut. A view lists it under its [cell](Self::cell).
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub slot: NodeId,
    pub seq: Seq,
    pub digest: Digest,
}

impl Entry {
    /// Where it goes in a view.
    pub fn cell(&self) -> NodeId {
        match Body::has_only_claims(self.digest) {
            true if self.is_take() => take_of(self.slot),
            true => annex_of(self.slot),
            false => self.slot,
        }
    }

    /// R23: only a take has an odd seq and a body with no value.
    pub fn is_take(&self) -> bool {
        !self.seq.is_multiple_of(2) && Body::has_only_claims(self.digest)
    }

    /// As a view lists it.
    pub fn in_cell(&self) -> Self {
        Self { slot: self.cell(), ..*self }
    }

    /// Whether it stands for two values at the seq below, and has none of its own (R5).
    pub fn is_void(&self) -> bool {
        self.digest == Digest::VOID
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedEntry {
    pub entry: Entry,
    pub signature: Signature,
}

impl SignedEntry {
    pub fn is_valid(&self, roster: &Roster) -> bool {
        let topic = Statement::Entry(&self.entry).topic(roster);
        roster.is_signed(roster.owners(), self.entry.slot, topic, &self.signature)
    }
}

/// A signed entry as it travels: with the value in place of its digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Published {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub slot: NodeId,
    pub seq: Seq,
    pub signature: Signature,
    pub value: Bytes,
}

impl Published {
    #[cfg(feature = "lies")]
    pub fn sign(
        roster: &Roster,
        keys: &crate::crypto::SecretKeys,
        slot: NodeId,
        seq: Seq,
        value: Bytes,
    ) -> Self {
        let entry = Entry { slot, seq, digest: Digest::of(&value) };
        Self { slot, seq, signature: keys.sign(Statement::Entry(&entry).topic(roster)), value }
    }

    /// Hashes the value.
    pub fn signed_entry(&self) -> SignedEntry {
        let entry = Entry { slot: self.slot, seq: self.seq, digest: Digest::of(&self.value) };
        SignedEntry { entry, signature: self.signature }
    }
}

/// Two entries for one slot and seq: proof that the slot's key is misused (R5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation(pub SignedEntry, pub SignedEntry);

impl Equivocation {
    /// Whether the two entries give one slot and seq different values, whoever signed them.
    /// R23: two correct processes with one key may sign takes at one seq.
    pub(crate) fn is_conflict(&self, roster: &Roster) -> bool {
        let (a, b) = (self.0.entry, self.1.entry);
        let are_takes = roster.has_takes() && a.is_take() && b.is_take();
        (a.slot, a.seq) == (b.slot, b.seq) && a.digest != b.digest && !are_takes
    }

    /// Whether it convicts the key that `roster` gives the slot. A proof holds under the roster that it
    /// was made under and all later ones, until that key is replaced. A false one costs a check for each roster.
    pub fn is_valid(&self, roster: &Roster) -> bool {
        let is_signed_under = |number| {
            [self.0, self.1].iter().all(|SignedEntry { entry, signature }| {
                let topic = Statement::Entry(entry).topic_under(roster, number);
                roster.is_signed(roster.owners(), entry.slot, topic, signature)
            })
        };
        // A liar can sign any roster's seq, so that is only the likeliest.
        let (now, likeliest) = (roster.number(), number_at(self.0.entry.seq).min(roster.number()));
        let others = (0..=now).rev().filter(|number| *number != likeliest);
        self.is_conflict(roster) && [likeliest].into_iter().chain(others).any(is_signed_under)
    }
}
