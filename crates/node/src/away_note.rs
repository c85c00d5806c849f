//! The folder's note that the voter is in follower mode, so that it begins there after a restart.
//!
//! A wrong note costs only time, so nothing waits for it.

use std::fs::{self, File};
use std::sync::mpsc;

use stillframe_config::Folder;

const NOTE_FILE: &str = "away";

pub struct AwayNote {
    is_set: bool,
    to_writer: mpsc::Sender<bool>,
}

impl AwayNote {
    pub fn open(folder: &Folder) -> Self {
        let (data, (to_writer, notes)) = (folder.data(), mpsc::channel());
        let path = data.join(NOTE_FILE);
        let is_set = path.exists();
        std::thread::spawn(move || {
            for is_set in notes {
                let done = if is_set { fs::write(&path, "") } else { fs::remove_file(&path) };
                done.and_then(|()| File::open(&data)?.sync_all()).ok();
            }
        });
        Self { is_set, to_writer }
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    pub fn set(&mut self, is_set: bool) {
        if std::mem::replace(&mut self.is_set, is_set) != is_set {
            self.to_writer.send(is_set).ok();
        }
    }
}
