//! Appends views to segments, and then indexes them.
//!
//! Readers see only what is indexed, and a record is synced before that. After any failure the writer is
//! dropped. The next one indexes the whole records that it finds, and never appends to an old segment.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use redb::{ReadableTable, WriteTransaction};
use stillframe_api::cells::{Cells, changes};
use stillframe_core::roster::number_at;
use stillframe_reserve::Seen;
use stillframe_reserve::ledger::{Absence, changed, missed, unmarked};

use crate::cursor::{Cursor, Kept};
use crate::index::{GAPS, HEIGHTS, KEPT_FROM, KNOWN_UNTIL, Place, SEGMENTS, TIMES, VIEWS, pack};
use crate::notes::{ANSWERED, Note, SHOWN};
use crate::retention::{Retention, delete_expired};
use crate::segment::{Cause, Head, encode_record};
use crate::store::Store;
use crate::{coverage, ledger};

/// A key record is due once its followers hold so many times its bytes, or are so many. That bounds
/// the work for a read.
const KEY_BYTES_FACTOR: usize = 16;
const FOLLOWERS_MAX: usize = 512;

pub struct Writer {
    store: Arc<Store>,
    retention: Retention,
    /// That of the last view that was kept.
    pub place: Option<Place>,
    /// That view and its claims, unless they could not be read.
    last: Option<(Kept, Arc<Seen>)>,
    /// The time of a later view, which was shown and is gone. In a copy of a folder it stands for any.
    pub lost: Option<u64>,
    open: Option<OpenSegment>,
    posting: ledger::Posting,
    pub known_until: u64,
    pub bytes: u64,
}

struct OpenSegment {
    file: File,
    /// Those of the last view.
    cells: Cells,
    /// How many bytes and records may still follow the last key record.
    room: (usize, usize),
    /// How many of its bytes are on disk, and what the index is to say of the rest.
    synced: u64,
    staged: Option<WriteTransaction>,
}

impl Writer {
    pub fn open(store: Arc<Store>, retention: Retention) -> Result<Self> {
        store.index.ensure_open()?;
        File::open(&store.dir)?.sync_all()?;
        delete_expired(&store)?;
        store.unread_segments()?.inspect(|words| tracing::warn!("{words}"));
        let (place, kept_from) =
            store.index.read(|index| Ok((index.last_in(..)?, index.time(KEPT_FROM)?)))?;
        let (last, open, posting, known_until, bytes) = Default::default();
        let mut writer =
            Self { store, retention, place, last, lost: None, open, posting, known_until, bytes };
        if let Some(Ok(kept)) = place.map(|it| Cursor::default().read(&writer.store, it)) {
            writer.last = Some((kept.clone(), writer.claims_in(&kept)?.into()));
        }
        for name in writer.store.segment_files()?.range(place.map_or(kept_from, |it| it.segment)..)
        {
            writer.catch_up(*name)?;
        }
        if writer.store.index.read(|index| index.has(ledger::RELEASED_ACCOUNTS))? {
            writer.store.index.write(ledger::take_over_released)?;
        }
        writer.store.index.mark_filled()?;
        (writer.known_until, writer.bytes) = writer.store.index.read(|index| {
            let sizes = index.segments()?.map(|segment| Ok(segment?.1));
            Ok((index.time(KNOWN_UNTIL)?, sizes.sum::<Result<u64>>()?))
        })?;
        writer.check_end()?;
        Ok(writer)
    }

    /// With no note of the last view that was shown, any bytes after the last whole record may be of one.
    fn check_end(&mut self) -> Result<()> {
        let (last, name, end) = self.place.map_or((0, 0, 0), |it| (it.time, it.segment, it.end));
        let newest = self.store.segment_files()?.last().copied();
        let is_torn = newest.is_some_and(|it| {
            it > name || self.store.segment(it).is_ok_and(|segment| segment.reaches(end + 1))
        });
        let guess = if is_torn { newest.unwrap_or(0).max(last + 1) } else { last };
        let shown = SHOWN.read(&self.store.dir);
        self.lost = Some(shown.unwrap_or(guess)).filter(|it| *it > last);
        if self.lost.is_some() {
            tracing::error!("the newest views are missing or damaged: put a copy in their place");
        } else if self.place.is_some() && SHOWN.is_copy(&self.store.dir) {
            tracing::warn!(
                "this folder is a copy, and lacks any views that were shown after it was made"
            );
            self.lost = Some(last + 1);
        }
        if shown.is_none() {
            SHOWN.write_and_sync(&self.store.dir, guess)?;
        }
        // It is made while there is room, since it is needed in a gap that a full disk has caused.
        let answered = self.store.answered();
        if ANSWERED.read(&self.store.dir).is_none() {
            _ = ANSWERED.write(&self.store.dir, *answered);
        }
        Ok(())
    }

