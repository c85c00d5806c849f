//! Rebuilds kept views from their segments.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use stillframe_api::cells::Cells;
use stillframe_core::NodeId;
use stillframe_core::Snapshot;
use stillframe_core::lattice::Equivocation;

use crate::index::Place;
use crate::segment::{Head, Segment, page_of};
use crate::store::Store;

#[derive(Clone)]
pub struct Kept {
    pub snapshot: Arc<Snapshot>,
    /// The proofs of equivocation that the node had at the time.
    pub evidence: Vec<Equivocation>,
}

/// Moving forwards to a near view costs only the records in between.
#[derive(Default)]
pub struct Cursor {
    /// The one slot that it reads.
    only: Option<NodeId>,
    position: Option<Position>,
}

struct Position {
    place: Place,
    segment: Segment,
    cells: Cells,
    evidence: Vec<Equivocation>,
}

impl Cursor {
    /// Its views have only this slot, so only checksums vouch for them.
    pub fn for_slot(slot: NodeId) -> Self {
        Self { only: Some(slot), ..Self::default() }
    }

    pub fn read(&mut self, store: &Store, place: Place) -> Result<Kept> {
        Ok(self.try_read(store, place).map_err(|cause| store.report(place.segment, cause))?.0)
    }

    /// The view's hash has been checked against its certificate.
    pub fn try_read(&mut self, store: &Store, place: Place) -> io::Result<(Kept, Head)> {
        let leads_there = |it: &Position| {
            (it.place.segment, it.place.key) == (place.segment, place.key)
                && it.place.end < place.end
                && it.segment.reaches(place.end)
        };
        let mut at = match self.position.take().filter(leads_there) {
            Some(position) => position,
            None => Position {
                place: Place { end: place.key, ..place },
                segment: store.segment(place.segment)?,
                cells: Cells::showing(self.only),
                evidence: Vec::new(),
            },
        };
        let head = loop {
            let mut record = at.segment.record(at.place.end)?;
            at.segment.apply(&record, self.only.map(page_of), &mut at.cells)?;
            at.evidence = record.head.evidence.take().unwrap_or(at.evidence);
            at.place.end = record.end;
            if record.end >= place.end {
                break record.head;
            }
        };
        let snapshot = match self.only {
            None => {
                at.cells.hash_in_parallel();
                at.cells.snapshot(head.certificate.clone(), head.slots)
            }
            Some(_) => at.cells.unchecked(head.certificate.clone(), head.slots),
        };
        let is_wanted = (head.time, head.certificate.height()) == (place.time, place.height);
        let snapshot = snapshot.filter(|_| is_wanted);
        let snapshot = snapshot.ok_or_else(|| io::Error::other("it has another view"))?.into();
        let kept = Kept { snapshot, evidence: self.position.insert(at).evidence.clone() };
        Ok((kept, head))
    }
}
