//! Puts a restarted member's snapshot and lock back together, from its records and its peers' shards (R15).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::crypto::Digest;
use crate::lattice::{Batch, Certificate, Coding, Entry, Height, Round, Seq, View};
use crate::log::{CodedBatch, StoredSeal};
use crate::{Code, NodeId, Roster, Salvage, Sealed, Shard, Snapshot};

#[derive(Clone, Debug)]
struct Coded {
    id: Digest,
    coding: Coding,
    places: Vec<(NodeId, Seq)>,
    /// Those of them that are worth decoding it for. In a batch of the snapshot, no later one has replaced them, and
    /// no record has their values.
    needed: Vec<(NodeId, Seq)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Rebuild {
    /// The snapshot that the member had.
    target: Certificate,
    /// As much of its view as is known.
    view: View,
    /// The batches of that snapshot, and those of the lock, that have yet to be decoded.
    certified: Vec<Coded>,
    locked: Vec<Coded>,
    lock: Vec<StoredSeal>,
    values: BTreeMap<Entry, Bytes>,
    /// Those gathered for the batch with this root.
    shards: (Digest, BTreeMap<u16, Shard>),
    pub progress: Progress,
    pub base: Option<StoredBase>,
}

/// Tells a member that rebuilds which peers' views are worth fetching, and what it need not be sent of them.
#[derive(Clone)]
pub struct StoredBase {
    /// The records hold every value that the member needs of this round's view, or of an earlier one.
    pub round: Round,
    /// Any view of a later round covers this, and the records hold its values.
    pub view: View,
}

/// It decides nothing that the member signs, so it is no part of a fingerprint.
impl std::fmt::Debug for StoredBase {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.debug_struct("StoredBase").finish_non_exhaustive()
    }
}

/// What the records and the rebuild have given so far, in case it never ends (R16).
#[derive(Clone, Default)]
pub(crate) struct Progress {
    pub salvage: Salvage,
    /// The stored seals that rest on shards, of every vote.
    pub coded: Vec<StoredSeal>,
}

