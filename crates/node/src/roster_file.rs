//! Keeps the roster in a node's folder up to date.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use stillframe_config::{Folder, replace_roster};
use stillframe_core::Roster;

/// The store holds the roster too, so this copy matters only if `data/` is lost. Rosters come
/// one a change, and are written on a thread of their own.
pub struct RosterFile(mpsc::Sender<Arc<Roster>>);

impl RosterFile {
    /// The folder's roster has that `number`.
    pub fn spawn(folder: Folder, mut number: u32) -> Result<Self> {
        let (sender, rosters) = mpsc::channel::<Arc<Roster>>();
        let write_all = move || {
            for roster in rosters {
                if roster.number() > number {
                    number = roster.number();
                    match replace_roster(&folder.roster(), &roster) {
                        Ok(()) => folder.note_checked(&roster),
                        Err(error) => tracing::warn!("copy the new roster by hand: {error:#}"),
                    }
                }
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(write_all)?;
        Ok(Self(sender))
    }

    pub fn save(&self, roster: Arc<Roster>) {
        self.0.send(roster).ok();
    }
}
