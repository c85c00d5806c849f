//! The records in a member's store.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::format2;
use super::settled::Settled;
use crate::crypto::{Digest, Signature, encode};
use crate::ids;
use crate::lattice::{Batch, Certificate, Coding, Entry, Height, Places, Seal, SignedEntry};
use crate::salvage::Packed;
use crate::{Contents, Filled, Held, Kernel, NodeId, Roster, Sealed, Shard};

/// The order of the variants is part of the disk format.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// The key was just generated, so the member has never signed anything (R12).
    Born,
    Format2Values(Vec<Bytes>),
    Format2Shard(Coding, u16, Shard),
    Format2Checkpoint(Box<format2::State>, Vec<(Coding, u16, Shard)>),
    Format2State(Box<format2::State>),
    /// This member's shard of a batch that it vouched for (R15).
    Shard(Coding, Shard),
    /// Starts the store: a state whose snapshot is whole, and the shards that are still needed.
    Checkpoint(Box<State>, Vec<(Coding, Shard)>),
    State(Box<State>),
    /// A checkpoint, with what the member holds beyond its snapshot (R16). The state has those values too.
    CheckpointAndKept(Box<State>, Vec<(Coding, Shard)>, Packed),
    /// The records before this one were found to be a copy, which may be old (R12).
    Copied,
    /// The operator has said that the member may vote from the records before this one.
    Trusted,
    /// From wire version 9 on: a state, and more of its entries with their values.
    StateAndSettled(Box<State>, Settled),
}

impl Record {
    pub fn is_sound(&self) -> bool {
        matches!(
            self,
            Self::Checkpoint(state, _)
            | Self::State(state)
            | Self::CheckpointAndKept(state, ..)
            | Self::StateAndSettled(state, _) if state.trust == Trust::Sound
        )
    }
}

/// What a member may do on the strength of its store (R12). The order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Trust {
    /// Nothing, until it has caught up from a quorum.
    Blank,
    Sound,
    /// It tells others of its lock, but does not muster.
    Copy,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    /// Values that this state names, and no earlier record has.
    pub values: Vec<Bytes>,
    pub trust: Trust,
    pub voted: Height,
    /// The snapshot is the join of `entries` and `coded`, over this state and all earlier ones.
    pub snapshot: Certificate,
    pub entries: Vec<Entry>,
    pub coded: Vec<CodedBatch>,
    pub lock: Vec<StoredSeal>,
    /// The digest of the roster that the member has closed for (H1).
    pub closed_for: Option<Digest>,
}

/// A certified batch whose values are in the vouchers' shards.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CodedBatch {
    pub id: Digest,
    pub coding: Coding,
    pub places: Places,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSeal {
    pub seal: Seal,
    pub places: Places,
    /// `None` if it rests on shards.
    pub entries: Option<Vec<Entry>>,
    /// Those of the owners that did not vouch (R4).
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub signatures: Vec<(NodeId, Signature)>,
}

impl StoredSeal {
    pub fn whole(sealed: &Sealed) -> Self {
        let (seal, batch) = (sealed.seal().clone(), sealed.filled().batch());
        let entries = Some(batch.entries().to_vec());
        Self { seal, places: batch.cells(), entries, signatures: sealed.signatures() }
    }

    /// With the values that `find` has, under the roster with that digest. `None` if it rests on shards.
    pub fn restore(
        &self,
        roster: Digest,
        find: impl Fn(&Entry) -> Option<Bytes>,
    ) -> Option<Sealed> {
        let batch = Arc::new(Batch::new(self.entries.clone()?)?);
        let signatures = BTreeMap::from_iter(self.signatures.iter().copied());
        let item = |entry: &Entry| {
            let signature = signatures.get(&entry.slot).copied().unwrap_or([0; 64]);
            let value = if entry.is_void() { Bytes::new() } else { find(entry)? };
            Some(Held::unchecked(SignedEntry { entry: *entry, signature }, value))
        };
        let items = batch.entries().iter().flat_map(item).collect();
        let filled = Arc::new(Filled::part_of(batch, items)?);
        Some(Sealed::trusted(roster, self.seal.clone(), filled, signatures.into_keys().collect()))
    }
}

pub(crate) fn first_record() -> Vec<u8> {
    encode(&Record::Born)
}

impl Kernel {
    /// The record to put after a store's own, if the store is a copy. The member then does not
    /// muster, in this life or a later one, until it has caught up from a quorum.
    pub fn copied_record() -> Vec<u8> {
        encode(&Record::Copied)
    }

    /// The record that lets a member muster from a copy, on the operator's word.
    pub fn trusted_record() -> Vec<u8> {
        encode(&Record::Trusted)
    }

    /// The checkpoint of a member whose fleet has written nothing, and has certified the empty view in a late round.
    #[cfg(feature = "lies")]
    pub fn aged_record(snapshot: Certificate) -> Vec<u8> {
        let (values, entries, coded, lock, closed_for) = Default::default();
        let (trust, voted) = (Trust::Sound, snapshot.height());
        let state = State { values, trust, voted, snapshot, entries, coded, lock, closed_for };
        encode(&Record::Checkpoint(Box::new(state), Vec::new()))
    }

    /// H8: the checkpoint of a member that has signed nothing under `roster`, a restart. It is as if
    /// it had voted for the operator's view, so no scan takes the empty one for fresh. `None` unless
    /// `contents` are that view.
    pub fn restart_record(roster: &Roster, contents: &Contents) -> Option<Vec<u8>> {
        let snapshot = Certificate::restart(roster).filter(|it| contents.is_view_of(&it.ballot))?;
        Some(Self::first_checkpoint(snapshot, contents))
    }

    /// H18: the checkpoint of a member that `roster` has promoted, and that has signed nothing under it.
    pub fn promotion_record(roster: &Roster) -> Vec<u8> {
        let empty = crate::Salvage::default().contents(roster);
        let mut record = Self::first_checkpoint(Certificate::genesis(roster), &empty);
        super::Header::under(roster).put_before(&mut record);
        record
    }

    fn first_checkpoint(snapshot: Certificate, contents: &Contents) -> Vec<u8> {
        let values = contents.values().iter().cloned().collect();
        let entries = contents.view().entries().collect();
        let (voted, coded, lock) = (snapshot.height(), Vec::new(), Vec::new());
        let trust = Trust::Sound;
        let state =
            State { values, trust, voted, snapshot, entries, coded, lock, closed_for: None };
        encode(&Record::Checkpoint(Box::new(state), Vec::new()))
    }
}
