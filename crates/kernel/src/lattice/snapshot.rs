//! A certified view with its values.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    Body, Certificate, Path, Round, Seq, Values, Version, View, ViewTree, annex_of, slot_of,
};
use crate::crypto::Digest;
use crate::members::Members;
use crate::{NodeId, Roster};

/// A certified view with all its values: what a scan returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub certificate: Certificate,
    pub view: View,
    pub values: Values,
    /// Set if it has only some of the slots. The others then look unwritten, and must not be shown.
    pub part: Option<Arc<Part>>,
}

/// Some slots of a view, and what proves them under the view's hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub slots: Members,
    pub path: Path,
}

impl Snapshot {
    /// The empty view of round 0.
    pub fn genesis(roster: &Roster) -> Self {
        Self {
            certificate: Certificate::genesis(roster),
            view: View::empty(roster.slots()),
            values: Values::empty(roster.slots()),
            part: None,
        }
    }

    /// Whether it has the chosen slots, or every slot if there is no choice.
    pub fn has(&self, chosen: Option<&Members>) -> bool {
        self.part.as_ref().is_none_or(|part| chosen.is_some_and(|it| it.is_subset(&part.slots)))
    }

    /// It gives paths for the slots that the snapshot has.
    pub fn tree(&self) -> Option<ViewTree> {
        match self.part.as_deref() {
            Some(Part { slots, path }) => {
                ViewTree::check(&self.view, slots, path, self.certificate.ballot.view)
            }
            None => Some(ViewTree::new(&self.view)),
        }
    }

    pub fn round(&self) -> Round {
        self.certificate.ballot.round
    }

    pub fn height(&self) -> super::Height {
        self.certificate.height()
    }

    /// Whether only a poll has confirmed it (R18). Its certificate then has no votes, and proves nothing.
    pub fn is_confirmed_only(&self) -> bool {
        self.certificate.votes.signers.is_empty()
            && self.round() > crate::roster::first_round_at(self.round())
    }

    /// Whether the cell's owner signed two values for the seq below the cell's (R5).
    pub fn is_void(&self, cell: NodeId) -> bool {
        self.view.version(cell).digest == Digest::VOID
    }

    /// The cell's value and claims together.
    pub fn body(&self, cell: NodeId) -> &Bytes {
        self.values.get(cell)
    }

    /// C1: the cell that has the site's claims.
    pub fn claims_cell(&self, slot: NodeId) -> NodeId {
        let newest = self.view.newest_cell(slot);
        if Body::of(self.body(newest)).points_to_annex() { annex_of(slot) } else { newest }
    }

    /// The seq and the body of the entry that has the site's claims. A void has an odd seq, and no body.
    pub fn claims(&self, slot: NodeId) -> (Seq, &Bytes) {
        let cell = self.claims_cell(slot);
        (self.view.version(cell).seq, self.body(cell))
    }

    /// The slot's value as clients get it, unless it is void or was never given one.
    pub fn value(&self, slot: NodeId) -> Option<&[u8]> {
        let is_written = self.view.version(slot).seq > 0;
        Body::of(self.body(slot)).value.filter(|_| is_written && !self.is_void(slot))
    }

    /// Each slot's newest value or claims, in order, with no body for one that is void or was never written.
    pub fn slots(&self) -> impl Iterator<Item = (NodeId, Seq, Option<&Bytes>)> {
        (0..self.view.slots()).map(|slot| self.slot(slot as NodeId))
    }

    /// One of [`Snapshot::slots`].
    pub fn slot(&self, slot: NodeId) -> (NodeId, Seq, Option<&Bytes>) {
        let cell = self.view.newest_cell(slot);
        let Version { seq, digest } = self.view.version(cell);
        (slot, seq, (seq > 0 && digest != Digest::VOID).then(|| self.body(cell)))
    }

    /// Those of [`Snapshot::slots`] that have a cell which differs in `other`.
    pub fn slots_changed_from(&self, other: &View) -> Vec<(NodeId, Seq, Option<&Bytes>)> {
        let mut slots = Vec::from_iter(self.view.changes_from(other).map(|it| slot_of(it.0)));
        slots.sort();
        slots.dedup();
        slots.into_iter().filter(|it| self.view.has_cell(*it)).map(|it| self.slot(it)).collect()
    }
}
