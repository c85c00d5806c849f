//! One request on pools: its scans, and its calls to the site's desk.

use std::collections::BTreeSet;
use std::sync::{Arc, PoisonError};
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use stillframe_client::pools::ID_CHARACTERS_MAX;
use stillframe_client::wire::BEHIND;
use stillframe_core::Roster;
use stillframe_core::members::Members;
use stillframe_core::roster::pools::Pool;
use stillframe_reserve::{CLAIMS_A_PERIOD_MAX, Outcome, Refusal, Request, Seen};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::IntoParams;

use super::clerk::{Answer, Clerk, Sight};
use super::patience;
use crate::app::App;
use crate::chosen::{self, Chosen};
use crate::diagnoses::late;
use crate::failure::Failure;
use crate::floor::Demand;
use crate::handle::{Interest, Purpose};
use crate::operations::default_timeout;
use crate::request::{Millis, Upload};

/// A light site follows no rounds, so a call that waits there looks at its rivals this often.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// An error names no more pools than this.
const POOLS_NAMED_MAX: usize = 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct CallQuery {
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

impl CallQuery {
    pub(super) fn limit(&self) -> Duration {
        self.timeout_ms.0
    }
}

/// One request, with its deadline and its floor.
pub(super) struct Visit<'a> {
    app: &'a App,
    pub demand: Demand,
    start: Instant,
    limit: Duration,
}

impl<'a> Visit<'a> {
    pub fn new(app: &'a App, demand: Demand, limit: Duration) -> Self {
        Self { app, demand, start: Instant::now(), limit }
    }

    /// For a client's call. A sale rests on it, so it is shed as late as an update.
    pub fn admit(app: &'a App, demand: Demand, limit: Duration) -> Result<Self, Failure> {
        let limit = demand.wait.time_left(limit)?;
        Ok(Self::new(app, demand, limit))
    }

    pub fn deadline(&self) -> Instant {
        self.start + self.limit
    }

    /// What the `work` gives, unless the call's time is up first.
    pub async fn in_time<T>(&self, work: impl Future<Output = T>) -> Result<T, Failure> {
        match timeout_at(self.deadline(), work).await {
            Ok(done) => Ok(done),
            Err(_) => Err(late(
                self.app,
                self.deadline(),
                format!("The call did not end in {:?}.", self.limit),
            )
            .await),
        }
    }

    /// The body as JSON, whatever its content type: `curl -d` names another.
    pub async fn read<T: DeserializeOwned>(&self, upload: Upload) -> Result<T, Failure> {
        let (body, ..) =
            timeout_at(self.start + self.limit, upload.read()).await.map_err(|_| {
                let message = format!("the request's body did not arrive in {:?}", self.limit);
                Failure::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
            })??;
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
        let wrong = |fault: &dyn std::fmt::Display| {
            Failure::bad_request(format!("the body is not the JSON that this call takes: {fault}"))
        };
        // An array would be read as the fields in their order, so that `[]` gave a whole bid back.
        if !text.trim_ascii_start().starts_with(b"{") {
            return Err(wrong(&"it must be an object, such as {}"));
        }
        let mut json = serde_json::Deserializer::from_slice(text);
        let request = serde_path_to_error::deserialize(&mut json).map_err(|it| wrong(&it))?;
        json.end().map(|()| request).map_err(|it| wrong(&it))
    }

    /// A certified view with at least the `chosen` slots.
    pub async fn scan(&mut self, chosen: &Chosen) -> Result<Sight, Failure> {
        let (app, deadline) = (self.app, self.start + self.limit);
        // A grant may come to rest on it, and its receipt needs the certificate.
        let scan =
            async { app.handle.certified(self.demand.scan(app, chosen, &mut None).await?).await };
        let Ok(fresh) = timeout_at(deadline, scan).await else {
            self.demand.check(self.limit)?;
            return Err(late(app, deadline, format!("No scan finished in {:?}.", self.limit)).await);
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
            let rivals = handle.is_guest().then(|| {
                let mut sites = sites_of(&roster, roster.pools().of(me));
                sites.insert(me);
                Arc::new(sites)
            });
            *interest = handle.choose(Purpose::Updates, &rivals).await?;
            let fresh = self.scan(&rivals).await?;
            // The scan may bring a guest word of a later roster, whose pools have more sites.
            if fresh.seen.roster.pools().of(me).all(|it| fresh.seen.covers(it)) {
                return Ok(fresh);
            }
        }
    }

    /// A view with all sites of that pool.
    pub async fn scan_pool(&mut self, pool: &str) -> Result<Seen, Failure> {
        loop {
            // The scan may bring a guest word of a later roster, whose pool has more sites.
            let roster = self.app.handle.roster();
            let sites = sites_of(&roster, roster.pools().named(pool).into_iter());
            let Sight { seen, .. } = self.scan(&Some(Arc::new(sites))).await?;
            if seen.covers(pool_in(&seen.roster, pool)?) {
                return Ok(seen);
            }
        }
    }

    /// Checks that the site may write, and gives a roster that is new enough to say whether it is in
    /// those pools.
    pub async fn enter(&mut self, pools: &[&str]) -> Result<Arc<Roster>, Failure> {
        let handle = &self.app.handle;
        handle.check_membership()?;
        handle.check_limits(0, self.limit).await?;
        let roster = handle.roster();
        let is_in = |name| {
            roster.pools().named(name).is_some_and(|it| it.highest_rating(handle.slot()) > 0)
        };
        // The node may be behind the change that put it in a pool.
        if !pools.iter().copied().all(is_in) {
            self.scan(&chosen::none()).await?;
        }
        Ok(handle.roster())
    }

