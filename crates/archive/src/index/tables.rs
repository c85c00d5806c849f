//! Makes the index's tables, and starts afresh where release 0.5.0 has filled its own.
//!
//! That release's ledger can be wrong, so the tables have other names now. Its own are left empty: an archive
//! that goes back to it then indexes the segments again, where it would otherwise record nothing.

use anyhow::Result;
use redb::{
    Database, Key, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition,
    TableError, TableHandle, Value, WriteTransaction,
};

use super::{GAPS, HEIGHTS, KEPT_FROM, SEGMENTS, TIMES, UNFILLED, VIEWS};
use crate::coverage::MISSES;
use crate::ledger::{ACCOUNTS, OUTDATED_ACCOUNTS, PERIODS, PROOFS, RELEASED_ACCOUNTS, SUMS};

const RELEASED_MISSES: TableDefinition<(u16, u64, u64, u32), u64> = TableDefinition::new("misses");

/// The table that release 0.5.0 has in the place of this one.
fn released<'a, K: Key, V: Value>(table: &'a TableDefinition<K, V>) -> TableDefinition<'a, K, V> {
    TableDefinition::new(table.name().trim_end_matches(" 2"))
}

/// Deletes one table, and puts its rows into the other. A new one takes no room.
fn move_rows<K: Key + 'static, V: Value + 'static>(
    tables: &WriteTransaction,
    from: TableDefinition<K, V>,
    to: TableDefinition<K, V>,
) -> Result<()> {
    let rows = tables.open_table(from)?;
    if !tables.list_tables()?.any(|it| it.name() == to.name()) {
        drop(rows);
        return Ok(tables.rename_table(from, to)?);
    }
    let mut table = tables.open_table(to)?;
    for row in rows.iter()? {
        let (name, row) = row?;
        table.insert(name.value(), row.value())?;
    }
    Ok(tables.delete_table(rows).map(drop)?)
}

/// Returns whether the writer has yet to fill the index from the segments.
pub fn prepare(database: &Database) -> Result<bool> {
    let reading = database.begin_read()?;
    let is_released = match reading.open_table(released(&VIEWS)) {
        Err(TableError::TableDoesNotExist(_)) => false,
        views => !views?.is_empty()?,
    };
    if !is_released && reading.list_tables()?.any(|it| it.name() == VIEWS.name()) {
        return Ok(reading.open_table(TIMES)?.get(UNFILLED)?.is_some());
    }
    drop(reading);
    let tables = database.begin_write()?;
    if is_released {
        tracing::warn!("the index is of release 0.5.0, whose ledger may be wrong: making it again");
        let kept_from = tables.open_table(released(&TIMES))?.get(KEPT_FROM)?.map(|it| it.value());
        move_rows(&tables, released(&ACCOUNTS), RELEASED_ACCOUNTS)?;
        move_rows(&tables, ACCOUNTS, OUTDATED_ACCOUNTS)?;
        move_rows(&tables, released(&PERIODS), PERIODS)?;
        // These may rest on views that have expired.
        let stays =
            [RELEASED_ACCOUNTS.name(), OUTDATED_ACCOUNTS.name(), PERIODS.name(), MISSES.name()];
        for table in Vec::from_iter(tables.list_tables()?.filter(|it| !stays.contains(&it.name())))
        {
            tables.delete_table(table)?;
        }
        tables.open_table(TIMES)?.insert(KEPT_FROM, kept_from.unwrap_or(0))?;
    }
    macro_rules! make {
        ($($table:ident),*) => {
            $(drop((tables.open_table($table)?, tables.open_table(released(&$table))?));)*
        };
    }
    make!(VIEWS, HEIGHTS, GAPS, SEGMENTS, TIMES, ACCOUNTS, PERIODS);
    drop((tables.open_table(MISSES)?, tables.open_table(RELEASED_MISSES)?));
    drop((tables.open_table(SUMS)?, tables.open_table(PROOFS)?));
    tables.open_table(TIMES)?.insert(UNFILLED, 1)?;
    tables.commit()?;
    Ok(true)
}

#[test]
fn release_0_5_0_finds_an_empty_index_and_what_it_fills_is_made_again() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let database = Database::create(dir.path().join("index.redb"))?;
    let add_view = |table: TableDefinition<u64, &[u8]>| {
        let tables = database.begin_write()?;
        tables.open_table(table)?.insert(1, &[][..])?;
        tables.commit()?;
        prepare(&database)?;
        let reading = database.begin_read()?;
        let names = Vec::from_iter(reading.list_tables()?.map(|it| it.name().to_owned()));
        for name in
            ["views", "heights", "gaps", "segments", "times", "accounts", "periods", "misses"]
        {
            assert!(names.iter().any(|it| it == name), "{name}");
        }
        assert!(reading.open_table(released(&VIEWS))?.is_empty()?);
        anyhow::Ok(reading.open_table(VIEWS)?.len()?)
    };
    prepare(&database)?;
    assert_eq!([add_view(VIEWS)?, add_view(TableDefinition::new("views"))?], [1, 0]);
    Ok(())
}
