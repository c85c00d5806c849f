//! The folder's notes of who last held the node's slot (R24), and of its own last take (R23).
//!
//! A note that is old only fails the updates that wait at a start, and one that is lost spares them. So
//! nothing waits for it.

use std::fs;
use std::sync::mpsc;

use stillframe_config::Folder;
use stillframe_core::lattice::Seq;

const NOTE_FILE: &str = "holder";
/// The note moves on with each roster, and the take must outlast that.
const TAKE_FILE: &str = "take";

pub struct HolderNote {
    last: Option<Seq>,
    last_take: Option<Seq>,
    to_writer: mpsc::Sender<Seq>,
}

fn is_take(seq: &Seq) -> bool {
    !seq.is_multiple_of(2)
}

impl HolderNote {
    pub fn open(folder: &Folder) -> Self {
        let (data, (to_writer, notes)) = (folder.data(), mpsc::channel::<Seq>());
        let read = |name| fs::read_to_string(data.join(name)).ok()?.trim().parse().ok();
        let (last, saved_take) = (read(NOTE_FILE), read(TAKE_FILE));
        let mut newest = last;
        std::thread::spawn(move || {
            // A light site's folder may take no file.
            let write = |name, seq| {
                fs::create_dir_all(&data)?;
                fs::write(data.join(name), format!("{seq}\n"))?;
                fs::File::open(data.join(name))?.sync_all()
            };
            for seq in notes {
                if let Some(take) = newest.replace(seq).filter(|it| is_take(it) && !is_take(&seq)) {
                    write(TAKE_FILE, take).ok();
                }
                write(NOTE_FILE, seq).ok();
            }
        });
        Self { last, last_take: last.filter(is_take).or(saved_take.filter(is_take)), to_writer }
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
