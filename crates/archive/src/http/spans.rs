//! Series over a span of time, with a row for each gap.

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use base64_simd::STANDARD as BASE64;
use serde::Deserialize;
use serde_json::json;
use stillframe_api::service::{Failure, Params};
use stillframe_client::history::{Gap, RowFormat, Time};
use stillframe_core::roster::number_at;

use super::App;
use super::export::{Rows, export, text_cell};
use crate::cursor::{Cursor, Kept};
use crate::index::Place;
use crate::segment::Cause;
use crate::store::{Damage, Store};

/// A value that stays is repeated after so many views, so that a long export is never silent for long.
const UNCHANGED_MAX: u32 = 3600;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpanQuery {
    from: Option<Time>,
    until: Option<Time>,
    #[serde(default)]
    step_ms: u64,
    #[serde(default)]
    format: RowFormat,
}

/// Goes through the kept views of a span.
struct Walk {
    from: u64,
    until: u64,
    step_ms: u64,
    cursor: Cursor,
    /// The time of the last view that it came to.
    last: Option<u64>,
    /// That of the last one that could be read, and whether a later one could not.
    readable: (u64, bool),
    /// How many columns a row has between `seen_at` and those for gaps.
    columns: usize,
}

enum Step {
    /// It says whether a gap came before.
    View(Place, Kept, bool),
    Unreadable,
    End,
}

