//! The bodies of a view's cells.

use std::fmt;
use std::ops::Index;

use bytes::Bytes;

use super::View;
use super::cells::Cells;
use crate::NodeId;

static EMPTY: Bytes = Bytes::new();

/// One [`Body`](super::Body) for each of a view's [cells](View::cells). It is empty for one that is void
/// or was never written. Copies share their pages, as views do.
#[derive(Clone, Default)]
pub struct Values {
    /// An annex has one only if the view lists it.
    bodies: Cells<Option<Bytes>>,
    bytes: usize,
}

impl Values {
    /// Those of the empty view.
    pub fn empty(slots: usize) -> Self {
        Self { bodies: Cells::new(slots), bytes: 0 }
    }

    /// `bodies` has one for each of the view's cells, in order.
    pub fn of(view: &View, bodies: impl IntoIterator<Item = Bytes>) -> Self {
        let mut values = Self::empty(view.slots());
        view.cells().zip(bodies).for_each(|((cell, _), body)| values.set(cell, Some(body)));
        values
    }

    /// Adds unwritten slots, until there are so many.
    pub(crate) fn lengthen_to(&mut self, slots: usize) {
        self.bodies.lengthen_to(slots);
    }

    pub fn get(&self, cell: NodeId) -> &Bytes {
        self.bodies.get(cell).and_then(Option::as_ref).unwrap_or(&EMPTY)
    }

    /// `None` is for a cell that is unwritten.
    ///
    /// # Panics
    /// If the view has no such cell.
    pub fn set(&mut self, cell: NodeId, body: Option<Bytes>) {
        self.bytes += body.as_ref().map_or(0, Bytes::len);
        self.bytes -= self.bodies.replace(cell, body).map_or(0, |old| old.len());
    }

    /// The bytes of all bodies.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The bytes of the bodies that `other` does not hold too, in the same memory.
    pub fn bytes_apart_from(&self, other: &Self) -> usize {
        let apart = self.bodies.beside(Some(&other.bodies)).filter_map(|(_, pair)| {
            let [own, others] = pair.map(|it| it?.as_ref());
            own.filter(|own| others.is_none_or(|it| it.as_ptr() != own.as_ptr()))
        });
        apart.map(Bytes::len).sum()
    }

    /// How many cells have their places in pages that `other` does not share.
    pub fn cells_apart_from(&self, other: &Self) -> usize {
        self.bodies.beside(Some(&other.bodies)).filter(|(_, [own, _])| own.is_some()).count()
    }

    /// In the order of [`View::cells`].
    pub fn iter(&self) -> impl Iterator<Item = &Bytes> {
        let slots = (0..self.bodies.slots()).map(|slot| &self[slot]);
        slots.chain(self.bodies.annexes().filter_map(|(_, body)| body.as_ref()))
    }
}

/// By slot.
impl Index<usize> for Values {
    type Output = Bytes;

    fn index(&self, slot: usize) -> &Bytes {
        assert!(slot < self.bodies.slots(), "slot {slot} of {}", self.bodies.slots());
        self.get(slot as NodeId)
    }
}

impl PartialEq for Values {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Values {}

impl fmt::Debug for Values {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
