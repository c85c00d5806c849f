//! Serves peers' fetches, fairly and at a bounded rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::pool::NO_SIGNATURE;
use super::relay::chunks;
use super::{Check, ENTRY_OVERHEAD_BYTES};
use crate::crypto::Digest;
use crate::lattice::{Coding, Entry, Height, Published};
use crate::message::Wanted;
use crate::{Message, Node, NodeId, Snapshot, Time};

/// Fetches may take this many times the waves' rate, and run this far ahead of it.
const RATE_FACTOR: u32 = 2;
const BURST: Duration = Duration::from_millis(150);
/// A peer that has had its even share of this much time is greedy.
const DEBT_MAX: Duration = Duration::from_secs(10);
const WANTS_PER_PEER_MAX: usize = 3;
/// Views held for slow peers.
const PINNED_MAX: usize = 8;
const PINNED_FOR: Duration = Duration::from_secs(10);

enum Want {
    Entries(Vec<Wanted>),
    Batch(Digest),
    View(Height),
    Shard(Coding),
}

#[derive(Default)]
pub(crate) struct Supply {
    /// The newest few wants of each peer.
    wants: BTreeMap<NodeId, Vec<Want>>,
    /// When each peer, and all of them, will have paid for what they were sent.
    paid_at: BTreeMap<NodeId, Time>,
    all_paid_at: Time,
    /// Wants of this node's row that it cannot meet until its own fetch is answered.
    parked: BTreeMap<NodeId, Vec<Wanted>>,
    /// With when each was last fetched from.
    pinned: Vec<(Arc<Snapshot>, Time)>,
}

impl Supply {
    pub fn pinned(&self) -> impl Iterator<Item = &Arc<Snapshot>> {
        self.pinned.iter().map(|(snapshot, _)| snapshot)
    }

    fn push(&mut self, from: NodeId, want: Want) {
        let wants = self.wants.entry(from).or_default();
        if wants.len() == WANTS_PER_PEER_MAX {
            wants.remove(0);
        }
        wants.push(want);
    }

    fn pin(&mut self, snapshot: &Arc<Snapshot>, now: Time) {
        self.pinned.retain(|(pinned, _)| pinned.view != snapshot.view);
        self.pinned.sort_by_key(|(_, used_at)| std::cmp::Reverse(*used_at));
        self.pinned.truncate(PINNED_MAX - 1);
        self.pinned.push((snapshot.clone(), now));
    }
}

impl Node {
    pub(crate) fn on_want_entries(&mut self, from: NodeId, wanted: Vec<Wanted>) {
        if wanted.len() <= self.cx.roster.slots() {
            // No more than f owners withhold, so a longer list says more about the head.
            if self.heads.is_head(from) && wanted.len() <= self.cx.roster.faults() {
                self.sealer.note_lacking(from, &wanted, self.cx.grid.rows().len(), self.cx.now);
            }
            let is_coming = |wanted: &Wanted| self.jobs.wants_place(wanted.slot, wanted.seq);
            let is_head = self.heads.head(self.cx.grid.row_of(from)) == self.cx.me;
            if is_head && wanted.iter().any(is_coming) {
                let (later, now) = wanted.into_iter().partition(is_coming);
                self.supply.parked.insert(from, later);
                return self.supply.push(from, Want::Entries(now));
            }
            self.supply.push(from, Want::Entries(wanted));
        }
    }

    /// This node has been given entries that it had asked for.
    pub(super) fn unpark_wants(&mut self) {
        for (peer, wanted) in std::mem::take(&mut self.supply.parked) {
            let is_here = |wanted: &Wanted| self.find_entry(wanted).is_some();
            let (now, later): (Vec<_>, Vec<_>) = wanted.into_iter().partition(is_here);
            if !now.is_empty() {
                self.supply.push(peer, Want::Entries(now));
            }
            if later.iter().any(|wanted| self.jobs.wants_place(wanted.slot, wanted.seq)) {
                self.supply.parked.insert(peer, later);
            }
        }
    }

    pub(crate) fn on_want_batch(&mut self, from: NodeId, id: Digest) {
        self.supply.push(from, Want::Batch(id));
    }

    pub(crate) fn on_want_shard(&mut self, from: NodeId, coding: Coding) {
        self.supply.push(from, Want::Shard(coding));
    }

    pub(crate) fn on_want_view(&mut self, from: NodeId, above: Height) {
        self.supply.push(from, Want::View(above));
    }

