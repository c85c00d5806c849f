//! Turns a batch's name into its entries, and takes in what was fetched.

use std::sync::Arc;

use bytes::Bytes;

use super::Check;
use crate::calls::Lack;
use crate::crypto::Digest;
use crate::lattice::{Batch, BatchName, Entry, Published};
use crate::message::Wanted;
use crate::{Node, NodeId};

impl Node {
    /// What `count` entries come to, going by the last wave.
    pub(crate) fn likely_bytes(&self, count: usize) -> usize {
        self.chain.wave_bytes * count / self.cx.roster.slots()
    }

    /// With `from_pool`, entries that are not in the pool are taken to be on their way. Otherwise
    /// they may be superseded and gone, and the batch is fetched as a list.
    pub(crate) fn resolve(
        &mut self,
        name: &BatchName,
        from_pool: bool,
    ) -> Result<Arc<Batch>, Lack> {
        if let Some(batch) = self.voucher.batches.get(name.id) {
            return Ok(batch.clone());
        }
        let places = name.places(self.cx.roster.slots()).ok_or(Lack::Hope)?;
        let (mut entries, mut lacking) = (Vec::with_capacity(places.len()), Vec::new());
        for (slot, seq) in places {
            match self.pool.at(slot, seq) {
                Some(held) => entries.push(held.signed.entry),
                None => lacking.push(Wanted { slot, seq, digest: None }),
            }
        }
        if !lacking.is_empty() {
            return Err(if from_pool { Lack::Entries(lacking) } else { Lack::Batch(name.id) });
        }
        let batch = Arc::new(Batch::new(entries).ok_or(Lack::Hope)?);
        if batch.id() != name.id {
            return match from_pool && self.find_forgery(name.id, &batch) {
                true => self.resolve(name, from_pool),
                false => Err(Lack::Batch(name.id)),
            };
        }
        let batch = self.cx.roster.intern(name.id, || batch);
        self.voucher.batches.insert(name.id, batch.clone());
        Ok(batch)
    }

    /// Checks the entries by which `held` may differ from batch `id`, and says whether one was forged.
    fn find_forgery(&mut self, id: Digest, held: &Batch) -> bool {
        let (named, own) = (self.voucher.parts.get(id), held.parts());
        let may_differ = |entry: &&Entry| {
            let part = Batch::part_of(entry.slot);
            named.is_none_or(|named| named.get(part) != own.get(part))
        };
        let suspects: Vec<_> = held.entries().iter().filter(may_differ).copied().collect();
        self.check_signatures(&suspects);
        suspects.iter().flat_map(|entry| self.pool.get(entry)).any(|it| it.check == Check::Invalid)
    }

    pub(crate) fn on_batch(&mut self, entries: Vec<Entry>) {
        let slots = self.cx.roster.slots();
        let fits = |batch: &Batch| batch.entries().iter().all(|e| usize::from(e.slot) < slots);
        if let Some(batch) = Batch::new(entries).filter(fits)
            && self.jobs.is_waiting_for(batch.id())
        {
            self.voucher.batches.insert(batch.id(), Arc::new(batch));
            self.jobs.retry();
        }
    }

    pub(crate) fn on_entries(&mut self, from: NodeId, entries: Vec<Published>) {
        let slots = self.cx.roster.slots();
        // Hashing is most of what an entry costs, and anyone can send entries unasked.
        let may_be_wanted = |entry: &Published| {
            self.catch_up.behind_since().is_some()
                || self.rebuild.is_some()
                || self.sealer.has_asked(from)
                || self.jobs.wants_place(entry.slot, entry.seq)
        };
        let entries = entries.into_iter().take(slots).filter(may_be_wanted);
        let held: Vec<_> = entries.flat_map(|entry| self.unpack(entry)).collect();
        let values: Vec<_> =
            held.iter().map(|held| (held.signed.entry, held.value.clone())).collect();
        self.on_view_values(from, &values);
        self.on_gleaned(from, &held);
        let wanted: Vec<_> =
            held.into_iter().filter(|held| self.jobs.wants(&held.signed.entry)).collect();
        let is_useful = wanted.into_iter().filter(|held| self.hold(held.clone())).count() > 0;
        self.jobs.note_answer(from, is_useful);
        if is_useful {
            self.unpark_wants();
        }
    }

    /// The value of `entry`, wherever this node has it.
    pub(crate) fn find_value(&self, entry: &Entry) -> Option<Bytes> {
        let pooled = self.pool.get(entry).map(|held| &held.value);
        let earlier = self.lock.earlier.iter().map(|(_, contents)| contents);
        let locks =
            [&self.lock.contents].into_iter().chain(earlier).chain(self.proposer.proposed());
        let snapshots = [&self.chain.snapshot].into_iter().chain(self.supply.pinned());
        let mut views = (locks.map(|held| (&held.view, &held.values)))
            .chain(snapshots.map(|held| (&held.view, &held.values)));
        let value = pooled.or_else(|| views.find_map(|(view, values)| view.value(values, entry)));
        value.or_else(|| self.sealer.find(entry).map(|held| &held.value)).cloned()
    }
}
