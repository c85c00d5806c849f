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

/// The sender is dropped once the first try has ended.
type Chore = (Arc<Roster>, Certificate, mpsc::Sender<()>);

pub(super) struct RosterSaver(mpsc::Sender<Chore>);

impl RosterSaver {
    pub fn spawn(folder: Folder) -> Result<Self> {
        let (sender, chores) = mpsc::channel::<Chore>();
        let save_all = move || {
            let mut unsaved = None;
            loop {
                let pause = if unsaved.is_some() { CHECK_EVERY } else { Duration::MAX };
                let first_try = match chores.recv_timeout(pause) {
                    Ok(chore) => {
                        let (roster, proof, tried) = chores.try_iter().last().unwrap_or(chore);
                        unsaved = Some((roster, proof));
                        Some(tried)
                    }
                    Err(RecvTimeoutError::Timeout) => None,
                    Err(RecvTimeoutError::Disconnected) => return,
                };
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
        self.0.send((roster, proof, tried)).ok();
        end_of_try.recv_timeout(CHECK_EVERY).ok();
    }
}