    /// Whoever has had the least lately goes first, so that greedy peers delay only each other.
    pub(crate) fn advance_supply(&mut self) {
        let now = self.cx.now;
        self.supply.pinned.retain(|(_, used_at)| now < *used_at + PINNED_FOR);
        loop {
            let supply = &mut self.supply;
            let paid_at = |peer: &NodeId| supply.paid_at.get(peer).copied().unwrap_or_default();
            let Some(peer) = supply.wants.keys().copied().min_by_key(paid_at) else { return };
            // Peers deep in debt may not run ahead, which keeps the burst for those who are not.
            let is_greedy = paid_at(&peer) > now + DEBT_MAX;
            let burst = if is_greedy { Duration::ZERO } else { BURST };
            if !self.cx.is_due(supply.all_paid_at.saturating_sub(burst)) {
                return;
            }
            let wants = supply.wants.remove(&peer).unwrap_or_default();
            let mut bytes = 0;
            for want in wants {
                let is_declined = is_greedy && self.leaves_to_others(&want);
                let (reply, size) = if is_declined { (None, 0) } else { self.answer_want(want) };
                bytes += size;
                // Even an empty answer lets the peer turn to the next.
                self.cx.send(peer, reply.unwrap_or(Message::Entries(Vec::new())));
            }
            let cost = self.cx.time_for(bytes) / RATE_FACTOR;
            let paid_at = self.supply.paid_at.entry(peer).or_default();
            *paid_at = now.max(*paid_at) + cost * self.cx.roster.faults().max(1) as u32;
            self.supply.all_paid_at = now.max(self.supply.all_paid_at) + cost;
        }
    }

    /// Every member can supply what is certified, and every call waits for the lead and the heads.
    fn leaves_to_others(&self, want: &Want) -> bool {
        let is_certified = |it: &Wanted| it.seq <= self.chain.snapshot.view.seq(it.slot);
        (self.lead() == self.cx.me || self.heads.is_head(self.cx.me))
            && match want {
                Want::Entries(wanted) => wanted.iter().all(is_certified),
                Want::View(_) => true,
                Want::Batch(_) | Want::Shard(_) => false,
            }
    }

    /// The reply, if there is one, and roughly the bytes that it cost.
    fn answer_want(&mut self, want: Want) -> (Option<Message>, usize) {
        let list_bytes = self.cx.roster.slots() * size_of::<Entry>();
        match want {
            Want::Batch(id) => {
                let sealed = self.lock.seals.iter().map(|seal| &seal.batch).find(|b| b.id() == id);
                let batch = sealed.or(self.voucher.batches.get(id));
                let bytes = batch.map_or(0, |batch| size_of_val(batch.entries()));
                (batch.map(|batch| Message::Batch(batch.entries().to_vec())), bytes)
            }
            Want::Shard(coding) => match self.shards.get(coding) {
                Some(shard) => (Some(Message::Shard(Box::new(shard.clone()))), shard.bytes.len()),
                None => {
                    self.answer_want(Want::View(Height { round: coding.round, weight: u64::MAX }))
                }
            },
            Want::View(above) => {
                let snapshot = self.chain.snapshot.clone();
                if snapshot.certificate.height() <= above {
                    return (None, 0);
                }
                self.supply.pin(&snapshot, self.cx.now);
                let certificate = Box::new(snapshot.certificate.clone());
                (Some(Message::View(certificate, snapshot.view.clone())), list_bytes)
            }
            Want::Entries(wanted) => {
                let entries =
                    chunks(wanted.iter().flat_map(|wanted| self.find_entry(wanted)), |entry| {
                        entry.value.len()
                    })
                    .next();
                for (snapshot, used_at) in &mut self.supply.pinned {
                    if wanted.iter().all(|wanted| snapshot.view.seq(wanted.slot) == wanted.seq) {
                        *used_at = self.cx.now;
                    }
                }
                let sizes = entries.iter().flatten().map(|entry| entry.value.len());
                let bytes = sizes.sum::<usize>() + wanted.len() * ENTRY_OVERHEAD_BYTES;
                (entries.map(Message::Entries), bytes)
            }
        }
    }

    fn find_entry(&self, &Wanted { slot, seq, digest }: &Wanted) -> Option<Published> {
        let batched = self
            .sealer
            .at(slot, seq)
            .filter(|held| digest.is_none_or(|d| d == held.signed.entry.digest));
        let Some(digest) = digest else {
            return batched.or(self.pool.at(slot, seq)).map(|held| held.published());
        };
        let entry = Entry { slot, seq, digest };
        match batched.or(self.pool.get(&entry)).filter(|held| held.check != Check::Invalid) {
            Some(held) => Some(held.published()),
            None => Some(Published {
                slot,
                seq,
                signature: NO_SIGNATURE,
                value: self.find_value(&entry)?,
            }),
        }
    }
}
