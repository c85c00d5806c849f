//! Finds kept views by time and by height. It can be made again from the segments.

mod tables;

use std::io::ErrorKind;
use std::ops::RangeBounds;
use std::path::PathBuf;
use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{
    Database, DatabaseError, ReadTransaction, ReadableDatabase, ReadableTable, StorageError,
    TableDefinition, TableHandle, WriteTransaction,
};
use stillframe_client::history::{Entry, Gap, Time};
use stillframe_core::crypto::{Digest, encode};
use stillframe_core::lattice::Height;

use crate::segment::{Cause, checksum};

/// A [`Place`] for each view's time.
pub const VIEWS: TableDefinition<u64, &[u8]> = TableDefinition::new("views 2");
/// The time at which the view with each round and weight was first kept.
pub const HEIGHTS: TableDefinition<(u64, u128), u64> = TableDefinition::new("heights 2");
/// For the end of each gap, its beginning and its [`Cause`].
pub const GAPS: TableDefinition<u64, &[u8]> = TableDefinition::new("gaps 2");
/// How many bytes of each segment are indexed. A segment is named by its first view's time.
pub const SEGMENTS: TableDefinition<u64, u64> = TableDefinition::new("segments 2");
pub const TIMES: TableDefinition<&str, u64> = TableDefinition::new("times 2");
/// The last view was known to be the fleet's newest until then.
pub const KNOWN_UNTIL: &str = "known_until";
/// The segments before it have expired.
pub const KEPT_FROM: &str = "kept_from";
/// The segment that has expired, while its file may still be there.
pub const EXPIRING: &str = "expiring";
/// It is there from when the tables are made until they have been filled from the segments.
pub const UNFILLED: &str = "unfilled";

const CACHE_BYTES: usize = 32 << 20;
const REMEDY: &str = "if it is damaged, stop the archive and delete it, and it is made again";

/// Where a view is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub time: u64,
    pub height: Height,
    pub id: Digest,
    pub segment: u64,
    /// The offset of the key record that it builds on.
    pub key: u64,
    /// That of the end of its own record.
    pub end: u64,
}

impl Place {
    pub fn entry(&self) -> Entry {
        Entry { round: self.height.round, id: hex::encode(self.id.0), seen_at: Time(self.time) }
    }
}

/// A row with its checksum, since the database checks its own only after a crash.
pub fn pack(row: &impl BorshSerialize) -> Vec<u8> {
    let bytes = encode(row);
    [&checksum(&bytes)[..], &bytes].concat()
}

pub fn unpack<T: BorshDeserialize>(row: &[u8]) -> Result<T> {
    let (sum, bytes) = row.split_first_chunk().unwrap_or((&[0; 8], &[]));
    ensure!(checksum(bytes) == *sum, "a row of the index fails its check: {REMEDY}");
    Ok(borsh::from_slice(bytes)?)
}

pub struct Index {
    path: PathBuf,
    /// `None` while it cannot be opened.
    database: RwLock<Option<Database>>,
    /// It may have [`UNFILLED`]. No client may be answered from it, and no segment judged by it.
    is_filling: AtomicBool,
}

impl Index {
    /// It is closed until [`Index::ensure_open`].
    pub fn at(path: PathBuf) -> Self {
        Self { path, database: RwLock::new(None), is_filling: true.into() }
    }

    pub fn is_filling(&self) -> bool {
        self.is_filling.load(Ordering::SeqCst)
    }

