//! Small files that each hold one time, and outlast the index.
//!
//! Each also holds what the file system says of its making, which no copy can keep. So a note shows whether it is
//! from a backup, whose time may be too low.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use stillframe_store::birthmark;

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
        self.contents(dir).map(|(time, _)| time)
    }

    /// Release 0.5.0 wrote only the time.
    fn contents(&self, dir: &Path) -> Option<(u64, Option<u128>)> {
        let row = fs::read(dir.join(self.0)).ok()?;
        unpack(&row).or_else(|_| unpack(&row).map(|time| (time, None))).ok()
    }

    /// Whether it was written to another file than the one that now holds it.
    pub fn is_copy(&self, dir: &Path) -> bool {
        let found = File::open(dir.join(self.0)).ok().and_then(|file| birthmark(&file));
        self.contents(dir).and_then(|it| it.1).is_some_and(|noted| Some(noted) != found)
    }

    /// It writes in place, so that a crash leaves the old time or the new, and a full disk takes it.
    pub fn write(&self, dir: &Path, time: u64) -> Result<()> {
        write(&dir.join(self.0), time).map(drop)
    }

    pub fn write_and_sync(&self, dir: &Path, time: u64) -> Result<()> {
        write(&dir.join(self.0), time)?.sync_all()?;
        Ok(File::open(dir)?.sync_all()?)
    }

    /// Makes a new file of it, so that an earlier one which is written over that is a copy too.
    pub fn renew(&self, dir: &Path, time: u64) -> Result<()> {
        let new = dir.join(self.0).with_extension("new");
        write(&new, time)?.sync_all()?;
        Ok(fs::rename(new, dir.join(self.0))?)
    }
}

fn write(path: &Path, time: u64) -> Result<File> {
    let write = || {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let row = pack(&(time, birthmark(&file)));
        file.write_all_at(&row, 0)?;
        file.set_len(row.len() as u64).map(|()| file)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
