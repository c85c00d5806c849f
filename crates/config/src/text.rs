//! Reads and writes small text files.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

pub const PUBLIC: u32 = 0o644;
pub const PRIVATE: u32 = 0o600;

/// Reads UTF-8, or what a byte-order mark announces.
pub fn read(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read(path)?).with_context(|| format!("{} has a mistake", path.display()))
}

/// Writes and syncs a file that must not exist yet.
pub fn create(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        sync_name(path)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Puts a new file in the old one's place, atomically.
pub fn replace(path: &Path, text: &str) -> Result<()> {
    let new = path.with_extension("new");
    std::fs::remove_file(&new).ok();
    create(&new, text, PUBLIC)?;
    std::fs::rename(&new, path)
        .and_then(|()| sync_name(path))
        .with_context(|| format!("cannot replace {}", path.display()))
}

/// A name that was made or moved lasts only once its folder is synced.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
}
