//! Pools as `roster.toml` holds them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillframe_core::NodeId;
use stillframe_core::roster::pools::{Amount, Terms};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TermsTable {
    name: String,
    limit: Amount,
    rating: Amount,
    /// Pairs of a slot and its own rating.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ratings: Vec<(NodeId, Amount)>,
    periods: u16,
}

impl From<Terms> for TermsTable {
    fn from(Terms { name, limit, rating, ratings, periods }: Terms) -> Self {
        let ratings = ratings.iter().map(|(slot, it)| (*slot, *it)).collect();
        Self { name, limit, rating, ratings, periods }
    }
}

impl From<TermsTable> for Terms {
    fn from(TermsTable { name, limit, rating, ratings, periods }: TermsTable) -> Self {
        Self { name, limit, rating, ratings: Arc::new(ratings.into_iter().collect()), periods }
    }
}
