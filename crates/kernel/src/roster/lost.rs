//! The slots whose newest value a restart knew to be lost, which scans name until they are written (H8).
//!
//! The restart lists them as a setting, so that a release which knows no such marks can still follow it.

use super::{Edit, NodeId, Roster, number_at};
use crate::lattice::Seq;
use crate::members::Members;

/// The setting's name. Each value is a run of slots, such as `3-7`.
pub(super) const LOST: &str = "lost";

/// What follows a restart's first edit to mark these slots.
pub fn lost_edits(slots: &Members) -> Vec<Edit> {
    let edit = |run: &[_]| Edit::Setting(LOST.into(), format!("{}-{}", run[0], run[run.len() - 1]));
    Vec::from_iter(slots.iter()).chunk_by(|a, b| a + 1 == *b).map(edit).collect()
}

fn run_in(edit: &Edit) -> Option<std::ops::RangeInclusive<NodeId>> {
    let Edit::Setting(name, run) = edit else { return None };
    let (first, last) = run.split_once('-').filter(|_| name == LOST)?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

impl Roster {
    /// Those of a view under the roster with that `number`. `seq_of` gives each listed slot's seq.
    pub fn lost_by(&self, number: u32, seq_of: impl Fn(NodeId) -> Option<Seq>) -> Vec<NodeId> {
        let Some(restart) = self.restarted_by(number) else { return Vec::new() };
        let marked = self.changes()[restart as usize - 1].change.edits.iter().flat_map(run_in);
        let is_from_before = |slot: &_| seq_of(*slot).is_some_and(|seq| number_at(seq) < restart);
        marked.flatten().filter(is_from_before).collect()
    }
}
