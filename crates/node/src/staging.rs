//! Makes a cluster's files aside, and moves them into its folder only once all are there.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stillframe_config::{Folder, OPERATOR_KEY_FILE, ROSTER_FILE, create_folder, read_roster};

pub const TABLE_FILE: &str = "nodes.csv";

/// No node has run on what this holds, so the next command removes it.
const UNFINISHED: &str = ".stillframe-unfinished";
/// What this lacks has been moved, and may be in use. So the next command moves the rest,
/// unless some of what was moved is gone.
const FINISHED: &str = ".stillframe-finished";

/// All that a cluster of that size has in `dir`.
pub fn paths(dir: &Path, nodes: usize) -> impl Iterator<Item = PathBuf> {
    let files = [ROSTER_FILE, OPERATOR_KEY_FILE, TABLE_FILE].map(|name| dir.join(name));
    files.into_iter().chain((0..nodes).map(|slot| Folder::of(dir, slot).0))
}

/// A cluster's folder, in which no other command makes a cluster while this lives.
pub struct Stage {
    dir: PathBuf,
    handle: File,
}

impl Stage {
    pub fn take(dir: &Path) -> Result<Self> {
        create_folder(dir)?;
        let lock = |handle: File| handle.lock().map(|()| handle);
        let handle = File::open(dir).and_then(lock);
        let handle = handle.with_context(|| format!("cannot lock {}", dir.display()))?;
        Ok(Self { dir: dir.into(), handle })
    }

    /// Runs `make` on an empty folder, and gives the cluster what it puts there, or else nothing.
    /// It drops what `resume` could not use.
    pub fn fill<T>(&self, make: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let aside = self.dir.join(UNFINISHED);
        for left in [&aside, &self.dir.join(FINISHED)] {
            match fs::remove_dir_all(left) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                outcome => outcome.with_context(|| format!("cannot remove {}", left.display()))?,
            }
        }
        let made = create_folder(&aside).and_then(|()| make(&aside));
        let made = made.inspect_err(|_| _ = fs::remove_dir_all(&aside))?;
        (fs::rename(&aside, self.dir.join(FINISHED)).and_then(|()| self.handle.sync_all()))
            .with_context(|| format!("cannot rename {}", aside.display()))?;
        self.finish().map(|()| made)
    }

    /// Completes an earlier command's move if that gives a whole cluster, and returns whether it did.
    pub fn resume(&self) -> Result<bool> {
        let from = self.dir.join(FINISHED);
        if !from.join(ROSTER_FILE).exists() {
            return Ok(false);
        }
        let nodes = read_roster(&from.join(ROSTER_FILE))?.listing().members.len();
        let mut places = paths(&from, nodes).zip(paths(&self.dir, nodes));
        let is_whole = places.all(|(waiting, moved)| waiting.exists() || moved.exists());
        if is_whole {
            self.finish()?;
        }
        Ok(is_whole)
    }

    /// Moves what waits to be moved. The roster goes last, so a folder that has one has a whole cluster.
    fn finish(&self) -> Result<()> {
        let from = self.dir.join(FINISHED);
        let move_in = |name: &Path| match self.dir.join(name) {
            to if to.symlink_metadata().is_ok() => Err(io::Error::other(format!("{to:?} exists"))),
            to => fs::rename(from.join(name), to),
        };
        let move_all = || {
            for entry in fs::read_dir(&from)?.collect::<io::Result<Vec<_>>>()? {
                if entry.file_name() != ROSTER_FILE {
                    move_in(entry.file_name().as_ref())?;
                }
            }
            self.handle.sync_all()?;
            move_in(ROSTER_FILE.as_ref())?;
            fs::remove_dir(&from)?;
            self.handle.sync_all()
        };
        move_all().with_context(|| format!("cannot move the cluster in {}", from.display()))
    }
}
