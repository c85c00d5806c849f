//! A view as the cells in which it differs from another.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::tray::Offer;
use crate::crypto::Digest;
use crate::lattice::{CELLS_A_SLOT, Path, Version, View, ViewTree, cells_of};
use crate::message::feed::{Cell, CellBody};
use crate::spread::{Delta, Packer};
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
        let last = old.map_or(&empty, |it| &it.view);
        let main = (!is_whole).then(|| offer.roster.main_slots());
        let changed: Vec<_> = match &main {
            Some(main) => (0..CELLS_A_SLOT)
                .flat_map(|kind| main.iter().map(move |slot| cells_of(slot)[kind]))
                .filter(|cell| new.view.version(*cell) != last.version(*cell))
                .collect(),
            None => new.view.changes_from(last).map(|(cell, _)| cell).collect(),
        };
        let path = main.as_ref().map(|main| match &new.part {
            Some(part) => part.path.clone(),
            None => ViewTree::new(&new.view).path(main),
        });
        let mut before = &[][..];
        let cells = Vec::from_iter(changed.into_iter().map(|cell| {
            let last = old.map_or(&[][..], |it| it.body(cell));
            let before = std::mem::replace(&mut before, new.body(cell));
            let fits = |it: &&Delta| {
                let is_from = |old: &Snapshot| *old.view.digest(cell) == it.from;
                old.is_some_and(is_from) && !last.is_empty() && *new.view.digest(cell) == it.to
            };
            self.cell(cell, offer.packed.get(&cell).filter(fits), dictionary(last, before), new)
        }));
        self.cached.truncate(CACHED_MAX - 1);
        self.cached.push_front(Arc::new(Difference { from, to, cells, path }));
        self.cached[0].clone()
    }

    /// `by_owner` must lead from `dictionary` to the cell's new body.
    fn cell(
        &mut self,
        cell: NodeId,
        by_owner: Option<&Delta>,
        dictionary: &[u8],
        new: &Snapshot,
    ) -> Cell {
        let (Version { seq, .. }, body) = (new.view.version(cell), new.body(cell));
        if seq == 0 || new.is_void(cell) {
            return Cell { cell, seq, body: CellBody::None };
        }
        let edits = by_owner.and_then(|it| it.short_edits(body.len()));
        if let Some(edits) = edits.or_else(|| fields::pack(body, dictionary).map(Into::into)) {
            return Cell { cell, seq, body: CellBody::Fields(edits) };
        }
        let pack = || self.packers.entry(cell).or_default().compress(body, dictionary, ZSTD_LEVEL);
        let packed = by_owner.map(|it| it.bytes.clone()).or_else(pack);
        Cell {
            cell,
            seq,
            body: packed.map_or_else(|| CellBody::Whole(body.clone()), CellBody::Packed),
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use stillframe_kernel::{Contents, Held};

    use super::*;
    use crate::Roster;
    use crate::feed::draft_of;
    use crate::lattice::Published;

    fn view_with(seq: u64, reading: u32) -> Snapshot {
        let value = format!("{{\"reading\":{reading},\"note\":\"{}\"}}", "-".repeat(200)).into();
        let held = Held::new(Published { slot: 0, seq, signature: [0; 64], value }).unwrap();
        draft_of(&Contents::made_of(None, 4, &[held], None).unwrap())
    }

    /// The edits that a subscriber with the view `old` is fed. They must make `new` of it.
    fn fed(by_owner: &Delta, old: &Snapshot, new: &Snapshot) -> Bytes {
        let packed = Arc::new([(0, by_owner.clone())].into());
        let offer = Offer { packed, ..Offer::empty(Roster::stand_in(4, 1).0.into()) };
        let difference = Differences::default().between(&offer, Some(old), new, true);
        let CellBody::Fields(edits) = &difference.cells[0].body else { panic!("no edits") };
        assert_eq!(fields::unpack(edits, old.body(0)).unwrap()[..], new.body(0)[..]);
        edits.clone()
    }

    #[test]
    fn an_owners_edits_are_passed_on_only_if_they_are_short_and_between_the_same_bodies() {
        let [older, old, new, newer] =
            [(8, 7), (10, 1000), (12, 1001), (14, 5)].map(|(seq, it)| view_with(seq, it));
        let bytes = [&[0][..], &fields::pack(new.body(0), old.body(0)).unwrap()].concat().into();
        let delta = Delta { from: *old.view.digest(0), to: *new.view.digest(0), bytes };
        assert_eq!(fed(&delta, &old, &new).as_ptr(), delta.bytes[1..].as_ptr());
        fed(&delta, &older, &new);
        fed(&delta, &old, &newer);

        let padded = Delta { bytes: [&delta.bytes[..], &[0; 100]].concat().into(), ..delta };
        assert!(fed(&padded, &old, &new).len() < 20);
    }
}
