//! The batches that this node has vouched for, whose seals it has not seen.
//!
//! Their seals will need the values. But no round waits for a seal that no correct voter has joined, and a
//! correct cutter supplies its own batch, so those of a cutter that has too many can be dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use stillframe_kernel::Filled;

use crate::NodeId;
use crate::lattice::Cut;

const BYTES_MAX: usize = 24 << 20;
/// So many are kept whatever their size, since one wave can be larger than that.
const NEWEST_KEPT: usize = 3;
/// What keeping a cut, and each of its entries, is taken to cost besides the values.
const CUT_BYTES: usize = 16 << 10;
const ENTRY_BYTES: usize = 256;

struct Item {
    cutter: NodeId,
    cut: Cut,
    filled: Arc<Filled>,
    bytes: usize,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Vouched(Vec<Item>);

impl Vouched {
    /// Returns the cuts that had to make room: the oldest of whichever cutter has most.
    pub fn push(&mut self, cutter: NodeId, cut: Cut, filled: Arc<Filled>) -> Vec<Cut> {
        let bytes = CUT_BYTES + ENTRY_BYTES * filled.items().len() + filled.value_bytes();
        self.0.push(Item { cutter, cut, filled, bytes });
        let mut dropped = Vec::new();
        while self.0.len() > NEWEST_KEPT
            && self.0.iter().map(|it| it.bytes).sum::<usize>() > BYTES_MAX
        {
            let mut held = BTreeMap::<NodeId, usize>::new();
            self.0.iter().for_each(|it| *held.entry(it.cutter).or_default() += it.bytes);
            let older = (0..self.0.len() - NEWEST_KEPT).rev();
            let at = older.max_by_key(|at| held[&self.0[*at].cutter]).expect("there are more");
            dropped.push(self.0.remove(at).cut);
        }
        dropped
    }

    pub fn retain(&mut self, keeps: impl Fn(&Cut) -> bool) {
        self.0.retain(|it| keeps(&it.cut));
    }

    pub fn cuts(&self) -> impl Iterator<Item = &Cut> {
        self.0.iter().map(|it| &it.cut)
    }

    pub fn batches(&self) -> impl Iterator<Item = &Arc<Filled>> {
        self.0.iter().map(|it| &it.filled)
    }
}
