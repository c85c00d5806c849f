//! An index that is made again loses nothing, and answers nothing until it is whole.

use redb::TableDefinition;
use stillframe_reserve::ledger::{Account, ReleasedAccount};

use super::*;
use crate::index::{Index, pack, unpack};
use crate::ledger::{ACCOUNTS, accounts, take_over_released};
use crate::scrub;

/// A row of release 0.5.0 with one claim of 500, whose view is gone.
fn released(is_granted: bool) -> Vec<u8> {
    let claimed = (500u64, 1u64);
    let line = ([0u8; 8], claimed, is_granted.then_some(claimed), false, true, true);
    pack(&(vec![line], None::<(u64, u64)>, 0u64, false))
}

fn account(is_granted: bool) -> Vec<u8> {
    pack(&Account::from(unpack::<ReleasedAccount>(&released(is_granted)).unwrap()))
}

/// Writes those periods' rows as release 0.5.0 would, and opens the index again.
fn upgrade(dir: &TempDir, rows: &[(u64, Vec<u8>)]) -> Result<Index> {
    let path = dir.path().join("index.redb");
    let database = redb::Database::create(&path)?;
    let tables = database.begin_write()?;
    tables.open_table(TableDefinition::<u64, &[u8]>::new("views"))?.insert(2, &[][..])?;
    for (period, row) in rows {
        let table = TableDefinition::<(u16, u64, u32), &[u8]>::new("accounts");
        tables.open_table(table)?.insert((0, *period, 0), &row[..])?;
    }
    tables.commit()?;
    drop(database);
    let index = Index::at(path);
    index.ensure_open().map(|()| index)
}

/// Takes the old accounts over, and gives each period with what it has kept.
fn kept(index: Index) -> Result<Vec<(u64, u64)>> {
    index.write(take_over_released)?;
    index.read(|it| {
        accounts(it, 0, 0..=9)?
            .map(|row| row.map(|(key, it)| (key.period, it.balance().kept)))
            .collect()
    })
}

#[test]
fn a_sale_whose_grant_has_expired_stays_kept_through_an_upgrade() -> Result<()> {
    let dir = TempDir::new()?;
    let index = upgrade(&dir, &[(5, released(true))])?;
    index.write(|it| {
        Ok(it.open_table(ACCOUNTS)?.insert((0, 5, 0), &account(false)[..]).map(drop)?)
    })?;
    assert_eq!(kept(index)?, [(5, 500)]);
    Ok(())
}

#[test]
fn going_back_to_release_0_5_0_and_upgrading_again_deletes_no_account() -> Result<()> {
    for has_finished in [true, false] {
        let dir = TempDir::new()?;
        let index = upgrade(&dir, &[(5, released(true))])?;
        has_finished.then_some(index).map(kept).transpose()?;
        assert_eq!(kept(upgrade(&dir, &[(6, released(true))])?)?, [(5, 500), (6, 500)]);
    }
    Ok(())
}

#[test]
fn an_index_that_is_not_filled_yet_gives_no_answer_and_finds_no_damage() -> Result<()> {
    let mut rig = Rig::new(Retention::default());
    rig.write_and_show(1000);
    let Rig { recorder, _dir: dir, .. } = rig;
    drop(recorder);
    fs::remove_file(dir.path().join("index.redb"))?;
    let has_view = |store: &Store| store.if_indexed(|it| it.index.read(|it| it.first_in(..)));
    // No writer fills it, as on a full disk, and a restart changes nothing.
    for _ in 0..2 {
        let store = Store::open(dir.path())?;
        store.index.ensure_open()?;
        _ = scrub::check_some(&store, |_| true);
        assert!(has_view(&store).is_err() && store.damaged().is_empty());
    }
    let store = Arc::new(Store::open(dir.path())?);
    Writer::open(store.clone(), Retention::default())?;
    assert!(has_view(&store)?.is_some());
    Ok(())
}