impl Walk {
    /// Also gives the headings, of which `columns` are those that differ between series.
    fn new(
        store: &Store,
        query: &SpanQuery,
        cursor: Cursor,
        columns: &[&'static str],
    ) -> Result<(Self, Vec<&'static str>), Failure> {
        let from = query.from.map_or(0, |it| it.0);
        if query.until.is_some_and(|until| until.0 < from) {
            return Err(Failure::bad_request("`until` is before `from`"));
        }
        let end = Time::now().0.max(store.progress.borrow().known_until);
        let walk = Self {
            from,
            until: query.until.map_or(end, |it| it.0),
            step_ms: query.step_ms.max(1),
            cursor,
            last: None,
            readable: (from, false),
            columns: columns.len(),
        };
        Ok((walk, [&["seen_at"], columns, &["gap_until", "gap_cause"]].concat()))
    }

    /// Adds a row for each gap that it passes.
    fn step(&mut self, store: &Store, rows: &mut Rows) -> Result<Step> {
        let open_gap = store.progress.borrow().open_gap();
        let (place, mut gaps) = store.index.read(|index| {
            let place = match self.last {
                Some(last) => index.first_in(last.saturating_add(self.step_ms)..)?,
                None => index.last_in(..=self.from)?.or(index.first_in(..)?),
            };
            let place = place.filter(|it| it.time <= self.until);
            let end = Time(place.map_or(self.until, |it| it.time));
            let later = index.gaps_after(self.last.unwrap_or(0).max(self.from))?;
            let mut later = later.peekable();
            let open_gap = open_gap.filter(|_| later.peek().is_none() || place.is_none());
            let gaps = later.chain(open_gap.map(Ok));
            let gaps = gaps.take_while(|it| !it.as_ref().is_ok_and(|it| it.from >= end));
            Ok((place, gaps.collect::<Result<Vec<_>>>()?))
        })?;
        self.last = place.map(|it| it.time);
        let kept = place.map(|place| self.cursor.read(store, place)).transpose();
        let is_unreadable = kept.as_ref().is_err_and(|error| error.is::<Damage>());
        let (since, was_unreadable) = self.readable;
        if was_unreadable && !is_unreadable {
            let (until, cause) = (Time(self.last.unwrap_or(self.until)), Cause::Damaged.code());
            gaps.insert(0, Gap { from: Time(since), until: Some(until), cause: cause.into() });
        }
        gaps.iter().try_for_each(|gap| self.add_gap(gap, rows))?;
        if is_unreadable {
            self.readable.1 = true;
            return Ok(Step::Unreadable);
        }
        let Some((place, kept)) = place.zip(kept?) else { return Ok(Step::End) };
        self.readable = (place.time, false);
        Ok(Step::View(place, kept, !gaps.is_empty()))
    }

    fn add_gap(&self, gap: &Gap, rows: &mut Rows) -> Result<()> {
        if rows.format == RowFormat::Jsonl {
            return rows.json(&json!({"gap": gap}));
        }
        let end = [gap.until.map(String::from).unwrap_or_default(), gap.cause.clone()];
        rows.csv([gap.from.into()].into_iter().chain(vec![String::new(); self.columns]).chain(end))
    }
}

fn add_csv(rows: &mut Rows, time: u64, cells: impl IntoIterator<Item = String>) -> Result<()> {
    rows.csv([Time(time).into()].into_iter().chain(cells).chain([String::new(), String::new()]))
}

pub async fn values(
    State(app): State<App>,
    Path(slot): Path<String>,
    Params(query): Params<SpanQuery>,
) -> Result<Response, Failure> {
    let slots = app.store.roster().map_or(0, |it| it.slots());
    let slot = slot.parse().ok().filter(|it: &u16| usize::from(*it) < slots).ok_or_else(|| {
        let message = format!("there is no such slot: the archive knows {slots}, from 0");
        Failure::new(StatusCode::UNPROCESSABLE_ENTITY, "no_such_slot", message)
    })?;
    let columns = ["round", "seq", "value", "encoding", "marks"];
    let (mut walk, headings) = Walk::new(&app.store, &query, Cursor::for_slot(slot), &columns)?;
    let (mut last, mut unchanged) = (None, 0);
    export(app, query.format, headings, move |store, rows| {
        let (place, Kept { snapshot, evidence }, follows_gap) = match walk.step(store, rows)? {
            Step::View(place, kept, follows_gap) => (place, kept, follows_gap),
            step => return Ok(matches!(step, Step::Unreadable)),
        };
        let (round, seq) = (place.height.round, snapshot.view.version(slot).seq);
        let roster = store.roster_of(round)?;
        let is_lost =
            !roster.lost_by(number_at(round), |it| (it == slot).then_some(seq)).is_empty();
        let marks = [
            ("equivocated", evidence.iter().any(|proof| proof.0.entry.slot == slot)),
            ("void", snapshot.is_void(slot)),
            ("lost", is_lost),
            ("retired", roster.retired_by(number_at(round)).contains(&slot)),
        ];
        unchanged += 1;
        if last.replace((seq, marks)) == Some((seq, marks))
            && !follows_gap
            && unchanged < UNCHANGED_MAX
        {
            return Ok(true);
        }
        unchanged = 0;
        let marks = marks.into_iter().filter(|(_, is_set)| *is_set).map(|(mark, _)| mark);
        let value = snapshot.value(slot).filter(|_| !is_lost);
        if rows.format == RowFormat::Jsonl {
            let value = value.map(|it| BASE64.encode_to_string(it));
            let mut row =
                json!({"seen_at": Time(place.time), "round": round, "seq": seq, "value": value});
            marks.for_each(|mark| row[mark] = true.into());
            return rows.json(&row).map(|()| true);
        }
        let (value, encoding) = value.map(text_or_base64).unwrap_or_default();
        let marks = Vec::from_iter(marks).join(" ");
        let cells = [round.to_string(), seq.to_string(), text_cell(&value), encoding.into(), marks];
        add_csv(rows, place.time, cells).map(|()| true)
    })
}

/// A value with control characters could steer a terminal, or end a line early.
fn text_or_base64(value: &[u8]) -> (String, &'static str) {
    match str::from_utf8(value).ok().filter(|it| !it.contains(char::is_control)) {
        Some(text) => (text.into(), "text"),
        None => (BASE64.encode_to_string(value), "base64"),
    }
}
