//! Tells a log from an earlier state of itself until the machine next boots, however that was put back.
//!
//! A log's **tally** is a file in the machine's memory, which no backup or image of the disk has. It is
//! as long as the log's synced part, and is all a hole, so it takes no room.
//!
//! The lack of one shows nothing, so a failure to make one is no error.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use crate::format::{Header, Recovered};

/// That of the log which this process writes.
#[derive(Default)]
pub(crate) struct Tally(Option<(PathBuf, Option<File>)>);

/// Anyone may make a file there, but no one can guess this name before the file exists. So it counts
/// whoever owns it, as after a node has been given to another user.
pub(crate) fn path_of(header: &Header) -> PathBuf {
    static BOOT: LazyLock<Vec<u8>> =
        LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());
    let name = blake3::hash(&[b"tally", &header.salt[..], &BOOT].concat());
    format!("/dev/shm/stillframe-log-{}", &name.to_hex()[..32]).into()
}

/// It writes through no link, and to no other user's file.
fn open(path: &Path) -> Option<File> {
    let user = rustix::process::geteuid().as_raw();
    let is_own = path.symlink_metadata().is_ok_and(|it| it.is_file() && it.uid() == user);
    File::options().write(true).create_new(!is_own).mode(0o600).open(path).ok()
}

impl Tally {
    /// Whether more of `found` has been synced since this machine booted.
    pub fn is_past(found: &Recovered) -> bool {
        path_of(&found.header).symlink_metadata().is_ok_and(|it| it.len() > found.end as u64)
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

#[test]
fn a_tally_counts_whoever_owns_it() {
    let folder = tempfile::tempdir().unwrap();
    let identity = crate::format::Identity { cluster: Default::default(), member: [1; 32] };
    let locked = crate::Locked::take(folder.path()).unwrap();
    let mut log = crate::Log::create(locked, identity, &[b"old"]).unwrap();
    let old = crate::format::recover(&fs::read(folder.path().join("log")).unwrap()).unwrap();
    assert!(!Tally::is_past(&old));
    log.commit(false, &[b"new"]).unwrap();
    // Only root can give a file away.
    std::os::unix::fs::chown(path_of(&old.header), Some(1), None).ok();
    assert!(Tally::is_past(&old));
}
