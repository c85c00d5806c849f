//! The folder's notes of who last held the node's slot (R24), and of its own last take (R23).
//!
//! A note that is old only fails the updates that wait at a start, and one that is lost spares them. So
//! nothing waits for it.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;

use stillframe_config::Folder;
use stillframe_core::Roster;
use stillframe_core::crypto::{SecretKeys, hash_of};
use stillframe_core::lattice::Seq;

use crate::refuge::Refuges;

const NOTE_FILE: &str = "holder";
/// The note moves on with each roster, and the take must outlast that.
const TAKE_FILE: &str = "take";

/// The machine's copy of the note, which outlasts a `data/` that is wiped or restored.
///
/// A process has it locked for as long as it runs. So whoever wrote it has ended, and cannot have saved a
/// value since an update came to the process that reads it.
struct MachineNote(File);

impl MachineNote {
    fn lock(path: &Path) -> Option<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        file.ok().filter(|it| it.try_lock().is_ok()).map(Self)
    }

    fn read(&self) -> Option<Seq> {
        io::read_to_string(&self.0).ok()?.trim().parse().ok()
    }

    fn write(&self, seq: Seq) {
        self.0.write_all_at(format!("{seq:020}\n").as_bytes(), 0).ok();
    }
}

pub struct HolderNote {
    last: Option<Seq>,
    last_take: Option<Seq>,
    to_writer: mpsc::Sender<Seq>,
}

fn is_take(seq: &Seq) -> bool {
    !seq.is_multiple_of(2)
}

impl HolderNote {
    pub fn open(folder: &Folder, keys: &SecretKeys, roster: &Roster) -> Self {
        let lock = || {
            let place = folder.0.canonicalize().ok()?;
            let name = hash_of("holder note", &(roster.first(), place.as_os_str().as_bytes()));
            let name = format!("{NOTE_FILE}-{}", hex::encode(&name.0[..16]));
            MachineNote::lock(&Refuges::of(keys).in_memory.make()?.join(name))
        };
        Self::open_with(folder, lock())
    }

    fn open_with(folder: &Folder, in_memory: Option<MachineNote>) -> Self {
        let (data, (to_writer, notes)) = (folder.data(), mpsc::channel::<Seq>());
        let read = |name| fs::read_to_string(data.join(name)).ok()?.trim().parse().ok();
        let (last, saved_take) = (read(NOTE_FILE), read(TAKE_FILE));
        let last_take = last.filter(is_take).or(saved_take.filter(is_take));
        let mut newest = last;
        let last = last.max(in_memory.as_ref().and_then(MachineNote::read));
        // The one that is behind catches up.
        last.into_iter().for_each(|seq| _ = to_writer.send(seq));
        std::thread::spawn(move || {
            // A light site's folder may take no file.
            let write = |name, seq| {
                fs::create_dir_all(&data)?;
                fs::write(data.join(name), format!("{seq}\n"))?;
                File::open(data.join(name))?.sync_all()
            };
            for seq in notes {
                in_memory.iter().for_each(|it| it.write(seq));
                if newest == Some(seq) {
                    continue;
                }
                if let Some(take) = newest.replace(seq).filter(|it| is_take(it) && !is_take(&seq)) {
                    write(TAKE_FILE, take).ok();
                }
                write(NOTE_FILE, seq).ok();
            }
        });
        Self { last, last_take, to_writer }
    }

    pub fn get(&self) -> Option<Seq> {
        self.last
    }

    /// R23: the folder's last take stops any process with a lower one, so this process must outrank those.
    /// It ranks just below a process that has signed that take itself.
    pub fn rank(&self) -> Option<Seq> {
        self.last_take.map(|take| take - 1)
    }

    pub fn set(&mut self, note: Option<Seq>) {
        if let Some(seq) = note.filter(|seq| self.last.replace(*seq) != Some(*seq)) {
            self.to_writer.send(seq).ok();
        }
    }
}

#[test]
fn the_machines_note_counts_only_once_its_writer_has_ended() {
    let top = tempfile::tempdir().unwrap();
    let path = top.path().join("in-memory");
    let note_on_empty_disk = |name| {
        HolderNote::open_with(&Folder(top.path().join(name)), MachineNote::lock(&path)).get()
    };
    let running = MachineNote::lock(&path).unwrap();
    [101, 7].into_iter().for_each(|seq| running.write(seq));
    assert_eq!(note_on_empty_disk("beside"), None);
    running.0.unlock().unwrap();
    assert_eq!(note_on_empty_disk("after"), Some(7));
}
