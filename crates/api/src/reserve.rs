//! Reserve, give back, and read what is free.

mod clerk;
mod patience;
mod receipts;

use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, SystemTime};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use stillframe_client::pools::{
    Claim, GiveBack, Holder, ID_CHARACTERS_MAX, Kept, Reservation, Room,
};
use stillframe_client::wire::{BEHIND, Problem};
use stillframe_core::Roster;
use stillframe_core::members::Members;
use stillframe_core::roster::pools::Pool;
use stillframe_reserve::{
    CLAIMS_A_PERIOD_MAX, Grant, Name, Outcome, Period, Refusal, Request, Seen, Tally,
};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::IntoParams;

use self::clerk::{Clerk, Sight};
use self::receipts::Receipts;
use crate::app::App;
use crate::chosen::{self, Chosen};
use crate::diagnoses::late;
use crate::failure::Failure;
use crate::floor::{Demand, Naming};
use crate::handle::{Interest, Purpose};
use crate::operations::default_timeout;
use crate::request::{Millis, Params, Upload};

/// A light site follows no rounds, so a call that waits there looks at its rivals this often.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// An error names no more pools than this.
const POOLS_NAMED_MAX: usize = 10;

#[derive(Default)]
pub(crate) struct Reservations {
    clerk: OnceLock<Clerk>,
    receipts: Arc<Receipts>,
    /// One of a light site's calls looks at the rivals for all.
    looking: tokio::sync::Mutex<()>,
    /// The claims in the last scan, most of which the next need not decode again.
    scanned: Mutex<Option<Seen>>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct CallQuery {
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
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
    upload: Upload,
) -> Result<(Naming, Json<Reservation>), Failure> {
    let mut visit = Visit::new(&app, demand, query.timeout_ms.0);
    let Claim { pool, period, amount, id, receipt } = visit.read(upload).await?;
    if amount == 0 {
        return Err(Failure::bad_request("an amount must be above 0"));
    }
    let request = Request::Reserve { amount, is_repeatable: id.is_some() };
    let draw = || format!("{:016x}", getrandom::u64().expect("the system has random numbers"));
    let (slot, id) = (app.handle.slot(), id.unwrap_or_else(draw));
    let (outcome, sight) = visit.call(&pool, period, &id, request).await?;
    let refusal = if let Outcome::Refused(refusal) = outcome { Some(refusal) } else { None };
    let keys = app.handle.secret_keys().filter(|_| receipt && refusal.is_none());
    let receipt = keys.and_then(|keys| {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let grant = Grant { slot, pool: pool.clone(), period, amount, id: id.clone(), time_ms };
        app.reservations.receipts.of(grant, &sight, keys)
    });
    let (reason, message) = refusal.map(|it| (it.code().into(), it.to_string())).unzip();
    let granted = outcome == Outcome::Granted;
    let answer = Reservation { granted, slot, pool, period, amount, id, reason, message, receipt };
    Ok((visit.demand.naming(sight.seen.round), Json(answer)))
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
    let mut visit = Visit::new(&app, demand, query.timeout_ms.0);
    let GiveBack { pool, period, id, keep } = visit.read(upload).await?;
    match visit.call(&pool, period, &id, Request::GiveBack { keep }).await? {
        (Outcome::Kept(kept), sight) => {
            Ok((visit.demand.naming(sight.seen.round), Json(Kept { kept })))
        }
        (Outcome::Refused(why), _) => Err(Failure::new(StatusCode::CONFLICT, why.code(), why)),
        _ => Err(unknown_claim()),
    }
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
) -> Result<(Naming, Json<Room>), Failure> {
    let mut visit = Visit::new(&app, demand, query.timeout_ms.0);
    let seen = loop {
        // The scan may bring a guest word of a later roster, whose pool has more sites.
        let roster = app.handle.roster();
        let sites = sites_of(&roster, roster.pools().named(&query.pool).into_iter());
        let Sight { seen, .. } = visit.scan(&Some(sites)).await?;
        if seen.covers(pool_in(&seen.roster, &query.pool)?) {
            break seen;
        }
    };
    let tally = Tally::of(&seen, pool_in(&seen.roster, &query.pool)?, query.period);
    let own =
        tally.count(app.handle.slot()).map_or(0, |own| own.rating.saturating_sub(own.amount()));
    let holders = tally.counts.iter().filter(|it| it.amount() > 0);
    let sites = holders.map(|it| Holder {
        slot: it.slot,
        amount: it.amount(),
        basis: it.basis.code().into(),
    });
    let room = Room {
        round: seen.round,
        limit: tally.limit,
        free: tally.free(),
        available: tally.free().min(own),
        lost: tally.is_lost,
        sites: sites.collect(),
    };
    Ok((visit.demand.naming(seen.round), Json(room)))
}

/// One request, with its deadline and its floor.
struct Visit<'a> {
    app: &'a App,
    demand: Demand,
    start: Instant,
    limit: Duration,
}

