//! Read the pools, and what is free in them.

use std::cmp::Ordering;
use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response;
use serde::{Deserialize, Serialize};
use stillframe_client::pools::{
    Doubt, Fullest, Holder, Outlook, PoolTerms, Pools, Room, Span, Use,
};
use stillframe_client::wire::Problem;
use stillframe_core::NodeId;
use stillframe_core::roster::pools::{Cause, Pool};
use stillframe_reserve::{
    BID_PERIODS_MAX, Basis, PERIODS_AT_ONCE, Period, Refusal, Seen, Tally, Usage, off_sale,
};
use utoipa::IntoParams;

use super::visit::{CallQuery, Visit, now_seconds, pool_in};
use crate::app::App;
use crate::chosen;
use crate::failure::Failure;
use crate::floor::{Demand, Naming};
use crate::operations::default_timeout;
use crate::request::{Millis, Params};
use crate::stream::Reader;

/// About what an answer has for each site that holds some of a period, for each period, and for each pool.
const HOLDER_BYTES: usize = 50;
const PERIOD_BYTES: usize = 32;
const POOL_BYTES: usize = 400;

/// Answers with what `add_up` makes of `seen`, in about `size` bytes. That runs aside, once the connection
/// can take it.
async fn answer<T: Serialize + Send + 'static>(
    (app, visit, reader): (&App, Visit<'_>, Reader),
    seen: Seen,
    size: usize,
    add_up: impl FnOnce(&Seen) -> Result<T, Failure> + Send + 'static,
) -> Result<(Naming, Response), Failure> {
    let (round, deadline) = (seen.round, visit.deadline());
    let _charge = reader.account.charge_bytes(seen.own_bytes());
    let make = async move || app.pool_usage.run("pools", deadline, move |_| add_up(&seen)).await?;
    let response = reader.json_in_turn(size, Some(deadline), make).await?;
    Ok((visit.demand.naming(round), response))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct FreeQuery {
    pool: String,
    period: u64,
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

/// Read what is free in one period of a pool
#[utoipa::path(
    get,
    path = "/v1/free",
    params(FreeQuery),
    responses(
        (status = 200, description = "What a fresh scan shows", body = Room),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn free(
    State(app): State<Arc<App>>,
    Params(query): Params<FreeQuery>,
    demand: Demand,
    reader: Reader,
) -> Result<(Naming, Response), Failure> {
    let mut visit = Visit::admit(&app, demand, query.timeout_ms.0)?;
    let seen = visit.scan_pool(&query.pool).await?;
    let pool = pool_in(&seen.roster, &query.pool)?;
    let size = HOLDER_BYTES * pool.sites(seen.roster.slots()).count();
    let _charge = reader.account.charge_bytes(seen.own_bytes());
    // One period is soon added up, so it waits for no longer job.
    let make = async || Ok(room_in(&seen, pool, query.period, app.handle.slot()));
    let response = reader.json_in_turn(size, Some(visit.deadline()), make).await?;
    Ok((visit.demand.naming(seen.round), response))
}

fn room_in(seen: &Seen, pool: &Pool, period: Period, me: NodeId) -> Room {
    let tally = Tally::of(seen, pool, period);
    let off_sale = off_sale(pool, period, now_seconds());
    let sites = tally.holders().into_iter().map(|it| Holder {
        slot: it.slot,
        amount: it.amount(),
        basis: it.basis.code().into(),
    });
    Room {
        round: seen.round,
        limit: tally.limit,
        free: if off_sale == Some(Refusal::Over) { 0 } else { tally.free() },
        available: available(&tally, off_sale, me),
        lost: tally.is_lost,
        sites: sites.collect(),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct RangeQuery {
    /// The first period.
    from: u64,
    /// How many periods.
    #[param(minimum = 1, maximum = 4096)]
    count: u64,
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

/// Read a pool's limit and what is free, in a range of periods
#[utoipa::path(
    get,
    path = "/v1/pools/{name}",
    params(("name" = String, Path), RangeQuery),
    responses(
        (status = 200, description = "What one fresh scan shows", body = Outlook),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn pool(
    State(app): State<Arc<App>>,
    name: Result<Path<String>, PathRejection>,
    Params(RangeQuery { from, count, timeout_ms }): Params<RangeQuery>,
    demand: Demand,
    reader: Reader,
) -> Result<(Naming, Response), Failure> {
    let Path(name) = name.map_err(Failure::bad_request)?;
    let last = from.checked_add(count.wrapping_sub(1));
    let last = last.filter(|_| (1..=BID_PERIODS_MAX as u64).contains(&count)).ok_or_else(|| {
        Failure::bad_request(format!(
            "`count` must be 1 to {BID_PERIODS_MAX}, and end below period 2^64"
        ))
    })?;
    let mut visit = Visit::admit(&app, demand, timeout_ms.0)?;
    let (seen, me) = (visit.scan_pool(&name).await?, app.handle.slot());
    let add_up = move |seen: &Seen| {
        let pool = pool_in(&seen.roster, &name)?;
        let mut outlook = Outlook { round: seen.round, pool: name, from, ..Outlook::default() };
        for periods in Vec::from_iter(from..=last).chunks(PERIODS_AT_ONCE) {
            extend(&mut outlook, seen, pool, periods, me);
        }
        Ok(outlook)
    };
    answer((&app, visit, reader), seen, PERIOD_BYTES * count as usize, add_up).await
}

fn extend(outlook: &mut Outlook, seen: &Seen, pool: &Pool, periods: &[Period], me: NodeId) {
    let now = now_seconds();
    for tally in Tally::over(seen, pool, periods) {
        let off_sale = off_sale(pool, tally.place.1, now);
        let state = state_of(&tally, off_sale);
        let known = |figure| (!matches!(state, "over" | "lost" | "dropped")).then_some(figure);
        outlook.limit.push(tally.limit);
        outlook.taken.push(known(tally.taken()));
        outlook.free.push(known(tally.free()));
        outlook.available.push(available(&tally, off_sale, me));
        outlook.state.push(state.into());
    }
}

/// What the site would be granted now.
fn available(tally: &Tally, off_sale: Option<Refusal>, me: NodeId) -> u64 {
    if off_sale.is_some() { 0 } else { tally.available(me) }
}

fn state_of(tally: &Tally, off_sale: Option<Refusal>) -> &'static str {
    match tally.worst_basis() {
        _ if off_sale == Some(Refusal::Over) => "over",
        _ if tally.is_lost => "lost",
        Basis::Listed if off_sale.is_some() || !tally.is_open => "not_open",
        Basis::Listed => "exact",
        worst => worst.code(),
    }
}

/// List the pools, with their limits and doubts
#[utoipa::path(
    get,
    path = "/v1/pools",
    params(CallQuery),
    responses(
        (status = 200, description = "Those of the roster of a fresh scan", body = Pools),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn pools(
    State(app): State<Arc<App>>,
    Params(query): Params<CallQuery>,
    demand: Demand,
    reader: Reader,
) -> Result<(Naming, Response), Failure> {
    let mut visit = Visit::admit(&app, demand, query.limit())?;
    let (seen, me) = (visit.scan(&chosen::none()).await?.seen, app.handle.slot());
    let size = POOL_BYTES * seen.roster.pools().all().len();
    let add_up = move |seen: &Seen| {
        let pools = seen.roster.pools().all().iter().map(|it| terms_of(seen, it, me));
        Ok(Pools { round: seen.round, pools: pools.collect() })
    };
    answer((&app, visit, reader), seen, size, add_up).await
}

/// Only a period that is just full is at 100.
fn percent(it: &Fullest) -> u64 {
    let nearest = (100.0 * it.sold as f64 / it.limit.max(1) as f64).round() as u64;
    match it.sold.cmp(&it.limit) {
        Ordering::Less => nearest.min(99),
        Ordering::Equal => 100,
        Ordering::Greater => nearest.max(101),
    }
}

fn terms_of(seen: &Seen, pool: &Pool, me: NodeId) -> PoolTerms {
    let roster = &seen.roster;
    let usage = seen.covers(pool).then(|| {
        let Usage { periods, sold, fullest, blocked, oversold, .. } =
            Usage::of(seen, pool, now_seconds());
        let (from, until) = periods.map(|it| it.into_inner()).unzip();
        let fullest = fullest.map(|(period, sold, limit)| Fullest { period, sold, limit });
        let peak_percent = fullest.as_ref().map_or(0, percent);
        Use { from, until, sold, peak_percent, fullest, blocked, oversold }
    });
    let doubts = pool.doubts.iter().filter_map(|doubt| {
        let (cause, slot) = match doubt.cause {
            Cause::Disaster => ("restart", None),
            Cause::Key(slot) => ("key", Some(slot)),
            Cause::Ratings(_) => ("ratings", None),
            Cause::Limit(_) => return None,
        };
        Some(Doubt { cause: cause.into(), slot, roster: doubt.roster, free_from: doubt.free_from })
    });
    let span = |(periods, limit): (std::ops::RangeInclusive<Period>, _)| Span {
        from: *periods.start(),
        until: *periods.end(),
        limit,
    };
    let members = pool.sites(roster.slots()).filter(|slot| pool.terms.rating_of(*slot) > 0);
    let is_site = (me as usize) < roster.slots();
    PoolTerms {
        name: pool.terms.name.clone(),
        limit: pool.terms.limit,
        other_limits: pool.other_limits().into_iter().map(span).collect(),
        rating: if is_site { pool.terms.rating_of(me) } else { 0 },
        sites: members.count(),
        periods: pool.terms.periods,
        period_seconds: pool.calendar.map(|it| it.seconds),
        ahead: pool.calendar.map(|it| it.ahead),
        open_until: pool.open_until,
        doubts: doubts.collect(),
        usage,
    }
}

#[test]
fn only_a_period_that_is_just_full_is_at_100_percent() {
    let shares = [(996, 1000), (1000, 1000), (1001, 1000), (1, 0), (601, 500)];
    let percents = shares.map(|(sold, limit)| percent(&Fullest { period: 0, sold, limit }));
    assert_eq!(percents, [99, 100, 101, 101, 120]);
}
