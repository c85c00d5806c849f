//! A view whose values are at hand, and whose hash has been worked out from them.

use std::sync::Arc;

use crate::crypto::Digest;
use crate::lattice::{Ballot, Certificate, Entry, Part, Values, Version, View, ViewTree, slot_of};
use crate::{Filled, Held, NodeId, Sealed, Snapshot};

/// A view with all its values, certified or not. Or only a part of one, which no voter takes (F2).
#[derive(Debug)]
pub struct Contents {
    view: View,
    values: Values,
    hash: Digest,
    part: Option<Arc<Part>>,
}

fn value_of(entry: &Entry, held: Option<Arc<Held>>) -> Option<bytes::Bytes> {
    Some(held.filter(|it| it.entry().in_cell() == *entry)?.value().clone())
}

impl Contents {
    /// The entries that `find` has nothing for, if there are any.
    pub fn gather(
        view: View,
        find: impl Fn(&Entry) -> Option<Arc<Held>>,
    ) -> Result<Arc<Self>, Vec<Entry>> {
        let values = view.values(|entry| value_of(entry, find(entry)))?;
        Ok(Arc::new(Self { values, hash: view.hash(), view, part: None }))
    }

    /// The same, with the values that `snapshot` has for it. It costs only as much as the two differ.
    pub fn gather_beyond(
        snapshot: &Snapshot,
        view: View,
        find: impl Fn(&Entry) -> Option<Arc<Held>>,
    ) -> Result<Arc<Self>, Vec<Entry>> {
        let known = (&snapshot.view, &snapshot.values);
        let values = view.values_beyond(Some(known), |entry| value_of(entry, find(entry)))?;
        Ok(Arc::new(Self { values, hash: view.hash(), view, part: None }))
    }

    pub fn of(snapshot: &Snapshot) -> Self {
        Self::join_batches(snapshot, std::iter::empty())
    }

    /// `snapshot` joined with `seals`.
    pub(crate) fn join<'a>(snapshot: &Snapshot, seals: impl Iterator<Item = &'a Sealed>) -> Self {
        Self::join_batches(snapshot, seals.map(|sealed| &**sealed.filled()))
    }

    pub(crate) fn join_batches<'a>(
        snapshot: &Snapshot,
        batches: impl Iterator<Item = &'a Filled>,
    ) -> Self {
        let (mut view, mut values) = (snapshot.view.clone(), snapshot.values.clone());
        for (entry, held) in batches.flat_map(Filled::entries) {
            if view.join(entry) {
                let value = view.holds(entry).then(|| held.value().clone());
                values.set(entry.cell(), Some(value.unwrap_or_default()));
            }
        }
        Self { hash: view.hash(), view, values, part: None }
    }

    /// This view with `items` in place of what their cells hold, whether they are higher or lower. Seq 0 leaves a
    /// cell unwritten. `None` unless each is listed under its own cell.
    pub fn with(&self, items: &[Arc<Held>]) -> Option<Self> {
        Self::made_of(Some(self), self.view.slots(), items, None)
    }

    /// The same from `last`, or else from the empty view, and with at least so many `slots`. With a `part`, the rest is hashed
    /// as its path says. `None` too if `last` or an item has any other slots.
    pub fn made_of(
        last: Option<&Self>,
        slots: usize,
        items: &[Arc<Held>],
        part: Option<Arc<Part>>,
    ) -> Option<Self> {
        let chosen = part.as_ref().map(|it| &it.slots);
        last.is_none_or(|it| it.part().map(|it| &it.slots) == chosen).then_some(())?;
        let mut view = last.map_or_else(|| View::empty(slots), |it| it.view.clone());
        let mut values = last.map_or_else(|| Values::empty(slots), |it| it.values.clone());
        view.lengthen_to(slots);
        values.lengthen_to(slots);
        for held in items {
            let entry = Some(held.entry()).filter(|it| it.in_cell() == **it)?;
            chosen.is_none_or(|it| it.contains(slot_of(entry.slot))).then_some(())?;
            if view.has_cell(entry.slot) {
                view.set(entry.slot, Version::default());
                values.set(entry.slot, view.join(entry).then(|| held.value().clone()));
            }
        }
        let hash = match &part {
            Some(part) => ViewTree::of_part(&view, &part.slots, &part.path)?.hash(),
            None => view.hash(),
        };
        Some(Self { hash, view, values, part })
    }

    pub fn part(&self) -> Option<&Part> {
        self.part.as_deref()
    }

    /// Nothing here says that `certificate` is true, or is for this view.
    pub fn to_snapshot(&self, certificate: Certificate) -> Snapshot {
        let Self { view, values, part, .. } = self;
        Snapshot { certificate, view: view.clone(), values: values.clone(), part: part.clone() }
    }

    /// The cell's value and claims together.
    pub fn body(&self, cell: NodeId) -> &[u8] {
        self.values.get(cell)
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn values(&self) -> &Values {
        &self.values
    }

    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// [`Ballot::is_for`], with the hash that is at hand.
    pub fn is_view_of(&self, ballot: &Ballot) -> bool {
        self.part.is_none() && self.hash == ballot.view && ballot.has_weight_of(&self.view)
    }

    /// F2: the same, or it is a part of that view. A part cannot show the weight, and its values show that it hides no annex.
    pub fn is_in_view_of(&self, ballot: &Ballot) -> bool {
        self.is_view_of(ballot) || self.part.is_some() && self.hash == ballot.view
    }

    /// Its entries, without their signatures.
    pub fn items(&self) -> impl Iterator<Item = Arc<Held>> {
        Held::all_of(&self.view, &self.values)
    }
}
