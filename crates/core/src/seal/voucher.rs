//! Vouches for batches (R3, R4).

use std::sync::Arc;

use super::vouched::Vouched;
use crate::calls::{After, Lack, Reply};
use crate::crypto::{Digest, MultiSignature};
use crate::lattice::{Batch, BatchName, Entry};
use crate::message::Wanted;
use crate::recent::Recent;
use crate::spread::{Check, Pool};
use crate::{Message, Node, NodeId};

pub(crate) struct Voucher {
    vouched: Vouched,
    /// Batches whose names have been resolved.
    pub batches: Recent<Arc<Batch>, 32>,
    /// The parts' hashes of batches that owners were asked to claim.
    pub parts: Recent<Vec<Digest>, 4>,
}

impl Voucher {
    pub fn new(slots: usize) -> Self {
        Self { vouched: Vouched::new(slots), batches: Recent::default(), parts: Recent::default() }
    }
}

impl Node {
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
            && !self.check_later(name.claimed_by(claims, &self.cx.roster))?
        {
            self.shun(proposer);
            return Err(Lack::Hope);
        }
        let is_claimed =
            |entry: &Entry| claims.is_some_and(|claims| claims.signers.contains(entry.slot));
        let require = |pool: &Pool, suffices: fn(Check) -> bool| {
            let is_lacking = |entry: &&Entry| {
                pool.get(entry).is_none_or(|held| !is_claimed(entry) && !suffices(held.check))
            };
            let lacking: Vec<_> = entries.iter().filter(is_lacking).map(Wanted::from).collect();
            if lacking.is_empty() { Ok(()) } else { Err(Lack::Entries(lacking)) }
        };
        // Signatures are checked together once all have come. Until then, an unchecked one may do.
        if entries.iter().any(|entry| self.pool.get(entry).is_none()) {
            require(&self.pool, |check| check != Check::Invalid)?;
        }
        let unclaimed: Vec<_> = entries.iter().copied().filter(|it| !is_claimed(it)).collect();
        self.check_signatures(&unclaimed);
        require(&self.pool, |check| check == Check::Valid)?;
        // R4.
        if let Some(entry) = entries.iter().find(|entry| !self.voucher.vouched.allows(entry)) {
            return Ok(self.refuse_entry(entry).map_or(Reply::Nothing, Reply::Refuse));
        }
        let held = entries.iter().flat_map(|entry| self.pool.get(entry));
        let values: Vec<_> = held.map(|held| held.value.clone()).collect();
        match name.coding {
            Some(coding) => self.store_shard(proposer, name.id, coding, &values)?,
            None => self.save_values(entries, &values),
        }
        self.voucher.vouched.insert(&batch);
        Ok(Reply::Sign(if name.coding.is_some() { After::Shard } else { After::Nothing }))
    }

    /// R4: shows the owner's rival or much newer entry, if this node still has it.
    fn refuse_entry(&self, entry: &Entry) -> Option<Message> {
        if let Some(proof) = self.peers.proofs.against(entry.slot) {
            return Some(Message::Evidence(Box::new(*proof)));
        }
        let valid = self.pool.held(entry.slot).iter().filter(|held| held.check == Check::Valid);
        let newest = valid.map(|held| held.signed).max_by_key(|signed| signed.entry.seq)?;
        (newest.entry.seq > entry.seq).then(|| Message::Outdated(Box::new(newest)))
    }
}
