//! The calls on pools. Those for a reservation, which is a bid of one period, are in this file.

mod answer;
pub(crate) mod bids;
mod clerk;
mod departed;
mod gauges;
mod patience;
pub(crate) mod pools;
mod receipts;
pub(crate) mod upkeep;
mod visit;

use std::sync::{Arc, Mutex, OnceLock};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use stillframe_client::pools::{Claim, GiveBack, Kept, Reservation};
use stillframe_client::wire::Problem;
use stillframe_reserve::{Grant, Keep, Outcome, Refusal, Request, Seen};

use self::answer::with_receipt;
use self::clerk::{Answer, Clerk};
use self::receipts::Receipts;
use self::visit::{CallQuery, Visit, check_id, draw_id, now_ms, pool_in};
use crate::app::App;
use crate::failure::Failure;
use crate::floor::{Demand, Naming};
use crate::request::{Params, Upload};
use crate::stream::Reader;

#[derive(Default)]
pub(crate) struct Reservations {
    pub gauges: gauges::Gauges,
    clerk: OnceLock<Clerk>,
    receipts: Arc<Receipts>,
    /// One of a light site's calls looks at the rivals for all.
    looking: tokio::sync::Mutex<()>,
    /// The claims in the last scan, most of which the next need not decode again.
    scanned: Mutex<Option<Seen>>,
}

/// Reserve an amount of a pool, for one period
#[utoipa::path(
    post,
    path = "/v1/reserve",
    params(CallQuery),
    request_body = Claim,
    responses(
        (status = 200, description = "Granted or not", body = Reservation),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "Not granted, but it may count: repeat it by its id", body = Problem),
    )
)]
pub(crate) async fn reserve(
    State(app): State<Arc<App>>,
    Params(query): Params<CallQuery>,
    demand: Demand,
    reader: Reader,
    upload: Upload,
) -> Result<(Naming, Response), Failure> {
    let mut visit = Visit::admit(&app, demand, query.limit())?;
    let Claim { pool, period, amount, id, receipt } = visit.read(upload).await?;
    if amount == 0 {
        return Err(Failure::bad_request("an amount must be above 0"));
    }
    let (slot, is_repeatable) = (app.handle.slot(), id.is_some());
    let id = check_id(id.unwrap_or_else(draw_id))?;
    let roster = visit.enter(&[&pool]).await?;
    let place = (pool_in(&roster, &pool)?.number, period);
    let request = Request::reserve(slot, place, &id, amount, is_repeatable);
    let Answer { outcome, sight, ground, .. } = visit.claim(&roster, &id, request).await?;
    let refusal = if let Outcome::Refused(refusal) = outcome { Some(refusal) } else { None };
    let keys = app.handle.secret_keys().filter(|_| receipt && refusal.is_none());
    let receipt = keys.and_then(|keys| {
        let grant =
            |time_ms| Grant { slot, pool: pool.clone(), period, amount, id: id.clone(), time_ms };
        app.reservations.receipts.of(grant(0), grant(now_ms()), &ground, keys)
    });
    let (reason, message) = refusal.map(|it| (it.code().into(), it.to_string())).unzip();
    let granted = outcome == Outcome::Granted;
    let answer =
        Reservation { granted, slot, pool, period, amount, id, reason, message, receipt: None };
    Ok((visit.demand.naming(sight.seen.round), with_receipt(&reader, answer, receipt)))
}

/// Give back what has not been sold of a claim
#[utoipa::path(
    post,
    path = "/v1/give-back",
    params(CallQuery),
    request_body = GiveBack,
    responses(
        (status = 200, description = "Saved", body = Kept),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "It may still take effect, and is safe to repeat", body = Problem),
    )
)]
pub(crate) async fn give_back(
    State(app): State<Arc<App>>,
    Params(query): Params<CallQuery>,
    demand: Demand,
    upload: Upload,
) -> Result<(Naming, Json<Kept>), Failure> {
    let mut visit = Visit::admit(&app, demand, query.limit())?;
    let GiveBack { pool, period, id, keep } = visit.read(upload).await?;
    let (slot, id) = (app.handle.slot(), check_id(id)?);
    let roster = visit.enter(&[&pool]).await?;
    let pool = pool_in(&roster, &pool)?;
    if pool.highest_rating(slot) == 0 {
        return Err(unknown_claim());
    }
    let request =
        Request::give_back(slot, Some((pool.number, period)), &id, Keep::everywhere(keep));
    let Answer { outcome, sight, .. } = visit.call(&id, request).await?;
    match outcome {
        Outcome::Kept(kept) => Ok((visit.demand.naming(sight.seen.round), Json(Kept { kept }))),
        Outcome::Refused(why) => Err(conflict(why)),
        _ => Err(unknown_claim()),
    }
}

fn conflict(why: Refusal) -> Failure {
    Failure::new(StatusCode::CONFLICT, why.code(), why)
}

fn unknown_claim() -> Failure {
    let message = "this site lists no claim with that id among its reservations in that pool and period. A bid is given \
                   back by its id, with `legs` for some of its periods";
    Failure::new(StatusCode::NOT_FOUND, "unknown_claim", message)
}
