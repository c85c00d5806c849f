//! Bid for ranges of periods, list what the site holds, and give it back.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response;
use stillframe_client::bids::{self as wire, Decision, Holding, Holdings, Remainder, Short};
use stillframe_client::wire::Problem;
use stillframe_core::{NodeId, Roster};
use stillframe_reserve::{
    Amount, Deal, Keep, Leg, Legs, Name, NamedLeg, Outcome, Refusal, Request, Seen, Shortfall,
    Tallies, off_sale,
};

use super::answer::with_receipt;
use super::clerk::Answer;
use super::conflict;
use super::visit::{CallQuery, Visit, check_id, draw_id, now_ms, now_seconds, pool_in};
use crate::app::App;
use crate::failure::Failure;
use crate::floor::{Demand, Naming};
use crate::request::{Params, Upload};
use crate::stream::Reader;

/// About what an answer has for each period that is short.
const SHORT_BYTES: usize = 80;
/// The same for each byte of the site's claims, in which a run of equal amounts is short.
const LISTED_BYTES_A_BYTE: usize = 32;

/// Bid for ranges of periods in one or more pools, all or nothing
#[utoipa::path(
    post,
    path = "/v1/bids",
    params(CallQuery),
    request_body = wire::Bid,
    responses(
        (status = 200, description = "Granted or not", body = Decision),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "Not granted, but it may count: repeat it by its id", body = Problem),
    )
)]
pub(crate) async fn bid(
    State(app): State<Arc<App>>,
    Params(query): Params<CallQuery>,
    demand: Demand,
    reader: Reader,
    upload: Upload,
) -> Result<(Naming, Response), Failure> {
    let mut visit = Visit::admit(&app, demand, query.limit())?;
    let wire::Bid { id, legs: asked, receipt } = visit.read(upload).await?;
    let (slot, id) = (app.handle.slot(), check_id(id.unwrap_or_else(draw_id))?);
    let roster = visit.enter(&pool_names(&asked)).await?;
    let legs = numbered(&roster, &asked)?;
    if legs.is_nothing() {
        return Err(Failure::bad_request("a bid needs a leg with an amount above 0"));
    }
    let request = Request::bid(slot, &id, legs.clone());
    let name = request.name;
    let Answer { outcome, sight, ground, .. } = visit.claim(&roster, &id, request).await?;
    let refusal = if let Outcome::Refused(refusal) = outcome { Some(refusal) } else { None };
    let naming = visit.demand.naming(sight.seen.round);
    let keys = app.handle.secret_keys().filter(|_| receipt && refusal.is_none());
    let receipt = keys.and_then(|keys| {
        let deal = |time_ms| deal(slot, &id, false, &asked, time_ms);
        app.reservations.receipts.of(deal(0), deal(now_ms()), &ground, keys)
    });
    let decision = |short: Vec<Short>| Decision {
        granted: outcome == Outcome::Granted,
        slot,
        id,
        legs: asked,
        reason: refusal.map(|it| it.code().into()),
        message: refusal.map(|why| explain(why, &short)),
        short,
        receipt: None,
    };
    if refusal.is_none_or(|it| it == Refusal::GivenBack) {
        return Ok((naming, with_receipt(&reader, decision(Vec::new()), receipt)));
    }
    let _charge = reader.account.charge_view(&sight.snapshot);
    let make = async || Ok(decision(short(&sight.seen, slot, name, &legs).unwrap_or_default()));
    Ok((naming, reader.json_in_turn(SHORT_BYTES * legs.held().len(), None, make).await?))
}

fn explain(why: Refusal, short: &[Short]) -> String {
    match short.split_first() {
        None => why.to_string(),
        Some((Short { pool, period, asked, free, .. }, [])) => {
            format!("{why}. Pool {pool} has {free} of {asked} for period {period}")
        }
        Some((Short { pool, period, asked, free, .. }, more)) => format!(
            "{why}. Pool {pool} has {free} of {asked} for period {period}, and {} more are short",
            more.len()
        ),
    }
}

