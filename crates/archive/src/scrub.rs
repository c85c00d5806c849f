//! Reads every segment again and again, so that damage is found while a backup still has the file.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::store::Store;

const BYTES_A_SECOND: f64 = 16e6;
const PAUSE: Duration = Duration::from_secs(3600);

pub fn run(store: &Store) {
    loop {
        if let Err(error) = check_all(store) {
            tracing::warn!("cannot check the segments: {error:#}");
        }
        sleep(PAUSE);
    }
}

/// The newest come first, so that a pass which a restart cuts short has checked what is new.
fn check_all(store: &Store) -> Result<()> {
    let segments: Vec<_> = store.index.read(|index| index.segments()?.collect())?;
    for (name, bytes) in segments.into_iter().rev() {
        match check(store, name, bytes) {
            Ok(()) => drop(store.damaged().remove(&name)),
            Err(cause) => drop(store.report(name, cause)),
        }
        sleep(Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND));
    }
    Ok(())
}

fn check(store: &Store, name: u64, bytes: u64) -> io::Result<()> {
    let (segment, mut offset) = (store.segment(name)?, 0);
    while offset < bytes {
        let record = segment.record(offset)?;
        segment.check(&record)?;
        offset = record.end;
    }
    Ok(())
}
