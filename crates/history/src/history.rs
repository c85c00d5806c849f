//! The history in memory. Each distinct view is stored once, however many scans returned it.

use std::collections::BTreeSet;

use indexmap::{Equivalent, IndexSet};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

/// A node, and the slot that it owns. An observer's number is that of no slot.
pub type Node = u32;
pub type Seq = u64;

/// Microseconds on the recording machine's clock. The checker only compares times, and takes equal
/// ones as concurrent, so a simulator gets the strictest check from a counter of events.
pub type Time = u64;

/// Names a value: equal bytes get equal names, and other bytes get other names.
/// No two updates of one slot may carry the same value. A hash will do, but a name that counts
/// the slot's updates makes much smaller files.
pub type Value = u64;

/// One slot of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cell {
    pub seq: Seq,
    pub value: Value,
}

impl Cell {
    /// A slot that was never written.
    pub const EMPTY: Self = Self { seq: 0, value: 0 };

    /// What a void slot has in place of a value. No update may carry it.
    pub const VOID: Value = Value::MAX;
}

/// A view stored by [`History::view`] or [`History::part`]. It means nothing in another history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ViewId(pub(crate) u32);

/// Every slot of a view, or some.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Stored {
    /// The slot of each cell, unless there is one for every slot.
    pub chosen: Option<Box<[Node]>>,
    pub cells: Box<[Cell]>,
}

/// Finds a [`Stored`] without a copy. It must hash alike.
#[derive(Hash)]
struct Sought<'a>(Option<&'a [Node]>, &'a [Cell]);

impl Equivalent<Stored> for Sought<'_> {
    fn equivalent(&self, stored: &Stored) -> bool {
        self.0 == stored.chosen.as_deref() && self.1 == &*stored.cells
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    pub node: Node,
    /// No later than the moment at which the request left the client.
    pub start: Time,
    /// A time by which the node surely had the request, if one is known. An acknowledgment
    /// implies `end`. A simulator knows that it is `start`.
    pub arrived_by: Option<Time>,
    /// When the client had its answer, or gave up.
    pub end: Time,
    pub value: Value,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Saved {
        seq: Seq,
        superseded: bool,
    },
    /// It failed, and must never take effect.
    Refused,
    /// It failed or never ended, and may take effect at any later time.
    Unknown,
}

/// A scan. An update-then-scan is recorded as an [`Update`] and a `Scan` with the same times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scan {
    pub node: Node,
    pub start: Time,
    pub end: Time,
    /// `None` if the scan failed or never ended.
    pub seen: Option<Seen>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub round: u64,
    pub view: ViewId,
    /// For an update-then-scan, the acknowledged seq, which the view must show. Otherwise 0.
    pub own_seq: Seq,
}

/// The operations that were timed on one clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Machine {
    pub updates: Vec<Update>,
    pub scans: Vec<Scan>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub(crate) slots: u32,
    /// The nodes all of whose updates are recorded.
    pub(crate) owners: BTreeSet<Node>,
    pub(crate) views: IndexSet<Stored, Xxh3DefaultBuilder>,
    /// Views that show what slots held before recording began.
    pub(crate) inherited: Vec<ViewId>,
    /// Never empty. Recording adds to the first, and merging adds the rest.
    pub(crate) machines: Vec<Machine>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MergeError {
    #[error("one history has {0} slots and another has {1}, so they come from different clusters")]
    Slots(u32, u32),
    #[error("two histories both record node {0}'s updates: give each file of one run once")]
    Owner(Node),
}

impl History {
    /// A history that will hold every update of a cluster of `slots` nodes.
    pub fn new(slots: u32) -> Self {
        Self::for_owners(slots, 0..slots)
    }

    /// One machine's part of a history: it will hold every update made at `owners`.
    pub fn for_owners(slots: u32, owners: impl IntoIterator<Item = Node>) -> Self {
        Self {
            slots,
            owners: owners.into_iter().collect(),
            views: IndexSet::default(),
            inherited: Vec::new(),
            machines: vec![Machine::default()],
        }
    }

