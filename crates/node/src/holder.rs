//! The folder's notes of its slot's newest value (R24), and of its own last take (R23).
//!
//! A note that is old or lost only fails the updates that wait at a start. So nothing waits for one, and only
//! takes are synced.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stillframe_config::Folder;
use stillframe_core::Roster;
use stillframe_core::crypto::{Digest, encode, hash_of};
use stillframe_core::kernel::SlotNote;
use stillframe_core::lattice::Seq;

/// It is in `data/`, and also beside that, where it outlasts a lost or restored disk.
const NOTE_FILE: &str = "slot.note";
/// The last take. Release 0.5.0 reads this too. It may replace it with an even seq up to which it has seen its slot,
/// and then keeps the take in the second file.
const TAKE_FILES: [&str; 2] = ["holder", "take"];
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Record {
    known: Seq,
    take: Seq,
    digest: Option<Digest>,
    /// Names the file that the take was first written to. The original of a copy may still hold the slot with it.
    home: Digest,
}

/// One copy of the note.
struct NoteFile {
    file: File,
    /// It is part of the checksum, since another cluster's seqs say nothing.
    cluster: Digest,
}

impl NoteFile {
    fn open(folder: &Path, cluster: Digest) -> Option<Self> {
        let mut options = File::options();
        let file = options.create(true).truncate(false).write(true).open(folder.join(NOTE_FILE));
        Some(Self { file: file.ok()?, cluster })
    }

    fn read(folder: &Path, cluster: Digest) -> Option<Record> {
        let (record, sum) = borsh::from_slice(&fs::read(folder.join(NOTE_FILE)).ok()?).ok()?;
        (hash_of("slot note", &(cluster, record)) == sum).then_some(record)
    }

    fn write(&self, record: Record) -> io::Result<()> {
        self.file.write_all_at(&encode(&(record, hash_of("slot note", &(self.cluster, record)))), 0)
    }

    /// A name that no copy of the file has. It ends with this boot, since a disk image shares all else.
    fn name(&self) -> Option<Digest> {
        let (boot, it) = (fs::read(BOOT_ID).ok()?, self.file.metadata().ok()?);
        let born = it.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        Some(hash_of("slot note's file", &(boot, it.dev(), it.ino(), born.map(|it| it.as_nanos()))))
    }
}

pub struct HolderNote {
    last: Option<SlotNote>,
    last_take: Option<Seq>,
    /// The writer takes only the newest note, so none pile up behind a disk that hangs.
    unwritten: Arc<Mutex<SlotNote>>,
    wakes_writer: mpsc::SyncSender<()>,
}

fn is_take(seq: &Seq) -> bool {
    !seq.is_multiple_of(2)
}

impl HolderNote {
    pub fn open(folder: &Folder, roster: &Roster) -> Self {
        let (data, cluster) = (folder.data(), hash_of("cluster", &roster.listing().cluster));
        // A light site's folder may take no file.
        fs::create_dir_all(&data).ok();
        let places = [&data, &folder.0];
        let [inner, outer] = places.map(|it| NoteFile::read(it, cluster));
        let files = places.map(|it| NoteFile::open(it, cluster));
        let here = files[0].as_ref().and_then(NoteFile::name);
        let read = |name| fs::read_to_string(data.join(name)).ok()?.trim().parse::<Seq>().ok();
        let [holder, saved_take] = TAKE_FILES.map(read);

        let mut record = inner.unwrap_or_default();
        // Release 0.5.0 has run here since.
        if let Some(seq) = holder.filter(|it| *it > record.take) {
            record.known = record.known.max(seq);
            if is_take(&seq) {
                (record.take, record.digest, record.home) = (seq, None, here.unwrap_or_default());
            }
        }
        record.known = record.known.max(outer.map_or(0, |it| it.known));
        let take = Some(record.take).filter(|it| is_take(it) && here == Some(record.home));
        let digest = take.and(record.digest);
        let is_found = inner.is_some() || outer.is_some() || holder.is_some();

        let ((wakes_writer, wakes), unwritten) =
            (mpsc::sync_channel(1), Arc::<Mutex<SlotNote>>::default());
        let newest = unwritten.clone();
        let last = is_found.then_some(SlotNote { known: record.known, take, digest });
        std::thread::spawn(move || {
            for note in wakes.into_iter().map(|()| *newest.lock()) {
                let new_take = note.take.filter(|it| *it != record.take);
                record.known = note.known;
                if let Some(take) = new_take {
                    (record.take, record.digest) = (take, note.digest);
                    record.home = here.unwrap_or_default();
                }
                files.iter().flatten().for_each(|it| _ = it.write(record));
                if let Some(take) = new_take {
                    files[0].iter().for_each(|it| _ = it.file.sync_all());
                    save_take(&data.join(TAKE_FILES[0]), take).ok();
                }
            }
        });
        let last_take = holder.filter(is_take).or(saved_take.filter(is_take));
        Self { last, last_take, unwritten, wakes_writer }
    }

    pub fn get(&self) -> Option<SlotNote> {
        self.last
    }

    /// R23: the folder's last take stops any process with a lower one, so this process must outrank those.
    /// It ranks just below a process that has signed that take itself.
    pub fn rank(&self) -> Option<Seq> {
        self.last_take.map(|take| take - 1)
    }

    pub fn set(&mut self, note: Option<SlotNote>) {
        if let Some(note) = note.filter(|it| self.last.replace(*it) != Some(*it)) {
            *self.unwritten.lock() = note;
            self.wakes_writer.try_send(()).ok();
        }
    }
}

fn save_take(path: &Path, take: Seq) -> io::Result<()> {
    fs::write(path, format!("{take}\n"))?;
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::configs;

    const NOTE: SlotNote = SlotNote { known: 20, take: Some(11), digest: Some(Digest([7; 32])) };
    const NO_TAKE: SlotNote = SlotNote { take: None, digest: None, ..NOTE };

    fn open(folder: &Folder) -> HolderNote {
        HolderNote::open(folder, &configs(&[([127, 0, 0, 1], 1).into()])[0].roster)
    }

    /// A folder whose process has written `NOTE`.
    fn noted() -> (tempfile::TempDir, Folder) {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder(dir.path().into());
        open(&folder).set(Some(NOTE));
        while open(&folder).rank().is_none() {
            std::thread::sleep(Duration::from_millis(5));
        }
        (dir, folder)
    }

    #[test]
    fn a_take_is_its_own_only_to_the_folder_that_signed_it() {
        let ((_dir, own), dir) = (noted(), tempfile::tempdir().unwrap());
        let copy = Folder(dir.path().into());
        fs::create_dir(copy.data()).unwrap();
        for name in [NOTE_FILE, TAKE_FILES[0]] {
            fs::copy(own.data().join(name), copy.data().join(name)).unwrap();
        }
        let notes = [own, copy].map(|it| open(&it).get());
        assert_eq!(notes, [Some(NOTE), Some(NO_TAKE)]);
    }

    #[test]
    fn the_newest_value_is_known_after_the_disk_is_lost() {
        let (_dir, folder) = noted();
        fs::remove_dir_all(folder.data()).unwrap();
        let note = open(&folder);
        assert_eq!((note.get(), note.rank()), (Some(NO_TAKE), None));
    }

    #[test]
    fn what_the_last_release_has_noted_since_counts() {
        let found = |seq| {
            let (_dir, folder) = noted();
            save_take(&folder.data().join(TAKE_FILES[0]), seq).unwrap();
            open(&folder).get().map(|it| (it.known, it.take))
        };
        assert_eq!([31, 30].map(found), [Some((31, Some(31))), Some((30, Some(11)))]);
    }
}
