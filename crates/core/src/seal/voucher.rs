//! Vouches for batches (R3, R4).

use std::sync::Arc;

use crate::calls::{After, Lack, Reply};
use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Batch, BatchName, Entry, SealName, Seq, Version};
use crate::message::Wanted;
use crate::recent::Recent;
use crate::spread::Check;
use crate::{Message, Node, NodeId};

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
    /// The parts' hashes of batches that owners were asked to claim.
    pub parts: Recent<Vec<Digest>, 4>,
}

impl Voucher {
    pub fn new(slots: usize) -> Self {
        let slots = vec![Vouched::default(); slots];
        Self { slots, batches: Recent::default(), parts: Recent::default() }
    }
}

impl Node {
    pub(crate) fn check_seal(&mut self, seal: &SealName) -> Result<bool, Lack> {
        let (topic, quorum) = (seal.batch.topic(&self.cx.roster), self.cx.roster.quorum());
        self.check_later(topic, &seal.vouchers, quorum).ok_or(Lack::Time)
    }

    pub(crate) fn consider_batch(
        &mut self,
        proposer: NodeId,
        name: &BatchName,
        claims: Option<&MultiSignature>,
    ) -> Result<Reply, Lack> {
        // R11: it may have vouched for anything below its floor before it started.
        let floor = self.restart.floor().filter(|_| self.rebuild.is_none()).ok_or(Lack::Time)?;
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
        // R3, R14: each owner has claimed the batch or signed its entry.
        if let Some(claims) = claims
            && !self.check_claims(name.id, claims)?
        {
            self.shun(proposer);
            return Err(Lack::Hope);
        }
        let is_claimed =
            |entry: &Entry| claims.is_some_and(|claims| claims.signers.contains(entry.slot));
        if entries.iter().all(|entry| self.pool.get(entry).is_some()) {
            let unclaimed: Vec<_> =
                entries.iter().copied().filter(|entry| !is_claimed(entry)).collect();
            self.check_signatures(&unclaimed);
        }
        let is_lacking = |entry: &&Entry| {
            self.pool
                .get(entry)
                .is_none_or(|held| held.check == Check::Invalid && !is_claimed(entry))
        };
        let lacking: Vec<_> = entries.iter().filter(is_lacking).map(Wanted::from).collect();
        if !lacking.is_empty() {
            return Err(Lack::Entries(lacking));
        }
        // R4.
        let slots = &self.voucher.slots;
        if let Some(entry) = entries.iter().find(|e| !slots[usize::from(e.slot)].allows(e)) {
            return Ok(self.refuse_entry(entry).map_or(Reply::Nothing, Reply::Refuse));
        }
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let values: Vec<_> = held.map(|held| held.value.clone()).collect();
        match name.coding {
            Some(coding) => self.store_shard(proposer, name.id, coding, &values)?,
            None => self.save_values(entries, &values),
        }
        entries.iter().for_each(|entry| self.voucher.slots[usize::from(entry.slot)].insert(entry));
        Ok(Reply::Sign(if name.coding.is_some() { After::Shard } else { After::Nothing }))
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