    /// Stores a view, unless it is here already.
    pub fn view(&mut self, cells: &[Cell]) -> ViewId {
        self.store(None, cells)
    }

    /// The same for what a scan of chosen slots returned, in the order of the slots.
    pub fn part(&mut self, cells: &[(Node, Cell)]) -> ViewId {
        let (chosen, cells): (Vec<_>, Vec<_>) = cells.iter().copied().unzip();
        self.store(Some(&chosen), &cells)
    }

    pub(crate) fn store(&mut self, chosen: Option<&[Node]>, cells: &[Cell]) -> ViewId {
        let index = self.views.get_index_of(&Sought(chosen, cells));
        let new = || Stored { chosen: chosen.map(Into::into), cells: cells.into() };
        ViewId(index.unwrap_or_else(|| self.views.insert_full(new()).0) as u32)
    }

    /// Notes that the values in `view` may date from before this history. Any other value in a
    /// correct owner's slot must come from a recorded update.
    pub fn inherit(&mut self, view: ViewId) {
        self.inherited.push(view);
    }

    /// # Panics
    /// If the node is not one of this history's owners.
    pub fn record_update(&mut self, update: Update) {
        assert!(self.owners.contains(&update.node), "node {} is not recorded here", update.node);
        self.machines[0].updates.push(update);
    }

    pub fn record_scan(&mut self, scan: Scan) {
        self.machines[0].scans.push(scan);
    }

    /// Adds a history of the same run that was timed on another machine's clock.
    pub fn merge(&mut self, other: Self) -> Result<(), MergeError> {
        if self.slots != other.slots {
            return Err(MergeError::Slots(self.slots, other.slots));
        }
        if let Some(&node) = self.owners.intersection(&other.owners).next() {
            return Err(MergeError::Owner(node));
        }
        self.owners.extend(other.owners);
        let ids: Vec<ViewId> = other
            .views
            .iter()
            .map(|view| self.store(view.chosen.as_deref(), &view.cells))
            .collect();
        self.inherited.extend(other.inherited.iter().map(|view| ids[view.0 as usize]));
        for mut machine in other.machines {
            for seen in machine.scans.iter_mut().filter_map(|scan| scan.seen.as_mut()) {
                seen.view = ids[seen.view.0 as usize];
            }
            self.machines.push(machine);
        }
        Ok(())
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// One for each slot, or for each that was [`chosen`](Self::chosen).
    pub fn cells(&self, view: ViewId) -> &[Cell] {
        &self.views[view.0 as usize].cells
    }

    /// The slots of a [`part`](Self::part), or `None` for a whole view.
    pub fn chosen(&self, view: ViewId) -> Option<&[Node]> {
        self.views[view.0 as usize].chosen.as_deref()
    }

    /// Each cell with its slot.
    pub fn listed(&self, view: ViewId) -> impl Iterator<Item = (Node, Cell)> {
        let chosen = self.chosen(view);
        let slot = move |place: usize| chosen.map_or(place as Node, |chosen| chosen[place]);
        self.cells(view).iter().enumerate().map(move |(place, cell)| (slot(place), *cell))
    }

    /// `None` if the view does not list that slot.
    pub fn cell(&self, view: ViewId, slot: Node) -> Option<Cell> {
        let place = self.chosen(view).map_or(Ok(slot as usize), |it| it.binary_search(&slot));
        self.cells(view).get(place.ok()?).copied()
    }

    pub fn updates(&self) -> impl Iterator<Item = &Update> {
        self.machines.iter().flat_map(|machine| &machine.updates)
    }

    pub fn scans(&self) -> impl Iterator<Item = &Scan> {
        self.machines.iter().flat_map(|machine| &machine.scans)
    }

    /// When the first operation began.
    pub fn start(&self) -> Option<Time> {
        self.updates().map(|update| update.start).chain(self.scans().map(|scan| scan.start)).min()
    }
}

impl Update {
    /// The acknowledged seq, if the update was saved.
    pub fn seq(&self) -> Option<Seq> {
        match self.outcome {
            Outcome::Saved { seq, .. } => Some(seq),
            Outcome::Refused | Outcome::Unknown => None,
        }
    }
}