impl<'a> Visit<'a> {
    fn new(app: &'a App, demand: Demand, limit: Duration) -> Self {
        Self { app, demand, start: Instant::now(), limit }
    }

    /// The body as JSON, whatever its content type: `curl -d` names another.
    async fn read<T: DeserializeOwned>(&self, upload: Upload) -> Result<T, Failure> {
        let (body, ..) =
            timeout_at(self.start + self.limit, upload.read()).await.map_err(|_| {
                let message = format!("the request's body did not arrive in {:?}", self.limit);
                Failure::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
            })??;
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
        let wrong = |fault: &dyn std::fmt::Display| {
            Failure::bad_request(format!("the body is not the JSON that this call takes: {fault}"))
        };
        let mut json = serde_json::Deserializer::from_slice(text);
        let request = serde_path_to_error::deserialize(&mut json).map_err(|it| wrong(&it))?;
        json.end().map(|()| request).map_err(|it| wrong(&it))
    }

    /// A certified view with at least the `chosen` slots.
    async fn scan(&mut self, chosen: &Chosen) -> Result<Sight, Failure> {
        let (app, deadline) = (self.app, self.start + self.limit);
        // A grant may come to rest on it, and its receipt needs the certificate.
        let scan =
            async { app.handle.certified(self.demand.scan(app, chosen, &mut None).await?).await };
        let Ok(fresh) = timeout_at(deadline, scan).await else {
            self.demand.check(self.limit)?;
            return Err(late(app, format!("No scan finished in {:?}.", self.limit)).await);
        };
        let mut last = app.reservations.scanned.lock().unwrap_or_else(PoisonError::into_inner);
        let sight = Sight::of(&app.handle, fresh?, last.as_ref()).ok_or_else(|| {
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, BEHIND, "the node is changing its roster")
        })?;
        *last = Some(sight.seen.clone());
        Ok(sight)
    }

    /// A view with every site that shares a pool with this one. While `interest` is kept, a light site's
    /// acknowledgments have those too.
    async fn scan_rivals(&mut self, interest: &mut Option<Interest>) -> Result<Sight, Failure> {
        let (handle, me) = (&self.app.handle, self.app.handle.slot());
        loop {
            let roster = handle.roster();
            let rivals = handle.is_guest().then(|| sites_of(&roster, roster.pools().of(me)));
            *interest = handle.choose(Purpose::Updates, &rivals).await?;
            let fresh = self.scan(&rivals).await?;
            // The scan may bring a guest word of a later roster, whose pools have more sites.
            if fresh.seen.roster.pools().of(me).all(|it| fresh.seen.covers(it)) {
                return Ok(fresh);
            }
        }
    }

    /// A grant, a refusal, or what is kept.
    async fn call(
        &mut self,
        pool: &str,
        period: Period,
        id: &str,
        request: Request,
    ) -> Result<(Outcome, Arc<Sight>), Failure> {
        let Self { app, start, limit, .. } = *self;
        if !(1..=ID_CHARACTERS_MAX).contains(&id.chars().count()) {
            return Err(Failure::bad_request(format!(
                "an id has 1 to {ID_CHARACTERS_MAX} characters"
            )));
        }
        app.handle.check_membership()?;
        app.handle.check_limits(0, limit).await?;
        let (handle, me) = (&app.handle, app.handle.slot());
        let is_in_pool = || handle.roster().pools().of(me).any(|it| it.terms.name == pool);
        // The node may be behind the change that put it in the pool.
        if !is_in_pool() {
            self.scan(&chosen::none()).await?;
        }
        let roster = handle.roster();
        let name = Name::new(me, pool_in(&roster, pool)?.number, period, id);
        if !is_in_pool() {
            if matches!(request, Request::GiveBack { .. }) {
                return Err(unknown_claim());
            }
            let fresh = self.scan(&chosen::none()).await?;
            return Ok((Outcome::Refused(Refusal::Rating), Arc::new(fresh)));
        }
        // Every call begins from a fresh view. It is above the caller's floor, and shows what another
        // process with this key has been granted.
        let (asked, mut interest) = (Instant::now(), None);
        let fresh = self.scan_rivals(&mut interest).await?;
        let contest = patience::contest(&roster, pool_in(&roster, pool)?, asked.elapsed());
        handle.check_limits(0, limit).await?;
        let scanned = fresh.snapshot.clone();
        let clerk = app.reservations.clerk.get_or_init(|| {
            Clerk::start(
                handle.clone(),
                fresh,
                app.reservations.receipts.clone(),
                app.gate.saved.subscribe(),
            )
        });
        let answer = async {
            let mut call = clerk.call(name, request, scanned).await;
            let hurried = async {
                for (wait, haste) in patience::steps(limit, contest) {
                    match timeout_at(start + wait, &mut call.answer).await {
                        Ok(answer) => return answer,
                        Err(_) => call.hurry(haste),
                    }
                }
                (&mut call.answer).await
            };
            let looks = async {
                let _turn = app.reservations.looking.lock().await;
                loop {
                    sleep(LOOK_GAP).await;
                    if let Ok(fresh) = self.scan_rivals(&mut interest).await {
                        clerk.show(name, fresh.snapshot);
                    }
                }
            };
            tokio::select! {
                answer = hurried => answer,
                never = looks, if handle.is_guest() => never,
            }
        };
        match timeout_at(start + limit, answer).await {
            Ok(Ok((Outcome::Unknown, _))) => Err(unknown_claim()),
            Ok(Ok((Outcome::OtherAmount(other), _))) => {
                let message =
                    format!("this id is that of a claim for {other}: give a new claim a new id");
                Err(Failure::new(StatusCode::CONFLICT, "id_reused", message))
            }
            Ok(Ok((Outcome::Full, _))) => {
                let message = format!(
                    "the site has no room to list this claim. It keeps at most {CLAIMS_A_PERIOD_MAX} \
                     ids in a period, and drops no later period for an earlier one: \
                     make fewer and larger claims, or leave out the id"
                );
                Err(Failure::new(StatusCode::CONFLICT, "too_many_claims", message))
            }
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(_)) => {
                let message = "the call may still take effect, but the node has stopped";
                Err(Failure::new(StatusCode::GATEWAY_TIMEOUT, "stopped", message))
            }
            Err(_) => {
                let what =
                    format!("The call did not end in {limit:?}. Repeat it with the id {id:?}.");
                Err(late(app, what).await)
            }
        }
    }
}

fn sites_of<'a>(roster: &Roster, pools: impl Iterator<Item = &'a Pool>) -> Arc<Members> {
    Arc::new(pools.flat_map(|pool| pool.sites(roster.slots())).collect())
}

fn unknown_claim() -> Failure {
    let message = "this site lists no claim with that id in that pool and period";
    Failure::new(StatusCode::NOT_FOUND, "unknown_claim", message)
}

fn pool_in<'a>(roster: &'a Roster, name: &str) -> Result<&'a Pool, Failure> {
    roster.pools().named(name).ok_or_else(|| {
        let known = roster.pools().all().iter().take(POOLS_NAMED_MAX).map(|it| &it.terms.name);
        let message = format!(
            "the roster has no such pool, but has {:?}. `stillframe roster pool` makes one",
            Vec::from_iter(known)
        );
        Failure::new(StatusCode::NOT_FOUND, "unknown_pool", message)
    })
}
