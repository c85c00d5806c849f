//! How the archive is doing.

use anyhow::Result;
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use redb::ReadableTableMetadata;
use stillframe_api::service::{Failure, PROMETHEUS_TEXT};
use stillframe_client::history::{Entry, Gap, Status, Time};
use stillframe_client::wire::Problem;

use super::App;
use crate::index::{Reading, VIEWS};
use crate::store::{Progress, SILENCE_MS_MAX, Store};

pub const GAPS_MAX: usize = 1000;

/// So many of the newest gaps, in order. `progress` was read first, so a gap that has ended since is in the index.
pub fn gaps(index: &Reading, progress: &Progress, most: usize) -> Result<Vec<Gap>> {
    let open = progress.open_gap();
    let mut gaps = index.gaps_after(0)?.rev().take(most).collect::<Result<Vec<_>>>()?;
    gaps.reverse();
    gaps.extend(open.filter(|open| gaps.last().is_none_or(|it| it.from < open.from)));
    Ok(gaps)
}

fn status_of(store: &Store) -> Result<Status> {
    let progress = store.progress.borrow().clone();
    let (first, last, views) = store.index.read(|index| {
        Ok((index.first_in(..)?, index.last_in(..)?, index.0.open_table(VIEWS)?.len()?))
    })?;
    let path = |name: &u64| store.segment_path(*name).display().to_string();
    let damaged = Vec::from_iter(store.damaged().keys().map(path));
    let trouble = progress.trouble().map(|why| format!("It is not recording: {why}."));
    let (recording, mut warnings) = (trouble.is_none(), Vec::from_iter(trouble));
    warnings.extend(store.damaged().values().map(|damage| format!("{damage}.")));
    warnings.extend(store.unread_segments()?.map(|words| words + "."));
    let until = Time(progress.settled_until());
    if until.0 > Time::now().0 + SILENCE_MS_MAX {
        warnings.push(format!("The clock has gone back, so new views are dated {until}."));
    }
    let [first, last] = [first, last].map(|place| place.map(|it| it.entry()));
    let (bytes, gaps) =
        (progress.bytes, store.index.read(|index| gaps(index, &progress, GAPS_MAX))?);
    Ok(Status { recording, warnings, first, last, views, bytes, gaps, damaged })
}

/// Say what the archive holds
#[utoipa::path(
    get,
    path = "/v1/status",
    responses(
        (status = 200, description = "Its views and gaps", body = Status),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "The disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn status(State(app): State<App>) -> Result<Json<Status>, Failure> {
    app.read(status_of).await.map(Json)
}

/// Whether the process runs, and its disk has not failed
#[utoipa::path(
    get,
    path = "/healthz",
    security(()),
    responses(
        (status = 200, description = "It does", body = String),
        (status = 503, description = "It is not recording, and tries its disk again each second", body = Problem),
    )
)]
pub async fn healthz(State(app): State<App>) -> Result<&'static str, Failure> {
    match app.store.progress.borrow().has_failed {
        false => Ok("ok\n"),
        true => Err(not_recording("its disk has failed, or is full".into())),
    }
}

/// Whether it is recording
#[utoipa::path(
    get,
    path = "/readyz",
    responses(
        (status = 200, description = "It is", body = String),
        (status = "4XX", description = "Refused", body = Problem),
        (status = 503, description = "Why not, if the request has a token or needs none", body = Problem),
    )
)]
pub async fn readyz(State(app): State<App>) -> Result<&'static str, Failure> {
    match app.store.progress.borrow().trouble() {
        None => Ok("ready\n"),
        Some(why) => Err(not_recording(why)),
    }
}

/// The same with no reason, for those that have no token.
pub async fn probe(app: State<App>) -> Result<&'static str, Failure> {
    readyz(app).await.map_err(|_| not_recording("send a token to be told why".into()))
}

fn not_recording(why: String) -> Failure {
    let message = format!("the archive is not recording: {why}");
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", message)
}

/// Metrics for Prometheus
#[utoipa::path(
    get,
    path = "/metrics",
    responses(
        (status = 200, description = "Gauges", content((String = "text/plain"))),
        (status = "4XX", description = "Refused", body = Problem),
    )
)]
pub async fn metrics(State(app): State<App>) -> impl IntoResponse {
    // It waits for no reader's turn, and needs no index to say that it is not recording.
    let store = app.store.clone();
    let read = move || (store.if_indexed(status_of).ok(), rustix::fs::statvfs(&store.dir).ok());
    let (status, disk) = tokio::task::spawn_blocking(read).await.expect("a panic ends the process");
    let seconds = |view: &Option<Entry>| view.as_ref().map_or(0, |it| it.seen_at.0 / 1000);
    let of_status = |gauge: &dyn Fn(&Status) -> u64| status.as_ref().map(gauge);
    let gauges = [
        (
            "recording",
            "1 while it is in touch with its node, and can write",
            of_status(&|it| it.recording.into()).or(Some(0)),
        ),
        ("views", "Views that are kept", of_status(&|it| it.views)),
        ("bytes", "The size of the segments", of_status(&|it| it.bytes)),
        ("free_bytes", "What is left of the disk", disk.map(|it| it.f_bavail * it.f_frsize)),
        (
            "first_view_timestamp_seconds",
            "When the oldest view was seen",
            of_status(&|it| seconds(&it.first)),
        ),
        (
            "last_view_timestamp_seconds",
            "When the newest view was seen",
            of_status(&|it| seconds(&it.last)),
        ),
        (
            "gaps",
            "Gaps in what is kept, up to about a thousand",
            of_status(&|it| it.gaps.len() as u64),
        ),
        (
            "damaged_segments",
            "Segments that have failed a check",
            Some(app.store.damaged().len() as u64),
        ),
    ];
    let (mut registry, mut text) = (Registry::with_prefix("stillframe_archive"), String::new());
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
    }
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string takes any text");
    ([(CONTENT_TYPE, PROMETHEUS_TEXT)], text)
}