    /// A grant or a refusal. `roster` is what [`Visit::enter`] gave.
    pub async fn claim(
        &mut self,
        roster: &Roster,
        id: &str,
        request: Request,
    ) -> Result<Answer, Failure> {
        let me = self.app.handle.slot();
        let pools =
            Vec::from_iter(request.pools().into_iter().flat_map(|it| roster.pools().numbered(it)));
        if pools.iter().any(|pool| pool.highest_rating(me) == 0) {
            let sites = Some(Arc::new(sites_of(roster, pools.into_iter())));
            let (outcome, sight) =
                (Outcome::Refused(Refusal::Rating), Arc::new(self.scan(&sites).await?));
            let (remainder, ground) = (Default::default(), sight.clone());
            return Ok(Answer { outcome, remainder, sight, ground });
        }
        self.call(id, request).await
    }

    /// Has the site's clerk, which this may start, go on from a `fresh` scan.
    pub fn clerk_from(&self, fresh: Sight) -> &'a Clerk {
        let (app, scanned) = (self.app, fresh.snapshot.clone());
        let clerk = app.reservations.clerk.get_or_init(|| {
            let receipts = app.reservations.receipts.clone();
            Clerk::start(app.handle.clone(), fresh, receipts)
        });
        clerk.show(scanned);
        clerk
    }

    /// The desk's answer to the `request`, which has that `id`.
    pub async fn call(&mut self, id: &str, request: Request) -> Result<Answer, Failure> {
        let Self { app, start, limit, .. } = *self;
        let handle = &app.handle;
        // Every call begins from a fresh view. It is above the caller's floor, and shows what another
        // process with this key has been granted.
        let (asked, mut interest) = (Instant::now(), None);
        let fresh = self.scan_rivals(&mut interest).await?;
        let (roster, scan) = (handle.roster(), asked.elapsed());
        let pools = BTreeSet::from_iter(request.pools()).into_iter();
        let pools = pools.filter_map(|number| roster.pools().numbered(number));
        let contest = pools.map(|pool| patience::contest(&roster, pool, scan)).max();
        let steps = patience::steps(limit, contest.unwrap_or_default());
        handle.check_limits(0, limit).await?;
        let clerk = self.clerk_from(fresh);
        let answer = async {
            let hurried = async move {
                let mut call = clerk.call(request).await;
                for (wait, haste) in steps {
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
                        clerk.show(fresh.snapshot);
                    }
                }
            };
            tokio::select! {
                answer = hurried => answer,
                never = looks, if handle.is_guest() => never,
            }
        };
        match timeout_at(start + limit, answer).await {
            Ok(Ok(answer)) => failure_of(answer.outcome).map_or(Ok(answer), Err),
            Ok(Err(_)) => {
                let message = "the call may still take effect, but the node has stopped";
                Err(Failure::new(StatusCode::GATEWAY_TIMEOUT, "stopped", message))
            }
            Err(_) => {
                let what =
                    format!("The call did not end in {limit:?}. Repeat it with the id {id:?}.");
                Err(late(app, self.start + limit, what).await)
            }
        }
    }
}

fn sites_of<'a>(roster: &Roster, pools: impl Iterator<Item = &'a Pool>) -> Members {
    pools.flat_map(|pool| pool.sites(roster.slots())).collect()
}

pub(super) fn draw_id() -> String {
    format!("{:016x}", getrandom::u64().expect("the system has random numbers"))
}

pub(super) fn check_id(id: String) -> Result<String, Failure> {
    let fits = (1..=ID_CHARACTERS_MAX).contains(&id.chars().count());
    let wrong = || Failure::bad_request(format!("an id has 1 to {ID_CHARACTERS_MAX} characters"));
    fits.then_some(id).ok_or_else(wrong)
}

pub(super) fn now_seconds() -> u64 {
    now_ms() / 1000
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The error for an outcome that has had no effect, and is no judgment on the claim.
fn failure_of(outcome: Outcome) -> Option<Failure> {
    let (code, message) = match outcome {
        Outcome::OtherAmount(other) => (
            "id_reused",
            format!("this id is that of a claim for {other} in all: give a new claim a new id"),
        ),
        Outcome::Full => (
            "too_many_claims",
            format!(
                "the site has no room to list this, and drops no open period for it. Give back what \
                 will not be sold, or make fewer and larger bids with shorter ids. A period takes \
                 {CLAIMS_A_PERIOD_MAX} reservations with ids. With no calendar, a pool's periods \
                 leave only once its market has passed them"
            ),
        ),
        Outcome::NeedsNewerVersion => (
            "old_wire_version",
            "bids, and a light site's reservations, need wire version 9: have the operator run \
             `stillframe roster version 9`"
                .into(),
        ),
        Outcome::Granted | Outcome::Refused(_) | Outcome::Kept(_) | Outcome::Unknown => {
            return None;
        }
    };
    Some(Failure::new(StatusCode::CONFLICT, code, message))
}

pub(super) fn pool_in<'a>(roster: &'a Roster, name: &str) -> Result<&'a Pool, Failure> {
    roster.pools().named(name).ok_or_else(|| {
        let known = roster.pools().all().iter().take(POOLS_NAMED_MAX).map(|it| &it.terms.name);
        let message = format!(
            "the roster has no such pool, but has {:?}. `stillframe roster pool` makes one",
            Vec::from_iter(known)
        );
        Failure::new(StatusCode::NOT_FOUND, "unknown_pool", message)
    })
}
