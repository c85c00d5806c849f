//! The proofs of equivocation that a guest shows its clients (G8).
//!
//! No certificate covers marks, so the gateway of the next start could withhold one. A guest therefore shows a
//! mark only once it has saved the proof.

use std::collections::BTreeMap;

use stillframe_config::{Folder, GuestConfig};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Equivocation;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Roster};

use crate::evidence;

/// A warning names no more slots than this.
const NAMED_MAX: usize = 20;

pub(super) struct Marks {
    folder: Folder,
    keys: SecretKeys,
    shown: BTreeMap<NodeId, Equivocation>,
    /// The core's proofs that no disk has taken, and why.
    unsaved: Vec<Equivocation>,
    failure: Option<anyhow::Error>,
}

fn slot_of(proof: &Equivocation) -> NodeId {
    proof.0.entry.slot
}

impl Marks {
    pub fn new(GuestConfig { folder, keys, .. }: &GuestConfig) -> Self {
        let (shown, unsaved, failure) = Default::default();
        Self { folder: folder.clone(), keys: keys.clone(), shown, unsaved, failure }
    }

    pub fn shown(&self) -> Vec<Equivocation> {
        self.shown.values().copied().collect()
    }

    /// Keeps what holds under `roster`, of the proofs that are shown or saved.
    pub fn set_roster(&mut self, roster: &Roster) {
        let saved = evidence::recall(&self.folder, &self.keys);
        let all = saved.into_iter().chain(self.shown()).filter(|it| it.is_valid(roster));
        self.shown = all.map(|it| (slot_of(&it), it)).collect();
        self.unsaved.retain(|it| it.is_valid(roster));
    }

    /// Takes all of the core's proofs.
    pub fn learn(&mut self, mut proofs: Vec<Equivocation>) {
        let slots = Members::from_iter(proofs.iter().map(slot_of));
        self.shown.retain(|slot, _| slots.contains(*slot));
        proofs.retain(|it| !self.shown.contains_key(&slot_of(it)));
        self.unsaved = proofs;
        self.save();
        self.warning().inspect(|it| tracing::warn!("{it}"));
    }

    /// Tries to save the rest, and says whether more are shown. A failure is no reason to stop, or any
    /// liar could stop every guest whose folder is read-only.
    pub fn save(&mut self) -> bool {
        if self.unsaved.is_empty() {
            return false;
        }
        self.failure = evidence::add_lastingly(&self.folder, &self.keys, &self.unsaved).err();
        if self.failure.is_some() {
            return false;
        }
        self.shown.extend(self.unsaved.drain(..).map(|it| (slot_of(&it), it)));
        true
    }

    pub fn warning(&self) -> Option<String> {
        let failure = self.failure.as_ref().filter(|_| !self.unsaved.is_empty())?;
        let slots = self.unsaved.iter().take(NAMED_MAX).map(|it| slot_of(it).to_string());
        Some(format!(
            "Scans here do not mark {} slot(s) whose keys have lied, such as {}, because this node \
             cannot save the proof. Let it write to its folder: {failure:#}",
            self.unsaved.len(),
            Vec::from_iter(slots).join(", ")
        ))
    }
}
