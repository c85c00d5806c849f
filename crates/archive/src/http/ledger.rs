//! A pool's ledger: its totals, or a row for each site and period.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::Result;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use stillframe_api::service::{Failure, Millis, Params};
use stillframe_client::history::{Amounts, Gap, Ledger, LedgerRow, RowFormat, SiteAmounts, Time};
use stillframe_client::wire::Problem;
use stillframe_core::roster::pools::Pool;
use stillframe_reserve::ledger::{Account, Balance, Key, is_closed};
use utoipa::IntoParams;

use super::description::{GapRow, LedgerLine};
use super::export::{Rows, export, text_cell};
use super::monitor::{GAPS_MAX, gaps};
use super::{App, default_timeout};
use crate::clock;
use crate::coverage::{Misses, not_kept};
use crate::index::Reading;
use crate::ledger::{Proofs, accounts, balances};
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
    version: Version,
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
    let now = clock::steady();
    if !app.wait_until(timeout_ms, |it| it.heard >= now || it.open_gap().is_some()).await {
        return Err(app.not_yet("the ledger"));
    }
    let progress = app.store.progress.borrow().clone();
    let roster = app.store.roster();
    let pool =
        roster.as_ref().and_then(|it| it.pools().named(&pool)).cloned().ok_or_else(|| {
            let message = format!("no view that has been kept has a pool {pool:?}");
            Failure::new(StatusCode::NOT_FOUND, "unknown_pool", message)
        })?;
    let Some(format) = format else {
        let totals = app.read(move |store| totals(store, &progress, &pool, from..=last)).await?;
        return Ok(Json(totals).into_response());
    };
    let mut next = Key { pool: pool.number, period: from, slot: 0 };
    export(app, version, format, HEADINGS.into(), move |store, rows| {
        store.index.read(|index| {
            // They are read with each batch, since periods may expire between two.
            let misses = Misses::read(index, &pool, from..=last)?;
            let proofs = Proofs::open(index)?;
            for period in next.period..=last {
                // A site that has only a miss there gets a row too.
                let missed = misses.slots_in(period).map(|slot| (slot, (Account::default(), true)));
                let mut sites = BTreeMap::from_iter(missed);
                for row in accounts(index, pool.number, period..=period)? {
                    let (key, account) = row?;
                    sites.entry(key.slot).or_default().0 = account;
                }
                for (slot, (account, is_missed)) in sites {
                    let key = Key { period, slot, ..next };
                    if key >= next && rows.is_full() {
                        next = key;
                        return Ok(true);
                    } else if key >= next {
                        let mut amounts = amounts(account.balance());
                        amounts.partial |= is_missed || may_have_changed(&progress, key);
                        let proofs = proofs.of(key, &account)?.into_iter().map(Time).collect();
                        let site = SiteAmounts { slot, amounts };
                        add_row(rows, &pool.terms.name, LedgerRow { period, site, proofs })?;
                    }
                }
            }
            let gaps = gaps_of(index, &progress, &misses, usize::MAX)?;
            gaps.into_iter().try_for_each(|gap| add_gap(rows, gap))?;
            Ok(false)
        })
    })
}

/// So many of the newest gaps, and before them the time that is not kept, if that has taken accounts with it.
fn gaps_of(index: &Reading, progress: &Progress, misses: &Misses, most: usize) -> Result<Vec<Gap>> {
    let expired = not_kept(index, 0)?.filter(|_| misses.have_expired);
    Ok(expired.into_iter().chain(gaps(index, progress, most)?).collect())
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
    pool: &Pool,
    periods: RangeInclusive<u64>,
) -> Result<Ledger> {
    let (mut sites, kept_from, gaps) = store.index.read(|index| {
        let mut sites = balances(index, pool.number, periods.clone())?;
        let misses = Misses::read(index, pool, periods.clone())?;
        misses.slots().for_each(|slot| sites.entry(slot).or_default().is_partial = true);
        Ok((sites, index.first_in(..)?, gaps_of(index, progress, &misses, GAPS_MAX)?))
    })?;
    let is_partial = progress.open_gap().is_some();
    let mut all = Balance { is_partial, ..Balance::default() };
    for balance in sites.values_mut() {
        balance.is_partial |= is_partial;
        all.add(*balance);
    }
    let site = |(slot, balance)| SiteAmounts { slot, amounts: amounts(balance) };
    Ok(Ledger {
        pool: pool.terms.name.clone(),
        from: *periods.start(),
        count: periods.end() - periods.start() + 1,
        period_seconds: pool.calendar.map(|it| it.seconds),
        amounts: amounts(all),
        sites: sites.into_iter().map(site).collect(),
        kept_from: Time(kept_from.map_or(0, |it| it.time)),
        gaps,
    })
}

fn add_row(rows: &mut Rows, pool: &str, row: LedgerRow) -> Result<()> {
    if rows.format == RowFormat::Jsonl {
        return rows.json(&LedgerLine::Row(row));
    }
    let LedgerRow { period, site: SiteAmounts { slot, amounts }, proofs } = row;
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
