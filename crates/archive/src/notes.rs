//! Small files that each hold one time, and outlast the index.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::index::{pack, unpack};

pub struct Note(&'static str);

/// That of the last view that was shown.
///
/// Each record names the one before it, but nothing in the segments names the last. So with no index, only
/// this tells a write that a crash has torn from a loss. Only a new file is synced, since too low a time is
/// harmless. That must outlast a power cut, or the write that this tears would pass for a loss.
pub const SHOWN: Note = Note("shown");

/// The latest time in an open gap about which a question was answered. No view may get an earlier date,
/// even if the clock is set back.
pub const ANSWERED: Note = Note("answered");

impl Note {
    /// `None` if the file is missing or garbled.
    pub fn read(&self, dir: &Path) -> Option<u64> {
        unpack(&fs::read(dir.join(self.0)).ok()?).ok()
    }

    /// It writes in place, so that a crash leaves the old time or the new, and a full disk takes it.
    pub fn write(&self, dir: &Path, time: u64) -> Result<()> {
        let (path, row) = (dir.join(self.0), pack(&time));
        let write = || {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all_at(&row, 0)?;
            file.set_len(row.len() as u64)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn write_and_sync(&self, dir: &Path, time: u64) -> Result<()> {
        self.write(dir, time)?;
        File::open(dir.join(self.0))?.sync_all()?;
        Ok(File::open(dir)?.sync_all()?)
    }
}
