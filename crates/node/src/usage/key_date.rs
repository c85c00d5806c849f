//! Notes the roster under which a key is in use, in the date of `secret.key`.
//!
//! It takes only the file's owner, so it outlasts `data/` in a folder that the node cannot write to.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stillframe_config::Folder;

/// FAT keeps no finer dates.
const SECONDS_PER_ROSTER: u64 = 2;
/// Later rosters share this one's date, so that all dates lie in one month of 2001.
const NUMBER_MAX: u32 = 1 << 19;

fn date_of(number: u32) -> SystemTime {
    let offset = SECONDS_PER_ROSTER * u64::from(number.min(NUMBER_MAX));
    UNIX_EPOCH + Duration::from_secs(1_000_000_002 + offset)
}

/// The roster's number, if the key has been dated.
pub fn read(folder: &Folder) -> io::Result<Option<u32>> {
    let date = folder.secret_key().metadata()?.modified()?;
    let offset = date.duration_since(date_of(0)).unwrap_or_default().as_secs();
    Ok(u32::try_from(offset / SECONDS_PER_ROSTER).ok().filter(|number| date_of(*number) == date))
}

/// Does nothing where the key is read-only, another user's or gone, since only `data/` must be writable.
pub fn write(folder: &Folder, number: u32) -> io::Result<()> {
    use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
    let date = |key: File| key.set_modified(date_of(number)).and_then(|()| key.sync_all());
    File::open(folder.secret_key()).and_then(date).or_else(|error| match error.kind() {
        ReadOnlyFilesystem | PermissionDenied | NotFound => Ok(()),
        _ => Err(error),
    })
}
