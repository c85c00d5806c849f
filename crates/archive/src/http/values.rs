//! One slot's values over a span.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{StatusCode, Version};
use axum::response::Response;
use base64_simd::STANDARD as BASE64;
use stillframe_api::service::{Failure, Params};
use stillframe_client::history::RowFormat;
use stillframe_client::wire::Problem;
use stillframe_core::NodeId;
use stillframe_core::roster::number_at;

use super::App;
use super::description::ValueRow;
use super::export::{export, text_cell};
use super::walk::{SpanQuery, Step, Walk, add_csv};
use crate::cursor::{Cursor, Kept};

/// A value that stays is repeated after so many views, so that a long export is never silent for long.
const UNCHANGED_MAX: u32 = 3600;
const COLUMNS: [&str; 5] = ["round", "seq", "value", "encoding", "marks"];

/// Export one slot's values
#[utoipa::path(
    get,
    path = "/v1/slots/{slot}/values",
    params(("slot" = u32, Path), SpanQuery),
    responses(
        (status = 200, description = "One such row a line, or CSV. An export that fails is aborted",
            content((ValueRow = "application/x-ndjson"), (String = "text/csv"))),
        (status = "4XX", description = "Refused, or not kept", body = Problem),
        (status = "5XX", description = "It cannot say yet, its disk or a segment has failed, or it is overloaded", body = Problem),
    )
)]
pub async fn values(
    State(app): State<App>,
    version: Version,
    slot: Result<Path<NodeId>, PathRejection>,
    Params(query): Params<SpanQuery>,
) -> Result<Response, Failure> {
    let slots = app.store.roster().map_or(0, |it| it.slots());
    let Some(Path(slot)) = slot.ok().filter(|it| (it.0 as usize) < slots) else {
        let message = format!("there is no such slot: the archive knows {slots}, from 0");
        return Err(Failure::new(StatusCode::UNPROCESSABLE_ENTITY, "no_such_slot", message));
    };
    let (mut walk, headings) = Walk::new(&app, &query, Cursor::for_slot(slot), &COLUMNS).await?;
    let (mut last, mut unchanged) = (None, 0);
    export(app, version, query.format, headings, move |store, rows| {
        let step = walk.step(store, rows, |kept| Ok(Ok(kept)))?;
        let Step::View { seen_at, made: Kept { snapshot, evidence }, follows_gap } = step else {
            return Ok(matches!(step, Step::Unusable));
        };
        let (round, version) = (snapshot.round(), snapshot.view.version(slot));
        let seq = version.seq;
        let (roster, number) = (store.roster_of(round)?, number_at(round));
        let is_lost = !roster.lost_by(number, |it| (it == slot).then_some(seq)).is_empty();
        let marks = [
            ("equivocated", evidence.iter().any(|proof| proof.0.entry.slot == slot)),
            ("void", snapshot.is_void(slot)),
            ("lost", is_lost),
            ("retired", roster.retired_by(number).contains(&slot)),
        ];
        // A fleet that was set back can have another value at the same seq.
        let is_same = last.replace((version, marks)) == Some((version, marks)) && !follows_gap;
        unchanged = if is_same { (unchanged + 1) % UNCHANGED_MAX } else { 0 };
        if unchanged > 0 {
            return Ok(true);
        }
        let marks = marks.into_iter().filter(|(_, is_set)| *is_set).map(|(mark, _)| mark);
        let value = snapshot.value(slot).filter(|_| !is_lost);
        if rows.format == RowFormat::Jsonl {
            let value = value.map(|it| BASE64.encode_to_string(it));
            let marks = marks.map(|mark| (mark, true)).collect();
            return rows
                .json(&ValueRow::Value { seen_at, round, seq, value, marks })
                .map(|()| true);
        }
        let (value, encoding) = value.map(text_or_base64).unwrap_or_default();
        let marks = Vec::from_iter(marks).join(" ");
        let cells = [round.to_string(), seq.to_string(), text_cell(&value), encoding.into(), marks];
        add_csv(rows, seen_at, cells).map(|()| true)
    })
}

/// A value with control characters could steer a terminal, or end a line early.
fn text_or_base64(value: &[u8]) -> (String, &'static str) {
    let is_plain = |text: &&str| !text.trim_end_matches(['\r', '\n']).contains(char::is_control);
    match str::from_utf8(value).ok().filter(is_plain) {
        Some(text) => (text.into(), "text"),
        None => (BASE64.encode_to_string(value), "base64"),
    }
}
