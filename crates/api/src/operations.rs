//! Update, scan and watch.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use base64_simd::STANDARD as BASE64;
use serde::Deserialize;
use stillframe_client::wire::{Answer, CBOR_SEQUENCE, Issued, Problem};
use stillframe_client::{Ack, Format, Proof};
use stillframe_core::crypto::encode;
use stillframe_core::ids::Id;
use stillframe_core::lattice::{Body, Equivocation, annex_of, take_of};
use stillframe_core::roster::number_at;
use stillframe_core::{Roster, Snapshot};
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::{IntoParams, ToSchema};

use crate::ahead::{self, Wish};
use crate::app::App;
use crate::body::unbuffered;
use crate::chosen::{self, Chosen};
use crate::diagnoses::late;
use crate::encode::Preamble;
use crate::failure::Failure;
use crate::floor::{Demand, Naming};
use crate::follower::{Follower, Terms};
use crate::gate::Rank;
use crate::handle::Purpose;
use crate::monitor::NoQuery;
use crate::request::{FenceNumber, Millis, Params, Upload, ViewId};
use crate::shown::Shown;
use crate::stamp::Stamp;
use crate::stream::{Outgoing, Reader};
use crate::ticket::{Ticket, cannot_follow};

pub(crate) fn default_timeout() -> Millis<1> {
    Millis(Duration::from_secs(5))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct UpdateQuery {
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
    /// From `POST /v1/ticket`, with or without `.STEP`. A lower ticket never replaces a higher one.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}(\\.[0-9]{1,19}){1,2}$")]
    ticket: Option<Ticket>,
    /// The ticket is that of the client's last update, with the next step. Refuses the update if there is a higher one.
    #[serde(default)]
    follows: bool,
    /// A view's round. Refuses the update unless it is above the fence of every earlier one.
    #[param(value_type = Option<u64>)]
    fence: Option<FenceNumber>,
    /// `WRITER.STEP`. An earlier step is superseded, and an earlier writer is refused.
    #[param(value_type = Option<String>, pattern = "^[0-9]{1,19}\\.[0-9]{1,19}$")]
    stamp: Option<Stamp>,
    /// With step 0: takes the slot over, but is superseded by any value that this process has taken.
    #[serde(default)]
    keep: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct ScanQuery {
    /// How long to wait.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
    /// The `id` of a view that the client holds. The answer may then list only what differs.
    #[param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$")]
    since: Option<ViewId>,
    /// Lists only these slots, such as `0-19,40`.
    slots: Option<String>,
    /// Adds the view's certificate, and the evidence against each slot that is marked `equivocated`.
    #[serde(default)]
    proof: bool,
    /// Shows the earlier value of each slot under `lost`, which is otherwise null.
    #[serde(default)]
    earlier_values: bool,
}

/// The keys of both an update and a scan. Serde cannot flatten them and still refuse unknown keys.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct UpdateThenScanQuery {
    #[serde(default = "default_timeout")]
    timeout_ms: Millis<1>,
    ticket: Option<Ticket>,
    fence: Option<FenceNumber>,
    stamp: Option<Stamp>,
    slots: Option<String>,
    since: Option<ViewId>,
    #[serde(default)]
    proof: bool,
    #[serde(default)]
    earlier_values: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct WatchQuery {
    /// How long to wait, if the node is below the request's floor. Above 5000, it is also how long
    /// a quiet watch waits for a quorum.
    #[serde(default = "default_timeout")]
    #[param(value_type = u64, required = false, minimum = 1, maximum = 600_000, default = 5000)]
    timeout_ms: Millis<1>,
    /// The least gap between two views.
    #[param(value_type = Option<u64>, maximum = 600_000, default = 0)]
    interval_ms: Option<Millis<0>>,
    /// A view may then name the one before it in `since`, and list only the slots that differ.
    #[serde(default)]
    changes: bool,
    /// Sends all slots whatever `slots` says, with certificates, in the binary form that an archive reads.
    #[serde(default)]
    cells: bool,
    /// Lists only these slots, such as `0-19,40`.
    slots: Option<String>,
}

/// Up to 65,536 bytes, under any content type.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "only its schema is used")]
pub(crate) struct Value(Vec<u8>);

/// Take a ticket for an update that begins now
#[utoipa::path(
    post,
    path = "/v1/ticket",
    responses(
        (status = 200, description = "Higher than every earlier ticket", body = Issued),
        (status = "4XX", description = "Refused", body = Problem),
    )
)]
pub(crate) async fn ticket(State(app): State<Arc<App>>, _: Params<NoQuery>) -> Json<Issued> {
    Json(app.gate.tickets.issue())
}

