//! What the archive does not know, by time and by period. Every answer asks here, so that what is
//! absent never reads as a 0, or as a time in which nothing happened.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use redb::{ReadableTable, TableDefinition, WriteTransaction};
use stillframe_client::history::{Gap, Time};
use stillframe_core::NodeId;
use stillframe_core::roster::pools::Pool;
use stillframe_reserve::ledger::Miss;

use crate::index::{Reading, pack, unpack};

/// The slots whose accounts may be wrong, by pool, last and first period, and reason. None is ever deleted.
/// The reason is one of those below, or the index of the pool's doubt that says where the miss ends.
pub const MISSES: TableDefinition<(u16, u64, u64, u32), &[u8]> = TableDefinition::new("misses 2");
const UNSEEN: u32 = u32::MAX - 1;
const EXPIRED: u32 = u32::MAX;

pub fn note_misses(tables: &WriteTransaction, misses: &[Miss]) -> Result<()> {
    let mut rows = BTreeMap::<_, BTreeSet<NodeId>>::new();
    for Miss { pool, slot, periods, doubt } in misses {
        let name = (*pool, *periods.end(), *periods.start(), doubt.unwrap_or(UNSEEN));
        rows.entry(name).or_default().insert(*slot);
    }
    let mut table = tables.open_table(MISSES)?;
    for (name, mut slots) in rows {
        if let Some(stored) = table.get(name)? {
            slots.append(&mut unpack(stored.value())?);
        }
        table.insert(name, &pack(&slots)[..])?;
    }
    Ok(())
}

/// Notes that those slots' accounts of the period have been deleted. Adjacent periods share a row.
pub fn note_expiry(
    tables: &WriteTransaction,
    pool: u16,
    period: u64,
    mut slots: BTreeSet<NodeId>,
) -> Result<()> {
    if slots.is_empty() {
        return Ok(());
    }
    let (mut table, mut first) = (tables.open_table(MISSES)?, period);
    let near = (pool, period.saturating_sub(1), 0, 0)..=(pool, period, u64::MAX, EXPIRED);
    for row in table.extract_if(near, |name, _| name.3 == EXPIRED)? {
        let (name, stored) = row?;
        first = first.min(name.value().2);
        slots.append(&mut unpack(stored.value())?);
    }
    table.insert((pool, period, first, EXPIRED), &pack(&slots)[..])?;
    Ok(())
}

/// Where a pool's accounts may be wrong.
#[derive(Default)]
pub struct Misses {
    ranges: Vec<(RangeInclusive<u64>, BTreeSet<NodeId>)>,
    /// Some were deleted with their views.
    pub have_expired: bool,
}

impl Misses {
    /// Those that touch the `periods`. `pool` is as the newest roster has it.
    pub fn read(index: &Reading, pool: &Pool, periods: RangeInclusive<u64>) -> Result<Self> {
        let mut misses = Self::default();
        let later =
            (pool.number, *periods.start(), 0, 0)..=(pool.number, u64::MAX, u64::MAX, EXPIRED);
        for row in index.0.open_table(MISSES)?.range(later)? {
            let (name, slots) = row?;
            let (_, last, first, reason) = name.value();
            let free_from = pool.doubts.get(reason as usize).and_then(|it| it.free_from);
            let Some(doubted) = free_from.map_or(Some(last), |it| it.checked_sub(1)) else {
                continue;
            };
            let range = first.max(*periods.start())..=last.min(doubted).min(*periods.end());
            if !range.is_empty() {
                misses.have_expired |= reason == EXPIRED;
                misses.ranges.push((range, unpack(slots.value())?));
            }
        }
        Ok(misses)
    }

    /// Some come more than once.
    pub fn slots(&self) -> impl Iterator<Item = NodeId> {
        self.ranges.iter().flat_map(|(_, slots)| slots).copied()
    }

    pub fn slots_in(&self, period: u64) -> impl Iterator<Item = NodeId> {
        self.ranges.iter().filter(move |it| it.0.contains(&period)).flat_map(|it| &it.1).copied()
    }
}

/// The gap from `time` to the first view, unless a view from then or earlier is kept.
pub fn not_kept(index: &Reading, time: u64) -> Result<Option<Gap>> {
    let until = index.first_in(..)?.map(|it| Time(it.time));
    let gap = Gap { from: Time(time), until, cause: "not_kept".into() };
    Ok(until.is_none_or(|first| time < first.0).then_some(gap))
}
