//! The calls that an archive answers, and the one that it makes.

use bytes::Bytes;
use http::{HeaderMap, Method};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

use crate::history::{
    GAP_HEADER, Ledger, Moment, Past, RowFormat, SEEN_AT_HEADER, Sale, Span, Status,
};
use crate::transport::Payload;
use crate::wire::Answer;
use crate::{Client, Error, FloorKeeping, TotalQuery};

/// A connection to an archive.
///
/// ```no_run
/// # use stillframe_client::{Archive, Client, history::Moment};
/// # async fn audit() -> Result<(), stillframe_client::Error> {
/// let archive = Archive::new(Client::new("http://127.0.0.1:7399")?.with_proofs(true));
/// let past = archive.scan(Moment::Round(4034)).await?;
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Archive(Client);

/// An answer that is read as it arrives.
pub struct Download {
    client: Client,
    body: Incoming,
}

impl Download {
    /// The next bytes, or `None` at the answer's proper end. The client's timeout is for each call.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let frame = timeout(self.client.timeout, self.body.frame()).await;
        let frame = frame.map_err(|_| self.client.transport.timed_out())?;
        Ok(frame.transpose().map_err(Error::broken)?.map(|it| it.into_data().unwrap_or_default()))
    }
}

impl Client {
    /// A watch in the binary form that an archive reads.
    pub async fn watch_cells(&self) -> Result<Download, Error> {
        Ok(self.download("/v1/watch?cells=true").await?.0)
    }

    async fn download(&self, target: &str) -> Result<(Download, HeaderMap), Error> {
        let (accept, deadline) = (self.format.media_type(), Instant::now() + self.timeout);
        let (body, _, headers) =
            self.open_with_headers(Method::GET, target, accept, Payload::NONE, deadline).await?;
        Ok((Download { client: self.clone(), body }, headers))
    }
}

impl Archive {
    /// It takes its address, token, timeout, format, slots and wish for proofs from `client`.
    pub fn new(client: Client) -> Self {
        Self(client.with_floors(FloorKeeping::Off))
    }

    pub async fn scan(&self, moment: Moment) -> Result<Past, Error> {
        let moment = match moment {
            Moment::Round(round) => format!("round={round}"),
            Moment::At(time) => format!("at={time}"),
        };
        let target = format!("{}&{moment}", self.0.scan_target("/v1/scan", None));
        let (Download { body, .. }, headers) = self.0.download(&target).await?;
        let body = self.0.read(body, Instant::now() + self.0.timeout).await?;
        let seen_at = headers.get(SEEN_AT_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        let gap = headers.get(GAP_HEADER).map(|it| serde_json::from_slice(it.as_bytes()));
        Ok(Past {
            view: Answer::decode(self.0.format, &body)?.view,
            seen_at: seen_at.ok_or_else(|| Error::garbled("it has no time"))?,
            gap: gap.transpose().map_err(Error::garbled)?,
        })
    }

    /// Finds the view of a receipt, by the round and weight that `stillframe verify --json` gives.
    pub async fn sale(&self, round: u64, weight: u128) -> Result<Sale, Error> {
        self.get(&self.waiting(format!("/v1/sale?round={round}&weight={weight}"))).await
    }

    /// The totals of `count` periods.
    pub async fn ledger(&self, pool: &str, from: u64, count: u64) -> Result<Ledger, Error> {
        self.get(&self.waiting(ledger_target(pool, from, count))).await
    }

    /// A [`LedgerRow`](crate::history::LedgerRow) for each site in each of those periods, and a row for each gap.
    pub async fn ledger_rows(
        &self,
        pool: &str,
        from: u64,
        count: u64,
        format: RowFormat,
    ) -> Result<Download, Error> {
        self.export(ledger_target(pool, from, count), format).await
    }

    /// A row for each kept value of the slot, and for each gap.
    pub async fn values(
        &self,
        slot: u32,
        span: Span,
        format: RowFormat,
    ) -> Result<Download, Error> {
        self.export(format!("/v1/slots/{slot}/values?{}", span_query(span)), format).await
    }

    /// A row with the totals of each kept view, and one for each gap.
    pub async fn totals(
        &self,
        query: &TotalQuery,
        span: Span,
        format: RowFormat,
    ) -> Result<Download, Error> {
        let (query, span) = (query.encode(), span_query(span));
        self.export(format!("/v1/totals?{query}&{span}{}", self.0.slots), format).await
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.get("/v1/status").await
    }

    async fn export(&self, target: String, format: RowFormat) -> Result<Download, Error> {
        let format = if format == RowFormat::Csv { "csv" } else { "jsonl" };
        Ok(self.0.download(&self.waiting(format!("{target}&format={format}"))).await?.0)
    }

    /// The archive may wait for its last second for nearly as long as the client waits.
    fn waiting(&self, target: String) -> String {
        format!("{target}&timeout_ms={}", self.0.node_timeout_ms())
    }

    async fn get<T: DeserializeOwned>(&self, target: &str) -> Result<T, Error> {
        serde_json::from_slice(&self.0.get(target).await?).map_err(Error::garbled)
    }
}

/// Fit for a path and for a query.
fn escaped(text: &str) -> String {
    String::from_iter(form_urlencoded::byte_serialize(text.as_bytes())).replace('+', "%20")
}

fn ledger_target(pool: &str, from: u64, count: u64) -> String {
    format!("/v1/pools/{}/ledger?from={from}&count={count}", escaped(pool))
}

fn span_query(Span { from, until, step_ms }: Span) -> String {
    let [from, until] = [("from", from), ("until", until)]
        .map(|(key, time)| time.map(|it| format!("&{key}={it}")).unwrap_or_default());
    format!("step_ms={step_ms}{from}{until}")
}
