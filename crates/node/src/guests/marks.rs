//! The proofs of equivocation that a guest shows its clients (G8).
//!
//! No certificate covers marks, so the gateway of the next start could withhold one. A guest therefore shows a
//! mark only once it has saved the proof, or a [canvass](super::canvass) has found that a quorum holds it.

use std::collections::BTreeMap;

use anyhow::Result;
use stillframe_config::{Folder, GuestConfig};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Equivocation;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Roster};

use crate::evidence;

pub(super) struct Marks {
    folder: Folder,
    keys: SecretKeys,
    shown: BTreeMap<NodeId, Equivocation>,
    /// The core's proofs, until a disk has taken them all.
    unsaved: Vec<Equivocation>,
}

fn slot_of(proof: &Equivocation) -> NodeId {
    proof.0.entry.slot
}

impl Marks {
    pub fn new(GuestConfig { folder, keys, .. }: &GuestConfig) -> Self {
        let (shown, unsaved) = Default::default();
        Self { folder: folder.clone(), keys: keys.clone(), shown, unsaved }
    }

    pub fn shown(&self) -> Vec<Equivocation> {
        self.shown.values().copied().collect()
    }

    /// Whether there is a proof that only a canvass can let it show.
    pub fn needs_canvass(&self) -> bool {
        self.unsaved.iter().any(|it| !self.shown.contains_key(&slot_of(it)))
    }

    /// Keeps what holds under `roster`, of the proofs that are shown or saved.
    pub fn set_roster(&mut self, roster: &Roster) {
        let saved = evidence::recall(&self.folder, &self.keys);
        let all = saved.into_iter().chain(self.shown()).filter(|it| it.is_valid(roster));
        self.shown = all.map(|it| (slot_of(&it), it)).collect();
        self.unsaved.retain(|it| it.is_valid(roster));
    }

    /// Takes all of the core's proofs. A failure is no reason to stop, or any liar could stop every guest
    /// whose folder is read-only.
    pub fn learn(&mut self, proofs: Vec<Equivocation>) {
        let slots = Members::from_iter(proofs.iter().map(slot_of));
        self.shown.retain(|slot, _| slots.contains(*slot));
        self.unsaved = proofs;
        if let Err(error) = self.save() {
            tracing::warn!(
                "cannot save the proof that a member lied, so a quorum must confirm it: {error:#}"
            );
        }
    }

    /// Saves and shows the rest, and says whether there were any. That includes those that a quorum has
    /// confirmed, since a start with a mended disk asks no quorum.
    pub fn save(&mut self) -> Result<bool> {
        if self.unsaved.is_empty() {
            return Ok(false);
        }
        evidence::add_lastingly(&self.folder, &self.keys, &self.unsaved)?;
        self.shown.extend(self.unsaved.drain(..).map(|it| (slot_of(&it), it)));
        Ok(true)
    }

    /// Takes the proofs that a quorum holds.
    pub fn confirm(&mut self, proofs: &[Equivocation]) {
        evidence::add_for_now(&self.keys, proofs);
        self.shown.extend(proofs.iter().map(|it| (slot_of(it), *it)));
    }
}
