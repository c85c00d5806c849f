//! Makes a cluster's files, or one node's, aside, and moves them into its folder only once all are there.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stillframe_config::{Folder, OPERATOR_KEY_FILE, ROSTER_FILE, create_folder};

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

/// A folder in which no other command makes a cluster or a node while this lives.
pub struct Stage {
    dir: PathBuf,
    /// The file that is moved last, so that a folder which has it has all.
    last: &'static str,
    handle: File,
}

impl Stage {
    pub fn take(dir: &Path, last: &'static str) -> Result<Self> {
        create_folder(dir)?;
        let lock = |handle: File| handle.lock().map(|()| handle);
        let handle = File::open(dir).and_then(lock);
        let handle = handle.with_context(|| format!("cannot lock {}", dir.display()))?;
        Ok(Self { dir: dir.into(), last, handle })
    }

    /// Runs `make` on an empty folder, and gives this one what it puts there, or else nothing.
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

    /// Completes an earlier command's move if that gives all the `needed` names, and returns whether
    /// it did. `needed` is shown the last file.
    pub fn resume(&self, needed: impl FnOnce(&Path) -> Result<Vec<PathBuf>>) -> Result<bool> {
        let from = self.dir.join(FINISHED);
        if !from.join(self.last).exists() {
            return Ok(false);
        }
        let is_there = |name: &PathBuf| from.join(name).exists() || self.dir.join(name).exists();
        let is_whole = needed(&from.join(self.last))?.iter().all(is_there);
        if is_whole {
            self.finish()?;
        }
        Ok(is_whole)
    }

    /// Moves what waits to be moved.
    fn finish(&self) -> Result<()> {
        let from = self.dir.join(FINISHED);
        let move_in = |name: &Path| match self.dir.join(name) {
            to if to.symlink_metadata().is_ok() => Err(io::Error::other(format!("{to:?} exists"))),
            to => fs::rename(from.join(name), to),
        };
        let move_all = || {
            for entry in fs::read_dir(&from)?.collect::<io::Result<Vec<_>>>()? {
                if entry.file_name() != self.last {
                    move_in(entry.file_name().as_ref())?;
                }
            }
            self.handle.sync_all()?;
            move_in(self.last.as_ref())?;
            fs::remove_dir(&from)?;
            self.handle.sync_all()
        };
        move_all().with_context(|| format!("cannot move the files in {}", from.display()))
    }
}
