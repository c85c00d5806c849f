//! Totals: the sum of one field of the slots' values, over one fresh scan.

mod adder;
mod dates;
mod exports;
mod past;
mod question;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use stillframe_client::wire::{JSON, Problem, QUIET_MAX};
use stillframe_core::lattice::Round;
use stillframe_totals::Totals;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::adder::{Adder, Scan};
pub(crate) use self::exports::Exports;
pub use self::past::PastTotals;
use self::question::{Question, TotalQuery};
use self::upkeep::Upkeep;
use crate::account::Account;
use crate::app::App;
use crate::body::{endless, of_length};
use crate::chosen;
use crate::clock::since_boot;
use crate::encode::IN_MEMORY;
use crate::failure::Failure;
use crate::floor::{Demand, Naming};
use crate::handle::{Newest, Purpose};
use crate::operations::fresh_view;
use crate::request::Params;
use crate::stream::{JSON_LINES, Reader, charged, slices};
use crate::worker::Worker;

/// Each line of a watch costs a scan.
const INTERVAL_DEFAULT: Duration = Duration::from_millis(200);

/// What the node keeps between totals.
#[derive(Default)]
pub(crate) struct Totaling {
    adder: Worker<Adder>,
    upkeep: Upkeep,
}

impl Totaling {
    /// A first total parses every value, so it runs aside.
    async fn run<T: Send + 'static>(
        &self,
        deadline: Instant,
        job: impl FnOnce(&mut Adder) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        self.adder.run("totals", deadline, job).await
    }
}

/// Add up one field of the slots' JSON values, over one scan
#[utoipa::path(
    get,
    path = "/v1/total",
    params(TotalQuery),
    responses(
        (status = 200, description = "The totals of a view that is as fresh as a scan", body = Totals),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn total(
    State(app): State<Arc<App>>,
    Params(query): Params<TotalQuery>,
    mut demand: Demand,
    Reader { account, .. }: Reader,
) -> Result<(Naming, Response), Failure> {
    if query.interval_ms.is_some() {
        return Err(Failure::bad_request("interval_ms is for /v1/total/watch"));
    }
    let mut question = query.question()?;
    question.limit = demand.wait.time_left(question.limit)?;
    let after = query.after.map(|round| (round, Instant::now()));
    let (round, text) = answer(&app, &question, after, &mut demand, &account).await?;
    Ok((demand.naming(round), of_length(JSON, text.len(), slices(text, account))))
}

/// Follow a total. Each line is as fresh as a scan
#[utoipa::path(
    get,
    path = "/v1/total/watch",
    params(
        TotalQuery,
        ("interval_ms" = Option<u64>, Query, maximum = 600_000,
            description = "The least gap between two lines, by default 200"),
    ),
    responses(
        (status = 200, description = "A line for each total. It is aborted when one fails",
            content(("application/x-ndjson"))),
        (status = "4XX", description = "Refused", body = Problem),
        (status = "5XX", description = "No fresh view could be had", body = Problem),
    )
)]
pub(crate) async fn watch_total(
    State(app): State<Arc<App>>,
    Params(query): Params<TotalQuery>,
    mut demand: Demand,
    Reader { account, .. }: Reader,
) -> Result<(Naming, Response), Failure> {
    let question = query.question()?;
    let interval = query.interval_ms.map_or(INTERVAL_DEFAULT, |gap| gap.0);
    let after = query.after.map(|round| (round, Instant::now()));
    let (round, first) = answer(&app, &question, after, &mut demand, &account).await?;
    let naming = demand.naming(round);
    let state = (app, question, demand, account.clone(), round, Instant::now());
    let later = stream::unfold(state, move |state| async move {
        let (app, question, mut demand, account, last, answered_at) = state;
        sleep_until(answered_at + interval).await;
        let (round, text) =
            answer(&app, &question, Some((last, answered_at)), &mut demand, &account).await.ok()?;
        Some((text, (app, question, demand, account, round, Instant::now())))
    });
    let chunks =
        stream::iter([first]).chain(later).flat_map(move |text| slices(text, account.clone()));
    Ok((naming, endless(JSON_LINES, chunks)))
}

/// One total's round, and its line of JSON. `after` has a round to wait past, and when the quiet began.
async fn answer(
    app: &Arc<App>,
    question: &Question,
    after: Option<(Round, Instant)>,
    demand: &mut Demand,
    account: &Account,
) -> Result<(Round, Bytes), Failure> {
    let start = Instant::now();
    let mut limit = question.limit;
    if let Some((round, quiet_since)) = after {
        // Values grow stale though no view changes.
        let quiet = question.max_age.map_or(QUIET_MAX, upkeep::gap).min(QUIET_MAX).min(limit / 2);
        timeout_at(quiet_since + quiet, news(app, round)).await.ok();
        limit = limit.saturating_sub(start.elapsed()).max(limit / 2);
    }
    let scan = scan(app, question, limit, demand).await?;
    let _view = account.charge_view(&scan.shown.snapshot);
    let _turn = account.turn_to_add_up().await;
    let question = question.clone();
    let deadline = start + question.limit;
    let job =
        move |adder: &mut Adder| adder.add_up(&question, &scan).map(|it| (it.round, line(&it)));
    let (round, text) = app.totaling.run(deadline, job).await??;
    Ok((round, charged(text, account)))
}

/// Waits until the node has a view of a later round, or any other view or marks than it has now.
async fn news(app: &App, round: Round) {
    let _interest = app.handle.choose(Purpose::Watch, &chosen::none()).await;
    let mut newest = app.handle.newest();
    let gist = |it: &Newest| (it.snapshot.height(), it.evidence.len());
    let known = gist(&newest.borrow());
    let is_news = |it: &Newest| {
        it.snapshot.round() > round
            || it.snapshot.round() == round && known.0.round == round && gist(it) != known
    };
    newest.wait_for(is_news).await.ok();
}

/// A fresh view of the question's slots.
async fn scan(
    app: &Arc<App>,
    question: &Question,
    limit: Duration,
    demand: &mut Demand,
) -> Result<Scan, Failure> {
    let (chosen, limit) = chosen::read(&app.handle, question.slots.as_deref(), limit).await?;
    question.max_age.inspect(|max_age| app.totaling.upkeep.ask(app, &chosen, *max_age));
    let began = since_boot();
    let snapshot = fresh_view(app, demand, limit, &chosen, false).await?;
    Scan::new(&app.handle, snapshot, &chosen, began)
}

fn line(totals: &Totals) -> Vec<u8> {
    let mut line = serde_json::to_vec(totals).expect(IN_MEMORY);
    line.push(b'\n');
    line
}
