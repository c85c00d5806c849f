//! The calls on totals.

use std::time::Duration;

use crate::totals::TotalWatch;
use crate::{Client, Error, TotalQuery, Totals};

impl Client {
    /// Adds up one field of the slots' JSON values, in a view that is as fresh as a scan.
    pub async fn total(&self, query: &TotalQuery) -> Result<Totals, Error> {
        let (query, timeout_ms) = (query.encode(), self.node_timeout_ms());
        let target = format!("/v1/total?{query}&timeout_ms={timeout_ms}{}", self.slots);
        serde_json::from_slice(&self.get(&target).await?).map_err(Error::garbled)
    }

    /// Follows a total, with at most one an `interval`.
    pub fn watch_total(&self, query: &TotalQuery, interval: Duration) -> TotalWatch {
        TotalWatch::new(self.clone(), query.clone(), interval)
    }
}
