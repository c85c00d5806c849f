//! Totals over a span, by the node's own code.

use axum::extract::{RawQuery, State};
use axum::http::Version;
use axum::response::Response;
use stillframe_api::service::{Failure, Params, PastTotals};
use stillframe_client::history::RowFormat;
use stillframe_client::totals::{Decimal, Sum};
use stillframe_client::wire::Problem;

use super::description::TotalsRow;
use super::export::{export, text_cell};
use super::walk::{SpanQuery, Step, Walk, add_csv};
use super::{App, not_kept};
use crate::cursor::{Cursor, Kept};

const COLUMNS: [&str; 7] = ["round", "group", "total", "counted", "left_out", "least", "greatest"];

/// Export the totals of one field
#[utoipa::path(
    get,
    path = "/v1/totals",
    params(
        SpanQuery,
        ("field" = String, Query, pattern = "^(/([^~/]|~[01])*)*$", max_length = 256,
            description = "A JSON pointer. This and the next five are as for a node's total"),
        ("slots" = Option<String>, Query),
        ("by" = Option<String>, Query),
        ("min" = Option<f64>, Query),
        ("max" = Option<f64>, Query),
        ("bound_by" = Option<String>, Query),
    ),
    responses(
        (status = 200, description = "One such row a line, or CSV. An export that fails is aborted",
            content((TotalsRow = "application/x-ndjson"), (String = "text/csv"))),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "It cannot say yet, its disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn totals(
    State(app): State<App>,
    version: Version,
    RawQuery(query): RawQuery,
) -> Result<Response, Failure> {
    // The keys that are not the span's are those of a node's total.
    let query = query.unwrap_or_default();
    let is_spans = |pair: &&str| SpanQuery::KEYS.contains(&pair.split('=').next().unwrap_or(pair));
    let (span, formula): (Vec<_>, Vec<_>) = query.split('&').partition(is_spans);
    let uri = format!("/?{}", span.join("&")).parse().map_err(Failure::bad_request)?;
    let Params::<SpanQuery>(span) = Params::of(&uri)?;
    let roster = app.store.roster().ok_or_else(|| not_kept("no view has been kept yet"))?;
    let mut adder = PastTotals::new(&formula.join("&"), &roster)?;
    let (mut walk, headings) = Walk::new(&app, &span, Cursor::default(), &COLUMNS).await?;
    export(app, version, span.format, headings, move |store, rows| {
        let step = walk.step(store, rows, |Kept { snapshot, evidence }| {
            let roster = store.roster_of(snapshot.round())?;
            Ok(adder.add_up(snapshot, &roster, &evidence).map_err(|it| it.belated().error))
        })?;
        let Step::View { seen_at, made: totals, .. } = step else {
            return Ok(matches!(step, Step::Unusable));
        };
        if rows.format == RowFormat::Jsonl {
            return rows.json(&TotalsRow::Totals { seen_at, totals: totals.into() }).map(|()| true);
        }
        // With groups there is no row for all slots, which a spreadsheet would count a second time.
        let rest = if totals.groups.is_some() { totals.ungrouped } else { Some(totals.all) };
        let sums = totals.groups.into_iter().flatten().chain(rest.map(|sum| (String::new(), sum)));
        for (group, sum) in sums {
            let names = [totals.round.to_string(), text_cell(&group)];
            add_csv(rows, seen_at, names.into_iter().chain(cells(&sum)))?;
        }
        Ok(true)
    })
}

fn cells(sum: &Sum) -> [String; 5] {
    let left_out: u32 = sum.excluded().iter().map(|(_, count)| count).sum();
    let text = |number: Option<Decimal>| number.map(|it| it.to_string()).unwrap_or_default();
    let [total, least, greatest] = [Some(sum.total), sum.least, sum.greatest].map(text);
    [total, sum.counted.to_string(), left_out.to_string(), least, greatest]
}