/// It decides nothing that the member signs, so it is no part of a fingerprint.
impl std::fmt::Debug for Progress {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.debug_struct("Progress").finish_non_exhaustive()
    }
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
            let places = places.list_cells(roster.slots())?;
            Some(Coded { id, coding, needed: places.clone(), places })
        };
        let certified = certified.iter().map(|it| coded(it.id, it.coding, &it.places));
        let mut certified: Vec<_> = certified.collect::<Option<_>>()?;
        let locked = lock.iter().filter(|stored| stored.entries.is_none()).map(|stored| {
            coded(stored.seal.warrant.batch(), stored.seal.warrant.coding()?, &stored.places)
        });
        let locked = locked.collect::<Option<_>>()?;
        // Each turn looks for the next batch, and the records name every one since their checkpoint.
        for coded in &mut certified {
            coded.needed.retain(|&(cell, seq)| seq > view.version(cell).seq);
        }
        let mut seqs = BTreeMap::new();
        for &(cell, seq) in certified.iter().flat_map(|coded| &coded.needed) {
            seqs.entry(cell).and_modify(|it| *it = seq.max(*it)).or_insert(seq);
        }
        for coded in &mut certified {
            coded.needed.retain(|(cell, seq)| *seq == seqs[cell]);
            coded.needed.shrink_to_fit();
        }
        let sealed = lock.iter().flat_map(|stored| stored.entries.iter().flatten().copied());
        let with_value = |entry: Entry| Some((entry.in_cell(), find(&entry)?));
        let values = view.entries().chain(sealed).flat_map(with_value).collect();
        Some(Self {
            target,
            view,
            certified,
            locked,
            lock,
            values,
            shards: Default::default(),
            progress: Progress::default(),
            base: None,
        })
    }

    /// The height of the snapshot that the member had, and the ids of its last vote's seals.
    pub fn lock(&self) -> (Height, Vec<Digest>) {
        (self.target.height(), self.lock.iter().map(|stored| stored.seal.warrant.id()).collect())
    }

    /// A batch that has an entry which neither `held` nor the rebuilt part is known to cover.
    fn next(&self, held: &View) -> Option<&Coded> {
        let known = |cell: NodeId| held.version(cell).seq.max(self.view.version(cell).seq);
        let is_lacking = |&(cell, seq): &(NodeId, Seq)| seq > known(cell);
        // At an equal seq, a seal of the lock may have a rival value (R5).
        let may_raise = |&(cell, seq): &(NodeId, Seq)| seq >= known(cell);
        (self.certified.iter().rfind(|coded| coded.needed.iter().any(is_lacking)))
            .or_else(|| self.locked.iter().find(|coded| coded.needed.iter().any(may_raise)))
    }

    pub fn wanted(&self, held: &View) -> Option<(Coding, Vec<u16>)> {
        let (coding, (root, shards)) = (self.next(held)?.coding, &self.shards);
        Some((coding, shards.keys().copied().filter(|_| *root == coding.root).collect()))
    }

    /// Says whether the shard was of use. `None` if the records turn out to be damaged.
    pub fn take_shard(&mut self, roster: &Roster, held: &Snapshot, shard: Shard) -> Option<bool> {
        let next = self.next(&held.view).filter(|coded| Some(coded.coding.root) == shard.root());
        let Some(Coded { id, coding, places, .. }) = next.cloned() else { return Some(false) };
        if self.shards.0 != coding.root {
            self.shards = (coding.root, BTreeMap::new());
        }
        let (code, shards) = (Code::new(roster)?, &mut self.shards.1);
        let is_new = shards.insert(shard.index, shard).is_none();
        if shards.len() < code.needed {
            return Some(is_new);
        }
        // A quorum checked this coding, so only a damaged record can fail here.
        let (batch, values) = Batch::decoded(id, &places, code.decode(shards.values())?)?;
        if self.certified.iter().any(|coded| coded.id == id) {
            batch.entries().iter().for_each(|entry| _ = self.view.join(entry));
        }
        self.values.extend(batch.entries().iter().map(Entry::in_cell).zip(values));
        let stored = self.lock.iter_mut().chain(&mut self.progress.coded);
        for stored in stored.filter(|stored| stored.seal.warrant.batch() == id) {
            stored.entries = Some(batch.entries().to_vec());
        }
        let Progress { salvage, coded } = &mut self.progress;
        for stored in coded.extract_if(.., |stored| stored.entries.is_some()) {
            let find = |entry: &Entry| self.values.get(&entry.in_cell()).cloned();
            salvage.add_seal(roster, stored.restore(roster.digest(), find)?);
        }
        if let Some(snapshot) = self.snapshot(held) {
            self.progress.salvage.extend(&Arc::new(snapshot).into());
        }
        self.certified.retain(|coded| coded.id != id);
        self.locked.retain(|coded| coded.id != id);
        // Batches of equal values have one root, so the next must not seem to have its shards already.
        self.shards = Default::default();
        Some(true)
    }

    pub fn value(&self, entry: &Entry) -> Option<&Bytes> {
        self.values.get(entry)
    }

    fn find(&self, held: &Snapshot, entry: &Entry) -> Option<Bytes> {
        self.values.get(&entry.in_cell()).or_else(|| held.view.value(&held.values, entry)).cloned()
    }

    /// The snapshot that the member had, if `held` and the rebuilt part add up to it.
    fn snapshot(&self, held: &Snapshot) -> Option<Snapshot> {
        let (mut view, certificate) = (self.view.clone(), self.target.clone());
        held.view.entries().for_each(|entry| _ = view.join(&entry));
        certificate.ballot.is_for(&view).then_some(())?;
        Some(Snapshot {
            certificate,
            values: view.values(|it| self.find(held, it)).ok()?,
            view,
            part: None,
        })
    }

    /// The snapshot that the member had, if that is above `held`, and its lock. `None` if the records
    /// turn out to be damaged.
    pub fn finish(
        &self,
        roster: &Roster,
        held: &Snapshot,
    ) -> Option<(Option<Snapshot>, Vec<Sealed>)> {
        let find = |entry: &Entry| self.find(held, entry);
        let mut snapshot = None;
        if held.height() < self.target.height() {
            snapshot = Some(self.snapshot(held)?);
        }
        let mut joined = snapshot.as_ref().unwrap_or(held).view.clone();
        let (mut claimed, mut seals) = (joined.clone(), Vec::new());
        // One that was never decoded is covered.
        for stored in self.lock.iter().filter(|stored| stored.entries.is_some()) {
            let sealed = stored.restore(roster.digest(), find)?;
            sealed.filled().entries().for_each(|(entry, _)| _ = joined.join(entry));
            sealed.filled().batch().joining().iter().for_each(|entry| _ = claimed.join(entry));
            seals.push(sealed);
        }
        (joined == claimed).then_some((snapshot, seals))
    }
}

#[cfg(feature = "stand-in")]
#[test]
fn the_search_for_the_next_batch_passes_over_no_entry_that_has_settled() {
    use crate::lattice::{Places, seq_of};

    let (roster, digest) = (Roster::stand_in(100, 1).0, Digest([1; 32]));
    let entry = |slot| Entry { slot, seq: seq_of(1 + Round::from(slot)), digest };
    let batch = |slot| CodedBatch {
        id: Digest([slot as u8; 32]),
        coding: Coding { round: 1 + Round::from(slot), root: digest },
        places: Places::of([&entry(slot)]),
    };
    let mut view = View::empty(100);
    (0..98).for_each(|slot| _ = view.join(&entry(slot)));
    let (target, batches) = (Certificate::genesis(&roster), (0..100).map(batch).collect());
    let rebuild = Rebuild::new(&roster, target, view, batches, Vec::new(), |_| None).unwrap();
    let searched = rebuild.certified.iter().flat_map(|it| &it.needed).map(|(cell, _)| *cell);
    assert_eq!(Vec::from_iter(searched), [98, 99]);
    assert_eq!(rebuild.wanted(&View::empty(100)).unwrap().0.round, 100);
}
