//! Makes views of the cells that an upstream sends. Nothing here is proven yet.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use stillframe_kernel::{Chosen, Contents, Filled, Held};

use super::difference::{Difference, dictionary};
use crate::guest::can_hold;
use crate::lattice::{Ballot, Part, Path, is_annex, slot_of};
use crate::message::feed::{Cell, CellBody, UNCERTIFIED_MAX, VIEWS_KEPT};
use crate::spread::decompress;
use crate::{Roster, fields};

/// A view that has come whole.
pub(crate) struct Received {
    pub contents: Arc<Contents>,
    /// The way in which it came, and the values that are new in it.
    pub difference: Difference,
    pub values: Filled,
}

pub(crate) fn bytes_of(view: &Contents) -> usize {
    view.values().bytes()
}

/// What an upstream may send that no certificate has proved.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The bytes of a view's values.
    pub bytes: usize,
    /// Cells that neither bring a value nor remove one. They take memory all the same.
    pub voids: usize,
}

#[derive(Default)]
pub(crate) struct Stream {
    /// The last few whole views, newest first.
    views: VecDeque<Arc<Contents>>,
    uncertified: usize,
    /// The slots that it is for, unless that is all. The path of the next view comes first.
    chosen: Chosen,
    path: Option<Path>,
    /// What has come of the next, and the same unpacked.
    cells: Vec<Cell>,
    items: Vec<Arc<Held>>,
    /// What the values of the last view take, with those cells in it.
    bytes: usize,
    /// The [voids](Room::voids) that have come since the last certificate.
    voids: usize,
}

impl Stream {
    pub fn from_base(base: Option<Arc<Contents>>, chosen: Chosen) -> Self {
        let bytes = base.as_deref().map_or(0, bytes_of);
        Self { bytes, chosen, views: base.into_iter().collect(), ..Self::default() }
    }

    pub fn views(&self) -> impl Iterator<Item = &Arc<Contents>> {
        self.views.iter()
    }

    pub fn fits(&self, room: Room) -> bool {
        self.bytes <= room.bytes && self.voids <= room.voids
    }

    /// `None` if no path is due.
    pub fn set_path(&mut self, path: Path) -> Option<()> {
        (self.chosen.is_some() && self.path.replace(path).is_none()).then_some(())
    }

    /// `None` if no view can have these cells next, or if they outgrow the `room`.
    pub fn add(&mut self, roster: &Roster, cells: Vec<Cell>, room: Room) -> Option<()> {
        let mut unpacked: Vec<(_, _, Option<Bytes>)> = Vec::with_capacity(cells.len());
        for change in cells {
            let Cell { cell, seq, .. } = change;
            let old = self.views.front().map_or(&[][..], |it| it.body(cell));
            let before = unpacked.last().map(|(.., value)| value.as_ref());
            let before = before.unwrap_or_else(|| self.items.last().map(|it| it.value()));
            let like = dictionary(old, before.map_or(&[], |it| it));
            let value = match &change.body {
                CellBody::None => None,
                CellBody::Whole(body) => Some(body.clone()),
                CellBody::Packed(packed) => {
                    Some(decompress(packed, like).filter(|it| packed.len() < it.len())?)
                }
                CellBody::Fields(edits) => {
                    Some(fields::unpack(edits, like).filter(|it| edits.len() < it.len())?)
                }
            };
            let is_next = self.cells.last().is_none_or(|last| last.cell < cell);
            let is_chosen = self.chosen.as_ref().is_none_or(|it| it.contains(slot_of(cell)));
            (is_next && is_chosen && can_hold(roster, cell, value.as_deref().unwrap_or_default()))
                .then_some(())?;
            self.bytes =
                self.bytes.saturating_sub(old.len()) + value.as_ref().map_or(0, |it| it.len());
            // A change of the roster removes every take at once, so removals are free.
            self.voids += usize::from(value.is_none() && old.is_empty());
            self.fits(room).then_some(())?;
            unpacked.push((cell, seq, value));
            self.cells.push(change);
        }
        self.items.extend(Held::of_cells(unpacked)?);
        Some(())
    }

