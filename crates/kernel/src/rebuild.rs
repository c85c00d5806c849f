//! Puts a restarted member's snapshot and lock back together, from its records and its peers' shards (R15).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::Digest;
use crate::lattice::{Batch, Certificate, Coding, Entry, Height, Seq, SignedEntry, View};
use crate::log::{CodedBatch, StoredSeal};
use crate::{Code, Filled, Held, NodeId, Roster, Sealed, Shard, Snapshot};

#[derive(Clone, Debug)]
struct Coded {
    id: Digest,
    coding: Coding,
    places: Vec<(NodeId, Seq)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Rebuild {
    /// The snapshot that the member had, and its seqs.
    target: Certificate,
    seqs: Vec<Seq>,
    /// As much of its view as is known.
    view: View,
    /// The batches of that snapshot, and those of the lock, that have yet to be decoded.
    certified: Vec<Coded>,
    locked: Vec<Coded>,
    lock: Vec<StoredSeal>,
    values: BTreeMap<Entry, Bytes>,
    /// Those gathered for the batch with this root.
    shards: (Digest, BTreeMap<u16, Shard>),
}

impl Rebuild {
    /// `view` joins the entries that were stored with their values. `None` if the records are at odds.
    pub fn new(
        roster: &Roster,
        target: Certificate,
        view: View,
        certified: Vec<CodedBatch>,
        lock: Vec<StoredSeal>,
        find: impl Fn(&Entry) -> Option<Bytes>,
    ) -> Option<Self> {
        let coded = |id, coding, places: &crate::lattice::Places| {
            Some(Coded { id, coding, places: places.list(roster.slots())? })
        };
        let certified = certified.iter().map(|it| coded(it.id, it.coding, &it.places));
        let certified: Vec<_> = certified.collect::<Option<_>>()?;
        let locked = lock.iter().filter(|stored| stored.entries.is_none()).map(|stored| {
            coded(stored.seal.warrant.batch(), stored.seal.warrant.coding()?, &stored.places)
        });
        let locked = locked.collect::<Option<_>>()?;
        let mut seqs: Vec<_> = view.0.iter().map(|version| version.seq).collect();
        for (slot, seq) in certified.iter().flat_map(|coded| &coded.places) {
            seqs[usize::from(*slot)] = seqs[usize::from(*slot)].max(*seq);
        }
        let sealed = lock.iter().flat_map(|stored| stored.entries.iter().flatten().copied());
        let values = view.entries().chain(sealed).flat_map(|it| Some((it, find(&it)?))).collect();
        Some(Self {
            target,
            seqs,
            view,
            certified,
            locked,
            lock,
            values,
            shards: Default::default(),
        })
    }

    /// The height of the snapshot that the member had, and the ids of its last vote's seals.
    pub fn lock(&self) -> (Height, Vec<Digest>) {
        (self.target.height(), self.lock.iter().map(|stored| stored.seal.warrant.id()).collect())
    }

    /// A batch that has an entry which neither `held` nor the rebuilt part is known to cover.
    fn next(&self, held: &View) -> Option<&Coded> {
        let known = |slot: NodeId| held.seq(slot).max(self.view.seq(slot));
        let is_lacking =
            |&(slot, seq): &(NodeId, Seq)| seq == self.seqs[usize::from(slot)] && seq > known(slot);
        // At an equal seq, a seal of the lock may have a rival value (R5).
        let may_raise = |&(slot, seq): &(NodeId, Seq)| seq >= known(slot);
        (self.certified.iter().rfind(|coded| coded.places.iter().any(is_lacking)))
            .or_else(|| self.locked.iter().find(|coded| coded.places.iter().any(may_raise)))
    }

    pub fn wanted(&self, held: &View) -> Option<(Coding, Vec<u16>)> {
        let (coding, (root, shards)) = (self.next(held)?.coding, &self.shards);
        Some((coding, shards.keys().copied().filter(|_| *root == coding.root).collect()))
    }

    /// Says whether the shard was of use. `None` if the records turn out to be damaged.
    pub fn take_shard(&mut self, roster: &Roster, held: &View, shard: Shard) -> Option<bool> {
        let next = self.next(held).filter(|coded| Some(coded.coding.root) == shard.root());
        let Some(Coded { id, coding, places }) = next.cloned() else { return Some(false) };
        if self.shards.0 != coding.root {
            self.shards = (coding.root, BTreeMap::new());
        }
        let (code, shards) = (Code::new(roster)?, &mut self.shards.1);
        let is_new = shards.insert(shard.index, shard).is_none();
        if shards.len() < code.needed {
            return Some(is_new);
        }
        // A quorum checked this coding, so only a damaged record can fail here.
        let values = code.decode(shards.values())?;
        let entry = |(&(slot, seq), value): (&(NodeId, Seq), &Bytes)| Entry {
            slot,
            seq,
            digest: Digest::of(value),
        };
        let batch = Batch::new(places.iter().zip(&values).map(entry).collect())?;
        (batch.id() == id).then_some(())?;
        if self.certified.iter().any(|coded| coded.id == id) {
            batch.entries().iter().for_each(|entry| _ = self.view.join(entry));
        }
        self.values.extend(batch.entries().iter().copied().zip(values));
        for stored in self.lock.iter_mut().filter(|stored| stored.seal.warrant.batch() == id) {
            stored.entries = Some(batch.entries().to_vec());
        }
        self.certified.retain(|coded| coded.id != id);
        self.locked.retain(|coded| coded.id != id);
        // Batches of equal values have one root, so the next must not seem to have its shards already.
        self.shards = Default::default();
        Some(true)
    }

    /// The snapshot that the member had, if that is above `held`, and its lock. `None` if the records
    /// turn out to be damaged.
    pub fn finish(
        self,
        roster: &Roster,
        held: &Snapshot,
    ) -> Option<(Option<Snapshot>, Vec<Sealed>)> {
        let Self { target, mut view, lock, values, .. } = self;
        let find = |entry: &Entry| {
            let value = values.get(entry).or_else(|| held.view.value(&held.values, entry));
            value.cloned().or_else(|| entry.is_void().then(Bytes::new))
        };
        let mut snapshot = None;
        if held.height() < target.height() {
            held.view.entries().for_each(|entry| _ = view.join(&entry));
            (view.hash() == target.ballot.view).then_some(())?;
            snapshot =
                Some(Snapshot { certificate: target, values: view.values(find).ok()?, view });
        }
        let mut joined = snapshot.as_ref().unwrap_or(held).view.clone();
        let (mut claimed, mut seals) = (joined.clone(), Vec::new());
        for StoredSeal { seal, entries, signatures, .. } in lock {
            // One that was never decoded is covered.
            let Some(entries) = entries else { continue };
            let signatures = BTreeMap::from_iter(signatures);
            let item = |entry: &Entry| {
                let signature = signatures.get(&entry.slot).copied().unwrap_or([0; 64]);
                Some(Held::unchecked(SignedEntry { entry: *entry, signature }, find(entry)?))
            };
            let items: Vec<_> = entries.iter().flat_map(item).collect();
            items.iter().for_each(|held| _ = joined.join(held.entry()));
            entries.iter().for_each(|entry| _ = claimed.join(entry));
            let filled = Filled::part_of(Arc::new(Batch::new(entries)?), items)?;
            seals.push(Sealed::trusted(roster.digest(), seal, Arc::new(filled)));
        }
        (joined == claimed).then_some((snapshot, seals))
    }
}
