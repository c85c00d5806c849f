//! Shows that a node has run in a folder since a backup of it was made, on any file system.
//!
//! A **milestone** is an empty file, whose name says how far a log has come. One is made at each
//! checkpoint and stop, once what it says is durable. A restore either leaves the later milestone in
//! place, or makes the backup's again, at another time than its name gives. They are not made at each
//! sync, since a backup fails if a file vanishes under it.
//!
//! A crash may lose a milestone, so the lack of one shows nothing, and a failure to make one is no error.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use stillframe_config::keys::random;

use crate::anchor::label;
use crate::birth;
use crate::folder::names_after;
use crate::format::{BLOCK_BYTES, Header, Recovered};

const PREFIX: &str = "reached.";
/// A milestone has this name until its time of creation is known.
const UNNAMED: &str = "reached.new";

struct Milestone {
    path: PathBuf,
    /// The [`label`] of its log.
    log: String,
    end: usize,
    /// It is higher than that of any milestone which was in the folder before, and zero for the folder's first log.
    serial: u64,
    /// Zero if the file system gave no time of creation.
    born: u128,
    /// Names the unbroken run of milestones that it belongs to. A lost disk or a restore begins another.
    series: String,
}

impl Milestone {
    fn is_copied(&self) -> bool {
        let born = fs::metadata(&self.path).ok().and_then(|file| birth::time(&file));
        self.born > 0 && born.is_some_and(|born| born != self.born)
    }
}

/// All those of a folder.
pub(crate) struct Milestones(Vec<Milestone>);

impl Milestones {
    /// About what a file system writes to replace one: three blocks, as measured on ext4.
    pub const WEAR_BYTES: u64 = 3 * BLOCK_BYTES as u64;

    pub fn read(folder: &Path) -> Self {
        let parse = |name: String| {
            let [serial, log, end, born, series] =
                Vec::from_iter(name.split('.')).try_into().ok()?;
            let (serial, end, born) = (serial.parse().ok()?, end.parse().ok()?, born.parse().ok()?);
            let path = folder.join(format!("{PREFIX}{name}"));
            Some(Milestone { path, log: log.into(), end, serial, born, series: series.into() })
        };
        Self(names_after(folder, PREFIX).filter_map(parse).collect())
    }

    /// Whether the log with the label `first` is known to have been in use before the one with `second`.
    /// A folder's first log comes before any other, since a node replaces it at its first write.
    pub fn is_before(&self, first: &str, second: &str) -> bool {
        self.last_of(first).is_some_and(|first| {
            let second = self.last_of(second).filter(|it| it.series == first.series);
            first.serial == 0 || second.is_some_and(|it| first.serial < it.serial)
        })
    }

    fn last_of(&self, log: &str) -> Option<&Milestone> {
        self.0.iter().filter(|it| it.log == log).max_by_key(|it| it.serial)
    }

    /// Whether the folder has held more of `found`, or a later log.
    pub fn are_past(&self, found: &Recovered) -> bool {
        let Some(own) = self.last_of(&label(&found.header)) else { return false };
        self.0.iter().any(|it| it.log == own.log && it.end > found.end || it.serial > own.serial)
    }

    /// Whether a milestone of `found` has been made again, by copying.
    pub fn are_copied(&self, found: &Recovered) -> bool {
        let own = label(&found.header);
        self.0.iter().any(|it| it.log == own && it.is_copied())
    }

    /// Notes that the log with that header is the folder's, and is synced up to `end`.
    pub fn replace(folder: &Path, header: &Header, end: u64, is_first: bool) {
        let all = Self::read(folder);
        let serial = if is_first { 0 } else { all.next_serial() };
        all.add(folder, serial, header, end, |_| true).ok();
    }

    /// The same as a node stops. A restore may be why, so the milestones of other logs stay.
    pub fn leave(folder: &Path, header: &Header, end: u64) {
        let all = Self::read(folder);
        all.add(folder, all.next_serial(), header, end, |it| it.log == label(header)).ok();
    }

    /// The clock can show that a log of another series is old, but never clears one.
    fn next_serial(&self) -> u64 {
        let now = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs());
        self.0.iter().map(|it| it.serial).fold(now, u64::max).saturating_add(1)
    }

    /// Makes those of `folder` durable.
    pub fn sync(folder: &Path) -> io::Result<()> {
        let files = Self::read(folder).0.into_iter().map(|it| it.path);
        files.chain([folder.into()]).try_for_each(|path| File::open(path)?.sync_all())
    }

    fn add(
        &self,
        folder: &Path,
        serial: u64,
        header: &Header,
        end: u64,
        is_replaced: impl FnMut(&&Milestone) -> bool,
    ) -> io::Result<()> {
        let unnamed = folder.join(UNNAMED);
        let born = birth::time(&File::create(&unnamed)?.metadata()?).unwrap_or(0);
        let series = match &self.0[..] {
            [last] if serial > 0 && !last.is_copied() => last.series.clone(),
            _ => hex::encode(random::<8>()),
        };
        let name = format!("{PREFIX}{serial}.{}.{end}.{born}.{series}", label(header));
        fs::rename(unnamed, folder.join(name))?;
        self.0.iter().filter(is_replaced).try_for_each(|it| fs::remove_file(&it.path))
    }
}
