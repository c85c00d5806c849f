//! Tells a log from an earlier state of itself until the machine next boots, however that was put back.
//!
//! A log's **tally** is a file in the machine's memory, which no backup or image of the disk has. It is
//! as long as the log's synced part, and is all a hole, so it takes no room.
//!
//! The lack of one shows nothing, so a failure to make one is no error.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::anchor::label;
use crate::format::{Header, Recovered};

/// That of the log which this process writes.
#[derive(Default)]
pub(crate) struct Tally(Option<(PathBuf, Option<File>)>);

pub(crate) fn path_of(header: &Header) -> PathBuf {
    format!("/dev/shm/stillframe-log-{}", label(header)).into()
}

/// Anyone may make a file there, so only this user's counts.
fn length_of(path: &Path) -> Option<u64> {
    let found = path.symlink_metadata().ok()?;
    (found.is_file() && found.uid() == rustix::process::geteuid().as_raw()).then_some(found.len())
}

fn open(path: &Path) -> Option<File> {
    let is_new = length_of(path).is_none();
    File::options().write(true).create_new(is_new).mode(0o600).open(path).ok()
}

impl Tally {
    /// Whether more of `found` has been synced since this machine booted.
    pub fn is_past(found: &Recovered) -> bool {
        length_of(&path_of(&found.header)) > Some(found.end as u64)
    }

    /// Notes that the log with that header is synced up to `end`, in place of this process's last log.
    pub fn raise(&mut self, header: &Header, end: u64) {
        let path = path_of(header);
        if let Some((replaced, _)) = self.0.take_if(|(last, _)| *last != path) {
            fs::remove_file(replaced).ok();
        }
        if let (_, Some(file)) = self.0.get_or_insert_with(|| (path.clone(), open(&path))) {
            file.set_len(end).ok();
        }
    }
}
