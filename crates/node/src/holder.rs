//! The folder's note of who last held the node's slot (R24).
//!
//! A note that is old only fails the updates that wait at a start, and one that is lost spares them. So
//! nothing waits for it.

use std::fs;
use std::sync::mpsc;

use stillframe_config::Folder;
use stillframe_core::lattice::Seq;

pub struct HolderNote {
    last: Option<Seq>,
    to_writer: mpsc::Sender<Seq>,
}

impl HolderNote {
    pub fn open(folder: &Folder) -> Self {
        let (data, (to_writer, notes)) = (folder.data(), mpsc::channel::<Seq>());
        let path = data.join("holder");
        let last = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        std::thread::spawn(move || {
            for seq in notes {
                // A light site's folder may take no file.
                let write = || {
                    fs::create_dir_all(&data)?;
                    fs::write(&path, format!("{seq}\n"))?;
                    fs::File::open(&path)?.sync_all()
                };
                write().ok();
            }
        });
        Self { last, to_writer }
    }

    pub fn get(&self) -> Option<Seq> {
        self.last
    }

    /// R23: the folder's last take stops any process with a lower one, so this process must outrank those.
    /// It ranks just below a process that has signed that take itself.
    pub fn rank(&self) -> Option<Seq> {
        self.last.filter(|seq| !seq.is_multiple_of(2)).map(|take| take - 1)
    }

    pub fn set(&mut self, note: Option<Seq>) {
        if let Some(seq) = note.filter(|seq| self.last.replace(*seq) != Some(*seq)) {
            self.to_writer.send(seq).ok();
        }
    }
}
