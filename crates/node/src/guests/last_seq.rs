//! A light site's note of the last seq that it knows to be in its slot, or on the way there (R19).
//! It serves only wire version 8.
//!
//! It tells the next process whether a spare has written since. Nothing syncs it, since a note that is
//! old or lost only fails the updates that wait at the start.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::mpsc;

use stillframe_config::Folder;
use stillframe_core::crypto::{Digest, encode, hash_of};
use stillframe_core::lattice::Seq;

/// What an earlier process has noted.
#[derive(Clone, Copy)]
pub(super) struct Noted {
    pub seq: Seq,
    /// It ran in this very folder, and in this boot.
    pub is_from_here: bool,
}

/// The file, with a name for it that no copy has and that ends with this boot. A folder may take none.
pub(super) struct LastSeq(Option<(File, Digest)>);

impl LastSeq {
    pub fn open(folder: &Folder) -> (Self, Noted) {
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
        let is_from_here = opened.as_ref().is_some_and(|it| it.1 == name);
        (Self(opened), Noted { seq, is_from_here })
    }

    /// Writes on a thread of its own, so that no scan waits for a disk that hangs.
    pub fn into_writer(self) -> mpsc::Sender<Seq> {
        let (writer, seqs) = mpsc::channel();
        std::thread::spawn(move || seqs.into_iter().for_each(|seq| self.set(seq)));
        writer
    }

    fn set(&self, seq: Seq) {
        if let Some((file, name)) = &self.0 {
            file.write_all_at(&encode(&(seq, name)), 0).ok();
        }
    }
}

#[test]
fn a_copied_note_is_known_to_be_from_elsewhere() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [own, copy, empty] = dirs.each_ref().map(|it| Folder(it.path().into()));
    LastSeq::open(&own).0.set(10);
    fs::create_dir(copy.data()).unwrap();
    fs::copy(own.data().join("last-seq"), copy.data().join("last-seq")).unwrap();
    let notes = [own, copy, empty].map(|it| LastSeq::open(&it).1);
    assert_eq!(notes.map(|it| (it.seq, it.is_from_here)), [(10, true), (10, false), (0, false)]);
}

#[test]
fn a_note_stays_whole_when_its_permissions_are_set() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder(dir.path().into());
    let note = LastSeq::open(&folder).0;
    note.set(10);
    // A file's times move in ticks.
    std::thread::sleep(std::time::Duration::from_millis(20));
    let file = note.0.unwrap().0;
    file.set_permissions(file.metadata().unwrap().permissions()).unwrap();
    assert!(LastSeq::open(&folder).1.is_from_here);
}

#[test]
#[should_panic = "it passes for whole"]
fn under_wire_version_8_a_note_that_is_restored_in_place_is_taken_for_whole() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder(dir.path().into());
    let note = LastSeq::open(&folder).0;
    note.set(10);
    note.0.unwrap().0.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(!LastSeq::open(&folder).1.is_from_here, "it passes for whole");
}
