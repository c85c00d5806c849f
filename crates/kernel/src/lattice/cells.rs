//! A table with one item for each cell of a view, in shared pages.

use super::entry::place_of;
use super::{CELLS_A_SLOT, cells_of};
use crate::NodeId;
use crate::paged::Paged;

/// The slots, their annexes and their takes.
#[derive(Clone, Default)]
pub(super) struct Cells<T>([Paged<T>; CELLS_A_SLOT]);

impl<T: Clone + Default> Cells<T> {
    pub fn new(slots: usize) -> Self {
        Self(std::array::from_fn(|_| Paged::new(slots)))
    }

    pub fn lengthen_to(&mut self, slots: usize) {
        self.0.iter_mut().for_each(|it| it.lengthen_to(slots));
    }

    pub fn slots(&self) -> usize {
        self.0[0].len()
    }

    /// `None` stands for the default, also for a number that is none of its cells.
    pub fn get(&self, cell: NodeId) -> Option<&T> {
        let (kind, slot) = place_of(cell);
        self.0.get(kind)?.get(slot)
    }

    /// # Panics
    /// If it has no such cell.
    pub fn replace(&mut self, cell: NodeId, item: T) -> T {
        let (kind, slot) = place_of(cell);
        std::mem::replace(self.0[kind].get_mut(slot), item)
    }

    /// [`Paged::beside`], by cell.
    pub fn beside<'a>(
        &'a self,
        other: Option<&'a Self>,
    ) -> impl Iterator<Item = (NodeId, [Option<&'a T>; 2])> {
        (0..CELLS_A_SLOT).flat_map(move |kind| self.beside_in(kind, other))
    }

    /// The written pages of the annexes, and then of the takes.
    pub fn annexes(&self) -> impl Iterator<Item = (NodeId, &T)> {
        let all = (1..CELLS_A_SLOT).flat_map(|kind| self.beside_in(kind, None));
        all.filter_map(|(cell, [item, _])| Some((cell, item?)))
    }

    fn beside_in<'a>(
        &'a self,
        kind: usize,
        other: Option<&'a Self>,
    ) -> impl Iterator<Item = (NodeId, [Option<&'a T>; 2])> {
        let items = self.0[kind].beside(other.map(|it| &it.0[kind]));
        items.map(move |(slot, pair)| (cells_of(slot as NodeId)[kind], pair))
    }
}
