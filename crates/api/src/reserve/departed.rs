//! Keeps the ids that a full list has given up through restarts (C6).
//!
//! The file has one record a line, in hex, so that damage costs only the lines that it hits. A full file takes the
//! place of the one before it, so the two have the last [`DEPARTED_MAX`] records and nothing is ever rewritten.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use stillframe_reserve::{DEPARTED_MAX, Desk};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

const FILE: &str = "departed";
const EARLIER_FILE: &str = "departed.earlier";
/// Calls wait so long for the disk, and then go on without it until it is done.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct DepartedFile {
    folder: Option<PathBuf>,
    /// How many records [`FILE`] has.
    count: usize,
    /// What the disk has been given last, until that is done.
    job: Option<JoinHandle<Done>>,
    /// The records that wait behind it.
    unsaved: Vec<Vec<u8>>,
}

/// How many records [`FILE`] has now, and those that were read.
type Done = (usize, Vec<Vec<u8>>);

impl DepartedFile {
    /// Gives `desk` what earlier processes have saved in `folder`.
    pub async fn open(folder: Option<PathBuf>, desk: &mut Desk) -> Self {
        let load = |at: PathBuf| {
            spawn_blocking(move || {
                let files = [EARLIER_FILE, FILE].map(|name| read(&at.join(name)));
                (files[1].len(), files.concat())
            })
        };
        let mut file =
            Self { job: folder.clone().map(load), folder, count: 0, unsaved: Vec::new() };
        timeout(DISK_PATIENCE, file.finish_job(desk)).await.ok();
        file
    }

    /// It must end before the desk's next write begins. If the disk fails or hangs, they last as long as the process:
    /// a light site needs no disk, and a list that could give up no id would refuse every bid.
    pub async fn save(&mut self, desk: &mut Desk) {
        self.unsaved.append(&mut desk.poll_departures());
        self.unsaved.drain(..self.unsaved.len().saturating_sub(DEPARTED_MAX));
        let is_due = self.job.is_none() && !self.unsaved.is_empty();
        let Some(folder) = self.folder.clone().filter(|_| is_due) else { return };
        let (records, count) = (std::mem::take(&mut self.unsaved), self.count);
        self.job = Some(spawn_blocking(move || {
            let is_full = count >= DEPARTED_MAX;
            match append(&folder, is_full, &records) {
                Ok(()) => (records.len() + if is_full { 0 } else { count }, Vec::new()),
                Err(error) => {
                    tracing::warn!(
                        "cannot save the ids that the list has no room for, so a restart forgets them: {error}"
                    );
                    (count, Vec::new())
                }
            }
        }));
        timeout(DISK_PATIENCE, self.finish_job(desk)).await.ok();
    }

    /// Waits for what the disk has been given, if anything. Call [`DepartedFile::save`] for the records behind it.
    pub async fn finish_job(&mut self, desk: &mut Desk) -> Option<()> {
        let done = self.job.as_mut()?.await;
        let recalled;
        (self.job, (self.count, recalled)) = (None, done.unwrap_or((self.count, Vec::new())));
        recalled.iter().for_each(|record| desk.recall_departure(record));
        Some(())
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
