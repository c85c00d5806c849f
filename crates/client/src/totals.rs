//! Totals: the sum of one field of the slots' JSON values.
//!
//! ```no_run
//! # async fn dispatch(node: stillframe_client::Client) -> Result<(), stillframe_client::Error> {
//! let query = stillframe_client::TotalQuery::new("/free_kw").by("region").min(0).max(600);
//! let totals = node.total(&query).await?;
//! println!("{} kW at {} sites", totals.all.total, totals.all.counted);
//! # Ok(()) }
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

pub use stillframe_totals::{Decimal, Sum, Totals};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::wire::QUIET_MAX;
use crate::{Client, Error};

/// What to add up. [`Client::with_slots`] chooses the slots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TotalQuery(BTreeMap<&'static str, String>);

impl TotalQuery {
    /// `field` is a JSON pointer, such as `/free_kw`.
    pub fn new(field: &str) -> Self {
        Self(BTreeMap::new()).with("field", field)
    }

    /// Also gives a total for each value of this label of the roster, such as `region`.
    pub fn by(self, label: &str) -> Self {
        self.with("by", label)
    }

    /// A lower number is not added.
    pub fn min(self, least: impl Into<Decimal>) -> Self {
        self.with("min", least.into())
    }

    /// A higher number is not added.
    pub fn max(self, most: impl Into<Decimal>) -> Self {
        self.with("max", most.into())
    }

    /// This label has each site's own bound. A number that is farther from zero is not added.
    pub fn bound_by(self, label: &str) -> Self {
        self.with("bound_by", label)
    }

    /// A value is added only if the node knows that it took effect at most this long ago.
    pub fn max_age(self, age: Duration) -> Self {
        self.with("max_age_ms", age.as_millis())
    }

    fn with(mut self, key: &'static str, value: impl ToString) -> Self {
        self.0.insert(key, value.to_string());
        self
    }

    pub(crate) fn encode(&self) -> String {
        form_urlencoded::Serializer::new(String::new()).extend_pairs(&self.0).finish()
    }
}

/// One total after another. Each is asked for when it is wanted, so a slow reader gets no old one.
pub struct TotalWatch {
    client: Client,
    query: TotalQuery,
    interval: Duration,
    /// When the last total or error came. A call that is cancelled leaves it as it is.
    last: Option<Instant>,
}

impl TotalWatch {
    pub(crate) fn new(client: Client, query: TotalQuery, interval: Duration) -> Self {
        Self { client, query, interval, last: None }
    }

    /// Waits for a later round, or for half of the timeout but only until 5 s after the last total, and
    /// gives one that is as fresh as a scan. Safe to cancel, and to call again after an error.
    pub async fn next(&mut self) -> Result<Totals, Error> {
        if let Some(last) = self.last {
            sleep_until(last + self.interval).await;
        }
        let now = Instant::now();
        let quiet_end = self.last.map(|last| last + QUIET_MAX);
        // The node would count its wait from now, so one that would end too late is cut short here.
        let mut waited = None;
        if let Some(end) = quiet_end.filter(|end| *end < now + self.client.timeout / 2) {
            if now < end {
                waited = timeout_at(end, self.client.total(&self.query)).await.ok();
            }
            if waited.is_none() {
                self.query.0.remove("after");
            }
        }
        let totals = match waited {
            Some(totals) => totals,
            None => self.client.total(&self.query).await,
        };
        self.last = Some(Instant::now());
        let totals = totals?;
        self.query.0.insert("after", totals.round.to_string());
        Ok(totals)
    }
}
