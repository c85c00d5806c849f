//! What a voter remembers of the entries that it has vouched for (R4).
//!
//! Digests are looked up only when a seq comes again, which is rare. So they stay in the batches,
//! which the node holds anyway, and only those that outlive their batch are copied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::NodeId;
use crate::crypto::Digest;
use crate::lattice::{Batch, Entry, Seq};

/// How many vouched entries a voter remembers for each slot.
pub(super) const REMEMBERED_MAX: usize = 16;
const BATCHES_MAX: usize = 2 * REMEMBERED_MAX;

pub(super) struct Vouched {
    /// For each slot, in rising order: the highest seq forgotten, then those remembered. Nothing
    /// up to the first is vouched for again. Zeros fill the front until there are enough.
    seqs: Vec<[Seq; REMEMBERED_MAX + 1]>,
    /// Every remembered entry is in one of these, or else in `older`.
    batches: VecDeque<Arc<Batch>>,
    older: BTreeMap<(NodeId, Seq), Digest>,
}

impl Vouched {
    pub fn new(slots: usize) -> Self {
        let seqs = vec![[0; REMEMBERED_MAX + 1]; slots];
        Self { seqs, batches: VecDeque::new(), older: BTreeMap::new() }
    }

    pub fn allows(&self, entry: &Entry) -> bool {
        let [forgotten, remembered @ ..] = &self.seqs[usize::from(entry.slot)];
        let is_rival = remembered.contains(&entry.seq) && !self.holds(entry);
        entry.seq > *forgotten && !is_rival
    }

    fn holds(&self, entry: &Entry) -> bool {
        self.older.get(&(entry.slot, entry.seq)) == Some(&entry.digest)
            || self.batches.iter().any(|batch| batch.entries().binary_search(entry).is_ok())
    }

    /// All of the batch's entries must be allowed.
    pub fn insert(&mut self, batch: &Arc<Batch>) {
        let mut is_news = false;
        for &Entry { slot, seq, .. } in batch.entries() {
            let seqs = &mut self.seqs[usize::from(slot)];
            if let Err(at) = seqs.binary_search(&seq) {
                seqs[..at].rotate_left(1);
                seqs[at - 1] = seq;
                self.older.remove(&(slot, seqs[0]));
                is_news = true;
            }
        }
        if is_news {
            self.batches.push_front(batch.clone());
        }
        if self.batches.len() > BATCHES_MAX
            && let Some(oldest) = self.batches.pop_back()
        {
            let is_remembered = |entry: &&Entry| entry.seq > self.seqs[usize::from(entry.slot)][0];
            let remembered = oldest.entries().iter().filter(is_remembered);
            self.older.extend(remembered.map(|entry| ((entry.slot, entry.seq), entry.digest)));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;
    use rand_chacha::rand_core::{Rng, SeedableRng};

    use super::*;

    /// R4 as it is written, given all that was ever vouched for in the entry's slot.
    fn rule_allows(all: &BTreeMap<Seq, Digest>, entry: &Entry) -> bool {
        let forgotten = all.keys().nth_back(REMEMBERED_MAX).copied().unwrap_or(0);
        entry.seq > forgotten && all.get(&entry.seq).is_none_or(|digest| *digest == entry.digest)
    }

    #[test]
    fn it_allows_exactly_what_the_rule_does_and_stays_bounded() {
        const SLOTS: usize = 6;
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        let mut below = |bound: u64| rng.next_u64() % bound;
        let (mut vouched, mut all) = (Vouched::new(SLOTS), vec![BTreeMap::new(); SLOTS]);
        let mut older_max = 0;
        for step in 0..2000 {
            let (round, mut entries) = (step / 2, Vec::new());
            for (slot, all) in (0..).zip(&mut all) {
                let entry = |seq, value| Entry { slot, seq, digest: Digest([value; 32]) };
                let oldest = all.keys().nth_back(REMEMBERED_MAX + 2).copied().unwrap_or(0);
                for entry in (oldest..=round).flat_map(|seq| [entry(seq, 0), entry(seq, 1)]) {
                    assert_eq!(vouched.allows(&entry), rule_allows(all, &entry), "{entry:?}");
                }
                // Higher slots write so seldom that their entries outlive their batches.
                let entry = entry(round.saturating_sub(below(24)), below(2) as u8);
                if below(1 << slot) == 0 && rule_allows(all, &entry) {
                    all.insert(entry.seq, entry.digest);
                    entries.push(entry);
                }
            }
            vouched.insert(&Arc::new(Batch::new(entries).unwrap()));
            older_max = older_max.max(vouched.older.len());
        }
        assert!((REMEMBERED_MAX..=SLOTS * REMEMBERED_MAX).contains(&older_max), "{older_max}");
    }
}
