//! A pool's ledger: its totals, or a row for each site and period.

use std::collections::BTreeMap;

use anyhow::Result;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use stillframe_api::service::{Failure, Params};
use stillframe_client::history::{Amounts, Ledger, LedgerRow, RowFormat, SiteAmounts, Time};
use stillframe_client::wire::Problem;
use stillframe_reserve::ledger::{Account, Balance, Key};
use utoipa::IntoParams;

use super::App;
use super::export::{Rows, export, text_cell};
use super::monitor::gaps;
use crate::ledger::{accounts, misses};
use crate::store::Store;

/// Over a year in periods of five minutes.
const PERIODS_MAX: u64 = 120_000;
const HEADINGS: [&str; 10] = [
    "pool",
    "period",
    "slot",
    "claimed",
    "given_back",
    "kept",
    "undecided",
    "partial",
    "doubtful",
    "proofs",
];

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LedgerQuery {
    /// The first period.
    #[param(format = "uint64")]
    from: u64,
    #[param(minimum = 1, maximum = 120_000)]
    count: u64,
    /// Asks for a row for each site and period, in place of the totals.
    format: Option<RowFormat>,
}

/// Say what each site claimed, gave back and kept of a pool
#[utoipa::path(
    get,
    path = "/v1/pools/{pool}/ledger",
    params(("pool" = String, Path), LedgerQuery),
    responses(
        (status = 200, description = "The totals, or with `format` one row a line",
            content((Ledger = "application/json"), (LedgerRow = "application/x-ndjson"), (String = "text/csv"))),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "The disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn ledger(
    State(app): State<App>,
    pool: Result<Path<String>, axum::extract::rejection::PathRejection>,
    Params(LedgerQuery { from, count, format }): Params<LedgerQuery>,
) -> Result<Response, Failure> {
    let Path(pool) = pool.map_err(Failure::bad_request)?;
    let last =
        from.checked_add(count.wrapping_sub(1)).filter(|_| (1..=PERIODS_MAX).contains(&count));
    let last = last.ok_or_else(|| {
        Failure::bad_request(format!(
            "`count` must be 1 to {PERIODS_MAX}, and end below period 2^64"
        ))
    })?;
    let number = app.store.roster().and_then(|it| Some(it.pools().named(&pool)?.number));
    let number = number.ok_or_else(|| {
        let message = format!("no view that has been kept has a pool {pool:?}");
        Failure::new(StatusCode::NOT_FOUND, "unknown_pool", message)
    })?;
    let mut next = Key { pool: number, period: from, slot: 0 };
    let Some(format) = format else {
        let totals = app.read(move |store| totals(store, pool, next, last)).await?;
        return Ok(Json(totals).into_response());
    };
    export(app, format, HEADINGS.into(), move |store, rows| {
        store.index.read(|index| {
            let misses = misses(index, number, next.period, last)?;
            for period in next.period..=last {
                // A site that has only a miss there gets a row too.
                let missed = misses.iter().filter(|it| it.1.iter().any(|it| it.contains(&period)));
                let mut sites =
                    BTreeMap::from_iter(missed.map(|it| (*it.0, (Account::default(), true))));
                for row in accounts(index, Key { period, slot: 0, ..next }, period)? {
                    let (key, account) = row?;
                    sites.entry(key.slot).or_default().0 = account;
                }
                for (slot, (account, is_missed)) in sites {
                    let key = Key { period, slot, ..next };
                    if key >= next && rows.is_full() {
                        next = key;
                        return Ok(true);
                    } else if key >= next {
                        add_row(rows, &pool, key, &account, is_missed)?;
                    }
                }
            }
            Ok(false)
        })
    })
}

fn amounts(balance: Balance) -> Amounts {
    let Balance { given_back, kept, undecided, is_partial: partial, is_doubtful: doubtful } =
        balance;
    Amounts { claimed: balance.claimed(), given_back, kept, undecided, partial, doubtful }
}

fn totals(store: &Store, pool: String, first: Key, last: u64) -> Result<Ledger> {
    let (mut all, mut sites) = (Balance::default(), BTreeMap::<_, Balance>::new());
    let kept_from = store.index.read(|index| {
        for row in accounts(index, first, last)? {
            let (key, account) = row?;
            let balance = account.balance();
            all.add(balance);
            sites.entry(key.slot).or_default().add(balance);
        }
        for slot in misses(index, first.pool, first.period, last)?.into_keys() {
            (all.is_partial, sites.entry(slot).or_default().is_partial) = (true, true);
        }
        index.first_in(..)
    })?;
    let site = |(slot, balance)| SiteAmounts { slot, amounts: amounts(balance) };
    Ok(Ledger {
        pool,
        from: first.period,
        count: last - first.period + 1,
        amounts: amounts(all),
        sites: sites.into_iter().map(site).collect(),
        kept_from: Time(kept_from.map_or(0, |it| it.time)),
        gaps: gaps(store)?,
    })
}

fn add_row(
    rows: &mut Rows,
    pool: &str,
    key: Key,
    account: &Account,
    is_missed: bool,
) -> Result<()> {
    let (Key { period, slot, .. }, mut amounts) = (key, amounts(account.balance()));
    amounts.partial |= is_missed;
    let proofs = Vec::from_iter(account.proofs().into_iter().map(Time));
    if rows.format == RowFormat::Jsonl {
        return rows.json(&LedgerRow { period, site: SiteAmounts { slot, amounts }, proofs });
    }
    let Amounts { claimed, given_back, kept, undecided, partial, doubtful } = amounts;
    let numbers =
        [period, slot.into(), claimed, given_back, kept, undecided].map(|it| it.to_string());
    let marks = [partial, doubtful].map(|it| it.to_string());
    let proofs = Vec::from_iter(proofs.into_iter().map(String::from)).join(" ");
    rows.csv([text_cell(pool)].into_iter().chain(numbers).chain(marks).chain([proofs]))
}
