//! Lets a log that a command made count as sound only once (R12).
//!
//! `keygen`, `init` and `roster begin` make a log which says that the key has signed nothing. A copy
//! of it would say so for ever, as in an image or beneath a volume that fails to mount. So a node notes
//! outside `data/` that its key is in use: once it has replaced that log, so that a crash leaves it a
//! sound one, and before anything rests on the new one.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use stillframe_config::{Config, Folder, replace_text};
use stillframe_core::{Node, Roster};

/// Has a line for each key and roster under which a node has begun to write.
const FILE: &str = "secret.used";

/// What `secret.key` is dated in a folder that the node cannot write to. That takes only its owner.
fn date_of_use() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(1_000_000_002)
}

pub struct Usage {
    folder: Folder,
    key: String,
}

/// The last record of a log that says that its key has signed nothing under the restart `roster`.
/// The core never sees it.
pub fn unused_under(roster: &Roster) -> Vec<u8> {
    [&Node::first_record()[..], &roster.digest().0].concat()
}

impl Usage {
    pub fn of(config: &Config) -> Self {
        Self { folder: config.folder.clone(), key: hex::encode(config.keys.public().signing) }
    }

    /// Leaves in `records` what the core may believe. Returns whether a node wrote them.
    pub fn vet(&self, records: &mut Vec<Vec<u8>>) -> Result<bool> {
        let first = Node::first_record();
        let Some(roster) = records.last().and_then(|last| last.strip_prefix(&first[..])) else {
            return Ok(!records.is_empty());
        };
        let is_new_key = roster.is_empty();
        let dated = self.folder.secret_key().metadata()?.modified()?;
        if self.has_noted(roster)? || (is_new_key && dated == date_of_use()) {
            tracing::error!(
                "{} holds a log that no node has used, but this key has been in use since it was \
                 made, so it counts as empty. If a volume belongs there, stop the node and mount it",
                self.folder.data().display()
            );
            records.clear();
        } else if !is_new_key {
            records.pop();
        }
        Ok(false)
    }

    pub fn has_begun(&self, roster: &Roster) -> Result<bool> {
        self.has_noted(&roster.digest().0)
    }

    /// Notes that the key is in use under `roster`, durably.
    pub fn note(&self, roster: &Roster) -> Result<()> {
        if self.has_begun(roster)? {
            return Ok(());
        }
        let text = format!("{}{}\n", self.read()?, self.line(&roster.digest().0));
        let Err(error) = replace_text(&self.folder.0.join(FILE), &text) else { return Ok(()) };
        let date = |key: File| key.set_modified(date_of_use()).and_then(|()| key.sync_all());
        match File::open(self.folder.secret_key()).and_then(date).map_err(|it| it.kind()) {
            // Only `data/` must be writable.
            Ok(()) | Err(ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) => Ok(()),
            Err(_) => Err(error),
        }
    }

    /// `roster` is a digest, or empty for any.
    fn has_noted(&self, roster: &[u8]) -> Result<bool> {
        let line = self.line(roster);
        Ok(self.read()?.lines().any(|noted| noted.starts_with(&line)))
    }

    fn line(&self, roster: &[u8]) -> String {
        format!("{} {}", self.key, hex::encode(roster))
    }

    fn read(&self) -> Result<String> {
        let path = self.folder.0.join(FILE);
        match fs::read(&path) {
            Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).into_owned()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
            Err(error) => Err(error).context(format!("cannot read {}", path.display())),
        }
    }
}
