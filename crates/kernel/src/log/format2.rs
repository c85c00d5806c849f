//! The states of disk format 2, which are read and never written.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::record::{self, CodedBatch, StoredSeal, Trust};
use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Ballot, Certificate, Coding, Entry, Height, Places, Seal, Seq, Warrant};
use crate::members::Members;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    values: Vec<Bytes>,
    sound: bool,
    voted: Height,
    /// It allowed the round that was voted in, and may be above the snapshot.
    pub best: Certificate,
    snapshot: Certificate,
    entries: Vec<Entry>,
    coded: Vec<BatchName>,
    seals: Vec<(SealName, Option<Vec<Entry>>)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct BatchName {
    id: Digest,
    slots_by_seq: Vec<(Seq, Members)>,
    coding: Option<Coding>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct SealName {
    batch: BatchName,
    vouchers: MultiSignature,
    origin: Option<Ballot>,
}

impl State {
    pub fn upgrade(self) -> Option<record::State> {
        let Self { values, sound, voted, snapshot, entries, coded, seals, .. } = self;
        let places = |common| Places { common, rare: Vec::new() };
        let coded = coded.into_iter().map(|BatchName { id, slots_by_seq, coding }| {
            Some(CodedBatch { id, coding: coding?, places: places(slots_by_seq) })
        });
        let lock = seals.into_iter().map(|(SealName { batch, vouchers, origin }, entries)| {
            let warrant = match origin {
                Some(ballot) => Warrant::HandOver { ballot, batch: batch.id },
                None => Warrant::Format2 { batch: batch.id, coding: batch.coding },
            };
            let (seal, places) = (Seal { warrant, vouchers }, places(batch.slots_by_seq));
            StoredSeal { seal, places, entries, signatures: Vec::new() }
        });
        let (coded, lock) = (coded.collect::<Option<_>>()?, lock.collect());
        Some(record::State {
            values,
            trust: if sound { Trust::Sound } else { Trust::Blank },
            voted,
            snapshot,
            entries,
            coded,
            lock,
            closed_for: None,
        })
    }
}
