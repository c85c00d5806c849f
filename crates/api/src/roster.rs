//! Takes the operator's next roster, and gives out the view that a restart may begin from.

mod presence;
mod prospects;

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use base64_simd::STANDARD as BASE64;
use serde::Deserialize;
use stillframe_client::wire::{Answer, Problem};
use stillframe_client::{Proof, Standing, Status};
use stillframe_core::Roster;
use stillframe_core::crypto::encode;
use stillframe_core::kernel::budget;
use stillframe_core::message::check_version;
use stillframe_core::roster::{RosterError, SignedChange};
use tokio::time::{Instant, sleep_until, timeout_at};
use utoipa::IntoParams;

use self::prospects::await_quorum;
use crate::app::App;
use crate::encode::Preamble;
use crate::failure::Failure;
use crate::monitor::NoQuery;
use crate::operations::{default_timeout, proof_of};
use crate::request::{Millis, Params, Upload};
use crate::shown::Shown;
use crate::status::diagnosis;
use crate::stream::Reader;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct RosterQuery {
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
}

/// Put the next roster in force, as `stillframe roster submit` does
#[utoipa::path(
    post,
    path = "/v1/roster",
    params(RosterQuery),
    request_body(content = Option<crate::operations::Value>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "It has a certificate, and needs no site that left", body = Status),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "It may still take effect", body = Problem),
    )
)]
pub(crate) async fn submit(
    State(app): State<Arc<App>>,
    Params(query): Params<RosterQuery>,
    upload: Upload,
) -> Result<Json<Status>, Failure> {
    let deadline = Instant::now() + query.timeout_ms.0;
    let upload = upload.of_change(app.handle.roster().change_bytes_max());
    let body = timeout_at(deadline, upload.receive()).await.map_err(|_| {
        Failure::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", "the change did not arrive")
    })??;
    let signed = budget::decode::<SignedChange>(&body);
    // The change may be the very one that has demoted this node.
    if app.handle.is_guest()
        && let Ok(signed) = &signed
        && app.handle.in_force().is_some()
        && app.handle.roster().changes().contains(signed)
    {
        return confirm(&app, signed.change.number).await;
    }
    app.handle.check_votes()?;
    let signed = signed
        .map_err(|_| conflict("the body is not a signed change: use `stillframe roster submit`"))?;
    let (number, current) = (signed.change.number, app.handle.roster());
    let _open = app.handle.await_roster();
    if current.changes().last() != Some(&signed) {
        if signed.change.edits.is_restart() {
            let advice = "this node is not under that restart: first run `stillframe roster begin` at each site";
            return Err(conflict(advice));
        }
        let next = Arc::new(follow(current, signed.clone()).await?);
        check_version(&next).map_err(conflict)?;
        presence::check_moves(&app, &next, deadline).await?;
        presence::check_public(&app, &next, deadline).await?;
        presence::check_speakers(&app, &next, deadline).await?;
        await_quorum(&app, &next, deadline).await?;
        presence::check_way_out(&app, &next, deadline).await?;
        check_open(&app, number, deadline).await?;
        app.handle.submit(signed.clone()).await?;
    }
    if timeout_at(deadline, app.handle.reach_roster(number)).await.is_err() {
        let why = app.status().await.map(|status| delay(&status, number)).unwrap_or_default();
        let message = format!("Roster {number} is not in force yet, but still may be. {why}");
        return Err(Failure::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message));
    }
    if !app.handle.roster().changes().contains(&signed) {
        return Err(conflict(format!("another roster number {number} came into force first")));
    }
    confirm(&app, number).await
}

async fn confirm(app: &App, number: u32) -> Result<Json<Status>, Failure> {
    let certificate = app.handle.in_force().map(|it| hex::encode(encode(&it)));
    // A 503 would say that the change has had no effect.
    let status = app.status().await.map_err(|_| {
        let message =
            format!("Roster {number} is in force, but the node gave no status: submit again");
        Failure::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message)
    })?;
    Ok(Json(Status { certificate, ..status }))
}

