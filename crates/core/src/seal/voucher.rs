//! Vouches for batches (R3, R4).

use std::sync::Arc;

use crate::calls::{Lack, Reply};
use crate::lattice::{Batch, BatchName, Entry, Seq, Version};
use crate::message::Wanted;
use crate::recent::Recent;
use crate::spread::Check;
use crate::{Message, Node};

/// How many vouched entries a voter remembers for each slot.
pub(super) const REMEMBERED_MAX: usize = 16;

#[derive(Clone, Default)]
struct Vouched {
    /// In rising order of seq.
    versions: Vec<Version>,
    /// The highest seq forgotten. Nothing up to it is vouched for again.
    forgotten: Seq,
}

impl Vouched {
    fn allows(&self, entry: &Entry) -> bool {
        let is_rival =
            |version: &Version| version.seq == entry.seq && version.digest != entry.digest;
        entry.seq > self.forgotten && !self.versions.iter().any(is_rival)
    }

    fn insert(&mut self, &Entry { seq, digest, .. }: &Entry) {
        if let Err(at) = self.versions.binary_search_by_key(&seq, |version| version.seq) {
            self.versions.reserve_exact(1);
            self.versions.insert(at, Version { seq, digest });
        }
        if self.versions.len() > REMEMBERED_MAX {
            self.forgotten = self.versions.remove(0).seq;
        }
    }
}

pub(crate) struct Voucher {
    slots: Vec<Vouched>,
    /// Batches whose names have been resolved.
    pub batches: Recent<Arc<Batch>, 32>,
    pub checked_seals: Recent<(), 32>,
}

impl Voucher {
    pub fn new(slots: usize) -> Self {
        let slots = vec![Vouched::default(); slots];
        Self { slots, batches: Recent::default(), checked_seals: Recent::default() }
    }
}

impl Node {
    pub(crate) fn consider_batch(&mut self, name: &BatchName) -> Result<Reply, Lack> {
        // R11: it may have vouched for anything below its floor before it started.
        let floor = self.restart.floor().ok_or(Lack::Time)?;
        let seqs = floor..=self.chain.current_round();
        if !name.slots_by_seq.iter().all(|(seq, _)| seqs.contains(seq)) {
            return Ok(Reply::Nothing);
        }
        let batch = self.resolve(name, true)?;
        let entries = batch.entries();
        // R4. The name is the proposer's word; only the id binds it to the entries.
        if !entries.iter().all(|entry| seqs.contains(&entry.seq)) {
            return Ok(Reply::Nothing);
        }
        // R3.
        let lacking = |node: &Self, wanted: Check| -> Result<(), Lack> {
            let is_lacking = |entry: &&Entry| {
                node.pool
                    .get(entry)
                    .is_none_or(|held| held.check != Check::Valid && held.check != wanted)
            };
            let lacking: Vec<_> = entries.iter().filter(is_lacking).map(Wanted::from).collect();
            if lacking.is_empty() { Ok(()) } else { Err(Lack::Entries(lacking)) }
        };
        lacking(self, Check::Unchecked)?;
        self.check_signatures(entries);
        lacking(self, Check::Valid)?;
        // R4.
        let slots = &self.voucher.slots;
        if let Some(entry) = entries.iter().find(|e| !slots[usize::from(e.slot)].allows(e)) {
            return Ok(self.refuse_entry(entry).map_or(Reply::Nothing, Reply::Refuse));
        }
        entries.iter().for_each(|entry| self.voucher.slots[usize::from(entry.slot)].insert(entry));
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let values: Vec<_> =
            held.map(|held| (held.signed.entry.digest, held.value.clone())).collect();
        self.save_values(values.iter().map(|(digest, value)| (*digest, value)));
        Ok(Reply::Sign)
    }

    /// R4: shows the owner's rival or much newer entry, if this node still has it.
    fn refuse_entry(&self, entry: &Entry) -> Option<Message> {
        if let Some(proof) = self.pool.proof(entry.slot) {
            return Some(Message::Evidence(Box::new(*proof)));
        }
        let valid = self.pool.held(entry.slot).iter().filter(|held| held.check == Check::Valid);
        let newest = valid.map(|held| held.signed).max_by_key(|signed| signed.entry.seq)?;
        (newest.entry.seq > entry.seq).then(|| Message::Outdated(Box::new(newest)))
    }
}
