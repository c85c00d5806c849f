//! Keeps proofs of equivocation through restarts and changes of roster, which the core does not.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use stillframe_config::replace_text;
use stillframe_core::crypto::encode;
use stillframe_core::lattice::Equivocation;
use stillframe_core::members::Members;
use stillframe_core::message::Proof;
use stillframe_core::{Message, NodeId, Roster};

/// One proof a line, in hex, so that damage costs only the lines that it hits.
const FILE: &str = "evidence";

/// One proof for each slot whose present key has signed two values for one seq.
pub struct Evidence {
    proofs: BTreeMap<NodeId, Equivocation>,
    /// To a thread of its own, so that a slow disk holds up nothing.
    saves: mpsc::Sender<String>,
}

impl Evidence {
    /// Reads the file in the folder `data`, and keeps what holds under `roster`.
    pub fn open(data: &Path, roster: &Roster) -> Result<Self> {
        let path = data.join(FILE);
        let text = std::fs::read(&path).unwrap_or_default();
        let parse = |line: &[u8]| borsh::from_slice(&hex::decode(line.trim_ascii()).ok()?).ok();
        let proofs = (text.split(|byte| *byte == b'\n').filter_map(parse))
            .filter(|proof: &Equivocation| proof.is_valid(roster))
            .map(|proof| (proof.0.entry.slot, proof))
            .collect();
        let (saves, texts) = mpsc::channel::<String>();
        let save_all = move || {
            for text in &texts {
                if let Err(error) = replace_text(&path, &texts.try_iter().last().unwrap_or(text)) {
                    tracing::warn!("cannot save the proof that a member lied: {error:#}");
                }
            }
        };
        std::thread::Builder::new().name("evidence".into()).spawn(save_all)?;
        Ok(Self { proofs, saves })
    }

    pub fn proofs(&self) -> Vec<Equivocation> {
        self.proofs.values().copied().collect()
    }

    /// Takes in the core's proofs, and says whether any was new.
    pub fn learn(&mut self, known: &[Equivocation]) -> bool {
        let before = self.proofs.len();
        for proof in known {
            self.proofs.entry(proof.0.entry.slot).or_insert(*proof);
        }
        let is_new = self.proofs.len() > before;
        if is_new {
            let line = |proof| hex::encode(encode(proof)) + "\n";
            self.saves.send(self.proofs.values().map(line).collect()).ok();
        }
        is_new
    }

    /// Drops the proofs against keys that `roster` does not list.
    pub fn set_roster(&mut self, roster: &Roster) {
        self.proofs.retain(|_, proof| proof.is_valid(roster));
    }

    /// What tells a core that has only `known` the rest.
    pub fn reminder(&self, known: &[Equivocation], roster: &Roster) -> Option<Message> {
        let known: Members = known.iter().map(|proof| proof.0.entry.slot).collect();
        let rest = self.proofs.iter().filter(|(slot, _)| !known.contains(**slot));
        let rest: Vec<_> = rest.map(|(_, proof)| Proof::Equivocation(*proof)).collect();
        (!rest.is_empty()).then(|| Message::Proofs(rest).under(roster.number()))
    }
}