/// Write this node's slot
#[utoipa::path(
    put,
    path = "/v1/slot",
    params(UpdateQuery),
    request_body(content = Option<Value>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "Saved", body = Ack),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "It may still take effect", body = Problem),
    )
)]
pub(crate) async fn update(
    State(app): State<Arc<App>>,
    Params(query): Params<UpdateQuery>,
    mut demand: Demand,
    upload: Upload,
) -> Result<(Naming, Json<Ack>), Failure> {
    let UpdateQuery { timeout_ms, mut ticket, follows, fence, stamp, keep } = query;
    match &mut ticket {
        Some(ticket) => ticket.follows = follows,
        None if follows => return Err(cannot_follow()),
        None => {}
    }
    let rank = Rank { ticket, fence: fence.map(|fence| fence.0), stamp, keeps: keep };
    let limit = demand.wait.time_left(timeout_ms.0)?;
    let (ack, snapshot) = save(&app, upload, limit, rank, &mut demand).await?;
    Ok((demand.naming(snapshot.round()), Json(ack)))
}

/// Read every slot at one instant
#[utoipa::path(
    get,
    path = "/v1/scan",
    params(
        ScanQuery,
        ("Stillframe-Held" = Option<String>, Header, nullable = false, pattern = "^(none|[0-9a-fA-F]{32})$",
            description = "Asks for values ahead: `none`, or the `held` of the last view. With CBOR, a large \
                view then comes as `application/cbor-seq`"),
    ),
    responses(
        (status = 200, description = "A view that shows every update acknowledged before the request. CBOR has values as bytes, and a sequence has this as its last item",
            content((Answer = "application/json"), (Answer = "application/cbor"),
                (Answer = "application/cbor-seq"))),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn scan(
    State(app): State<Arc<App>>,
    Params(query): Params<ScanQuery>,
    mut demand: Demand,
    wish: Option<Wish>,
    by_pass: Option<axum::Extension<crate::pass::ByPass>>,
    reader: Reader,
) -> Result<(Naming, Response), Failure> {
    let (proof, limit) = (query.proof, demand.wait.time_left(query.timeout_ms.0)?);
    let (chosen, limit) = match by_pass {
        // The operator's commands need only the certificate.
        Some(_) => (chosen::none(), limit),
        None => chosen::read(&app.handle, query.slots.as_deref(), limit).await?,
    };
    let deadline = Instant::now() + limit;
    let is_large = || ahead::pays_for(&app.handle.newest().borrow().shown(), &chosen);
    if let (Some(wish), Format::Cbor) = (wish.map(|it| it.since(query.since)), reader.format)
        && !query.earlier_values
        && is_large()
    {
        let (naming, node, slots) = (demand.naming_so_far(&app), app.clone(), chosen.clone());
        let scan = async move { fresh_view(&node, &mut demand, limit, &slots, proof).await };
        let terms = ahead::Terms { wish, chosen, has_proof: query.proof, deadline };
        let items = ahead::answer(app.clone(), reader.account, terms, scan);
        return Ok((naming, unbuffered(CBOR_SEQUENCE, items)));
    }
    let scan = fresh_view(&app, &mut demand, limit, &chosen, proof);
    let snapshot = match (query.since, &chosen) {
        (None, None) => app.prepared.during(&app.handle, reader.format, scan).await?,
        _ => scan.await?,
    };
    let naming = demand.naming(snapshot.round());
    Ok((naming, answer(&app, reader, &query, &chosen, snapshot, None)?.send_by(deadline).await?))
}

pub(crate) async fn fresh_view(
    app: &App,
    demand: &mut Demand,
    limit: Duration,
    chosen: &Chosen,
    has_proof: bool,
) -> Result<Arc<Snapshot>, Failure> {
    let start = Instant::now();
    let scan = async {
        let fresh = demand.scan(app, chosen, &mut None).await?;
        if has_proof { app.handle.certified(fresh).await } else { Ok(fresh) }
    };
    let scanned = timeout(limit, scan).await;
    app.scans.record(start.elapsed());
    let Ok(snapshot) = scanned else {
        demand.check(limit)?;
        return Err(
            late(app, start + limit, format!("The scan did not finish in {limit:?}.")).await
        );
    };
    let snapshot = snapshot?;
    chosen::check_in(&snapshot, chosen)?;
    Ok(snapshot)
}

/// Write this node's slot, and read every slot in the view that saves it
#[utoipa::path(
    post,
    path = "/v1/update-then-scan",
    params(
        ScanQuery,
        ("ticket" = Option<String>, Query, description = "As for an update",
            pattern = "^[0-9a-fA-F]{32}(\\.[0-9]{1,19}){1,2}$"),
        ("fence" = Option<u64>, Query, description = "As for an update"),
        ("stamp" = Option<String>, Query, description = "As for an update",
            pattern = "^[0-9]{1,19}\\.[0-9]{1,19}$"),
    ),
    request_body(content = Option<Value>, content_type = "application/octet-stream"),
    responses(
        (status = 200, description = "A view, with the acknowledgment in `update`",
            content((Answer = "application/json"), (Answer = "application/cbor"))),
        (status = "4XX", description = "Refused, with no effect", body = Problem),
        (status = 503, description = "Refused, with no effect", body = Problem),
        (status = 504, description = "The update may still take effect", body = Problem),
    )
)]
pub(crate) async fn update_then_scan(
    State(app): State<Arc<App>>,
    Params(query): Params<UpdateThenScanQuery>,
    mut demand: Demand,
    reader: Reader,
    upload: Upload,
) -> Result<(Naming, Response), Failure> {
    let limit = demand.wait.time_left(query.timeout_ms.0)?;
    let (chosen, limit) = chosen::read(&app.handle, query.slots.as_deref(), limit).await?;
    let UpdateThenScanQuery {
        timeout_ms,
        ticket,
        fence,
        stamp,
        slots,
        since,
        proof,
        earlier_values,
    } = query;
    let rank = Rank { ticket, fence: fence.map(|fence| fence.0), stamp, keeps: false };
    let _interest = app.handle.choose(Purpose::Updates, &chosen).await?;
    let (ack, snapshot) = save(&app, upload, limit, rank, &mut demand).await?;
    let query = ScanQuery { timeout_ms, since, slots, proof, earlier_values };
    let naming = demand.naming(snapshot.round());
    let shown = chosen::check_in(&snapshot, &chosen)
        .and_then(|()| answer(&app, reader, &query, &chosen, snapshot, Some(ack)));
    // Any other status would say that the update has had no effect.
    let unshown = |_| {
        let message = "the update was saved, in a view that lacks some of those slots: scan";
        Failure::new(StatusCode::GATEWAY_TIMEOUT, "no_quorum", message)
    };
    Ok((naming, shown.map_err(unshown)?.send()))
}

