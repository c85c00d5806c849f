//! Notes the roster under which a key is in use, in the date of `secret.key`.
//!
//! It takes only the file's owner, so it outlasts `data/` in a folder that the node cannot write to.
//! If the key is read-only or another user's, an empty file in each of the [`Refuges`] gets the date.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stillframe_config::Folder;

use crate::refuge::Refuges;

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

/// Does nothing where neither the key nor a refuge takes a date, since only `data/` must be writable.
pub fn write(folder: &Folder, refuges: &Refuges, number: u32) -> io::Result<()> {
    use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
    let date = |file: File| file.set_modified(date_of(number)).and_then(|()| file.sync_all());
    File::open(folder.secret_key()).and_then(date).or_else(|error| match error.kind() {
        ReadOnlyFilesystem | PermissionDenied | NotFound => {
            let date_stand_in = |refuge: &Path| {
                date(File::options().append(true).create(true).open(refuge.join(STAND_IN))?)?;
                File::open(refuge)?.sync_all()
            };
            // Any user can fill its disk, which must not stop the node. Each checkpoint tries again.
            for refuge in [refuges.lasting.make(), refuges.in_memory.make()].into_iter().flatten() {
                if let Err(error) = date_stand_in(refuge) {
                    tracing::warn!("cannot note the roster in {}: {error}", refuge.display());
                }
            }
            Ok(())
        }
        _ => Err(error),
    })
}
