//! When a segment ends, and when it is deleted.

use std::time::Duration;

use anyhow::Result;
use stillframe_reserve::Seen;

use crate::index::{EXPIRING, GAPS, HEIGHTS, KEPT_FROM, Reading, SEGMENTS, TIMES, VIEWS};
use crate::ledger;
use crate::store::Store;

const SEGMENT_BYTES_MAX: u64 = 64 << 20;
const SEGMENT_AGE_MAX: Duration = Duration::from_secs(3600);
/// A segment is at most this part of either limit, so that deleting one takes little more than is due.
const SEGMENTS_MIN: u32 = 16;

/// With neither limit, nothing is deleted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    pub age: Option<Duration>,
    pub bytes: Option<u64>,
}

impl Retention {
    pub(crate) fn is_full(&self, bytes: u64, age_ms: u64) -> bool {
        let bytes_max = self.bytes.map_or(u64::MAX, |it| it / u64::from(SEGMENTS_MIN));
        let age_max = self.age.map_or(Duration::MAX, |it| it / SEGMENTS_MIN);
        bytes >= bytes_max.min(SEGMENT_BYTES_MAX)
            || Duration::from_millis(age_ms) >= age_max.min(SEGMENT_AGE_MAX)
    }

    /// Deletes the oldest segment if it is due and is not the last, and returns its size.
    /// `bytes` is that of them all, and `now` the end of the history.
    pub(crate) fn expire_one(
        &self,
        store: &Store,
        bytes: u64,
        now: u64,
        newest: &Seen,
    ) -> Result<Option<u64>> {
        let due = store.index.read(|index| {
            let oldest: Vec<_> = index.segments()?.take(2).collect::<Result<_>>()?;
            let [(name, size), (next, _)] = oldest[..] else { return Ok(None) };
            let is_due =
                self.bytes.is_some_and(|most| bytes > most) || self.is_old(index, next, now)?;
            Ok(index.first_in(next..)?.filter(|_| is_due).map(|first| (name, size, first)))
        })?;
        let Some((name, size, first)) = due else { return Ok(None) };
        store.index.write(|tables| {
            let height = (first.height.round, first.height.weight);
            let mut heights = tables.open_table(HEIGHTS)?;
            heights.retain_in(..height, |_, _| false)?;
            tables.open_table(VIEWS)?.retain_in(..first.time, |_, _| false)?;
            tables.open_table(GAPS)?.retain_in(..=first.time, |_, _| false)?;
            tables.open_table(SEGMENTS)?.remove(name)?;
            tables.open_table(TIMES)?.insert(KEPT_FROM, first.segment)?;
            tables.open_table(TIMES)?.insert(EXPIRING, name)?;
            ledger::expire(tables, first.time, newest)
        })?;
        delete_expired(store)?;
        Ok(Some(size))
    }

    /// Gaps do not count towards an age, or a clock that jumped ahead would delete everything.
    fn is_old(&self, index: &Reading, time: u64, now: u64) -> Result<bool> {
        let Some(most) = self.age else { return Ok(false) };
        let (mut age_ms, mut gaps) = (now.saturating_sub(time), index.gaps_after(time)?);
        while Duration::from_millis(age_ms) > most {
            let Some(gap) = gaps.next().transpose()? else { return Ok(true) };
            let until = gap.until.unwrap_or(gap.from);
            age_ms = age_ms.saturating_sub(until.0.saturating_sub(gap.from.0));
        }
        Ok(false)
    }
}

/// The index lets go of a segment first, so a crash can leave its file behind. Any other old file has been
/// put there by someone, and stays.
pub fn delete_expired(store: &Store) -> Result<()> {
    let name = store.index.read(|index| index.time(EXPIRING))?;
    if name == 0 {
        return Ok(());
    }
    match std::fs::remove_file(store.segment_path(name)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
        removed => removed?,
    }
    std::fs::File::open(store.dir.join("segments"))?.sync_all()?;
    store.damaged().remove(&name);
    store.index.write(|tables| Ok(tables.open_table(TIMES)?.remove(EXPIRING).map(drop)?))
}