    /// Notes that it has all that the segments hold.
    pub fn mark_filled(&self) -> Result<()> {
        if self.is_filling() {
            self.write(|tables| Ok(tables.open_table(TIMES)?.remove(UNFILLED).map(drop)?))?;
            self.is_filling.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Opens it, unless it is open and has met no failure of its disk. No write may be under way.
    pub fn ensure_open(&self) -> Result<()> {
        let database = self.database.read().expect("nothing panics under this lock");
        let is_usable = database.as_ref().is_some_and(|it| it.begin_write().is_ok());
        drop(database);
        if is_usable { Ok(()) } else { self.reopen() }
    }

    /// A database that has failed a write serves no reads either, until it is opened again.
    fn reopen(&self) -> Result<()> {
        let mut database = self.database.write().expect("nothing panics under this lock");
        *database = None;
        let create = || Database::builder().set_cache_size(CACHE_BYTES).create(&self.path);
        let open = || -> Result<Database> {
            let database = match create() {
                Err(error) if is_garbled(&error) => {
                    tracing::warn!("the index is not whole ({error}): making it again");
                    std::fs::rename(&self.path, self.path.with_extension("damaged"))?;
                    create()?
                }
                database => database?,
            };
            self.is_filling.store(tables::prepare(&database)?, Ordering::SeqCst);
            Ok(database)
        };
        *database = Some(open().with_context(|| format!("cannot open {}", self.path.display()))?);
        Ok(())
    }

    pub fn read<T>(&self, read: impl FnOnce(&Reading) -> Result<T>) -> Result<T> {
        let database = self.database.read().expect("nothing panics under this lock");
        let database =
            database.as_ref().context("the index is closed, since its disk has failed")?;
        read(&Reading(database.begin_read()?))
    }

    /// It is on disk once this returns `Ok`. Only one thread may write.
    pub fn write(&self, write: impl FnOnce(&WriteTransaction) -> Result<()>) -> Result<()> {
        self.commit(self.stage(None, write)?)
    }

    /// Adds to the changes that are `staged`, or begins some. Readers see none before [`Index::commit`].
    pub fn stage(
        &self,
        staged: Option<WriteTransaction>,
        write: impl FnOnce(&WriteTransaction) -> Result<()>,
    ) -> Result<WriteTransaction> {
        let begin = || {
            let database = self.database.read().expect("nothing panics under this lock");
            anyhow::Ok(database.as_ref().context("the index is closed")?.begin_write()?)
        };
        let staged = staged.map_or_else(begin, Ok).and_then(|it| write(&it).map(|()| it));
        staged.or_else(|error| self.reopen().and(Err(error)))
    }

    pub fn commit(&self, staged: WriteTransaction) -> Result<()> {
        staged.commit().or_else(|error| self.reopen().and(Err(error.into())))
    }
}

/// The index as it was at one instant.
pub struct Reading(pub ReadTransaction);

impl Reading {
    pub fn first_in(&self, times: impl RangeBounds<u64> + 'static) -> Result<Option<Place>> {
        let views = self.0.open_table(VIEWS)?;
        let row = views.range(bounds(times))?.next();
        row.map(|row| unpack(row?.1.value())).transpose()
    }

    pub fn last_in(&self, times: impl RangeBounds<u64> + 'static) -> Result<Option<Place>> {
        let views = self.0.open_table(VIEWS)?;
        let row = views.range(bounds(times))?.next_back();
        row.map(|row| unpack(row?.1.value())).transpose()
    }

    /// The first view that is at least as high.
    pub fn reaching(&self, Height { round, weight }: Height) -> Result<Option<Place>> {
        let heights = self.0.open_table(HEIGHTS)?;
        let Some(row) = heights.range((round, weight)..)?.next() else { return Ok(None) };
        self.first_in(row?.1.value()..)
    }

    /// The gaps that have ended after `time`, in order.
    pub fn gaps_after(&self, time: u64) -> Result<impl DoubleEndedIterator<Item = Result<Gap>>> {
        Ok(self.0.open_table(GAPS)?.range_owned(time.saturating_add(1)..)?.map(|row| {
            let (until, row) = row?;
            let (from, cause): (u64, Cause) = unpack(row.value())?;
            let until = Some(Time(until.value()));
            Ok(Gap { from: Time(from), until, cause: cause.code().into() })
        }))
    }

    /// The gap that the view at `time` has ended.
    pub fn gap_ended_at(&self, time: u64) -> Result<Option<Gap>> {
        let gap = self.gaps_after(time.saturating_sub(1))?.next().transpose()?;
        Ok(gap.filter(|it| it.until == Some(Time(time))))
    }

    /// Each segment's name and size, in order.
    pub fn segments(&self) -> Result<impl Iterator<Item = Result<(u64, u64)>> + use<>> {
        let rows = self.0.open_table(SEGMENTS)?.range_owned(0..)?;
        Ok(rows.map(|row| Ok(row.map(|(name, bytes)| (name.value(), bytes.value()))?)))
    }

    pub fn has(&self, table: impl TableHandle) -> Result<bool> {
        Ok(self.0.list_tables()?.any(|it| it.name() == table.name()))
    }

    /// One of [`TIMES`], or 0.
    pub fn time(&self, name: &str) -> Result<u64> {
        Ok(self.0.open_table(TIMES)?.get(name)?.map_or(0, |it| it.value()))
    }
}

/// Whether the file holds no database, as when a kill came while it was being made.
fn is_garbled(error: &DatabaseError) -> bool {
    match error {
        DatabaseError::Storage(StorageError::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        other => matches!(other, DatabaseError::Storage(StorageError::Corrupted(_))),
    }
}

fn bounds(times: impl RangeBounds<u64>) -> (std::ops::Bound<u64>, std::ops::Bound<u64>) {
    (times.start_bound().cloned(), times.end_bound().cloned())
}
