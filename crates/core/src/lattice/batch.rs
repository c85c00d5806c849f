//! Entries that are sealed together.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Ballot, Entry, Round, Seq};
use crate::crypto::{Attestation, Digest, MultiSignature, Statement, hash_of};
use crate::members::Members;
use crate::{NodeId, Roster};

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
        in_order.then(|| Self { id: Self::id_of(&parts(&entries)), entries })
    }

    /// The id is a hash of these, so that an owner can check its entry without the whole batch.
    pub fn parts(&self) -> Vec<Digest> {
        parts(&self.entries)
    }

    pub fn part_of(slot: NodeId) -> usize {
        usize::from(slot / SLOTS_PER_PART)
    }

    pub fn hash_part(entries: &[Entry]) -> Digest {
        hash_of("part", entries)
    }

    pub fn id_of(parts: &[Digest]) -> Digest {
        hash_of("batch", parts)
    }

    pub fn id(&self) -> Digest {
        self.id
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn name(&self) -> BatchName {
        let mut slots_by_seq = BTreeMap::<Seq, Members>::new();
        for entry in &self.entries {
            slots_by_seq.entry(entry.seq).or_default().insert(entry.slot);
        }
        BatchName { id: self.id, slots_by_seq: slots_by_seq.into_iter().collect(), coding: None }
    }
}

fn parts(mut entries: &[Entry]) -> Vec<Digest> {
    let mut parts = Vec::new();
    while !entries.is_empty() {
        let (part, rest) = entries
            .split_at(entries.partition_point(|entry| Batch::part_of(entry.slot) == parts.len()));
        parts.push(Batch::hash_part(part));
        entries = rest;
    }
    parts
}

/// Names a batch in about a bit a slot, for those who have its entries already.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchName {
    pub id: Digest,
    pub slots_by_seq: Vec<(Seq, Members)>,
    /// How its values are stored, if not whole.
    pub coding: Option<Coding>,
}

/// Commits to the shards of a batch's values, which are kept through `round` (R15).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coding {
    pub round: Round,
    pub root: Digest,
}

impl BatchName {
    /// What vouching for the batch signs.
    pub fn topic(&self, roster: &Roster) -> Digest {
        Statement::Vouch(self.id, self.coding).topic(roster)
    }

    /// R14: any number of owners may claim a batch.
    pub(crate) fn claimed_by(&self, claims: &MultiSignature, roster: &Roster) -> Attestation {
        let topic = Statement::Claim(self.id).topic(roster);
        Attestation { topic, multi: claims.clone(), needed: 1 }
    }

    /// The slots and their seqs in slot order, or `None` if they do not fit among `slots` slots.
    pub fn places(&self, slots: usize) -> Option<Vec<(NodeId, Seq)>> {
        let groups = self.slots_by_seq.iter();
        let places = groups.flat_map(|(seq, slots)| slots.iter().map(move |slot| (slot, *seq)));
        let mut places: Vec<_> = places.take(slots + 1).collect();
        places.sort_unstable();
        let fits = places.last().is_some_and(|(slot, _)| usize::from(*slot) < slots);
        (fits && places.is_sorted_by(|a, b| a.0 < b.0)).then_some(places)
    }
}

/// A quorum's word that a batch's entries are signed, unique and in hand (R3, R4).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub batch: Arc<Batch>,
    pub coding: Option<Coding>,
    pub vouchers: MultiSignature,
    /// For a hand-over, what the last roster's quorum signed in place of the batch (H3).
    pub origin: Option<Box<Ballot>>,
}

impl Seal {
    pub fn handed_over(batch: Arc<Batch>, ballot: Ballot, votes: MultiSignature) -> Self {
        Self { batch, coding: None, vouchers: votes, origin: Some(Box::new(ballot)) }
    }

    pub fn name(&self) -> SealName {
        SealName {
            batch: BatchName { coding: self.coding, ..self.batch.name() },
            vouchers: self.vouchers.clone(),
            origin: self.origin.clone(),
        }
    }
}

/// A seal as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealName {
    pub batch: BatchName,
    pub vouchers: MultiSignature,
    pub origin: Option<Box<Ballot>>,
}

impl SealName {
    /// What must hold of a seal that has no `origin`.
    pub(crate) fn attestation(&self, roster: &Roster) -> Attestation {
        let topic = self.batch.topic(roster);
        Attestation { topic, multi: self.vouchers.clone(), needed: roster.quorum() }
    }
}