    /// `None` if the upstream has lied.
    pub fn end_view(&mut self, roster: &Roster) -> Option<Received> {
        self.uncertified = Some(self.uncertified + 1).filter(|it| *it <= UNCERTIFIED_MAX)?;
        let (cells, mut items) = (std::mem::take(&mut self.cells), std::mem::take(&mut self.items));
        let (last, path) = (self.views.front().map(Arc::as_ref), self.path.take());
        let part = match self.chosen.clone() {
            Some(slots) => Some(Arc::new(Part { slots, path: path.clone()? })),
            None => None,
        };
        let contents = Arc::new(Contents::made_of(last, roster.slots(), &items, part)?);
        let (from, to) = (last.map(Contents::hash), contents.hash());
        let difference = Difference { from, to, cells, path };
        self.views.truncate(VIEWS_KEPT - 1);
        self.views.push_front(contents.clone());
        items.retain(|it| !is_annex(it.entry().slot));
        Some(Received { contents, difference, values: Filled::new(items)? })
    }

    /// The view of a ballot that the upstream has shown to be certified. `None` if it has not sent that.
    pub fn certify(&mut self, ballot: &Ballot) -> Option<Arc<Contents>> {
        (self.uncertified, self.voids) = (0, 0);
        self.views.iter().find(|it| it.is_in_view_of(ballot)).cloned()
    }
}

#[cfg(feature = "stand-in")]
#[test]
fn views_that_outgrow_their_room_are_refused_however_many_they_take() {
    let (roster, mut stream) = (Roster::stand_in(4, 1).0, Stream::default());
    let mut add = |cell| {
        let cell = Cell { cell, seq: 4, body: CellBody::Whole(vec![1; 1000].into()) };
        let room = Room { bytes: 2500, voids: 0 };
        stream.add(&roster, vec![cell], room).and_then(|()| stream.end_view(&roster)).is_some()
    };
    assert_eq!([0, 1, 0, 2].map(&mut add), [true, true, true, false]);
}

#[cfg(feature = "stand-in")]
#[test]
fn a_part_holds_no_cell_of_another_slot_even_for_a_while() {
    let roster = Roster::stand_in(4, 1).0;
    let mut stream = Stream::from_base(None, Some([0, 1].into_iter().collect()));
    let room = Room { bytes: 0, voids: 2 };
    let add = |cell| stream.add(&roster, vec![Cell { cell, seq: 5, body: CellBody::None }], room);
    assert_eq!([1, 2].map(add), [Some(()), None]);
}

/// Whether a stream takes each of these views, which give three cells the same body, with room for five voids.
#[cfg(all(test, feature = "stand-in"))]
fn takes<const N: usize>(views: [(u64, Option<&'static [u8]>); N]) -> [bool; N] {
    let (roster, mut stream) = (Roster::stand_in(4, 1).0, Stream::default());
    views.map(|(seq, body)| {
        let body = || body.map_or(CellBody::None, |it| CellBody::Whole(it.into()));
        let cells = Vec::from_iter((0..3).map(|cell| Cell { cell, seq, body: body() }));
        let room = Room { bytes: 100, voids: 5 };
        stream.add(&roster, cells, room).and_then(|()| stream.end_view(&roster)).is_some()
    })
}

#[cfg(feature = "stand-in")]
#[test]
fn void_cells_outgrow_their_room_but_removals_do_not() {
    assert_eq!(takes([(5, None), (7, None)]), [true, false]);
    assert_eq!(takes([(4, Some(b"a")), (0, None), (5, None)]), [true; 3]);
}

/// A cell takes hundreds of bytes of memory, so no three should fit in 100.
#[cfg(feature = "stand-in")]
#[test]
#[should_panic(expected = "tiny values have room")]
fn known_issue_tiny_values_take_more_memory_than_their_room() {
    assert!(!takes([(4, Some(b"a"))])[0], "tiny values have room");
}