/// Follow the node's newest view, which is not a fresh scan
#[utoipa::path(
    get,
    path = "/v1/watch",
    params(WatchQuery),
    responses(
        (status = 200, description = "A stream of views, each covering the last. It is aborted if the node cannot finish a scan",
            content(("application/x-ndjson"), ("application/cbor-seq"), ("application/octet-stream"))),
        (status = "4XX", description = "Refused", body = Problem),
        (status = 503, description = "The node has been retired, or is below the request's floor", body = Problem),
    )
)]
pub(crate) async fn watch(
    State(app): State<Arc<App>>,
    Params(query): Params<WatchQuery>,
    mut demand: Demand,
    reader: Reader,
) -> Result<(Naming, Response), Failure> {
    let slots = query.slots.as_deref().filter(|_| !query.cells);
    let (chosen, limit) = chosen::read(&app.handle, slots, query.timeout_ms.0).await?;
    // A guest holds no recent view of these slots until it asks for one.
    let interest = app.handle.choose(Purpose::Watch, &chosen).await?;
    if interest.is_some() {
        fresh_view(&app, &mut demand, limit, &chosen::none(), false).await?;
    }
    // A node that has not caught up, or that has no quorum, sends only a heartbeat, and then ends the watch.
    let has_caught_up = app.handle.newest().borrow().is_known();
    if has_caught_up && timeout(limit, demand.reach(&app, &mut None)).await.is_err() {
        demand.check(limit)?;
    }
    let interval = query.interval_ms.map_or(Duration::ZERO, |gap| gap.0);
    let terms = Terms { chosen, interval, floor: demand.round(), limit };
    if query.cells {
        app.handle.check_membership()?;
        let follower = Follower::new(app.handle.clone(), terms, interest);
        let answer = crate::cells::stream(follower, app.handle.clone(), reader.account);
        return Ok((demand.naming_so_far(&app), answer));
    }
    Ok((
        demand.naming_so_far(&app),
        reader.follow(app.handle.clone(), terms, query.changes, interest),
    ))
}

