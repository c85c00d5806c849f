//! The ledger's accounts in the index. `stillframe_reserve::ledger` has its rules, and `coverage` says
//! where they may be wrong.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use redb::{ReadOnlyTable, ReadableTable, Table, TableDefinition, WriteTransaction};
use stillframe_core::NodeId;
use stillframe_reserve::Seen;
use stillframe_reserve::ledger::{Account, Balance, Key, Miss, ReleasedAccount, is_listed};

use crate::coverage;
use crate::index::{KEPT_FROM, Reading, TIMES, VIEWS, pack, unpack};

type Rows = TableDefinition<'static, (u16, u64, u32), &'static [u8]>;
type Accounts<'a> = Table<'a, (u16, u64, u32), &'static [u8]>;

/// An [`Account`] for each pool, period and slot. Its views are named by their times.
pub const ACCOUNTS: Rows = TableDefinition::new("accounts 2");
/// Those that release 0.5.0 had, until the index has been made again.
pub const RELEASED_ACCOUNTS: Rows = TableDefinition::new("released accounts");
/// Those from before the archive went back to that release, for as long.
pub const OUTDATED_ACCOUNTS: Rows = TableDefinition::new("outdated accounts");
/// When an account of each pool and period last changed.
pub const PERIODS: TableDefinition<(u16, u64), u64> = TableDefinition::new("periods 2");
/// A [`Sum`] for each pool, block and slot, so that a year's totals need not read each account.
pub const SUMS: Rows = TableDefinition::new("sums 2");
/// The proofs that accounts have handed over. For each pool, block, slot and view, a bit for each period.
pub const PROOFS: TableDefinition<(u16, u64, u32, u64), u128> = TableDefinition::new("proofs 2");

/// The periods in a block.
const BLOCK: u64 = u128::BITS as u64;
/// Changed accounts are written once they are so many, which bounds their memory.
const POSTED_MAX: usize = 1 << 15;

fn bit_of(period: u64) -> u128 {
    1 << (period % BLOCK)
}

/// Of balances: their three amounts, how many have each of the two marks, and how many they are. A liar's
/// amounts cannot overflow it, so a balance can be taken out again.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Sum([i128; 6]);

impl Sum {
    fn add(&mut self, account: &Account, sign: i128) {
        let Balance { given_back, kept, undecided, is_partial, is_doubtful } = account.balance();
        let counts = [is_partial, is_doubtful, !account.is_empty()].map(u64::from);
        let parts = [given_back, kept, undecided].into_iter().chain(counts);
        self.0.iter_mut().zip(parts).for_each(|(sum, part)| *sum += sign * i128::from(part));
    }

    fn balance(self) -> Balance {
        let [given_back, kept, undecided, partial, doubtful, _] =
            self.0.map(|it| it.try_into().unwrap_or(u64::MAX));
        Balance { given_back, kept, undecided, is_partial: partial > 0, is_doubtful: doubtful > 0 }
    }
}

/// Changes that are not in the tables yet. Views that are committed together decode and write each account
/// once, so a recorder that lags has less to do for each.
#[derive(Default)]
pub struct Posting {
    accounts: BTreeMap<Key, Account>,
    /// Until they are written, less what those accounts were.
    sums: BTreeMap<(u16, u64, u32), Sum>,
    periods: BTreeMap<(u16, u64), u64>,
    proofs: BTreeMap<(u16, u64, u32, u64), u128>,
}

fn block_of(key: Key) -> (u16, u64, u32) {
    (key.pool, key.period / BLOCK, key.slot)
}

impl Posting {
    fn account(&mut self, stored: &Accounts, key: Key) -> Result<&mut Account> {
        Ok(match self.accounts.entry(key) {
            Entry::Occupied(account) => account.into_mut(),
            Entry::Vacant(place) => {
                let row = stored.get((key.pool, key.period, key.slot))?;
                let account = row.map(|it| unpack(it.value())).transpose()?.unwrap_or_default();
                self.sums.entry(block_of(key)).or_default().add(&account, -1);
                place.insert(account)
            }
        })
    }

