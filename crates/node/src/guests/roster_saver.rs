//! Writes a guest's roster file and notes on a thread of its own, since a guest must serve even if its disk hangs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use stillframe_config::Folder;
use stillframe_core::Roster;
use stillframe_core::lattice::Certificate;
use stillframe_core::timing::CHECK_EVERY;

use crate::roster_file;

/// Each is tried until it succeeds, or a later one of its kind comes. Those that wait go in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Chore {
    Unvoted,
    Promotion,
    Roster,
}

type Write = Box<dyn FnMut(&Folder) -> Result<()> + Send>;

/// The last of the three is dropped once the first try has ended.
pub(super) struct RosterSaver(mpsc::Sender<(Chore, Write, mpsc::Sender<()>)>);

impl Chore {
    fn warn(self, error: anyhow::Error) {
        match self {
            Self::Unvoted => tracing::debug!("cannot note that this site has not voted: {error:#}"),
            Self::Promotion => {
                tracing::warn!("cannot prepare this site's vote, and will keep trying: {error:#}")
            }
            Self::Roster => roster_file::warn_unsaved(error),
        }
    }
}

impl RosterSaver {
    pub fn spawn(folder: Folder) -> Result<Self> {
        let (sender, chores) = mpsc::channel::<(Chore, Write, _)>();
        let do_all = move || {
            let mut undone = BTreeMap::<Chore, Write>::new();
            loop {
                let pause = if undone.is_empty() { Duration::MAX } else { CHECK_EVERY };
                match chores.recv_timeout(pause) {
                    Ok((chore, mut write, _first_try)) => {
                        undone.remove(&chore);
                        if let Err(error) = write(&folder) {
                            chore.warn(error);
                            undone.insert(chore, write);
                        }
                    }
                    Err(RecvTimeoutError::Timeout) => undone.retain(|_, it| it(&folder).is_err()),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        };
        std::thread::Builder::new().name("roster".into()).spawn(do_all)?;
        Ok(Self(sender))
    }

    /// Waits for the first try, unless the disk is slow.
    pub fn save(&self, roster: Arc<Roster>, proof: Certificate) {
        let write = move |folder: &Folder| roster_file::save(folder, &roster, Some(&proof));
        self.run(Chore::Roster, write).recv_timeout(CHECK_EVERY).ok();
    }

    /// The channel closes once the first try has ended.
    pub fn run(
        &self,
        chore: Chore,
        write: impl FnMut(&Folder) -> Result<()> + Send + 'static,
    ) -> mpsc::Receiver<()> {
        let (tried, end_of_try) = mpsc::channel();
        self.0.send((chore, Box::new(write), tried)).ok();
        end_of_try
    }
}
