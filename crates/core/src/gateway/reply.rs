//! Makes the messages that show a guest a view, or a later roster.

use std::sync::Arc;

use stillframe_kernel::{Held, Witness};

use super::desk::{Marks, Work};
use crate::lattice::{CELLS_A_SLOT, Certificate, Path, ViewTree, cells_of};
use crate::message::guest::{Ask, Errand, MARKS_MAX, Padded, Shown, ToGuest};
use crate::{NodeId, Roster, Snapshot};

/// On a thin link, a guest sees progress after each message of about this size.
pub(crate) const SLOTS_BYTES: usize = 16 << 10;
/// What a slot takes besides its value.
pub(crate) const SLOT_BYTES: usize = 15;

/// What the gateway answers from.
pub(crate) struct Stock {
    pub roster: Arc<Roster>,
    pub snapshot: Arc<Snapshot>,
    pub marks: Marks,
    /// See [`Desk::later`](super::Desk::later).
    pub later: Option<(Arc<Roster>, Certificate)>,
    /// A view's slots go in messages of about this size.
    pub piece_bytes: usize,
    /// The bytes of all values that later snapshots have replaced, since the gateway became busy.
    pub turnover: usize,
}

impl Stock {
    pub fn after(last: Option<Self>, witness: &Witness, marks: Marks) -> Self {
        let snapshot = witness.snapshot();
        let turnover = last.as_ref().map_or(0, |it| {
            it.turnover.wrapping_add(it.snapshot.values.bytes_apart_from(&snapshot.values))
        });
        Self {
            roster: witness.roster().clone(),
            snapshot,
            marks,
            later: None,
            piece_bytes: SLOTS_BYTES,
            turnover,
        }
    }

    /// For the slots of an older snapshot.
    pub fn of(roster: Arc<Roster>, snapshot: Arc<Snapshot>, piece_bytes: usize) -> Self {
        Self { roster, snapshot, marks: Marks::default(), later: None, piece_bytes, turnover: 0 }
    }

    /// Whether a quorum of this roster has certified the snapshot.
    pub fn is_certified(&self) -> bool {
        self.snapshot.round() > self.roster.first_round()
    }

    /// `None` if no correct light site in `slot` asks for this.
    pub(super) fn check_work(&self, slot: NodeId, errand: Errand) -> Option<Work> {
        self.roster.limits(slot)?;
        let Errand::Publish(Padded { entry, .. }) = errand else {
            return Some(Work::Round(self.snapshot.round() + 1));
        };
        let held = Held::new(entry).filter(|it| it.entry().slot == slot)?;
        let is_good = held.is_allowed(&self.roster) && held.is_signed(&self.roster);
        is_good.then_some(Work::Entry(held))
    }

    /// The newest roster that the site knows to be in force.
    pub fn newest(&self) -> &Roster {
        self.later.as_ref().map_or(&self.roster, |it| &it.0)
    }

    /// What brings a guest from the roster with that number to the newest (G4).
    pub fn news_since(&self, number: u32) -> Vec<ToGuest> {
        let changes = self.newest().changes().iter().skip(number as usize);
        let is_proven = self.is_certified() && self.newest().number() == self.roster.number();
        let shown = self.later.as_ref().filter(|_| !is_proven);
        let certificate = shown.map_or(&self.snapshot.certificate, |it| &it.1);
        let in_force = ToGuest::InForce(certificate.clone().into());
        changes.map(|it| ToGuest::Change(it.clone().into())).chain([in_force]).collect()
    }

    /// The snapshot's slots that `ask` wants and lacks, and how many it wants. `None` if it is malformed.
    pub fn view_for(&mut self, ask: &Ask) -> Option<(Vec<ToGuest>, usize)> {
        let (snapshot, count, number) = (&self.snapshot, self.roster.slots(), ask.number);
        let (held, marked) = (ask.held.list_cells(count)?, ask.marked.members(count)?);
        let (chosen, path) = match &ask.slots {
            Some(runs) => {
                let chosen = runs.members(count)?;
                let path = ViewTree::new(&snapshot.view).path(&chosen);
                (chosen, path)
            }
            None => ((0..count as NodeId).collect(), Path::default()),
        };
        let is_news =
            |(slot, _): &(&NodeId, _)| chosen.contains(**slot) && !marked.contains(**slot);
        let marks = self.marks.iter().filter(is_news).map(|(_, it)| *it).take(MARKS_MAX).collect();
        let certificate = snapshot.certificate.clone().into();
        let mut messages = vec![ToGuest::View { number, certificate, path, marks }];
        let (mut slots, mut bytes) = (Vec::new(), 0);
        let cells = (0..CELLS_A_SLOT).flat_map(|at| chosen.iter().map(move |it| cells_of(it)[at]));
        for (slot, seq) in cells.map(|cell| (cell, snapshot.view.version(cell).seq)) {
            if seq == held.binary_search_by_key(&slot, |it| it.0).map_or(0, |at| held[at].1) {
                continue;
            }
            if bytes >= self.piece_bytes {
                messages.push(ToGuest::Slots { number, slots, is_last: false });
                (slots, bytes) = (Vec::new(), 0);
            }
            let value = snapshot.body(slot);
            bytes += value.len() + SLOT_BYTES;
            slots.push(Shown {
                slot,
                seq,
                value: (!snapshot.is_void(slot)).then(|| value.clone()),
            });
        }
        messages.push(ToGuest::Slots { number, slots, is_last: true });
        Some((messages, chosen.len()))
    }
}
