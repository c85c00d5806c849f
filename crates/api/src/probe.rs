//! `/readyz` for those that have no token.
//!
//! They learn whether the node is ready, but not the reason, which describes the cluster. They
//! share one answer for a while, so that no number of them takes the driver's time.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tokio::sync::Mutex;

use crate::app::App;
use crate::clock::Clock;
use crate::failure::Failure;

const SHARED_FOR: Duration = Duration::from_millis(100);

/// How long ago the node last said whether it is ready, and what it said.
#[derive(Default)]
pub(crate) struct Probe(Mutex<Option<(Clock, bool)>>);

pub(crate) async fn probe(State(app): State<Arc<App>>) -> Response {
    let mut last = app.probe.0.lock().await;
    if last.is_none_or(|(age, _)| age.now() > SHARED_FOR) {
        let is_ready = app.status().await.is_ok_and(|status| status.ready);
        *last = Some((Clock::start(), is_ready));
    }
    if last.is_some_and(|(_, is_ready)| is_ready) {
        return "ready\n".into_response();
    }
    let message = "the node is not ready: send a token to be told why";
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", message).into_response()
}