    pub fn claims(&self) -> Option<Arc<Seen>> {
        self.last.as_ref().map(|(_, seen)| seen.clone())
    }

    /// Indexes the segment's records that are whole and not yet indexed.
    fn catch_up(&mut self, name: u64) -> Result<()> {
        let store = self.store.clone();
        let indexed = self.place.filter(|it| it.segment == name);
        let (mut key, mut offset) = indexed.map_or((0, 0), |it| (it.key, it.end));
        let segment = store.segment(name)?;
        if segment.record(offset).is_err() {
            return Ok(());
        }
        tracing::info!(segment = name, "indexing");
        File::open(store.segment_path(name))?.sync_all()?;
        File::open(store.dir.join("segments"))?.sync_all()?;
        let mut cursor = Cursor::default();
        store.index.write(|tables| {
            while let Ok(record) = segment.record(offset) {
                key = if record.head.is_key { offset } else { key };
                offset = record.end;
                let place = place_of(&record.head, name, key, offset);
                if let Ok((kept, head)) = cursor.try_read(&store, place) {
                    self.index(tables, place, &head, kept)?;
                }
            }
            self.posting.write(tables)
        })
    }

    fn claims_in(&self, Kept { snapshot, evidence }: &Kept) -> Result<Seen> {
        let earlier = self.last.as_ref().map(|(_, seen)| &**seen);
        let seen = Seen::of(self.store.roster_of(snapshot.round())?, snapshot, earlier);
        let mut seen = seen.expect("the roster is that round's");
        evidence.iter().for_each(|proof| seen.disbelieve(proof.0.entry.slot));
        Ok(seen)
    }

    /// Whether the view has another roster or other claims than the last.
    pub fn is_notable(&self, view: &Kept) -> Result<bool> {
        let Some((last, earlier)) = &self.last else { return Ok(true) };
        Ok(number_at(last.snapshot.round()) != number_at(view.snapshot.round())
            || !changed(Some(earlier), &self.claims_in(view)?).is_empty())
    }

    /// Why the view does not follow from the last, if it does not.
    fn break_before(&self, Kept { snapshot, .. }: &Kept) -> Option<Cause> {
        let (last, seen) = self.last.as_ref()?;
        let restart = self.store.roster()?.restarted_by(number_at(snapshot.round()));
        if restart > Some(seen.roster.number()) {
            return Some(Cause::Disaster);
        }
        // A change of the wire version may do away with a kind of cell.
        let mut entries = last.snapshot.view.entries_beyond(&snapshot.view);
        let is_lost = |it| snapshot.view.is_raised_by(&it) && snapshot.view.lists(it.slot);
        entries.any(is_lost).then_some(Cause::SetBack)
    }

    /// Keeps a view that is at least as high as the last, from the next [`Writer::commit`] on. It ends
    /// a gap if that has a `cause`.
    pub fn append(&mut self, seen_at: u64, view: Kept, cause: Option<Cause>) -> Result<()> {
        let previous = self.lost.take().unwrap_or(self.place.map_or(0, |it| it.time));
        let time = seen_at.max(self.known_until.max(*self.store.answered()) + 1);
        let cause = self.break_before(&view).or(cause).filter(|_| self.place.is_some());
        if cause == Some(Cause::SetBack) {
            tracing::error!("the fleet has lost updates that a kept view shows, with no restart");
        }
        if self.place.is_some_and(|it| self.retention.is_full(it.end, time - it.segment)) {
            self.commit()?;
            self.open = None;
        }
        let (mut open, segment, mut key, offset) = match self.open.take().zip(self.place) {
            Some((open, place)) => (open, place.segment, place.key, place.end),
            None => (self.begin_segment(time)?, time, 0, 0),
        };
        let base =
            self.last.as_ref().map(|(last, _)| last).filter(|_| open.room.0.min(open.room.1) > 0);
        if base.is_none() {
            (open.cells, key) = (Cells::default(), offset);
        }
        let head = Head {
            time,
            previous,
            gap: cause.map(|cause| (self.known_until, cause)),
            is_key: base.is_none(),
            certificate: view.snapshot.certificate.clone(),
            slots: view.snapshot.view.slots() as u32,
            evidence: base
                .is_none_or(|it| it.evidence != view.evidence)
                .then(|| view.evidence.clone()),
        };
        let cells = changes(base.map(|it| &it.snapshot.view), &view.snapshot);
        let (record, plain_bytes) = encode_record(&head, &cells, &open.cells);
        open.room = match head.is_key {
            true => (KEY_BYTES_FACTOR * plain_bytes, FOLLOWERS_MAX),
            false => (open.room.0.saturating_sub(plain_bytes), open.room.1 - 1),
        };
        cells.into_iter().for_each(|cell| open.cells.set(cell));

        let path = self.store.segment_path(segment);
        let written = open.file.write_all_at(&record, offset);
        written.with_context(|| format!("cannot write {}", path.display()))?;
        let place = place_of(&head, segment, key, offset + record.len() as u64);
        let store = self.store.clone();
        let index = |tables: &WriteTransaction| self.index(tables, place, &head, view);
        open.staged = Some(store.index.stage(open.staged.take(), index)?);
        (self.open, self.known_until) = (Some(open), time);
        self.bytes += record.len() as u64;
        Ok(())
    }