/// Give back what has not been sold of a bid, or cancel one that is yet to arrive
#[utoipa::path(
    post,
    path = "/v1/bids/{id}/give-back",
    params(("id" = String, Path, min_length = 1, max_length = 200), CallQuery),
    request_body = wire::Keep,
    responses(
        (status = 200, description = "Saved", body = Remainder),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "It may still take effect, and is safe to repeat", body = Problem),
    )
)]
pub(crate) async fn give_back_bid(
    State(app): State<Arc<App>>,
    id: Result<Path<String>, PathRejection>,
    Params(query): Params<CallQuery>,
    demand: Demand,
    reader: Reader,
    upload: Upload,
) -> Result<(Naming, Response), Failure> {
    let mut visit = Visit::admit(&app, demand, query.limit())?;
    let wire::Keep { keep, legs } = visit.read(upload).await?;
    let (slot, id) = (app.handle.slot(), check_id(id.map_err(Failure::bad_request)?.0)?);
    let elsewhere = keep.unwrap_or(if legs.is_some() { Amount::MAX } else { 0 });
    let legs = legs.unwrap_or_default();
    let roster = visit.enter(&pool_names(&legs)).await?;
    let keep = Keep { legs: numbered(&roster, &legs)?, elsewhere };
    let Answer { outcome, remainder, sight, .. } =
        visit.call(&id, Request::give_back(slot, None, &id, keep)).await?;
    if let Outcome::Refused(why) = outcome {
        return Err(conflict(why));
    }
    let legs = named(&sight.seen.roster, &remainder.legs);
    let receipt = app.handle.secret_keys().filter(|_| remainder.is_provable).and_then(|keys| {
        let deal = |time_ms| deal(slot, &id, true, &legs, time_ms);
        app.reservations.receipts.of(deal(0), deal(now_ms()), &sight, keys)
    });
    let (kept, partial, unsure) = (remainder.total(), remainder.is_partial, remainder.is_unsure);
    let answer = Remainder { slot, id, kept, legs, partial, unsure, receipt: None };
    Ok((visit.demand.naming(sight.seen.round), with_receipt(&reader, answer, receipt)))
}

/// List the bids and reservations that this site still holds
#[utoipa::path(
    get,
    path = "/v1/bids",
    params(CallQuery),
    responses(
        (status = 200, description = "What a fresh scan shows", body = Holdings),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn bids(
    State(app): State<Arc<App>>,
    Params(query): Params<CallQuery>,
    demand: Demand,
    reader: Reader,
) -> Result<(Naming, Response), Failure> {
    let (mut visit, slot) = (Visit::admit(&app, demand, query.limit())?, app.handle.slot());
    if slot as usize >= app.handle.roster().slots() {
        app.handle.check_limits(0, query.limit()).await?;
    }
    let fresh = visit.scan(&Some(Arc::new([slot].into_iter().collect()))).await?;
    let (round, _charge) = (fresh.seen.round, reader.account.charge_view(&fresh.snapshot));
    let size = LISTED_BYTES_A_BYTE * fresh.snapshot.claims(slot).1.len();
    let make = async || {
        let held = match app.reservations.clerk.get() {
            Some(clerk) => visit.in_time(clerk.holdings(fresh.into())).await?,
            None => fresh.seen.holdings(slot, now_seconds()),
        };
        let roster = app.handle.roster();
        let bids = held.ok_or_else(|| conflict(Refusal::Lying))?.into_iter().map(|it| Holding {
            id: it.id.as_deref().map(Into::into),
            legs: named(&roster, &it.legs),
            state: it.standing.code().into(),
            reservation: it.name.place.is_some(),
        });
        Ok(Holdings { round, slot, bids: bids.collect() })
    };
    let response = reader.json_in_turn(size, Some(visit.deadline()), make).await?;
    Ok((visit.demand.naming(round), response))
}

fn pool_names(legs: &[wire::Leg]) -> Vec<&str> {
    legs.iter().map(|leg| leg.pool.as_str()).collect()
}

fn numbered(roster: &Roster, legs: &[wire::Leg]) -> Result<Legs, Failure> {
    let leg = |wire::Leg { pool, from, amounts }: &wire::Leg| {
        Ok(Leg { pool: pool_in(roster, pool)?.number, from: *from, amounts: amounts.clone() })
    };
    Legs::new(legs.iter().map(leg).collect::<Result<_, Failure>>()?).map_err(Failure::bad_request)
}

/// It leaves out any leg that a thief has listed for a pool which does not exist.
fn named(roster: &Roster, legs: &[Leg]) -> Vec<wire::Leg> {
    let named = legs.iter().filter_map(|Leg { pool, from, amounts }| {
        let pool = &roster.pools().numbered(*pool)?.terms.name;
        Some(wire::Leg::new(pool, *from, amounts.iter().copied()))
    });
    named.collect()
}

fn deal(slot: NodeId, id: &str, is_give_back: bool, legs: &[wire::Leg], time_ms: u64) -> Deal {
    let leg = |wire::Leg { pool, from, amounts }| NamedLeg { pool, from, amounts };
    Deal {
        slot,
        id: id.into(),
        is_give_back,
        legs: legs.iter().cloned().map(leg).collect(),
        time_ms,
    }
}

fn short(seen: &Seen, slot: NodeId, name: Name, legs: &Legs) -> Option<Vec<Short>> {
    let now = now_seconds();
    let closed = Vec::from_iter(legs.held().into_iter().filter_map(|(place, asked)| {
        let reason = off_sale(seen.roster.pools().numbered(place.0)?, place.1, now)?;
        Some(Shortfall { place, asked, free: 0, reason })
    }));
    let shortfalls = if closed.is_empty() {
        Tallies::of(seen, slot, legs)?.shortfalls(slot, name, legs)
    } else {
        closed
    };
    let short = shortfalls.into_iter().map(|it| {
        let pool = seen.roster.pools().numbered(it.place.0)?.terms.name.clone();
        let reason = it.reason.code().into();
        Some(Short { pool, period: it.place.1, asked: it.asked, free: it.free, reason })
    });
    short.collect()
}