    /// Brings the `changed` accounts up to the view at `time`, from the one `before`.
    pub fn post(
        &mut self,
        tables: &WriteTransaction,
        changed: &BTreeSet<Key>,
        seen: &Seen,
        [before, time]: [u64; 2],
        follows: bool,
    ) -> Result<()> {
        for keys in Vec::from_iter(changed).chunks(POSTED_MAX) {
            self.make_room(tables)?;
            let stored = tables.open_table(ACCOUNTS)?;
            for &&key in keys {
                let (pool, block, slot) = block_of(key);
                for view in self.account(&stored, key)?.observe(key, seen, [before, time], follows)
                {
                    *self.proofs.entry((pool, block, slot, view)).or_default() |=
                        bit_of(key.period);
                }
                self.periods.insert((pool, key.period), time);
            }
        }
        Ok(())
    }

    fn make_room(&mut self, tables: &WriteTransaction) -> Result<()> {
        if self.accounts.len() < POSTED_MAX { Ok(()) } else { self.write(tables) }
    }

    pub fn write(&mut self, tables: &WriteTransaction) -> Result<()> {
        let Self { accounts, mut sums, periods, proofs } = std::mem::take(self);
        let mut table = tables.open_table(ACCOUNTS)?;
        for (key, account) in accounts {
            sums.entry(block_of(key)).or_default().add(&account, 1);
            match account.is_empty() {
                true => table.remove((key.pool, key.period, key.slot))?,
                false => table.insert((key.pool, key.period, key.slot), &pack(&account)[..])?,
            };
        }
        let mut table = tables.open_table(SUMS)?;
        for (name, mut sum) in sums.into_iter().filter(|it| it.1 != Sum::default()) {
            let stored = table.get(name)?.map(|row| unpack::<Sum>(row.value())).transpose()?;
            sum.0.iter_mut().zip(stored.unwrap_or_default().0).for_each(|(sum, it)| *sum += it);
            match sum == Sum::default() {
                true => table.remove(name)?,
                false => table.insert(name, &pack(&sum)[..])?,
            };
        }
        let mut table = tables.open_table(PROOFS)?;
        for (name, bits) in proofs {
            let stored = table.get(name)?.map_or(0, |it| it.value());
            table.insert(name, stored | bits)?;
        }
        if !periods.is_empty() {
            let mut table = tables.open_table(PERIODS)?;
            periods.into_iter().try_for_each(|(name, time)| table.insert(name, time).map(drop))?;
        }
        Ok(())
    }
}

/// Whether `remade` lacks a claim or a grant that `old` has.
fn falls_short(remade: &Account, old: &Account) -> bool {
    let [remade, old] = [remade, old].map(Account::balance);
    let total = |it: Balance| it.claimed().saturating_add(it.undecided);
    total(remade) < total(old) || remade.claimed() < old.claimed()
}

/// Once the index of release 0.5.0 has been made again, puts back the accounts that rest on views which have
/// expired or are damaged, and so could not be worked out afresh.
pub fn take_over_released(tables: &WriteTransaction) -> Result<()> {
    let (mut posting, views) = (Posting::default(), tables.open_table(VIEWS)?);
    let has_expired = tables.open_table(TIMES)?.get(KEPT_FROM)?.is_some_and(|it| it.value() > 0);
    let mut misses = Vec::new();
    for (table, is_outdated) in [(RELEASED_ACCOUNTS, false), (OUTDATED_ACCOUNTS, true)] {
        for row in tables.open_table(table)?.iter()? {
            let (name, row) = row?;
            let (pool, period, slot) = name.value();
            let old = match is_outdated {
                true => unpack(row.value()),
                false => unpack::<ReleasedAccount>(row.value()).map(Account::from),
            };
            let Ok(old) = old else { continue };
            let mut is_proven = !(has_expired && old.has_sums());
            for time in old.proofs() {
                is_proven &= views.get(time)?.is_some();
            }
            if is_proven {
                continue;
            }
            posting.make_room(tables)?;
            let account =
                posting.account(&tables.open_table(ACCOUNTS)?, Key { pool, period, slot })?;
            if !falls_short(account, &old) {
                continue;
            }
            // An outdated one lacks what happened under that release, so it only stands in for nothing.
            if !is_outdated || account.is_empty() {
                *account = old;
            }
            let miss = Miss { pool, slot, periods: period..=period, doubt: None };
            misses.extend(is_outdated.then_some(miss));
        }
        tables.delete_table(table)?;
    }
    coverage::note_misses(tables, &misses)?;
    posting.write(tables)
}

