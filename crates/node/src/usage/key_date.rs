//! Notes the roster under which a key is in use, in the date of `secret.key`.
//!
//! It takes only the file's owner, so it outlasts `data/` in a folder that the node cannot write to.
//! If the key is read-only or another user's, an empty file in each of the [`Refuges`] gets the date.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{StatVfsMountFlags, statvfs};
use rustix::process::geteuid;
use stillframe_config::Folder;

use crate::refuge::Refuges;
use crate::volatile;

const STAND_IN: &str = "roster-date";
/// FAT keeps no finer dates.
const SECONDS_PER_ROSTER: u64 = 2;
/// Later rosters share this one's date, so that all dates lie in one month of 2001.
const NUMBER_MAX: u32 = 1 << 19;

fn date_of(number: u32) -> SystemTime {
    let offset = SECONDS_PER_ROSTER * u64::from(number.min(NUMBER_MAX));
    UNIX_EPOCH + Duration::from_secs(1_000_000_002 + offset)
}

/// The roster's number, if one has been noted.
pub fn read(folder: &Folder, refuges: &Refuges) -> io::Result<Option<u32>> {
    let in_refuge = refuges.find(folder).flat_map(|it| number_on(&it.join(STAND_IN)).ok()?).max();
    Ok(number_on(&folder.secret_key())?.max(in_refuge))
}

fn number_on(file: &Path) -> io::Result<Option<u32>> {
    let date = file.metadata()?.modified()?;
    let offset = date.duration_since(date_of(0)).unwrap_or_default().as_secs();
    Ok(u32::try_from(offset / SECONDS_PER_ROSTER).ok().filter(|number| date_of(*number) == date))
}

/// Whether [`write`] can be expected to leave a date that outlasts a boot.
pub fn would_last(folder: &Folder, refuges: &Refuges) -> bool {
    let (key, user) = (folder.secret_key(), geteuid().as_raw());
    let takes_date = key.metadata().is_ok_and(|it| user == 0 || user == it.uid())
        && statvfs(&key).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::RDONLY));
    takes_date && volatile::lasts(&key) || refuges.lasting.make_lasting().is_some()
}

/// Says whether the date will outlast a boot. Only `data/` must be writable, so it is no error if nothing takes it.
pub fn write(folder: &Folder, refuges: &Refuges, number: u32) -> io::Result<bool> {
    use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
    let date = |file: File| file.set_modified(date_of(number)).and_then(|()| file.sync_all());
    match File::open(folder.secret_key()).and_then(date) {
        Ok(()) if volatile::lasts(&folder.secret_key()) => return Ok(true),
        Err(error) if !matches!(error.kind(), ReadOnlyFilesystem | PermissionDenied | NotFound) => {
            return Err(error);
        }
        _ => {}
    }
    // Any user can fill a refuge's disk, which must not stop the node.
    let date_stand_in = |refuge: &Path| {
        let file = File::options().append(true).create(true).open(refuge.join(STAND_IN));
        file.and_then(date).and_then(|()| File::open(refuge)?.sync_all()).is_ok()
    };
    refuges.in_memory.make().map(date_stand_in);
    let is_dated = refuges.lasting.make().is_some_and(date_stand_in);
    Ok(is_dated && refuges.lasting.make_lasting().is_some())
}