async fn save(
    app: &App,
    upload: Upload,
    limit: Duration,
    mut rank: Rank,
    demand: &mut Demand,
) -> Result<(Ack, Arc<Snapshot>), Failure> {
    let start = Instant::now();
    let deadline = start + limit;
    let account = upload.account.clone();
    let arrival = async {
        let (value, turn, charge) = upload.read().await?;
        let position = app.gate.date(&mut rank, &turn)?;
        app.handle.check_limits(value.len(), rank.time_to_begin(limit)).await?;
        turn.wait().await;
        Ok::<_, Failure>((value, position, Some(turn), charge))
    };
    let (value, position, mut turn, charge) =
        timeout_at(deadline, arrival).await.map_err(|_| {
            let message = format!(
                "the value, or an earlier one on this connection, did not arrive in {limit:?}"
            );
            Failure::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
        })??;
    let admission = async {
        demand.reach(app, &mut turn).await?;
        app.gate.admit(rank, position, &mut turn).await
    };
    let Ok(admitted) = timeout_at(deadline, admission).await else {
        drop((turn, charge));
        demand.check(limit)?;
        return Err(late(app, deadline, format!("The update was not saved in {limit:?}.")).await);
    };
    let backlog = account.charge_backlog();
    let passed = timeout_at(deadline, admitted?.pass(value)).await.map_err(|_| {
        let message = format!("the node's queue stayed full for {limit:?}");
        Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
    })??;
    drop((turn, charge, backlog));

    // From here on the update may take effect, so every other failure is a 504.
    let refusal = app.gate.refusal_of(passed.length());
    let saved = tokio::select! {
        biased;
        saved = timeout_at(deadline, passed.answer()) => saved,
        Some(refusal) = refusal, if app.handle.is_guest() => return Err(refusal),
    };
    app.updates.record(start.elapsed());
    match saved {
        Ok(Ok(saved)) => {
            let ack = Ack { slot: app.handle.slot(), seq: saved.seq, superseded: saved.superseded };
            Ok((ack, saved.snapshot))
        }
        Ok(Err(stopped)) => {
            let message = format!("the update may still take effect, but {stopped}");
            Err(Failure::new(StatusCode::GATEWAY_TIMEOUT, "stopped", message))
        }
        Err(_) => {
            let what = format!("The update was not saved in {limit:?}, but still may be.");
            Err(late(app, deadline, what).await)
        }
    }
}

