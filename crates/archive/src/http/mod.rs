//! The archive's routes. `docs/archive.md` describes them.

mod description;
mod export;
mod ledger;
mod monitor;
mod totals;
mod values;
mod views;
mod walk;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use stillframe_api::service::{Failure, Millis, Routes, page_router, wrong_method};
use stillframe_client::history::Time;
use stillframe_client::wire::JSON;
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::store::{Damage, Progress, Store};

/// So many threads read the disk for clients, and so many exports may be under way.
const READERS_MAX: usize = 8;
const EXPORTS_MAX: usize = 32;

/// Each file's path, type and text. The style builds on that of a node's page.
const PAGE: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    (
        "/page.css",
        "text/css; charset=utf-8",
        concat!(include_str!("../../../api/page/page.css"), include_str!("../../page/page.css")),
    ),
    ("/page.js", "text/javascript; charset=utf-8", include_str!("../../page/page.js")),
];

#[derive(Clone)]
struct App {
    store: Arc<Store>,
    readers: Arc<Semaphore>,
    exports: Arc<Semaphore>,
}

fn default_timeout() -> Millis<1> {
    Millis(Duration::from_secs(5))
}

impl App {
    /// The last second is not on disk yet. Waits until `is_known`, and says whether that came in time.
    async fn wait_until(&self, limit: Millis<1>, is_known: impl Fn(&Progress) -> bool) -> bool {
        let mut progress = self.store.progress.subscribe();
        if !is_known(&progress.borrow()) {
            self.store.asked.notify_one();
        }
        tokio::time::timeout(limit.0, progress.wait_for(is_known)).await.is_ok()
    }

    /// Waits until what it says of `time` is final.
    async fn settle(&self, limit: Millis<1>, time: Time) -> Result<(), Failure> {
        let is_settled = |it: &Progress| it.settled_until() >= time.0;
        let is_far = Duration::from_millis(time.0.saturating_sub(Time::now().0)) > limit.0;
        let has_settled = match is_far {
            true => is_settled(&self.store.progress.borrow()),
            false => self.wait_until(limit, is_settled).await,
        };
        let is_final = has_settled && self.read(move |store| store.make_final(time.0)).await?;
        is_final.then_some(()).ok_or_else(|| self.not_yet(time))
    }

    /// The refusal of a question whose answer could still change.
    fn not_yet(&self, subject: impl std::fmt::Display) -> Failure {
        let progress = self.store.progress.borrow();
        let why = progress.trouble().map(|why| format!(", and is not recording: {why}"));
        let (until, why) = (Time(progress.known_until), why.unwrap_or_default());
        let message = format!(
            "ask again later about {subject}: the archive has the time until {until} on disk{why}"
        );
        Failure::new(StatusCode::GATEWAY_TIMEOUT, "not_yet", message)
    }

    /// Runs `read` on another thread, when its turn comes.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let (turn, store) = (self.readers.clone().acquire_owned().await, self.store.clone());
        let outcome = tokio::task::spawn_blocking(move || (store.if_indexed(read), turn).0).await;
        outcome.expect("a panic ends the process").map_err(|error| match error.is::<Damage>() {
            true => Failure::new(StatusCode::INTERNAL_SERVER_ERROR, "damaged", error),
            false => Failure::new(StatusCode::SERVICE_UNAVAILABLE, "disk", format!("{error:#}")),
        })
    }
}

async fn not_found(uri: Uri) -> Failure {
    let message = format!("an archive has no {}: docs/archive.md lists its routes", uri.path());
    Failure::new(StatusCode::NOT_FOUND, "not_found", message)
}

fn not_kept(message: impl ToString) -> Failure {
    Failure::new(StatusCode::NOT_FOUND, "not_kept", message)
}

pub fn routes(store: Arc<Store>) -> Routes {
    let [readers, exports] = [READERS_MAX, EXPORTS_MAX].map(|most| Arc::new(Semaphore::new(most)));
    let app = App { store, readers, exports };
    let (router, description) = OpenApiRouter::with_openapi(description::outline())
        .routes(routes!(views::scan))
        .routes(routes!(views::sale))
        .routes(routes!(values::values))
        .routes(routes!(totals::totals))
        .routes(routes!(ledger::ledger))
        .routes(routes!(monitor::status))
        .routes(routes!(monitor::healthz))
        .routes(routes!(monitor::readyz))
        .routes(routes!(monitor::metrics))
        .split_for_parts();
    let description = description.to_json().expect("a description is JSON");
    let usual = router
        .route("/openapi.json", get(([(CONTENT_TYPE, JSON)], bytes::Bytes::from(description))))
        .merge(page_router(PAGE))
        .fallback(not_found)
        .method_not_allowed_fallback(wrong_method)
        .with_state(app.clone());
    Routes { usual, probing: Router::new().fallback(monitor::probe).with_state(app) }
}
