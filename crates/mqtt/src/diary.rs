//! The file that keeps the bridge's [memory](crate::memory) for its next run.
//!
//! It is a list of notes of one length, so a torn end loses only itself.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use stillframe_cli::note;

use crate::memory::{Note, hash_json};

pub(crate) struct Diary {
    path: Option<PathBuf>,
    /// There is none if it could not be made.
    file: Option<Arc<File>>,
    /// What the file has not taken yet, as on a full disk. The memory replaces it all before it grows long.
    unwritten: Vec<u8>,
    is_synced: bool,
}

impl Diary {
    /// Opens the diary of the bridge between these two addresses, and returns its notes too.
    pub fn open(broker: &str, node: &str) -> (Self, Vec<Note>) {
        let folder = stillframe_client::floor_folder().map(|it| it.with_file_name("mqtt"));
        Self::open_at(
            folder.map(|it| it.join(format!("{:016x}.notes", hash_json(&(broker, node))))),
        )
    }

    fn open_at(path: Option<PathBuf>) -> (Self, Vec<Note>) {
        let bytes = path.as_ref().and_then(|it| fs::read(it).ok()).unwrap_or_default();
        let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let notes = words.as_chunks().0.to_vec();
        let mut diary = Self { path, file: None, unwritten: Vec::new(), is_synced: true };
        // This needs no room, so a disk that is full for now does not end the diary.
        let file = diary.prepare().and_then(|path| {
            let file = File::options().append(true).create(true).open(path)?;
            file.set_len(size_of_val(&notes[..]) as u64)?;
            Ok(Arc::new(file))
        });
        match file {
            Ok(file) => diary.file = Some(file),
            // The file may be another user's.
            Err(_) => diary.replace(&notes),
        }
        (diary, notes)
    }

    /// Makes the file's folder, and returns the file's path.
    fn prepare(&self) -> io::Result<&PathBuf> {
        let path = self.path.as_ref().ok_or(io::Error::other("this user has no home"))?;
        path.parent().map(fs::create_dir_all).transpose()?;
        Ok(path)
    }

    pub fn replace(&mut self, notes: &[Note]) {
        let write = || {
            let path = self.prepare()?;
            let mut file = File::create(path.with_extension("new"))?;
            file.write_all(&encode(notes))?;
            file.sync_data()?;
            fs::rename(path.with_extension("new"), path)?;
            Ok(Arc::new(file))
        };
        self.file = write().inspect_err(complain).ok();
        self.unwritten.clear();
    }

    pub fn append(&mut self, notes: &[Note]) {
        let Some(mut file) = self.file.as_deref() else { return };
        let has_complained = !self.unwritten.is_empty();
        self.unwritten.extend(encode(notes));
        while !self.unwritten.is_empty() {
            match file.write(&self.unwritten) {
                Ok(bytes @ 1..) => _ = self.unwritten.drain(..bytes),
                Err(error) if !has_complained => return complain(&error),
                _ => return,
            }
            self.is_synced = false;
        }
    }

    /// Begins to put new notes out of a power cut's reach, unless the last sync still runs.
    pub fn sync(&mut self) {
        let idle = self.file.as_ref().filter(|it| !self.is_synced && Arc::strong_count(it) == 1);
        if let Some(file) = idle.cloned() {
            self.is_synced = true;
            tokio::task::spawn_blocking(move || file.sync_data().inspect_err(complain));
        }
    }
}

fn encode(notes: &[Note]) -> Vec<u8> {
    notes.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn complain(error: &io::Error) {
    note!(
        "warning: cannot save which messages have come ({error}). The next run may not tell old retained \
         messages from new ones. Set XDG_STATE_HOME to a folder that can be written."
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_that_the_disk_has_refused_are_written_later() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("diary");
        let mut diary = Diary::open_at(Some(path.clone())).0;
        let writable = diary.file.replace(File::open(&path).unwrap().into());
        diary.append(&[[1, 2, 3]]);
        diary.file = writable;
        diary.append(&[[4, 5, 6]]);
        assert_eq!(Diary::open_at(Some(path)).1, [[1, 2, 3], [4, 5, 6]]);
    }

    #[test]
    fn a_diary_opens_where_no_copy_of_it_can_be_made() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Diary::open_at(Some(folder.path().join("diary")));
        open().0.append(&[[1, 2, 3]]);
        fs::create_dir(folder.path().join("diary.new")).unwrap();
        open().0.append(&[[4, 5, 6]]);
        assert_eq!(open().1, [[1, 2, 3], [4, 5, 6]]);
    }

    #[test]
    fn a_torn_note_spoils_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Diary::open_at(Some(folder.path().join("diary")));
        let mut first = open().0;
        first.append(&[[1, 2, 3]]);
        first.file.unwrap().write_all(&[9; 11]).unwrap();
        open().0.append(&[[4, 5, 6]]);
        assert_eq!(open().1, [[1, 2, 3], [4, 5, 6]]);
    }
}
