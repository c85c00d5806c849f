//! Keeps the ids that a full list has given up through restarts (C6).
//!
//! The file has one record a line, in hex, so that damage costs only the lines that it hits. A full file takes the
//! place of the one before it, so the two have the last [`DEPARTED_MAX`] records and nothing is ever rewritten.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use stillframe_reserve::{DEPARTED_MAX, Desk};
use tokio::task::spawn_blocking;

const FILE: &str = "departed";
const EARLIER_FILE: &str = "departed.earlier";

pub(super) struct DepartedFile {
    folder: Option<PathBuf>,
    /// How many records [`FILE`] has.
    count: usize,
}

impl DepartedFile {
    /// Gives `desk` what earlier processes have saved in `folder`.
    pub async fn open(folder: Option<PathBuf>, desk: &mut Desk) -> Self {
        let Some(at) = folder.clone() else { return Self { folder, count: 0 } };
        let files = spawn_blocking(move || [EARLIER_FILE, FILE].map(|name| read(&at.join(name))));
        let files = files.await.unwrap_or_default();
        files.iter().flatten().for_each(|record| desk.recall_departure(record));
        Self { folder, count: files[1].len() }
    }

    /// It must end before the desk's next write begins. If the disk fails, they last as long as the process: a light
    /// site needs no disk, and a list that could give up no id would refuse every bid.
    pub async fn save(&mut self, desk: &mut Desk) {
        let records = desk.poll_departures();
        let Some(folder) = self.folder.clone().filter(|_| !records.is_empty()) else { return };
        let (count, is_full) = (records.len(), self.count >= DEPARTED_MAX);
        match spawn_blocking(move || append(&folder, is_full, &records)).await {
            Ok(Ok(())) => self.count = count + if is_full { 0 } else { self.count },
            Ok(Err(error)) => tracing::warn!(
                "cannot save the ids that the list has no room for, so a restart forgets them: {error}"
            ),
            Err(_) => {}
        }
    }
}

fn read(file: &Path) -> Vec<Vec<u8>> {
    let text = fs::read(file).unwrap_or_default();
    let lines = text.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
    lines.flat_map(hex::decode).collect()
}

fn append(folder: &Path, is_full: bool, records: &[Vec<u8>]) -> io::Result<()> {
    let path = folder.join(FILE);
    fs::create_dir_all(folder)?;
    if is_full && path.exists() {
        fs::rename(&path, folder.join(EARLIER_FILE))?;
    }
    let mut file = File::options().create(true).append(true).open(path)?;
    let is_new = file.metadata()?.len() == 0;
    // The line break comes first, since a crash may have torn the last line.
    let lines = String::from_iter(records.iter().map(|it| format!("\n{}", hex::encode(it))));
    file.write_all(lines.as_bytes())?;
    file.sync_data()?;
    if is_new { File::open(folder)?.sync_all() } else { Ok(()) }
}

#[test]
fn a_torn_line_costs_no_other_and_a_full_file_outlasts_only_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let both = || [EARLIER_FILE, FILE].map(|name| read(&folder.path().join(name)).concat());
    fs::write(folder.path().join(FILE), "\n01\n0").unwrap();
    append(folder.path(), false, &[vec![2], vec![3]]).unwrap();
    assert_eq!(both(), [vec![], vec![1, 2, 3]]);
    append(folder.path(), true, &[vec![4]]).unwrap();
    assert_eq!(both(), [vec![1, 2, 3], vec![4]]);
    append(folder.path(), true, &[vec![5]]).unwrap();
    assert_eq!(both(), [vec![4], vec![5]]);
}
