//! The ledger's tables in the index. `stillframe_reserve::ledger` has its rules.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use redb::{ReadableTable, TableDefinition, WriteTransaction};
use stillframe_core::NodeId;
use stillframe_reserve::Seen;
use stillframe_reserve::ledger::{Account, Key, Miss, is_listed};

use crate::index::{Reading, pack, unpack};

/// An [`Account`] for each pool, period and slot. Its views are named by their times.
pub const ACCOUNTS: TableDefinition<(u16, u64, u32), &[u8]> = TableDefinition::new("accounts");
/// When an account of each pool and period last changed.
pub const PERIODS: TableDefinition<(u16, u64), u64> = TableDefinition::new("periods");

/// When each [`Miss`] was last found, by its pool, its last and first periods, and its slot.
pub const MISSES: TableDefinition<(u16, u64, u64, u32), u64> = TableDefinition::new("misses");

/// By slot, some ranges of periods in rising order, of which no two overlap.
pub type Misses = BTreeMap<NodeId, Vec<RangeInclusive<u64>>>;

pub fn note(tables: &WriteTransaction, misses: &[Miss], time: u64) -> Result<()> {
    let mut table = tables.open_table(MISSES)?;
    for Miss { pool, slot, periods } in misses {
        table.insert((*pool, *periods.end(), *periods.start(), *slot), time)?;
    }
    Ok(())
}

/// The parts of a pool's misses that lie between two periods.
pub fn misses(index: &Reading, pool: u16, first: u64, last: u64) -> Result<Misses> {
    let mut all = Misses::new();
    let later = (pool, first, 0, 0)..=(pool, u64::MAX, u64::MAX, u32::MAX);
    for row in index.0.open_table(MISSES)?.range(later)? {
        let (_, end, start, slot) = row?.0.value();
        if start <= last {
            all.entry(slot).or_default().push(start.max(first)..=end.min(last));
        }
    }
    for ranges in all.values_mut() {
        ranges.sort_by_key(|it| *it.start());
        ranges.dedup_by(|next, range| {
            let overlaps = next.start() <= range.end();
            if overlaps {
                *range = *range.start()..=*range.end().max(next.end());
            }
            overlaps
        });
    }
    Ok(all)
}

/// Brings the `changed` accounts up to the view at `time`.
pub fn post(
    tables: &WriteTransaction,
    changed: &BTreeSet<Key>,
    seen: &Seen,
    time: u64,
    follows: bool,
) -> Result<()> {
    let (mut accounts, mut periods) = (tables.open_table(ACCOUNTS)?, tables.open_table(PERIODS)?);
    for &key in changed {
        let name = (key.pool, key.period, key.slot);
        let stored = accounts.get(name)?.map(|row| unpack(row.value())).transpose()?;
        let mut account: Account = stored.unwrap_or_default();
        account.observe(key, seen, time, follows);
        match account.is_empty() {
            true => accounts.remove(name)?,
            false => accounts.insert(name, &pack(&account)[..])?,
        };
        periods.insert((key.pool, key.period), time)?;
    }
    Ok(())
}

/// Deletes the periods that last changed before `time`, unless the `newest` view still lists them.
/// Each goes whole, since a part of one would give a wrong total.
pub fn expire(tables: &WriteTransaction, time: u64, newest: &Seen) -> Result<()> {
    let (mut accounts, mut periods) = (tables.open_table(ACCOUNTS)?, tables.open_table(PERIODS)?);
    let is_over = |(pool, period), changed| changed < time && !is_listed(newest, pool, period);
    for row in periods.extract_if(.., is_over)? {
        let (pool, period) = row?.0.value();
        accounts.retain_in((pool, period, 0)..=(pool, period, u32::MAX), |_, _| false)?;
    }
    // A miss stays until the ledger has none of its periods, nor an earlier one.
    tables.open_table(MISSES)?.retain(|(pool, last, ..), found| {
        let kept = periods.range((pool, 0)..=(pool, last));
        found >= time || kept.map_or(true, |mut it| it.next().is_some())
    })?;
    Ok(())
}

/// The accounts from `first` up to the end of the period `last` of its pool, in order.
pub fn accounts(
    index: &Reading,
    first: Key,
    last: u64,
) -> Result<impl Iterator<Item = Result<(Key, Account)>>> {
    let range = (first.pool, first.period, first.slot)..=(first.pool, last, u32::MAX);
    Ok(index.0.open_table(ACCOUNTS)?.range_owned(range)?.map(|row| {
        let (name, row) = row?;
        let (pool, period, slot) = name.value();
        Ok((Key { pool, period, slot }, unpack(row.value())?))
    }))
}
