//! Puts a restarted node's lock back together, from its own records and its peers' shards (R15).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Shard;
use super::coding::Code;
use crate::crypto::Digest;
use crate::lattice::{Batch, BatchName, Certificate, Entry, Seal, SealName, Seq, View};
use crate::members::Members;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Roster, Snapshot, Time};

const ASK_AGAIN_AFTER_MAX: Duration = Duration::from_secs(1);

/// The batch whose shards are being gathered.
#[derive(Default)]
struct Collection {
    id: Digest,
    shards: BTreeMap<u16, Shard>,
    asked: Members,
    tries: u32,
    ask_at: Time,
}

pub(crate) struct Rebuild {
    /// The snapshot that the node had, and its seqs.
    target: Certificate,
    seqs: Vec<Seq>,
    /// As much of its view as is known.
    view: View,
    coded: Vec<BatchName>,
    seals: Vec<(SealName, Option<Arc<Batch>>)>,
    values: BTreeMap<Entry, Bytes>,
    collection: Collection,
}

impl Rebuild {
    /// `view` joins the entries that were stored with their values.
    pub(super) fn new(
        roster: &Roster,
        target: Certificate,
        view: View,
        coded: Vec<BatchName>,
        seals: Vec<(SealName, Option<Vec<Entry>>)>,
        find: impl Fn(&Entry) -> Option<Bytes>,
    ) -> Option<Self> {
        let mut seqs: Vec<_> = view.0.iter().map(|version| version.seq).collect();
        for name in &coded {
            for (slot, seq) in name.coding.and(name.places(roster.slots()))? {
                seqs[usize::from(slot)] = seq.max(seqs[usize::from(slot)]);
            }
        }
        let seal = |(name, entries): (SealName, Option<Vec<Entry>>)| {
            name.batch.places(roster.slots())?;
            match entries {
                Some(entries) => Some((name, Some(Arc::new(Batch::new(entries)?)))),
                None => name.batch.coding.map(|_| (name, None)),
            }
        };
        let seals: Vec<_> = seals.into_iter().map(seal).collect::<Option<_>>()?;
        let sealed = seals.iter().flat_map(|(_, batch)| batch).flat_map(|batch| batch.entries());
        let entries = view.entries().chain(sealed.copied());
        let values = entries.flat_map(|entry| Some((entry, find(&entry)?))).collect();
        Some(Self { target, seqs, view, coded, seals, values, collection: Collection::default() })
    }

    /// A batch that has an entry of the lock which neither `held` nor the rebuilt part has.
    fn next_batch(&self, held: &View) -> Option<&BatchName> {
        let places = |name: &BatchName| name.places(self.seqs.len()).unwrap_or_default();
        let is_lacking = |(slot, seq): (NodeId, Seq)| seq > held.seq(slot).max(self.view.seq(slot));
        let is_live = |(slot, seq): &(NodeId, Seq)| self.seqs[usize::from(*slot)] == *seq;
        let mut sealed =
            self.seals.iter().filter(|(_, batch)| batch.is_none()).map(|(name, _)| &name.batch);
        (self.coded.iter().rfind(|name| places(name).into_iter().filter(is_live).any(is_lacking)))
            .or_else(|| sealed.find(|name| places(name).into_iter().any(is_lacking)))
    }

    fn take_batch(&mut self, batch: Batch, values: Vec<Bytes>) {
        if self.coded.iter().any(|name| name.id == batch.id()) {
            batch.entries().iter().for_each(|entry| _ = self.view.join(entry));
        }
        self.values.extend(batch.entries().iter().copied().zip(values));
        let batch = Arc::new(batch);
        let seals = self.seals.iter_mut().filter(|(name, _)| name.batch.id == batch.id());
        seals.for_each(|(_, place)| *place = Some(batch.clone()));
    }
}

impl Node {
    /// Until this ends the node neither votes nor writes.
    pub(crate) fn advance_rebuild(&mut self) {
        let Some(mut rebuild) = self.rebuild.take() else { return };
        // A view that this node voted for was either certified, and then a later round's view
        // covers it, or never will matter.
        let snapshot = &self.chain.snapshot;
        if snapshot.round() > self.lock.voted.round {
            return self.jobs.retry();
        }
        match rebuild.next_batch(&snapshot.view).cloned() {
            Some(name) => {
                self.ask_for_shards(&mut rebuild.collection, &name);
                self.rebuild = Some(rebuild);
            }
            None if self.restore_lock(rebuild).is_some() => self.jobs.retry(),
            None => self.distrust_disk(),
        }
    }

