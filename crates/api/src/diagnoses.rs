//! Says why a call has missed its deadline.
//!
//! Calls time out in crowds, and each status takes a turn from rounds that are late already. So those that time out
//! while one is being fetched share it.

use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::app::App;
use crate::backlog::LATE_AFTER;
use crate::failure::Failure;
use crate::status::diagnosis;

/// How long past its deadline an operation may wait for the reason why it missed it.
const DIAGNOSIS_WAIT: Duration = Duration::from_millis(200);

/// An error's code, and its reason.
type Diagnosis = (&'static str, String);

/// The last one, and when it was made.
#[derive(Default)]
pub(crate) struct Diagnoses(Mutex<Option<(Instant, Diagnosis)>>);

/// The error for a call that has timed out. `what` says which.
pub(crate) async fn late(app: &App, deadline: Instant, what: String) -> Failure {
    // On a thread that is this far behind, any wait would put the answer behind all other work once more.
    let found = match deadline.elapsed() < LATE_AFTER {
        true => timeout(DIAGNOSIS_WAIT, diagnose(app)).await.ok().flatten(),
        false => None,
    };
    let (code, why) = found.unwrap_or_else(|| {
        ("timeout", "The node is too busy to say why: check its processor and log.".into())
    });
    Failure::new(StatusCode::GATEWAY_TIMEOUT, code, format!("{what} {why}"))
}

async fn diagnose(app: &App) -> Option<Diagnosis> {
    let asked_at = Instant::now();
    let mut last = app.diagnoses.0.lock().await;
    if last.as_ref().is_none_or(|(made_at, _)| *made_at <= asked_at) {
        let made = diagnosis(&app.status().await.ok()?);
        *last = Some((Instant::now(), made));
    }
    last.as_ref().map(|(_, it)| it.clone())
}
