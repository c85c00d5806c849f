//! Sends rows as JSON Lines or CSV, a batch at a time, as fast as the client takes them.

use std::time::{Duration, Instant};

use anyhow::Result;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::Serialize;
use stillframe_api::service::Failure;
use stillframe_client::history::RowFormat;

use super::App;
use crate::store::Store;

const BATCH_BYTES: usize = 32 << 10;
const BATCH_TIME: Duration = Duration::from_millis(100);

/// One batch.
pub struct Rows {
    pub format: RowFormat,
    bytes: Vec<u8>,
    began: Instant,
}

impl Rows {
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= BATCH_BYTES || self.began.elapsed() >= BATCH_TIME
    }

    pub fn json(&mut self, row: &impl Serialize) -> Result<()> {
        serde_json::to_writer(&mut self.bytes, row)?;
        self.bytes.push(b'\n');
        Ok(())
    }

    /// Pass whatever users have written through [`text_cell`].
    pub fn csv(&mut self, cells: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        let mut writer =
            csv::WriterBuilder::new().buffer_capacity(256).from_writer(&mut self.bytes);
        writer.write_record(cells)?;
        Ok(writer.flush()?)
    }
}

/// With an apostrophe in front, unless it begins as no formula, number or date in digits can.
pub fn text_cell(text: &str) -> String {
    let is_plain = text.starts_with(|it: char| it.is_alphabetic() || "{[".contains(it));
    if is_plain || text.is_empty() { text.into() } else { format!("'{text}") }
}

/// `add` adds some rows, and says whether more may follow. If it fails, the answer is aborted, so that
/// a part cannot pass for the whole.
pub fn export(
    app: App,
    version: Version,
    format: RowFormat,
    headings: Vec<&'static str>,
    add: impl FnMut(&Store, &mut Rows) -> Result<bool> + Send + 'static,
) -> Result<Response, Failure> {
    // That version ends an answer by closing the connection, just as a failure would.
    if version < Version::HTTP_11 {
        let message = "an export needs HTTP/1.1 or 2, so that a part cannot pass for the whole: \
                       give nginx `proxy_http_version 1.1`";
        return Err(Failure::bad_request(message));
    }
    let place = app.exports.clone().try_acquire_owned().map_err(|_| {
        let message = "too many exports are under way: try again when one has ended";
        Failure::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
    })?;
    let headings = Some(headings).filter(|_| format == RowFormat::Csv);
    let batches =
        stream::try_unfold((Some((add, headings)), app, place), move |state| async move {
            let (Some((mut add, headings)), app, place) = state else { return Ok(None) };
            let fill = move |store: &Store| {
                let mut rows = Rows { format, bytes: Vec::new(), began: Instant::now() };
                headings.map_or(Ok(()), |it| rows.csv(it))?;
                let mut has_more = true;
                while has_more && !rows.is_full() {
                    has_more = add(store, &mut rows)?;
                }
                Ok((rows.bytes, has_more.then_some((add, None))))
            };
            let (batch, rest) = app.read(fill).await.map_err(|failure| {
                tracing::warn!(?failure, "aborted an export");
                "the export has failed"
            })?;
            Ok::<_, &str>(Some((batch, (rest, app, place))))
        });
    let kind = match format {
        RowFormat::Jsonl => "application/x-ndjson",
        RowFormat::Csv => "text/csv; charset=utf-8",
    };
    let headers = [(CONTENT_TYPE.as_str(), kind), ("x-content-type-options", "nosniff")];
    Ok((headers, Body::from_stream(batches)).into_response())
}