    fn restore_lock(&mut self, rebuild: Rebuild) -> Option<()> {
        let Rebuild { target, mut view, seals, values, .. } = rebuild;
        let find = |node: &Self, entry: &Entry| {
            values.get(entry).cloned().or_else(|| node.find_value(entry))
        };
        if self.chain.snapshot.certificate.height() < target.height() {
            self.chain.snapshot.view.entries().for_each(|entry| _ = view.join(&entry));
            let values = view.values(|entry| find(self, entry)).ok()?;
            (view.hash() == target.ballot.view)
                .then(|| self.adopt(Snapshot { certificate: target, view, values }))?;
        }
        let seal = |(name, batch): (SealName, _)| {
            Some(Seal {
                batch: batch?,
                coding: name.batch.coding,
                vouchers: name.vouchers,
                origin: name.origin,
            })
        };
        let seals: Vec<_> = seals.into_iter().flat_map(seal).collect();
        let joined = self.lock.joined(&seals, |entry| find(self, entry)).ok()?;
        self.lock.accept(joined, seals, &self.chain.snapshot.view);
        Some(())
    }

    fn ask_for_shards(&mut self, collection: &mut Collection, name: &BatchName) {
        let (Some(coding), Some(code)) = (name.coding, Code::new(&self.cx.roster)) else { return };
        if collection.id != name.id {
            // After a lone restart, a running peer has a whole view that is cheaper to take.
            let wait =
                if collection.id == Digest::default() { self.patience() } else { Duration::ZERO };
            *collection =
                Collection { id: name.id, ask_at: self.cx.now + wait, ..Collection::default() };
        }
        if !self.cx.is_due(collection.ask_at) {
            return;
        }
        collection.ask_at =
            self.cx.after(doubled(self.patience(), collection.tries, ASK_AGAIN_AFTER_MAX));
        collection.tries += 1;
        let roster = self.cx.roster.clone();
        let ranked = (0..).zip(roster.voters().iter());
        let mut peers: Vec<_> = ranked
            .filter(|(rank, _)| {
                !collection.shards.contains_key(&(code.index_of_rank(*rank) as u16))
            })
            .map(|(_, id)| id)
            .collect();
        if peers.iter().all(|id| collection.asked.contains(*id)) {
            collection.asked = Members::default();
        }
        peers.retain(|id| !collection.asked.contains(*id));
        // A blackout is no time for a storm of handshakes. So first come the peers that are connected
        // or will have to be, and then those that ask this node in turn.
        let (me, neighbours) = (self.cx.me, self.sources.current());
        let order = |id: &NodeId| {
            let is_heard = self.peers.is_heard_of(*id, self.cx.now);
            (self.peers.is_down(*id), *id != me, !is_heard, !neighbours.contains(id), id ^ me)
        };
        peers.sort_by_cached_key(order);
        peers.truncate(
            (code.needed - collection.shards.len().min(code.needed)) * 5 / 4
                + 2 * collection.tries as usize,
        );
        collection.asked.extend(peers.iter().copied());
        self.cx.send_all(peers, Message::WantShard(coding));
    }

    pub(crate) fn on_shard(&mut self, shard: Shard) {
        let (Some(rebuild), Some(code)) = (&mut self.rebuild, Code::new(&self.cx.roster)) else {
            return;
        };
        let name = rebuild
            .next_batch(&self.chain.snapshot.view)
            .filter(|name| name.id == rebuild.collection.id);
        let Some(name) =
            name.filter(|name| name.coding.map(|coding| coding.root) == shard.root()).cloned()
        else {
            return;
        };
        let shards = &mut rebuild.collection.shards;
        shards.insert(shard.index, shard);
        if shards.len() < code.needed {
            return;
        }
        // A quorum checked this coding, so only a damaged record can fail here.
        let decoded = code.decode(shards.values()).zip(name.places(self.cx.roster.slots()));
        let batch = decoded.and_then(|(values, places)| {
            let entry = |((slot, seq), value): ((NodeId, Seq), &Bytes)| Entry {
                slot,
                seq,
                digest: Digest::of(value),
            };
            let batch = Batch::new(places.into_iter().zip(&values).map(entry).collect())?;
            (batch.id() == name.id).then_some((batch, values))
        });
        match batch {
            Some((batch, values)) => rebuild.take_batch(batch, values),
            None => self.distrust_disk(),
        }
    }
}
