//! Reads every segment again and again, so that damage is found while a backup still has the file.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::notes::SHOWN;
use crate::store::Store;

const BYTES_A_SECOND: f64 = 16e6;
const PAUSE: Duration = Duration::from_secs(5);
/// The passes in between read only damaged segments, to notice their repair.
const PASSES_APART: usize = 720;
const UNINDEXED: &str = "the index lacks some of its views, so once it is whole, stop the archive and delete index.redb";

pub fn run(store: &Store) {
    for pass in (0..PASSES_APART).cycle() {
        while store.index.is_filling() {
            sleep(PAUSE);
        }
        let is_due = |name: &u64| pass == 0 || store.damaged().contains_key(name);
        if (pass == 0 || !store.damaged().is_empty())
            && let Err(error) = check_some(store, is_due)
        {
            tracing::warn!("cannot check the segments: {error:#}");
        }
        sleep(PAUSE);
    }
}

/// The newest come first, so that a pass which a restart cuts short has checked what is new.
pub fn check_some(store: &Store, is_due: impl Fn(&u64) -> bool) -> Result<()> {
    let files = store.segment_files()?;
    let indexed: BTreeMap<_, _> =
        store.if_indexed(|it| it.index.read(|index| index.segments()?.collect()))?;
    let names = BTreeSet::from_iter(files.iter().chain(indexed.keys()).copied());
    for name in names.into_iter().rev().filter(is_due) {
        let bytes = indexed.get(&name).copied().unwrap_or(0);
        match check(store, name, bytes, files.range(name + 1..).next().copied()) {
            Ok(()) => drop(store.damaged().remove(&name)),
            Err(cause) => drop(store.report(name, cause)),
        }
        sleep(Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND));
    }
    Ok(())
}

/// So many `bytes` of the segment are indexed. Any more are a torn write, unless they begin with a whole
/// record and there is a `next` segment, or they hold a view that it follows or that was shown.
fn check(store: &Store, name: u64, bytes: u64, next: Option<u64>) -> io::Result<()> {
    let require =
        |time| match store.if_indexed(|it| it.index.read(|index| index.first_in(time..=time))) {
            Ok(None) => Err(io::Error::other(UNINDEXED)),
            _ => Ok(()),
        };
    let (segment, mut offset) = (store.segment(name)?, 0);
    while offset < bytes {
        let record = segment.record(offset)?;
        segment.check(&record)?;
        require(record.head.time)?;
        offset = record.end;
    }
    if let (Some(_), Ok(record)) = (next, segment.record(bytes))
        && segment.check(&record).is_ok()
    {
        require(record.head.time)?;
    }
    let last = match next {
        Some(next) => {
            store.segment(next).and_then(|it| it.record(0)).ok().map(|it| it.head.previous)
        }
        None => SHOWN.read(&store.dir),
    };
    match last {
        Some(last) if last >= name && segment.reaches(bytes + 1) => require(last),
        _ => Ok(()),
    }
}
