//! Reads and writes small text files.

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

pub const PUBLIC: u32 = 0o644;
pub const PRIVATE: u32 = 0o600;

/// Reads UTF-8, or what a byte-order mark announces.
pub fn read(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read(path)?, path)
}

pub fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T> {
    toml::from_str(text).with_context(|| format!("{} has a mistake", path.display()))
}

/// Makes a file that must not exist yet, whole or not at all.
pub fn create(path: &Path, text: &str, mode: u32) -> Result<()> {
    create_from(path, mode, |out| out.write_all(text.as_bytes()))
}

/// The same, with what `fill` writes.
pub fn create_from(
    path: &Path,
    mode: u32,
    fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    let write = || {
        write_beside(path, mode, fill)?.persist_noclobber(path)?;
        sync_name(path)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Puts a new file in the old one's place, atomically.
pub fn replace(path: &Path, text: &str) -> Result<()> {
    replace_from(path, |out| out.write_all(text.as_bytes()))
}

/// The same, with what `fill` writes.
pub fn replace_from(
    path: &Path,
    fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    let write = || {
        write_beside(path, PUBLIC, fill)?.persist(path)?;
        sync_name(path)
    };
    write().with_context(|| format!("cannot replace {}", path.display()))
}

/// Writes and syncs a file under a name that nothing has.
fn write_beside(
    path: &Path,
    mode: u32,
    fill: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<NamedTempFile> {
    let new = tempfile::Builder::new()
        .prefix(".stillframe-")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder_of(path)?)?;
    let mut out = BufWriter::with_capacity(64 << 10, new.as_file());
    fill(&mut out)?;
    out.into_inner()?;
    new.as_file().sync_all()?;
    Ok(new)
}

/// Makes a folder and any that it lacks above it, and syncs the name of each.
pub fn create_folder(path: &Path) -> Result<()> {
    let make = || {
        let path = std::path::absolute(path)?;
        let missing: Vec<_> = path.ancestors().take_while(|it| !it.exists()).collect();
        std::fs::create_dir_all(&path)?;
        missing.into_iter().try_for_each(sync_name)
    };
    make().with_context(|| format!("cannot create {}", path.display()))
}

/// A name that was made or moved lasts only once its folder is synced.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path)?)?.sync_all()
}

fn folder_of(path: &Path) -> io::Result<PathBuf> {
    Ok(std::path::absolute(path)?.with_file_name("."))
}
