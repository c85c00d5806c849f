//! Keeps proofs of equivocation through restarts, which the core does not.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::Path;
use std::sync::mpsc;
use std::task::Waker;

use anyhow::{Context, Result};
use stillframe_config::{Folder, replace_text};
use stillframe_core::crypto::{SecretKeys, encode};
use stillframe_core::lattice::Equivocation;
use stillframe_core::members::Members;
use stillframe_core::message::Proof;
use stillframe_core::{Message, NodeId, Roster};

use crate::refuge::Refuges;

/// One proof a line, in hex, so that damage costs only the lines that it hits.
const FILE: &str = "evidence";

/// The proofs in the file in `folder`. None has been checked.
fn read(folder: &Path) -> Vec<Equivocation> {
    let text = std::fs::read(folder.join(FILE)).unwrap_or_default();
    let parse = |line: &[u8]| borsh::from_slice(&hex::decode(line.trim_ascii()).ok()?).ok();
    text.split(|byte| *byte == b'\n').filter_map(parse).collect()
}

fn write(folder: &Path, proofs: &[Equivocation]) -> Result<()> {
    let line = |proof: &Equivocation| hex::encode(encode(proof)) + "\n";
    replace_text(&folder.join(FILE), &proofs.iter().map(line).collect::<String>())
}

/// Adds to that file those of `proofs` that it lacks, durably.
pub fn add<'a>(folder: &Path, proofs: impl IntoIterator<Item = &'a Equivocation>) -> Result<()> {
    let known = read(folder);
    let new = Vec::from_iter(proofs.into_iter().filter(|it| !known.contains(it)).copied());
    if new.is_empty() { Ok(()) } else { write(folder, &[known, new].concat()) }
}

/// All that a node has saved, as a voter or as a guest. None has been checked.
pub fn recall(folder: &Folder, keys: &SecretKeys) -> Vec<Equivocation> {
    let refuges = Refuges::of(keys);
    let mut all = read(&folder.data());
    for proof in [folder.0.as_path()].into_iter().chain(refuges.find(folder)).flat_map(read) {
        if !all.contains(&proof) {
            all.push(proof);
        }
    }
    all
}

/// Saves a guest's proofs in its folder, or else in `data/`, or else in a refuge that lasts.
pub fn add_lastingly(folder: &Folder, keys: &SecretKeys, proofs: &[Equivocation]) -> Result<()> {
    add(&folder.0, proofs).or_else(|error| {
        add(&folder.data(), proofs)
            .or_else(|_| add(Refuges::of(keys).lasting.make_lasting().ok_or(error)?, proofs))
    })
}

/// Leaves them in whichever refuges take them, for as long as those last.
pub fn add_for_now(keys: &SecretKeys, proofs: &[Equivocation]) {
    let Refuges { lasting, in_memory } = Refuges::of(keys);
    for refuge in [lasting, in_memory].iter().filter(|_| !proofs.is_empty()) {
        refuge.make().map(|it| add(it, proofs));
    }
}

/// Whether [`add_lastingly`] would work now. The probe is synced, since a dying disk may still take writes.
pub fn can_save(folder: &Folder, keys: &SecretKeys) -> bool {
    let takes_bytes = |place: &Path| {
        let probe = place.join(".probe");
        let is_written = replace_text(&probe, "\n").is_ok();
        std::fs::remove_file(probe).is_ok() && is_written
    };
    takes_bytes(&folder.0)
        || takes_bytes(&folder.data())
        || Refuges::of(keys).lasting.make_lasting().is_some_and(takes_bytes)
}

/// One proof for each slot whose present key has signed two values for one seq.
pub struct Evidence {
    proofs: BTreeMap<NodeId, Equivocation>,
    /// The rest of the file. The log may be under an earlier roster than they hold in.
    later: Vec<Equivocation>,
    /// To a thread of its own, so that a slow disk holds up nothing.
    saves: mpsc::Sender<Vec<Equivocation>>,
    outcomes: mpsc::Receiver<Result<Vec<Equivocation>>>,
    saved: Vec<Equivocation>,
}

impl Evidence {
    /// Reads what the node has saved, and gives out what holds under `roster`. `waker` is woken
    /// whenever [`Evidence::poll_saved`] has news.
    pub fn open(folder: &Folder, keys: &SecretKeys, roster: &Roster, waker: Waker) -> Result<Self> {
        let (later, data) = (recall(folder, keys), folder.data());
        let ((saves, batches), (tell, outcomes)) = (mpsc::channel::<Vec<_>>(), mpsc::channel());
        let save_all = move || {
            for batch in &batches {
                let batch = batches.try_iter().last().unwrap_or(batch);
                tell.send(write(&data, &batch).map(|()| batch)).ok();
                waker.wake_by_ref();
            }
        };
        std::thread::Builder::new().name("evidence".into()).spawn(save_all)?;
        let mut evidence =
            Self { proofs: BTreeMap::new(), later, saves, outcomes, saved: Vec::new() };
        evidence.set_roster(roster);
        Ok(evidence)
    }

    /// Those that are on disk. Clients are shown no others, so no mark is ever taken back.
    pub fn saved(&self) -> &[Equivocation] {
        &self.saved
    }

    /// Takes in one of the core's proofs.
    pub fn learn(&mut self, proof: Equivocation) {
        if let Entry::Vacant(place) = self.proofs.entry(proof.0.entry.slot) {
            place.insert(proof);
            self.saves.send(self.proofs.values().chain(&self.later).copied().collect()).ok();
        }
    }

    /// Whether more have been saved.
    pub fn poll_saved(&mut self) -> Result<bool> {
        let Some(outcome) = self.outcomes.try_iter().last() else { return Ok(false) };
        self.saved = outcome.context(
            "cannot save the proof that a member lied, so this node stops: check the disk",
        )?;
        // The roster may have changed meanwhile.
        self.saved.retain(|proof| self.proofs.get(&proof.0.entry.slot) == Some(proof));
        Ok(true)
    }

    /// Drops the proofs against keys that `roster` no longer lists, and takes up those that hold from now on.
    pub fn set_roster(&mut self, roster: &Roster) {
        self.proofs.retain(|_, proof| proof.is_valid(roster));
        self.saved.retain(|proof| self.proofs.contains_key(&proof.0.entry.slot));
        for proof in self.later.extract_if(.., |proof| proof.is_valid(roster)) {
            if let Entry::Vacant(place) = self.proofs.entry(proof.0.entry.slot) {
                self.saved.push(*place.insert(proof));
            }
        }
    }

    /// What tells a core that has only `known` the rest.
    pub fn reminder(&self, known: &[Equivocation], roster: &Roster) -> Option<Message> {
        let known: Members = known.iter().map(|proof| proof.0.entry.slot).collect();
        let rest = self.proofs.iter().filter(|(slot, _)| !known.contains(**slot));
        let rest: Vec<_> = rest.map(|(_, proof)| Proof::Equivocation(*proof)).collect();
        (!rest.is_empty()).then(|| Message::Proofs(rest).under(roster.number()))
    }
}
