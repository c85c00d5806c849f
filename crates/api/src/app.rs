//! The routes, and the state that they share.

use std::sync::Arc;
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode, Uri};
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use stillframe_client::Status;
use stillframe_client::wire::JSON;
use stillframe_core::STATUS_POLL_MAX;
use tokio::time::timeout;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::ahead::Holdings;
use crate::checkup::Checkups;
use crate::clock::since_boot;
use crate::diagnoses::Diagnoses;
use crate::failure::Failure;
use crate::gate::Gate;
use crate::pass::{self, Challenges};
use crate::prepared::Prepared;
use crate::probe::{Probe, probe};
use crate::reserve::{self, Reservations};
use crate::scrapes::Scrapes;
use crate::sent::SentViews;
use crate::service::Routes;
use crate::totals::{self, Exports, Totaling};
use crate::waits::Waits;
use crate::{Handle, fleet, floor, monitor, operations, page, roster, status};

/// How long the driver may take to describe itself.
const STATUS_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct App {
    pub handle: Handle,
    /// The name that answers give the cluster.
    pub cluster: u128,
    pub challenges: Challenges,
    pub checkups: Checkups,
    pub exports: Exports,
    pub gate: Gate,
    pub holdings: Holdings,
    pub reservations: Reservations,
    pub diagnoses: Diagnoses,
    pub pool_usage: crate::worker::Worker<()>,
    pub prepared: Prepared,
    pub probe: Probe,
    pub scrapes: Scrapes,
    pub sent: SentViews,
    pub scans: Waits,
    pub totaling: Totaling,
    pub updates: Waits,
}

impl App {
    pub async fn status(&self) -> Result<Status, Failure> {
        // A guest polls first.
        let wait = STATUS_WAIT + STATUS_POLL_MAX * u32::from(self.handle.check_votes().is_err());
        let condition = timeout(wait, self.handle.status()).await.map_err(|_| {
            let message = "the node is too busy to describe itself: check its processor and log";
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
        })??;
        let mut report = status::report(self.handle.slot(), &self.handle.roster(), &condition);
        if condition.status.standing == stillframe_core::io::Standing::CatchingUp {
            report.warnings.extend(self.handle.doubt());
        }
        report.warnings.splice(..0, fleet::own_warning(&self.handle));
        if let Some(why) = self.handle.retirement() {
            report.summary = format!("Node {} serves no more: {why}.", report.slot);
            report.warnings.clear();
        }
        let [scans, updates] = [&self.scans, &self.updates].map(|it| it.latency(since_boot()));
        let pause = self.handle.pause().as_micros().div_ceil(1000) as u64;
        let writes_again_in_ms = (pause > 0).then_some(pause);
        Ok(Status { scans, updates, writes_again_in_ms, ..report })
    }
}

#[derive(OpenApi)]
#[openapi(info(title = "Stillframe"), security((), ("token" = [])))]
struct Description;

/// A connection gives each request to one of these. Middleware could choose too, but it allocates
/// for every request.
#[derive(Clone)]
pub(crate) struct Routers {
    pub usual: Router,
    /// For `/readyz` without a token.
    pub probing: Router,
    /// Answers with the [`Failure`] that has been added to the request.
    pub refusing: Router,
}

impl From<Routes> for Routers {
    fn from(Routes { usual, probing }: Routes) -> Self {
        let refuse = async |Extension(refusal): Extension<Failure>| refusal;
        Self { usual, probing, refusing: Router::new().fallback(refuse).with_state(()) }
    }
}

pub(crate) fn routes(handle: Handle, challenges: Challenges, exports: Exports) -> Routes {
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(operations::ticket))
        .routes(routes!(operations::update))
        .routes(routes!(operations::scan))
        .routes(routes!(operations::update_then_scan))
        .routes(routes!(operations::watch))
        .routes(routes!(totals::total))
        .routes(routes!(totals::watch_total))
        .routes(routes!(reserve::reserve))
        .routes(routes!(reserve::give_back))
        .routes(routes!(reserve::bids::bid, reserve::bids::bids))
        .routes(routes!(reserve::bids::give_back_bid))
        .routes(routes!(reserve::pools::free))
        .routes(routes!(reserve::pools::pools))
        .routes(routes!(reserve::pools::pool))
        .routes(routes!(roster::submit))
        .routes(routes!(pass::challenge))
        .routes(routes!(roster::salvage))
        .routes(routes!(monitor::status))
        .routes(routes!(fleet::fleet))
        .routes(routes!(monitor::overview))
        .routes(routes!(monitor::healthz))
        .routes(routes!(monitor::readyz))
        .routes(routes!(monitor::metrics))
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    floor::describe(&mut description);
    let description = Bytes::from(description.to_json().expect("a description is JSON"));
    let app = Arc::new(App {
        cluster: u128::from_be_bytes(handle.roster().listing().cluster),
        challenges,
        checkups: Checkups::default(),
        exports,
        gate: Gate::new(handle.clone()),
        reservations: Reservations::default(),
        handle,
        holdings: Holdings::default(),
        diagnoses: Diagnoses::default(),
        prepared: Prepared::default(),
        probe: Probe::default(),
        scrapes: Scrapes::default(),
        sent: SentViews::default(),
        scans: Waits::default(),
        totaling: Totaling::default(),
        pool_usage: Default::default(),
        updates: Waits::default(),
    });
    tokio::spawn(reserve::upkeep::rewrite_claims(app.clone()));
    tokio::spawn(reserve::upkeep::withdraw_abandoned_claims(app.clone()));
    let usual = router
        .route("/openapi.json", get(([(CONTENT_TYPE, JSON)], description)))
        .merge(page::router())
        .fallback(not_found)
        .method_not_allowed_fallback(wrong_method)
        .with_state(app.clone());
    Routes { usual, probing: Router::new().fallback(probe).with_state(app) }
}

async fn not_found(uri: Uri) -> Failure {
    let message = format!("there is no {}: /openapi.json lists the routes", uri.path());
    Failure::new(StatusCode::NOT_FOUND, "not_found", message)
}

pub async fn wrong_method(method: Method, uri: Uri) -> Failure {
    let message = format!("{} does not take {method}: the Allow header says what does", uri.path());
    Failure::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
}
