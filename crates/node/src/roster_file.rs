//! Keeps the roster in a node's folder up to date, with the proof that it is in force.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use stillframe_config::{Config, Folder};
use stillframe_config::{note_submitted, read_proof, replace_proof, replace_roster};
use stillframe_core::Roster;
use stillframe_core::handover::{Fate, Note};
use stillframe_core::lattice::Certificate;

enum Chore {
    Roster(Arc<Roster>),
    Proof(Arc<Roster>, Box<Certificate>),
}

/// The store holds all this too, so these copies matter only if `data/` is lost or old. They change
/// once a roster, and are written on a thread of their own.
pub struct RosterFile(mpsc::Sender<Chore>);

struct Writer {
    folder: Folder,
    /// The file's last roster, and the newest certificate.
    listed: Arc<Roster>,
    certificate: Option<Certificate>,
}

impl RosterFile {
    pub fn spawn(config: &Config) -> Result<Self> {
        let (sender, chores) = mpsc::channel();
        let Config { folder, roster: listed, fate: Fate { certificate, .. }, .. } = config.clone();
        let mut writer = Writer { folder, listed, certificate };
        let write_all = move || {
            for chore in chores {
                match chore {
                    Chore::Roster(roster) => writer.list(roster),
                    Chore::Proof(roster, certificate) => writer.prove(&roster, *certificate),
                }
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(write_all)?;
        Ok(Self(sender))
    }

    pub fn save(&self, roster: Arc<Roster>) {
        self.0.send(Chore::Roster(roster)).ok();
    }

    pub fn save_proof(&self, roster: Arc<Roster>, certificate: Certificate) {
        self.0.send(Chore::Proof(roster, certificate.into())).ok();
    }
}

impl Writer {
    fn list(&mut self, roster: Arc<Roster>) {
        if self.listed.descends_from(&roster) {
            return;
        }
        self.certificate.take_if(|it| !roster.digests().any(|own| own == it.ballot.challenge));
        let fate = Fate { unsubmitted: 0, certificate: self.certificate.clone() };
        match replace_roster(&self.folder.roster(), &roster, &fate) {
            Ok(()) => self.folder.note_checked(&roster),
            Err(error) => tracing::warn!("copy the new roster by hand: {error:#}"),
        }
        self.listed = roster;
    }

    /// One certificate that names a roster is as good as another.
    fn prove(&mut self, roster: &Roster, proof: Certificate) {
        let warn = |error| tracing::warn!("cannot note that the roster is in force: {error:#}");
        let names = |proof: &Certificate| proof.ballot.names(roster);
        if !matches!(read_proof(&self.folder), Some(Note::InForce { proof, .. }) if names(&proof)) {
            let note = Note::InForce { changes: roster.changes().to_vec(), proof: proof.clone() };
            replace_proof(&self.folder, &note).unwrap_or_else(warn);
        }
        if self.listed.descends_from(roster) && !self.certificate.iter().any(names) {
            note_submitted(&self.folder.roster(), roster, Some(&proof)).unwrap_or_else(warn);
        }
        // A node that enters a roster on a certificate has that first.
        self.certificate = Some(proof);
    }
}
