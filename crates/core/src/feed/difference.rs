//! A view as the cells in which it differs from another.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use super::tray::Offer;
use crate::crypto::Digest;
use crate::lattice::{Path, Version, View, ViewTree, slot_of};
use crate::message::feed::{Cell, CellBody};
use crate::spread::{Packer, decompress};
use crate::{NodeId, Snapshot, fields};

/// A feeder packs a whole view for each subscriber that skips, so this is far below an owner's effort.
const ZSTD_LEVEL: i32 = 3;
/// Subscribers that keep up all need the same one. Each of the rest needs its own.
const CACHED_MAX: usize = 4;

pub(crate) struct Difference {
    /// The hashes of the two views. The empty view has none.
    pub from: Option<Digest>,
    pub to: Digest,
    pub cells: Vec<Cell>,
    /// If it has only the main slots, the path that proves them.
    pub path: Option<Path>,
}

pub(super) fn hash_of(view: &Snapshot) -> Digest {
    view.certificate.ballot.view
}

/// What a cell is packed against: its `last` body, or else that of the cell `before` it in the same difference.
/// Sites' values are much like each other, so a first view is then little larger than the next.
pub(super) fn dictionary<'a>(last: &'a [u8], before: &'a [u8]) -> &'a [u8] {
    if last.is_empty() { before } else { last }
}

/// The last few that a feeder has made, newest first.
#[derive(Default)]
pub(super) struct Differences {
    cached: VecDeque<Arc<Difference>>,
    packers: BTreeMap<NodeId, Packer>,
}

impl Differences {
    pub fn between(
        &mut self,
        offer: &Offer,
        old: Option<&Snapshot>,
        new: &Snapshot,
        is_whole: bool,
    ) -> Arc<Difference> {
        let (from, to) = (old.map(hash_of), hash_of(new));
        let mut known = offer.received.iter().chain(&self.cached);
        if let Some(known) =
            known.find(|it| (it.from, it.to, it.path.is_none()) == (from, to, is_whole))
        {
            return known.clone();
        }
        let empty = View::empty(0);
        let changed = new.view.changes_from(old.map_or(&empty, |it| &it.view));
        let main = (!is_whole).then(|| offer.roster.main_slots());
        let changed = changed.filter(|(cell, _)| main.iter().all(|it| it.contains(slot_of(*cell))));
        let path = main.as_ref().map(|main| match &new.part {
            Some(part) => part.path.clone(),
            None => ViewTree::new(&new.view).path(main),
        });
        let mut before = &[][..];
        let cells = Vec::from_iter(changed.map(|(cell, _)| {
            let last = old.map_or(&[][..], |it| it.body(cell));
            let before = std::mem::replace(&mut before, new.body(cell));
            self.cell(offer, cell, dictionary(last, before), new)
        }));
        self.cached.truncate(CACHED_MAX - 1);
        self.cached.push_front(Arc::new(Difference { from, to, cells, path }));
        self.cached[0].clone()
    }

    fn cell(&mut self, offer: &Offer, cell: NodeId, dictionary: &[u8], new: &Snapshot) -> Cell {
        let (Version { seq, .. }, body) = (new.view.version(cell), new.body(cell));
        if seq == 0 || new.is_void(cell) {
            return Cell { cell, seq, body: CellBody::None };
        }
        if let Some(edits) = fields::pack(body, dictionary) {
            return Cell { cell, seq, body: CellBody::Fields(edits.into()) };
        }
        // To unpack is ten times as quick as to pack, and the owner has packed harder.
        let fits = |it: &&Bytes| {
            it.len() < body.len() && decompress(it, dictionary).as_ref() == Some(body)
        };
        let by_owner = offer.packed.get(&cell).filter(fits).cloned();
        let pack = || self.packers.entry(cell).or_default().compress(body, dictionary, ZSTD_LEVEL);
        let packed = by_owner.or_else(pack);
        Cell {
            cell,
            seq,
            body: packed.map_or_else(|| CellBody::Whole(body.clone()), CellBody::Packed),
        }
    }
}