pub(crate) fn proof_of(shown: &Shown, evidence: &[Equivocation]) -> Proof {
    let snapshot = &shown.snapshot;
    // What was signed for a slot, and is not shown as its value.
    let tails = shown.numbers().flat_map(|slot| {
        let (body, is_hidden) = (snapshot.body(slot), shown.hides(slot));
        let tail = if is_hidden { &body[..] } else { Body::split(body).1 };
        (is_hidden || !tail.is_empty()).then(|| encode(&(Id(slot), tail)))
    });
    let cells = shown.numbers().map(annex_of).chain(shown.numbers().map(take_of));
    let annexes = cells.flat_map(|cell| {
        let seq = Some(snapshot.view.version(cell).seq).filter(|seq| *seq > 0)?;
        Some(encode(&(Id(cell), encode(&(seq, snapshot.body(cell))))))
    });
    Proof {
        claims: tails.chain(annexes).map(|it| BASE64.encode_to_string(it)).collect(),
        roster: number_at(snapshot.round()),
        certificate: BASE64.encode_to_string(encode(&snapshot.certificate)),
        equivocations: evidence.iter().map(|it| BASE64.encode_to_string(encode(it))).collect(),
        path: None,
        beyond: None,
    }
}

/// What a request has asked to see besides the values.
#[derive(Clone, Copy, Default)]
pub struct Detail {
    pub has_proof: bool,
    pub earlier_values: bool,
}

/// What a scan that returns `snapshot` says of it, with the marks that hold now.
pub(crate) fn describe(
    app: &App,
    snapshot: &Arc<Snapshot>,
    chosen: &Chosen,
    detail: Detail,
) -> Result<(Preamble, Shown), Failure> {
    let evidence = app.handle.evidence_for(snapshot);
    describe_under(&app.handle.roster(), evidence, snapshot, chosen, detail)
}

pub(crate) fn describe_under(
    roster: &Roster,
    mut evidence: Vec<Equivocation>,
    snapshot: &Arc<Snapshot>,
    chosen: &Chosen,
    Detail { has_proof, earlier_values }: Detail,
) -> Result<(Preamble, Shown), Failure> {
    evidence.retain(|proof| chosen::has(chosen, proof.0.entry.slot));
    let shown = Shown::new(snapshot.clone(), &evidence, roster);
    let shown = shown.only(chosen)?.with_earlier_values(earlier_values);
    let mut preamble = Preamble::of(&shown, roster);
    preamble.proof = has_proof.then(|| {
        let path = chosen.as_ref().and_then(|chosen| Some(snapshot.tree()?.path(chosen)));
        let path = path.map(|path| BASE64.encode_to_string(encode(&path)));
        Proof { path, ..proof_of(&shown, &evidence) }
    });
    Ok((preamble, shown))
}

fn answer(
    app: &App,
    reader: Reader,
    query: &ScanQuery,
    chosen: &Chosen,
    snapshot: Arc<Snapshot>,
    update: Option<Ack>,
) -> Result<Outgoing, Failure> {
    let since = query.since.map(|id| id.0);
    let detail = Detail { has_proof: query.proof, earlier_values: query.earlier_values };
    let (mut preamble, shown) = describe(app, &snapshot, chosen, detail)?;
    let held = app.sent.exchange(&shown, since);
    preamble.since = since.filter(|_| held.is_some()).map(|id| hex::encode(id.0));
    preamble.update = update;
    Ok(reader.outgoing(&preamble, shown, held.as_ref(), &app.prepared))
}
