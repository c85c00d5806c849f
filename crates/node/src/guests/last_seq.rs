//! A light site's note of the last seq that it knows to be in its slot, or on the way there (R19).
//!
//! It tells the next process whether a spare has written since. Nothing syncs it, since a note that is
//! old or lost only fails the updates that wait at the start.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use stillframe_config::Folder;
use stillframe_core::Time;
use stillframe_core::crypto::{Digest, encode, hash_of};
use stillframe_core::lattice::Seq;

use crate::driver::Arrival;
use crate::transport::PROBATION;

/// The file, with a name for it that no copy has and that ends with this boot. A folder may take none.
pub(super) struct LastSeq(Option<(File, Digest)>);

impl LastSeq {
    pub fn open(folder: &Folder) -> (Self, Arrival) {
        let path = folder.data().join("last-seq");
        let open = || {
            fs::create_dir_all(folder.data()).ok()?;
            let file = File::options().create(true).truncate(false).write(true).open(&path).ok()?;
            let (boot, it) =
                (fs::read("/proc/sys/kernel/random/boot_id").ok(), file.metadata().ok()?);
            Some((file, hash_of("last seq", &(boot, it.dev(), it.ino()))))
        };
        let note = fs::read(&path).ok().and_then(|it| borsh::from_slice::<(Seq, Digest)>(&it).ok());
        let (seq, name) = note.unwrap_or_default();
        let opened = open();
        // A new spare's note is always behind, and so may be one that a power cut has caught.
        let is_whole = opened.as_ref().is_some_and(|it| it.1 == name);
        (Self(opened), Arrival::new(seq, if is_whole { Time::ZERO } else { PROBATION }))
    }

    pub fn set(&self, seq: Seq) {
        if let Some((file, name)) = &self.0 {
            file.write_all_at(&encode(&(seq, name)), 0).ok();
        }
    }
}

#[test]
fn only_a_note_that_must_be_whole_fails_the_updates_of_a_young_process() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [own, copy, empty] = dirs.each_ref().map(|it| Folder(it.path().into()));
    LastSeq::open(&own).0.set(10);
    fs::create_dir(copy.data()).unwrap();
    fs::copy(own.data().join("last-seq"), copy.data().join("last-seq")).unwrap();
    let fails = |folder| {
        [(10, 60), (12, 1), (12, 60)].map(|(shown_seq, seconds)| {
            let mut arrival = LastSeq::open(folder).1;
            arrival.shown_seq = shown_seq;
            arrival.overtaken(Time::from_secs(seconds)).is_some()
        })
    };
    assert_eq!(fails(&own), [false, true, true]);
    assert_eq!(fails(&copy), [false, false, true]);
    assert_eq!(fails(&empty), [true, false, true]);
}
