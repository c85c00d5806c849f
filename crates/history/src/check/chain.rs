//! The whole views that scans returned, as one rising chain (P2, P3 and the promise about rounds).

use super::{Kind, Verdict};
use crate::history::{Cell, History, Node, Scan, Seen, ViewId};

/// A view's position in the chain. The chain's length stands for "in no view that was returned".
pub(super) type Rank = usize;

pub(super) struct Chain {
    /// By view id. Meaningless for views that no correct node returned.
    ranks: Vec<Rank>,
    /// For each slot, every cell that it held, oldest first, with the first view that shows it.
    steps: Vec<Vec<(Cell, Rank)>>,
    length: usize,
}

impl Chain {
    /// Returns `None`, and says why in `verdict`, if the views form no chain.
    pub fn build<'a>(
        history: &History,
        scans: impl Iterator<Item = &'a Scan>,
        verdict: &mut Verdict,
    ) -> Option<Self> {
        let mut returned: Vec<(&Scan, Seen)> =
            scans.filter_map(|scan| Some((scan, scan.seen?))).collect();
        check_own_updates(history, &returned, verdict);
        returned.retain(|(_, seen)| history.chosen(seen.view).is_none());
        let mut witnesses = vec![None; history.views.len()];
        for &(scan, seen) in &returned {
            witnesses[seen.view.0 as usize].get_or_insert((seen.view, scan));
        }
        let mut views: Vec<(ViewId, &Scan)> = witnesses.into_iter().flatten().collect();
        verdict.views = views.len();
        // If the views form a chain, their sums of seqs rise along it.
        views.sort_by_cached_key(|&(view, _)| {
            history.cells(view).iter().map(|cell| u128::from(cell.seq)).sum::<u128>()
        });

        let mut chain = Self {
            ranks: vec![0; history.views.len()],
            steps: vec![Vec::new(); history.slots as usize],
            length: 0,
        };
        let empty = vec![Cell::EMPTY; history.slots as usize];
        let (mut below, mut below_scan) = (&empty[..], None);
        let mut sound = true;
        for (view, scan) in views {
            let cells = history.cells(view);
            if let Some(flaw) = malformation(cells, history.slots) {
                verdict.add(Kind::Malformed, || format!("{scan} {flaw}"));
                sound = false;
                continue;
            }
            if let Some(below_scan) = below_scan {
                sound &= check_covers((cells, scan), (below, below_scan), verdict);
            }
            chain.push(view, cells, below);
            (below, below_scan) = (cells, Some(scan));
        }
        if !sound {
            return None;
        }
        chain.check_rounds(&mut returned, verdict);
        Some(chain)
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn rank(&self, view: ViewId) -> Rank {
        self.ranks[view.0 as usize]
    }

    pub fn steps(&self, slot: Node) -> &[(Cell, Rank)] {
        &self.steps[slot as usize]
    }

    /// The first view that shows `slot` at `seq` or above.
    pub fn first_covering(&self, slot: Node, seq: u64) -> Rank {
        let steps = self.steps(slot);
        let below = steps.partition_point(|(cell, _)| cell.seq < seq);
        steps.get(below).map_or(self.length, |&(_, rank)| rank)
    }

    fn push(&mut self, view: ViewId, cells: &[Cell], below: &[Cell]) {
        for ((steps, cell), old) in self.steps.iter_mut().zip(cells).zip(below) {
            if cell != old {
                steps.push((*cell, self.length));
            }
        }
        self.ranks[view.0 as usize] = self.length;
        self.length += 1;
    }

    fn check_rounds(&self, returned: &mut [(&Scan, Seen)], verdict: &mut Verdict) {
        returned.sort_unstable_by_key(|(_, seen)| (seen.round, self.rank(seen.view)));
        for pair in returned.windows(2) {
            let ((lower, lower_seen), (higher, higher_seen)) = (pair[0], pair[1]);
            if self.rank(higher_seen.view) < self.rank(lower_seen.view) {
                verdict.add(Kind::RoundOrder, || format!("{higher} is older than {lower}"));
            }
        }
    }
}

fn malformation(cells: &[Cell], slots: u32) -> Option<String> {
    if cells.len() != slots as usize {
        return Some(format!("has {} slots, not {slots}", cells.len()));
    }
    let slot = cells.iter().position(|cell| cell.seq == 0 && *cell != Cell::EMPTY)?;
    Some(format!("has a value in slot {slot} at seq 0"))
}

/// Checks that the view with the greater sum of seqs covers the other, and agrees with it.
fn check_covers(
    (upper, upper_scan): (&[Cell], &Scan),
    (lower, lower_scan): (&[Cell], &Scan),
    verdict: &mut Verdict,
) -> bool {
    let clash = (upper.iter().zip(lower).enumerate())
        .find(|(_, (up, low))| up.seq < low.seq || (up.seq == low.seq && up.value != low.value));
    let Some((slot, (up, low))) = clash else { return true };
    let kind = if up.seq < low.seq { Kind::Incomparable } else { Kind::TwoValues };
    verdict.add(kind, || format!("slot {slot}: {upper_scan} has {up:?}; {lower_scan} has {low:?}"));
    false
}

/// An update-then-scan shows its own update.
fn check_own_updates(history: &History, returned: &[(&Scan, Seen)], verdict: &mut Verdict) {
    for (scan, seen) in returned {
        let own = history.cell(seen.view, scan.node);
        if own.is_some_and(|cell| cell.seq < seen.own_seq) {
            verdict.add(Kind::LostUpdate, || format!("{scan} lacks its own seq {}", seen.own_seq));
        }
    }
}
