//! Single views: by round, by time, or around a sale.

use anyhow::Result;
use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use stillframe_api::service::{Detail, Failure, Millis, Params, Viewer, choice_in};
use stillframe_client::history::{GAP_HEADER, Gap, Moment, SEEN_AT_HEADER, Sale, Time};
use stillframe_client::wire::{Answer, Problem};
use stillframe_core::lattice::Height;
use stillframe_core::roster::number_at;
use utoipa::IntoParams;

use super::{App, default_timeout, not_kept};
use crate::coverage;
use crate::cursor::{Cursor, Kept};
use crate::index::{Place, Reading};
use crate::store::{Progress, Store};

/// No view is on its way, so a question about a round need not wait.
fn is_down(progress: &Progress) -> bool {
    progress.open_gap().is_some()
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ScanQuery {
    /// The first kept view of this round or a later one. Give this or `at`.
    #[param(format = "uint64")]
    round: Option<u64>,
    /// The last view that was kept by then.
    at: Option<Time>,
    /// Only these slots, such as `0-19,40`.
    slots: Option<String>,
    #[serde(default)]
    proof: bool,
    #[serde(default)]
    earlier_values: bool,
    /// How long to wait for a view of the last second to be on disk.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

/// Read a past view
#[utoipa::path(
    get,
    path = "/v1/scan",
    params(ScanQuery),
    responses(
        (status = 200, description = "It is as a node's scan",
            content((Answer = "application/json"), (Answer = "application/cbor")),
            headers(
                ("Stillframe-Seen-At" = String, description = "When the archive saw the view"),
                ("Stillframe-Gap" = String, description = "The gap that the question may fall into, as JSON"),
            )),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "It cannot say yet, its disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn scan(
    State(app): State<App>,
    Params(query): Params<ScanQuery>,
    viewer: Viewer,
) -> Result<Response, Failure> {
    let slots = choice_in(query.slots.as_deref())?;
    let moment = match (query.round, query.at) {
        (Some(round), None) => Moment::Round(round),
        (None, Some(time)) => Moment::At(time),
        _ => {
            let message =
                "this is an archive, which has no fresh view: give either `round` or `at`";
            return Err(Failure::bad_request(message));
        }
    };
    match moment {
        Moment::At(time) => app.settle(query.timeout_ms, time).await?,
        Moment::Round(round) => {
            let is_kept = |it: &Progress| it.known_until > 0 && it.height.round >= round;
            app.wait_until(query.timeout_ms, |it| is_kept(it) || is_down(it)).await;
        }
    }
    let read = move |store: &Store| {
        let Some((place, gap)) = find(store, moment)? else { return Ok(None) };
        let kept = Cursor::default().read(store, place)?;
        Ok(Some((place, gap, kept, store.roster_of(place.height.round)?)))
    };
    let Some((place, gap, Kept { snapshot, evidence }, roster)) = app.read(read).await? else {
        if app.store.progress.borrow().has_never_opened() {
            return Err(app.not_yet("the view"));
        }
        return Err(not_kept(match moment {
            Moment::Round(round) => format!("no view of round {round} or later has been kept yet"),
            Moment::At(time) => format!("no view from {time} or earlier is kept"),
        }));
    };
    let detail = Detail { has_proof: query.proof, earlier_values: query.earlier_values };
    let answer = viewer.answer(&snapshot, &roster, evidence, slots.as_ref(), detail)?;
    let gap = gap.map(|gap| [(GAP_HEADER, serde_json::json!(gap).to_string())]);
    Ok(([(SEEN_AT_HEADER, Time(place.time).to_string())], gap, answer).into_response())
}

/// The view for `moment`, and the gap that the moment may lie in.
fn find(store: &Store, moment: Moment) -> Result<Option<(Place, Option<Gap>)>> {
    // It is read first, so that a gap which ends meanwhile is in the index.
    let open_gap = store.progress.borrow().open_gap();
    store.index.read(|index| {
        Ok(match moment {
            Moment::Round(round) => match index.reaching(Height { round, weight: 0 })? {
                Some(place) if place.height.round == round => Some((place, None)),
                Some(place) => Some((place, gap_before(index, place)?)),
                None => None,
            },
            Moment::At(time) => {
                let next = index.gaps_after(time.0)?.next().transpose()?.or(open_gap);
                index.last_in(..=time.0)?.map(|place| (place, next.filter(|it| it.from < time)))
            }
        })
    })
}

/// All time before the first view counts as a gap.
fn gap_before(index: &Reading, place: Place) -> Result<Option<Gap>> {
    match index.last_in(..place.time)? {
        Some(_) => index.gap_ended_at(place.time),
        None => coverage::not_kept(index, 0),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SaleQuery {
    #[param(format = "uint64")]
    round: u64,
    /// As text, since a query cannot be parsed into so large a number.
    #[param(pattern = "^[0-9]{1,38}$")]
    weight: String,
    /// How long to wait for a view of the last second to be on disk.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

/// Find the view on which a grant was made
#[utoipa::path(
    get,
    path = "/v1/sale",
    params(SaleQuery),
    responses(
        (status = 200, description = "That view, or those on both sides", body = Sale),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "It cannot say yet, its disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn sale(
    State(app): State<App>,
    Params(SaleQuery { round, weight, timeout_ms }): Params<SaleQuery>,
) -> Result<Json<Sale>, Failure> {
    let weight =
        weight.parse().map_err(|error| Failure::bad_request(format!("weight: {error}")))?;
    let height = Height { round, weight };
    app.wait_until(timeout_ms, |it| it.height >= height || is_down(it)).await;
    let find = move |index: &Reading| {
        let after = index.reaching(height)?;
        let before = index.last_in(..after.map_or(u64::MAX, |it| it.time))?;
        // Views form a chain, so under one roster those of equal weight are equal.
        let is_same = |it: &Place| {
            it.height.weight == weight && number_at(it.height.round) == number_at(round)
        };
        if let Some(same) = after.into_iter().chain(before).find(is_same) {
            return Ok(Some(Sale {
                view: Some(same.entry()),
                before: None,
                after: None,
                gap: None,
            }));
        }
        // The very view may yet come.
        let Some(after) = after else { return Ok(None) };
        let (gap, before) = (gap_before(index, after)?, before.map(|it| it.entry()));
        Ok(Some(Sale { view: None, before, after: Some(after.entry()), gap }))
    };
    let sale = app.read(move |store| store.index.read(find)).await?;
    sale.map(Json).ok_or_else(|| app.not_yet(format!("a sale in round {round}")))
}
