//! Tells a log from a copy of it, which may be a backup that has forgotten votes.
//!
//! Each log has a small file beside it, its anchor, and records what the file system says of that
//! file and no copying program can keep. The log's own file would not do, since a backup can be
//! written over it in place. An anchor's name is new at every checkpoint, so a backup's has to be
//! created again. See `journal/bugs/earlier-roster-serves.md`.
//!
//! Where files have no time of creation, the anchor holds its inode's generation, since a restored
//! file may get its old inode number again. Elsewhere it has one byte, since backup programs
//! that reset times of access pass over an empty file.

use std::fs::{self, File, FileTimes, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::birth;
use crate::folder::names_after;
use crate::format::{BLOCK_BYTES, Header};

const PREFIX: &str = "anchor.";
/// FAT rounds dates as it saves them, and has none before 1980. It keeps this one as it is.
const DATE: Duration = Duration::from_secs(1_000_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// When the file was created, in nanoseconds, if its file system says.
    pub(crate) born: Option<u128>,
    pub(crate) inode: u64,
    /// When the inode last changed, in seconds and nanoseconds.
    pub(crate) changed: (i64, i64),
}

impl Anchor {
    /// About what a file system writes to make the file durable: its block, and six more as measured on ext4.
    pub(crate) const WEAR_BYTES: u64 = 7 * BLOCK_BYTES as u64;

    pub(crate) fn path(folder: &Path, header: &Header) -> PathBuf {
        folder.join(name(header))
    }

    /// Makes the anchor of a new log. The caller must sync `folder`.
    pub(crate) fn create(folder: &Path, header: &Header) -> io::Result<Self> {
        let mut file = File::create_new(Self::path(folder, header))?;
        if birth::time(&file.metadata()?).is_none()
            && let Some(generation) = birth::generation(&file)
        {
            file.write_all(&generation.to_le_bytes())?;
        } else {
            file.write_all(b"\n")?;
        }
        // exFAT through FUSE sets neither time unless it is given both.
        let date = UNIX_EPOCH + DATE;
        file.set_times(FileTimes::new().set_accessed(date).set_modified(date)).ok();
        file.sync_all()?;
        file.metadata().map(Self::of)
    }

    fn of(file: Metadata) -> Self {
        Self {
            born: birth::time(&file),
            inode: file.ino(),
            changed: (file.ctime(), file.ctime_nsec()),
        }
    }

    /// Whether `folder` has the very file that was made for the log with that header.
    pub(crate) fn is_in(&self, folder: &Path, header: &Header) -> bool {
        let path = Self::path(folder, header);
        fs::metadata(&path).is_ok_and(|file| self.is_same(&Self::of(file)))
            && generations(&path).is_none_or(|(noted, found)| noted == found)
    }

    /// Whether nothing has been done to its file in `folder` since that was made, not even a `chown`.
    /// An empty one, as release 0.4.0 made, shows nothing.
    pub(crate) fn is_untouched(&self, folder: &Path, header: &Header) -> bool {
        fs::metadata(folder.join(name(header)))
            .is_ok_and(|it| it.len() > 0 && Self::of(it).changed == self.changed)
    }

    /// A mount may renumber inodes, as on exFAT, and a container's start may change their owner.
    /// Neither alone makes a file another.
    pub(crate) fn is_same(&self, found: &Self) -> bool {
        match self.born.zip(found.born) {
            Some((made, found)) => made == found,
            None => self.inode == found.inode || self.changed == found.changed,
        }
    }

    /// The labels of the logs whose anchors are in `folder`.
    pub(crate) fn labels(folder: &Path) -> impl Iterator<Item = String> {
        names_after(folder, PREFIX)
    }

    /// Removes the anchors of all logs but the one with that header.
    pub(crate) fn remove_others(folder: &Path, header: &Header) -> io::Result<()> {
        let kept = name(header);
        for entry in fs::read_dir(folder)? {
            let found = entry?.file_name();
            if found.to_str().is_some_and(|it| it.starts_with(PREFIX) && it != kept) {
                fs::remove_file(folder.join(found))?;
            }
        }
        Ok(())
    }
}

/// The generation that an anchor holds, and its own.
fn generations(path: &Path) -> Option<(u32, u32)> {
    let noted = u32::from_le_bytes(fs::read(path).ok()?.try_into().ok()?);
    Some((noted, birth::generation(&File::open(path).ok()?)?))
}

fn name(header: &Header) -> String {
    format!("{PREFIX}{}", label(header))
}

/// Names a log. The salt is hashed, since it must never leave the log.
pub(crate) fn label(header: &Header) -> String {
    blake3::hash(&header.salt).to_hex()[..16].into()
}
