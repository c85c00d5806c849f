//! Keeps the roster in a node's folder up to date, with the proof that it is in force.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::task::Waker;
use std::time::Duration;

use anyhow::Result;
use stillframe_config::{Config, Folder};
use stillframe_config::{note_submitted, read_proof, replace_proof, replace_roster};
use stillframe_core::Roster;
use stillframe_core::handover::{Fate, Note};
use stillframe_core::lattice::Certificate;

const RETRY_AFTER: Duration = Duration::from_secs(1);

enum Chore {
    Roster(Arc<Roster>),
    Proof(Arc<Roster>, Box<Certificate>),
}

/// The store holds all this too, so these copies matter only if `data/` is lost or old. They change
/// once a roster, and are written on a thread of their own.
pub struct RosterFile {
    chores: mpsc::Sender<Chore>,
    tried: mpsc::Receiver<Certificate>,
}

struct Writer {
    folder: Folder,
    /// The file's last roster, and the newest certificate.
    listed: Arc<Roster>,
    certificate: Option<Certificate>,
    /// Only `data/` must be writable, so a proof that the folder does not take is tried again.
    unsaved: Option<Note>,
}

impl RosterFile {
    /// `waker` is woken whenever [`RosterFile::poll_proof`] has news.
    pub fn spawn(config: &Config, waker: Waker) -> Result<Self> {
        let (sender, chores) = mpsc::channel();
        let Config { folder, last_signed: listed, fate: Fate { certificate, .. }, .. } =
            config.clone();
        let mut writer = Writer { folder, listed, certificate, unsaved: None };
        let (tell, tried) = mpsc::channel();
        let write_all = move || {
            loop {
                let pause = if writer.unsaved.is_some() { RETRY_AFTER } else { Duration::MAX };
                match chores.recv_timeout(pause) {
                    Ok(Chore::Roster(roster)) => writer.list(roster),
                    Ok(Chore::Proof(roster, certificate)) => {
                        writer.prove(&roster, (*certificate).clone());
                        tell.send(*certificate).ok();
                        waker.wake_by_ref();
                    }
                    Err(RecvTimeoutError::Timeout) => _ = writer.save_proof(),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(write_all)?;
        Ok(Self { chores: sender, tried })
    }

    pub fn save(&self, roster: Arc<Roster>) {
        self.chores.send(Chore::Roster(roster)).ok();
    }

    pub fn save_proof(&self, roster: Arc<Roster>, certificate: Certificate) {
        self.chores.send(Chore::Proof(roster, certificate.into())).ok();
    }

    /// A certificate that is now on disk, or that the folder has refused.
    pub fn poll_proof(&self) -> Option<Certificate> {
        self.tried.try_recv().ok()
    }
}

impl Writer {
    fn list(&mut self, roster: Arc<Roster>) {
        if self.listed.descends_from(&roster) {
            return;
        }
        self.certificate.take_if(|it| !roster.digests().any(|own| own == it.ballot.challenge));
        let fate = Fate { certificate: self.certificate.clone(), ..Fate::default() };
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
        // An earlier roster's would replace one that has been copied into the folder since.
        self.unsaved = None;
        if !matches!(read_proof(&self.folder), Some(Note::InForce { proof, .. }) if names(&proof)) {
            let note = Note::InForce { changes: roster.changes().to_vec(), proof: proof.clone() };
            self.unsaved = Some(note);
            self.save_proof().unwrap_or_else(warn);
        }
        if self.listed.descends_from(roster) && !self.certificate.iter().any(names) {
            note_submitted(&self.folder.roster(), roster, Some(&proof))
                .map(drop)
                .unwrap_or_else(warn);
        }
        // A node that enters a roster on a certificate has that first.
        self.certificate = Some(proof);
    }

    fn save_proof(&mut self) -> Result<()> {
        self.unsaved.iter().try_for_each(|note| replace_proof(&self.folder, note))?;
        self.unsaved = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{configs, keys};

    #[test]
    fn a_proof_that_could_not_be_saved_replaces_no_later_one() {
        let dir = tempfile::tempdir().unwrap();
        let listing = configs(&[([127, 0, 0, 1], 1).into()])[0].roster.listing().clone();
        let first = Roster::new(listing, Some(keys(50).public().signing)).unwrap();
        let change = first.propose(Vec::new()).sign(&keys(50));
        let next = first.follow(&[change]).unwrap();
        let [old, new] = [&first, &next].map(|roster| {
            let Certificate { ballot, votes } = Certificate::genesis(roster);
            let proof = Certificate { ballot: ballot.under(roster), votes };
            (Note::InForce { changes: roster.changes().to_vec(), proof: proof.clone() }, proof)
        });
        let (folder, listed) = (Folder(dir.path().into()), Arc::new(first));
        replace_proof(&folder, &new.0).unwrap();
        let mut writer = Writer { folder, listed, certificate: None, unsaved: Some(old.0) };
        writer.prove(&next, new.1);
        writer.save_proof().unwrap();
        assert_eq!(read_proof(&writer.folder), Some(new.0));
    }
}
