//! Tells a log from an earlier state of itself, which has the same anchor.
//!
//! After each sync, the folder gets a **watermark**: an extended attribute whose name says how long
//! the log is. A backup that is written over the files leaves it in place, even one that brings its
//! own. A program that also removes attributes makes the files anew, so the attribute's value is the
//! log's time of creation.
//!
//! A watermark is never synced, and some file systems have no attributes. So it can only show that a
//! log is old, and a failure to write one is no error.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{XattrFlags, fgetxattr, flistxattr, fremovexattr, fsetxattr};

use crate::anchor::label;
use crate::birth;
use crate::format::{Header, Recovered};

const PREFIX: &str = "user.stillframe.";
/// The most that Linux lists.
const NAMES_BYTES_MAX: usize = 64 << 10;

/// The names of a folder's watermarks.
pub(crate) struct Watermarks(Vec<String>);

fn prefix_of(header: &Header) -> String {
    format!("{PREFIX}{}.", label(header))
}

impl Watermarks {
    pub fn read(folder: &File) -> Self {
        let mut names = vec![0; NAMES_BYTES_MAX];
        let length = flistxattr(folder, &mut names[..]).unwrap_or(0);
        let names = String::from_utf8_lossy(&names[..length]);
        Self(names.split('\0').filter(|it| it.starts_with(PREFIX)).map(String::from).collect())
    }

    /// Whether the folder has held more of `found`.
    pub fn are_past(&self, found: &Recovered) -> bool {
        let prefix = prefix_of(&found.header);
        let mut ends = self.0.iter().filter_map(|it| it.strip_prefix(&prefix)?.parse().ok());
        ends.any(|end: usize| end > found.end)
    }

    /// Whether `found`, which was read from `log`, was written to another file.
    pub fn name_another_file(&self, folder: &File, log: &Path, found: &Recovered) -> bool {
        let Some(born) = fs::metadata(log).ok().and_then(|it| birth::time(&it)) else {
            return false;
        };
        self.0.iter().filter(|it| it.starts_with(&prefix_of(&found.header))).any(|name| {
            let mut noted = [0; size_of::<u128>()];
            let has_time = fgetxattr(folder, name, &mut noted) == Ok(size_of::<u128>());
            has_time && noted != born.to_le_bytes()
        })
    }

    /// Notes that `log` is synced up to `end`, in place of all earlier notes.
    pub fn raise(&mut self, folder: &File, log: &File, header: &Header, end: u64) {
        let name = format!("{}{end}", prefix_of(header));
        let born = log.metadata().ok().and_then(|it| birth::time(&it)).map(u128::to_le_bytes);
        fsetxattr(folder, &name, born.as_slice().as_flattened(), XattrFlags::empty()).ok();
        for earlier in self.0.drain(..).filter(|it| *it != name) {
            fremovexattr(folder, earlier).ok();
        }
        self.0.push(name);
    }
}
