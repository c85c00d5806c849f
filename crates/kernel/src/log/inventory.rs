//! What the records since the last checkpoint hold, so that the next one need only add what has changed.

use std::collections::{BTreeSet, VecDeque};

use super::record::CodedBatch;
use crate::Snapshot;
use crate::crypto::Digest;
use crate::lattice::{Entry, Round, View};

/// A value that has rested on shards for this many rounds is written whole. That bounds the
/// batches that a restarted member must decode.
pub(super) const SETTLE_AFTER_ROUNDS: Round = 16;
/// It remembers at least this many values. One that it has forgotten is only written again.
const VALUES_KEPT: usize = 1 << 14;

#[derive(Clone, Debug, Default)]
pub(super) struct Inventory {
    /// The view of the last state.
    view: Option<View>,
    /// The entries that were left to the shards of a coded batch, under that batch's round.
    resting: VecDeque<(Round, Vec<Entry>)>,
    /// The values that states have lately needed, and those before them.
    values: [BTreeSet<Digest>; 2],
}

/// The entries that a state must hold with their values, in order.
pub(super) struct Due {
    /// Those that no coded batch has.
    pub new: Vec<Entry>,
    /// Those that have rested on shards for long enough.
    pub settled: Vec<Entry>,
}

impl Inventory {
    /// Notes that a state holds the value with this digest, and says whether it must be written for that.
    pub fn add_value(&mut self, digest: Digest) -> bool {
        let [recent, earlier] = &mut self.values;
        recent.insert(digest) && !earlier.contains(&digest)
    }

    /// Begins a state for `snapshot`, which names the `coded` batches.
    pub fn advance(&mut self, snapshot: &Snapshot, coded: &[CodedBatch]) -> Due {
        if self.values[0].len() >= VALUES_KEPT {
            self.values = [BTreeSet::new(), std::mem::take(&mut self.values[0])];
        }
        let view = &snapshot.view;
        let last = self.view.replace(view.clone()).unwrap_or_else(|| View::empty(0));
        let mut changed = Vec::from_iter(view.entries_beyond(&last).map(|entry| (entry, false)));
        for batch in coded {
            let cells = batch.places.list_cells(view.slots()).unwrap_or_default();
            let resting = cells.into_iter().filter_map(|(cell, seq)| {
                let at = changed.binary_search_by_key(&cell, |(entry, _)| entry.slot).ok()?;
                let (entry, is_coded) = &mut changed[at];
                (entry.seq == seq && !std::mem::replace(is_coded, true)).then_some(*entry)
            });
            self.resting.push_back((batch.coding.round, resting.collect()));
        }
        let mut settled = Vec::new();
        self.resting.retain(|(round, entries)| {
            let is_old = round + SETTLE_AFTER_ROUNDS <= snapshot.round();
            settled.extend(entries.iter().take_while(|_| is_old).filter(|it| view.holds(it)));
            !is_old
        });
        settled.sort_by_key(|entry: &Entry| entry.slot);
        let new = changed.into_iter().filter(|(_, is_coded)| !is_coded).map(|(entry, _)| entry);
        Due { new: new.collect(), settled }
    }
}