/// Read the newest view that this node holds, however old, and all beyond it, as `stillframe roster salvage` does
#[utoipa::path(
    get,
    path = "/v1/roster/salvage",
    responses(
        (status = 200, description = "A view with its proof. It is not a fresh scan",
            content((Answer = "application/json"), (Answer = "application/cbor"))),
        (status = "4XX", description = "Refused, or the node holds no view", body = Problem),
        (status = 503, description = "The node has stopped", body = Problem),
    )
)]
pub(crate) async fn salvage(
    State(app): State<Arc<App>>,
    _: Params<NoQuery>,
    reader: Reader,
) -> Result<Response, Failure> {
    let (mut all, old_log) = (app.handle.status().await?.status.salvage, app.handle.old_log());
    let gather = move || {
        if let Some(read) = old_log {
            let logged = read.lock().expect("a panic ends the process")();
            let unread = |why| Failure::new(StatusCode::SERVICE_UNAVAILABLE, "stopped", why);
            all.extend(&logged.map_err(unread)?);
        }
        let held = all.needed();
        let snapshot = held.newest().or(all.newest()).filter(|_| !held.is_empty()).cloned();
        let beyond = snapshot.as_ref().and_then(|it| held.encode_beyond(it));
        Ok::<_, Failure>((snapshot, beyond.map(|it| BASE64.encode_to_string(it))))
    };
    let (snapshot, beyond) =
        tokio::task::spawn_blocking(gather).await.expect("a panic ends the process")?;
    let Some(snapshot) = snapshot else {
        app.handle.check_votes()?;
        let message = "this node holds no view that a quorum has certified";
        return Err(Failure::new(StatusCode::NOT_FOUND, "not_found", message));
    };
    let evidence = app.handle.evidence_for(&snapshot);
    let roster = app.handle.roster();
    let shown = Shown::new(snapshot, &evidence, &roster).with_earlier_values(true);
    let mut preamble = Preamble::of(&shown, &roster);
    preamble.proof = Some(Proof { beyond, ..proof_of(&shown, &evidence) });
    Ok(reader.answer(&preamble, shown, None, &app.prepared))
}

fn delay(status: &Status, number: u32) -> String {
    let has_only_its_file = status.roster == number && status.standing != Standing::Voting;
    let advice = if has_only_its_file {
        " A site that was started ahead of a change cannot pass it on: submit to a site that stays."
    } else {
        ""
    };
    diagnosis(status).1 + advice
}

fn conflict(message: impl ToString) -> Failure {
    Failure::new(StatusCode::CONFLICT, "wrong_roster", message)
}

/// Checking keys takes too long for the thread that serves scans.
async fn follow(current: Arc<Roster>, signed: SignedChange) -> Result<Roster, Failure> {
    let next = tokio::task::spawn_blocking(move || current.follow(&[signed])).await;
    next.expect("a panic ends the process").map_err(|fault| match fault {
        RosterError::NotSigned(_) | RosterError::NoOperator => {
            Failure::new(StatusCode::FORBIDDEN, "not_signed", fault)
        }
        RosterError::DoesNotFollow { offered, current } if offered <= current => conflict(format!(
            "roster {offered} is old or was never in force: this node is at roster {current}"
        )),
        _ => conflict(fault),
    })
}

/// A change that is taken cannot be called back. A scan shows that a quorum is in touch now, which the
/// node's status is too slow to say. If voters have closed for a change (H1), this waits for its end.
async fn check_open(app: &App, number: u32, deadline: Instant) -> Result<(), Failure> {
    tokio::select! {
        scanned = app.handle.scan() => Ok(scanned.map(drop)?),
        () = app.handle.reach_roster(number) => Ok(()),
        () = sleep_until(deadline) => {
            let message = format!(
                "Roster {number} was not taken: no quorum answered in time, or an earlier submission \
                 is still under way. Submit the same file again."
            );
            Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", message))
        }
    }
}
