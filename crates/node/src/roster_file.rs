//! Keeps the roster in a node's folder up to date, with the proof that it is in force.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::task::Waker;
use std::time::Duration;

use anyhow::Result;
use stillframe_config::{Config, Folder};
use stillframe_config::{lists_roster, note_submitted, read_proof, replace_proof, replace_roster};
use stillframe_core::Roster;
use stillframe_core::handover::{Fate, Note};
use stillframe_core::lattice::Certificate;
use stillframe_core::timing::CHECK_EVERY;

use crate::roster_note::{self, NoteGate};

/// Makes the folder's file list `roster` as submitted, or by `certificate` as in force. Later changes stay in it,
/// also those that an operator has copied there since the node started.
pub fn save(folder: &Folder, roster: &Roster, certificate: Option<&Certificate>) -> Result<()> {
    let path = folder.roster();
    if lists_roster(&path, roster) {
        note_submitted(&path, roster, certificate)?;
    } else {
        replace_roster(
            &path,
            roster,
            &Fate { certificate: certificate.cloned(), ..Fate::default() },
        )?;
    }
    folder.note_checked(roster);
    Ok(())
}

pub fn warn_unsaved(error: anyhow::Error) {
    tracing::warn!(
        "cannot save the new roster, and will keep trying. If this lasts, copy the new roster by hand: {error:#}"
    );
}

enum Chore {
    Roster(Arc<Roster>),
    Proof(Arc<Roster>, Box<Certificate>),
    Note(Arc<Roster>),
}

/// The store holds all this too, so these copies matter only if `data/` is lost or old. They change
/// once a roster, and are written on a thread of their own.
pub struct RosterFile {
    chores: mpsc::Sender<Chore>,
    tried: mpsc::Receiver<Certificate>,
    pub gate: NoteGate,
}

struct Writer {
    folder: Folder,
    /// The file's last roster, and the newest certificate.
    listed: Arc<Roster>,
    certificate: Option<Certificate>,
    /// Only `data/` must be writable, so a proof that the folder does not take is tried again.
    unsaved: Option<Note>,
    /// So are `listed`, and the note in the file that a roster is in force.
    is_listed_unsaved: bool,
    unnoted: Option<(Arc<Roster>, Certificate)>,
    /// The last roster that it has written to a file, until the [`roster_note::NoteTaker`] has been told.
    written: Option<Arc<Roster>>,
    /// Whether the last try to save the file has failed, and said so.
    has_failed: bool,
}

impl RosterFile {
    /// `waker` is woken whenever [`RosterFile::poll_proof`] or [`RosterFile::pass_synced`] has news.
    pub fn spawn(config: &Config, waker: Waker) -> Result<Self> {
        let (sender, chores) = mpsc::channel();
        let Config { folder, last_signed: listed, fate: Fate { certificate, .. }, .. } =
            config.clone();
        let mut writer = Writer {
            folder,
            listed,
            certificate,
            unsaved: None,
            is_listed_unsaved: false,
            unnoted: None,
            written: None,
            has_failed: false,
        };
        let ((tell, tried), (gate, mut taker)) = (mpsc::channel(), roster_note::ends(config));
        let write_all = move || {
            loop {
                let is_restless = writer.is_behind() || taker.is_watching();
                let pause = if is_restless { CHECK_EVERY } else { Duration::MAX };
                match chores.recv_timeout(pause) {
                    Ok(Chore::Roster(roster)) => writer.list(roster),
                    Ok(Chore::Proof(roster, certificate)) => {
                        writer.prove(&roster, (*certificate).clone());
                        tell.send(*certificate).ok();
                        waker.wake_by_ref();
                    }
                    Ok(Chore::Note(roster)) => taker.want(roster),
                    Err(RecvTimeoutError::Timeout) => writer.try_again(),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
                writer.written.take().inspect(|roster| taker.handle_written(roster));
                taker.look().then(|| waker.wake_by_ref());
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(write_all)?;
        Ok(Self { chores: sender, tried, gate })
    }

    pub fn save(&mut self, roster: Arc<Roster>) {
        self.gate.set_roster(&roster);
        self.chores.send(Chore::Roster(roster)).ok();
    }

    /// [`NoteGate::pass`].
    pub fn pass_synced(&mut self, durable: Option<u64>) -> Option<u64> {
        self.gate.pass(durable, |roster| _ = self.chores.send(Chore::Note(roster)))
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
        (self.listed, self.is_listed_unsaved) = (roster, true);
        // A certificate is about to come, or the next try. To write the file now would hold the first vote up.
        if self.certificate.as_ref().is_some_and(|it| it.ballot.names(&self.listed)) {
            self.save_file().unwrap_or_else(warn_unsaved);
        }
    }

    fn try_again(&mut self) {
        self.save_proof().ok();
        let failure = self.save_file().err();
        if !std::mem::replace(&mut self.has_failed, failure.is_some()) {
            failure.into_iter().for_each(warn_unsaved);
        }
    }

    fn is_behind(&self) -> bool {
        self.unsaved.is_some() || self.is_listed_unsaved || self.unnoted.is_some()
    }

    fn save_file(&mut self) -> Result<()> {
        // The certificate may be of an earlier roster, so it must not be noted in a file that has this one.
        if self.is_listed_unsaved && !lists_roster(&self.folder.roster(), &self.listed) {
            let is_own =
                |it: &&Certificate| self.listed.digests().any(|own| own == it.ballot.challenge);
            save(&self.folder, &self.listed, self.certificate.as_ref().filter(is_own))?;
            self.written = Some(self.listed.clone());
        }
        self.is_listed_unsaved = false;
        if let Some((roster, proof)) = &self.unnoted {
            note_submitted(&self.folder.roster(), roster, Some(proof))?;
        }
        self.unnoted = None;
        Ok(())
    }

    /// One certificate that names a roster is as good as another.
    fn prove(&mut self, roster: &Arc<Roster>, proof: Certificate) {
        let warn = |error| tracing::warn!("cannot note that the roster is in force: {error:#}");
        let names = |proof: &Certificate| proof.ballot.names(roster);
        // An earlier roster's would replace one that has been copied into the folder since.
        self.unsaved = None;
        if !matches!(read_proof(&self.folder), Some(Note::InForce { proof, .. }) if names(&proof)) {
            let note = Note::InForce { changes: roster.changes().to_vec(), proof: proof.clone() };
            self.unsaved = Some(note);
            self.save_proof().unwrap_or_else(warn);
        }
        if self.unsaved.is_none() {
            self.written = Some(roster.clone());
        }
        // A node that enters a roster on a certificate has that first.
        let was_noted = self.certificate.replace(proof.clone()).iter().any(names);
        if self.listed.descends_from(roster) && !was_noted {
            self.unnoted = Some((roster.clone(), proof));
            self.save_file().unwrap_or_else(warn_unsaved);
        }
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
        let mut writer = Writer {
            folder,
            listed,
            certificate: None,
            unsaved: Some(old.0),
            is_listed_unsaved: false,
            unnoted: None,
            written: None,
            has_failed: false,
        };
        writer.prove(&next.into(), new.1);
        writer.save_proof().unwrap();
        assert_eq!(read_proof(&writer.folder), Some(new.0));
    }
}
