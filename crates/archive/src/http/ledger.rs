//! A pool's ledger: its totals, or a row for each site and period.

use std::collections::BTreeMap;

use anyhow::Result;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use stillframe_api::service::{Failure, Millis, Params};
use stillframe_client::history::{Amounts, Gap, Ledger, LedgerRow, RowFormat, SiteAmounts, Time};
use stillframe_client::wire::Problem;
use stillframe_reserve::ledger::{Account, Balance, Key, is_closed};
use utoipa::IntoParams;

use super::description::{GapRow, LedgerLine};
use super::export::{Rows, export, text_cell};
use super::monitor::gaps;
use super::{App, default_timeout};
use crate::ledger::{accounts, misses};
use crate::store::{Progress, Store};

/// Over a year in periods of five minutes.
const PERIODS_MAX: u64 = 120_000;
const HEADINGS: [&str; 13] = [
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
    "gap_from",
    "gap_until",
    "gap_cause",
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
    /// Asks for a row for each site and period, and then one for each gap, in place of the totals.
    format: Option<RowFormat>,
    /// How long to wait for the claims of the last second to be on disk.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

/// Say what each site claimed, gave back and kept of a pool
#[utoipa::path(
    get,
    path = "/v1/pools/{pool}/ledger",
    params(("pool" = String, Path), LedgerQuery),
    responses(
        (status = 200, description = "The totals, or with `format` one row a line",
            content((Ledger = "application/json"), (LedgerLine = "application/x-ndjson"), (String = "text/csv"))),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "It cannot say yet, its disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn ledger(
    State(app): State<App>,
    pool: Result<Path<String>, axum::extract::rejection::PathRejection>,
    Params(LedgerQuery { from, count, format, timeout_ms }): Params<LedgerQuery>,
) -> Result<Response, Failure> {
    let Path(pool) = pool.map_err(Failure::bad_request)?;
    let last =
        from.checked_add(count.wrapping_sub(1)).filter(|_| (1..=PERIODS_MAX).contains(&count));
    let last = last.ok_or_else(|| {
        Failure::bad_request(format!(
            "`count` must be 1 to {PERIODS_MAX}, and end below period 2^64"
        ))
    })?;
    // Each view with other claims is kept as it comes, so the ledger is as new as the node's last word.
    let now = Time::now();
    if !app.wait_until(timeout_ms, |it| it.heard >= now.0 || it.open_gap().is_some()).await {
        return Err(app.not_yet("the ledger"));
    }
    let progress = app.store.progress.borrow().clone();
    let number = app.store.roster().and_then(|it| Some(it.pools().named(&pool)?.number));
    let number = number.ok_or_else(|| {
        let message = format!("no view that has been kept has a pool {pool:?}");
        Failure::new(StatusCode::NOT_FOUND, "unknown_pool", message)
    })?;
    let mut next = Key { pool: number, period: from, slot: 0 };
    let Some(format) = format else {
        let totals = app.read(move |store| totals(store, &progress, pool, next, last)).await?;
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
                        let may_be_wrong = is_missed || may_have_changed(&progress, key);
                        add_row(rows, &pool, key, &account, may_be_wrong)?;
                    }
                }
            }
            gaps(index, &progress)?.into_iter().try_for_each(|gap| add_gap(rows, gap))?;
            Ok(false)
        })
    })
}

/// In a gap that is open, a site may have claimed or given back any period that it had not dropped.
fn may_have_changed(progress: &Progress, key: Key) -> bool {
    progress.open_gap().is_some() && !progress.claims.as_ref().is_some_and(|it| is_closed(it, key))
}

fn amounts(balance: Balance) -> Amounts {
    let Balance { given_back, kept, undecided, is_partial: partial, is_doubtful: doubtful } =
        balance;
    Amounts { claimed: balance.claimed(), given_back, kept, undecided, partial, doubtful }
}

fn totals(
    store: &Store,
    progress: &Progress,
    pool: String,
    first: Key,
    last: u64,
) -> Result<Ledger> {
    let (mut all, mut sites) = (Balance::default(), BTreeMap::<_, Balance>::new());
    let (kept_from, gaps) = store.index.read(|index| {
        for row in accounts(index, first, last)? {
            let (key, account) = row?;
            let balance = account.balance();
            all.add(balance);
            sites.entry(key.slot).or_default().add(balance);
        }
        for slot in misses(index, first.pool, first.period, last)?.into_keys() {
            (all.is_partial, sites.entry(slot).or_default().is_partial) = (true, true);
        }
        Ok((index.first_in(..)?, gaps(index, progress)?))
    })?;
    for balance in sites.values_mut().chain([&mut all]) {
        balance.is_partial |= progress.open_gap().is_some();
    }
    let site = |(slot, balance)| SiteAmounts { slot, amounts: amounts(balance) };
    Ok(Ledger {
        pool,
        from: first.period,
        count: last - first.period + 1,
        amounts: amounts(all),
        sites: sites.into_iter().map(site).collect(),
        kept_from: Time(kept_from.map_or(0, |it| it.time)),
        gaps,
    })
}

fn add_row(
    rows: &mut Rows,
    pool: &str,
    key: Key,
    account: &Account,
    may_be_wrong: bool,
) -> Result<()> {
    let (Key { period, slot, .. }, mut amounts) = (key, amounts(account.balance()));
    amounts.partial |= may_be_wrong;
    let proofs = Vec::from_iter(account.proofs().into_iter().map(Time));
    if rows.format == RowFormat::Jsonl {
        return rows.json(&LedgerLine::Row(LedgerRow {
            period,
            site: SiteAmounts { slot, amounts },
            proofs,
        }));
    }
    let Amounts { claimed, given_back, kept, undecided, partial, doubtful } = amounts;
    let numbers =
        [period, slot.into(), claimed, given_back, kept, undecided].map(|it| it.to_string());
    let marks = [partial, doubtful].map(|it| it.to_string());
    let proofs = Vec::from_iter(proofs.into_iter().map(String::from)).join(" ");
    rows.csv(
        [text_cell(pool)]
            .into_iter()
            .chain(numbers)
            .chain(marks)
            .chain([proofs])
            .chain([const { String::new() }; 3]),
    )
}

fn add_gap(rows: &mut Rows, gap: Gap) -> Result<()> {
    if rows.format == RowFormat::Jsonl {
        return rows.json(&LedgerLine::Gap(GapRow { gap }));
    }
    let cells = [gap.from.into(), gap.until.map(String::from).unwrap_or_default(), gap.cause];
    rows.csv(vec![String::new(); HEADINGS.len() - cells.len()].into_iter().chain(cells))
}
