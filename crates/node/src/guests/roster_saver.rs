//! Writes a guest's roster file on a thread of its own, since a guest must serve even if its disk hangs.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use stillframe_config::Folder;
use stillframe_core::Roster;
use stillframe_core::lattice::Certificate;
use stillframe_core::timing::CHECK_EVERY;

use crate::roster_file;

enum Chore {
    /// The sender is dropped once the first try has ended.
    Save(Arc<Roster>, Box<Certificate>, mpsc::Sender<()>),
    Other(Box<dyn FnOnce(&Folder) + Send>),
}

pub(super) struct RosterSaver(mpsc::Sender<Chore>);

impl RosterSaver {
    pub fn spawn(folder: Folder) -> Result<Self> {
        let (sender, chores) = mpsc::channel();
        let save_all = move || {
            let mut unsaved = None;
            loop {
                let pause = if unsaved.is_some() { CHECK_EVERY } else { Duration::MAX };
                let mut first_try = None;
                match chores.recv_timeout(pause) {
                    Ok(Chore::Save(roster, proof, tried)) => {
                        (unsaved, first_try) = (Some((roster, proof)), Some(tried))
                    }
                    Ok(Chore::Other(write)) => write(&folder),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
                let Some((roster, proof)) = &unsaved else { continue };
                match roster_file::save(&folder, roster, Some(proof)) {
                    Ok(()) => unsaved = None,
                    Err(error) if first_try.is_some() => roster_file::warn_unsaved(error),
                    Err(_) => {}
                }
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(save_all)?;
        Ok(Self(sender))
    }

    /// Waits for the first try, unless the disk is slow. The thread tries again until the folder takes the roster.
    pub fn save(&self, roster: Arc<Roster>, proof: Certificate) {
        let (tried, end_of_try) = mpsc::channel();
        self.0.send(Chore::Save(roster, proof.into(), tried)).ok();
        end_of_try.recv_timeout(CHECK_EVERY).ok();
    }

    /// Runs `write` in its turn, since that writes the same file.
    pub fn run(&self, write: impl FnOnce(&Folder) + Send + 'static) {
        self.0.send(Chore::Other(Box::new(write))).ok();
    }
}