    /// Syncs the views that have been appended, and then shows them.
    pub fn commit(&mut self) -> Result<()> {
        let Some((open, place)) = self.open.as_mut().zip(self.place) else { return Ok(()) };
        let Some(staged) = open.staged.take() else { return Ok(()) };
        let staged = self.store.index.stage(Some(staged), |tables| self.posting.write(tables))?;
        let path = self.store.segment_path(place.segment);
        // After a failed sync, the cache may show bytes that the disk will never have.
        let synced = open.file.sync_data().inspect_err(|_| drop(open.file.set_len(open.synced)));
        synced.with_context(|| format!("cannot write {}", path.display()))?;
        let is_new = std::mem::replace(&mut open.synced, place.end) == 0;
        self.store.index.commit(staged)?;
        let note = if is_new { Note::renew } else { Note::write };
        note(&SHOWN, &self.store.dir, place.time)
    }

    fn begin_segment(&self, name: u64) -> Result<OpenSegment> {
        let path = self.store.segment_path(name);
        let create = || {
            let file = File::create(&path)?;
            File::open(self.store.dir.join("segments"))?.sync_all().map(|()| file)
        };
        let file = create().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(OpenSegment { file, cells: Cells::default(), room: (0, 0), synced: 0, staged: None })
    }

    fn index(
        &mut self,
        tables: &WriteTransaction,
        place: Place,
        head: &Head,
        view: Kept,
    ) -> Result<()> {
        let Place { time, height, .. } = place;
        let gap = match self.place {
            Some(last) if last.time != head.previous => Some((last.time, Cause::Damaged)),
            // A copy may have brought back views that were missing when the gap was noted.
            Some(last) => head.gap.map(|(from, cause)| (from.max(last.time), cause)),
            None => None,
        };
        if let Some(gap) = gap {
            tables.open_table(GAPS)?.insert(time, &pack(&gap)[..])?;
        }
        let mut heights = tables.open_table(HEIGHTS)?;
        if heights.get((height.round, height.weight))?.is_none() {
            heights.insert((height.round, height.weight), time)?;
        }
        tables.open_table(VIEWS)?.insert(time, &pack(&place)[..])?;
        tables.open_table(SEGMENTS)?.insert(place.segment, place.end)?;
        tables.open_table(TIMES)?.insert(KNOWN_UNTIL, time)?;

        let (seen, rupture) = (self.claims_in(&view)?, self.break_before(&view));
        let earlier = self.last.as_ref().map(|(_, seen)| &**seen);
        let times = [self.place.map_or(time, |it| it.time), time];
        self.posting.post(tables, &changed(earlier, &seen), &seen, times, rupture.is_none())?;
        let absence = (gap.is_some() || rupture.is_some() || earlier.is_none()).then(|| Absence {
            since: gap.map_or(self.place.map_or(0, |it| it.time), |(from, _)| from) / 1000,
            is_set_back: rupture == Some(Cause::SetBack),
        });
        coverage::note_misses(tables, &missed(earlier, &seen, time / 1000, absence))?;
        // Views that were kept before this one are gone, and may have shown grants.
        if head.previous != self.place.map_or(0, |it| it.time) {
            coverage::note_misses(tables, &unmarked(earlier, &seen))?;
        }
        (self.place, self.last) = (Some(place), Some((view, seen.into())));
        Ok(())
    }

    /// Notes that nothing which would be kept has happened between the last view and `time`.
    pub fn confirm(&mut self, time: u64) -> Result<()> {
        if time > self.known_until && self.place.is_some() {
            self.commit()?;
            let note = |tables: &WriteTransaction| {
                Ok(tables.open_table(TIMES)?.insert(KNOWN_UNTIL, time).map(drop)?)
            };
            self.store.index.write(note)?;
            self.known_until = time;
        }
        Ok(())
    }

    /// Commits, and deletes one segment at most, so that recording need not wait long.
    pub fn commit_and_expire(&mut self) -> Result<()> {
        self.commit()?;
        let Some((_, seen)) = &self.last else { return Ok(()) };
        let freed = self.retention.expire_one(&self.store, self.bytes, self.known_until, seen)?;
        self.bytes -= freed.unwrap_or(0);
        Ok(())
    }
}

fn place_of(head: &Head, segment: u64, key: u64, end: u64) -> Place {
    let ballot = head.certificate.ballot;
    Place { time: head.time, height: ballot.height(), id: ballot.view, segment, key, end }
}
