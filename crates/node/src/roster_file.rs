//! Keeps the roster in a node's folder up to date, with the proof that it is in force.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use stillframe_config::{Folder, read_proof, replace_proof, replace_roster};
use stillframe_core::Roster;
use stillframe_core::handover::Note;

enum Chore {
    Roster(Arc<Roster>),
    Proof(Box<Note>),
}

/// The store holds all this too, so these copies matter only if `data/` is lost or old. They change
/// once a roster, and are written on a thread of their own.
pub struct RosterFile(mpsc::Sender<Chore>);

impl RosterFile {
    /// `listed` is the folder's roster.
    pub fn spawn(folder: Folder, mut listed: Arc<Roster>) -> Result<Self> {
        let (sender, chores) = mpsc::channel();
        let write_all = move || {
            for chore in chores {
                match chore {
                    Chore::Roster(roster) if listed.descends_from(&roster) => {}
                    Chore::Roster(roster) => {
                        match replace_roster(&folder.roster(), &roster) {
                            Ok(()) => folder.note_checked(&roster),
                            Err(error) => tracing::warn!("copy the new roster by hand: {error:#}"),
                        }
                        listed = roster;
                    }
                    Chore::Proof(proof) => keep(&folder, &proof),
                }
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(write_all)?;
        Ok(Self(sender))
    }

    pub fn save(&self, roster: Arc<Roster>) {
        self.0.send(Chore::Roster(roster)).ok();
    }

    pub fn save_proof(&self, proof: Note) {
        self.0.send(Chore::Proof(proof.into())).ok();
    }
}

/// One certificate that names a roster is as good as another.
fn keep(folder: &Folder, proof: &Note) {
    let gist = |note: &Note| match note {
        Note::InForce { changes, proof } => Some((changes.clone(), proof.ballot.challenge)),
        _ => None,
    };
    let is_kept = read_proof(folder).is_some_and(|kept| gist(&kept) == gist(proof));
    if !is_kept && let Err(error) = replace_proof(folder, proof) {
        tracing::warn!("cannot note that the roster is in force: {error:#}");
    }
}
