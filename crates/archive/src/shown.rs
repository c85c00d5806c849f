//! The file `shown`, which has the time of the last view that was shown.
//!
//! Each record names the one before it, but nothing in the segments names the last. So with no index, only
//! this tells a write that a crash has torn from a loss. It is not synced, since too low a time is harmless.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::index::{pack, unpack};

const NAME: &str = "shown";

/// `None` if the file is missing or garbled.
pub fn time_in(dir: &Path) -> Option<u64> {
    unpack(&fs::read(dir.join(NAME)).ok()?).ok()
}

/// It writes in place, so that a crash leaves the old time or the new.
pub fn note(dir: &Path, time: u64) -> Result<()> {
    let (path, row) = (dir.join(NAME), pack(&time));
    let write = || {
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        file.write_all_at(&row, 0)?;
        file.set_len(row.len() as u64)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// A new file must outlast a power cut, or the write that this tears would pass for a loss.
pub fn sync(dir: &Path) -> Result<()> {
    File::open(dir.join(NAME))?.sync_all()?;
    Ok(File::open(dir)?.sync_all()?)
}