/// Deletes the periods that last changed before `time`, unless the `newest` view still lists them.
/// Each goes whole, and leaves a note that it is no longer known.
pub fn expire(tables: &WriteTransaction, time: u64, newest: &Seen) -> Result<()> {
    let (mut posting, mut periods) = (Posting::default(), tables.open_table(PERIODS)?);
    let is_over = |(pool, period), changed| changed < time && !is_listed(newest, pool, period);
    let mut blocks = BTreeMap::<_, u128>::new();
    for row in periods.extract_if(.., is_over)? {
        let (pool, period) = row?.0.value();
        posting.make_room(tables)?;
        let stored = tables.open_table(ACCOUNTS)?;
        let rows = stored.range((pool, period, 0)..=(pool, period, u32::MAX))?;
        let slots = rows.map(|row| Ok(row?.0.value().2)).collect::<Result<BTreeSet<_>>>()?;
        for &slot in &slots {
            *posting.account(&stored, Key { pool, period, slot })? = Account::default();
        }
        coverage::note_expiry(tables, pool, period, slots)?;
        *blocks.entry((pool, period / BLOCK)).or_default() |= bit_of(period);
    }
    posting.write(tables)?;
    let mut proofs = tables.open_table(PROOFS)?;
    for ((pool, block), gone) in blocks {
        let all = (pool, block, 0, 0)..=(pool, block, u32::MAX, u64::MAX);
        let touched = proofs.extract_if(all, |_, bits| bits & gone != 0)?;
        let left =
            touched.map(|row| Ok(row.map(|(name, bits)| (name.value(), bits.value() & !gone))?));
        for (name, bits) in left.collect::<Result<Vec<_>>>()?.into_iter().filter(|it| it.1 != 0) {
            proofs.insert(name, bits)?;
        }
    }
    Ok(())
}

/// A pool's accounts in some periods, in order.
pub fn accounts(
    index: &Reading,
    pool: u16,
    periods: RangeInclusive<u64>,
) -> Result<impl Iterator<Item = Result<(Key, Account)>>> {
    let range = (pool, *periods.start(), 0)..=(pool, *periods.end(), u32::MAX);
    Ok(index.0.open_table(ACCOUNTS)?.range_owned(range)?.map(|row| {
        let (name, row) = row?;
        let (pool, period, slot) = name.value();
        Ok((Key { pool, period, slot }, unpack(row.value())?))
    }))
}

/// The proofs that accounts have handed over. Opening their table takes longer than reading a row.
pub struct Proofs(ReadOnlyTable<(u16, u64, u32, u64), u128>);

impl Proofs {
    pub fn open(index: &Reading) -> Result<Self> {
        Ok(Self(index.0.open_table(PROOFS)?))
    }

    /// The times of all views that prove the account.
    pub fn of(&self, key: Key, account: &Account) -> Result<BTreeSet<u64>> {
        let (mut proofs, name) =
            (account.proofs(), |view| (key.pool, key.period / BLOCK, key.slot, view));
        for row in self.0.range(name(0)..=name(u64::MAX))? {
            let (name, bits) = row?;
            proofs.extend((bits.value() & bit_of(key.period) != 0).then(|| name.value().3));
        }
        Ok(proofs)
    }
}

/// The sum of each site's accounts in some periods of a pool.
pub fn balances(
    index: &Reading,
    pool: u16,
    periods: RangeInclusive<u64>,
) -> Result<BTreeMap<NodeId, Balance>> {
    let (mut sites, sums) = (BTreeMap::<_, Balance>::new(), index.0.open_table(SUMS)?);
    for block in periods.start() / BLOCK..=periods.end() / BLOCK {
        let (first, last) = (block * BLOCK, block * BLOCK + (BLOCK - 1));
        if periods.contains(&first) && periods.contains(&last) {
            for row in sums.range((pool, block, 0)..=(pool, block, u32::MAX))? {
                let (name, sum) = row?;
                sites.entry(name.value().2).or_default().add(unpack::<Sum>(sum.value())?.balance());
            }
        } else {
            for row in
                accounts(index, pool, first.max(*periods.start())..=last.min(*periods.end()))?
            {
                let (key, account) = row?;
                sites.entry(key.slot).or_default().add(account.balance());
            }
        }
    }
    Ok(sites)
}
