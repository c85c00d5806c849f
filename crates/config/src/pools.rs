//! Pools as `roster.toml` holds them.

use serde::{Deserialize, Serialize};
use stillframe_core::NodeId;
use stillframe_core::crypto::Signature;
use stillframe_core::roster::pools::{Amount, FirstPools, Terms};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FirstPoolsTable {
    #[serde(with = "hex")]
    signature: Signature,
    pool: Vec<TermsTable>,
}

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
        Self { name, limit, rating, ratings: ratings.into_iter().collect(), periods }
    }
}

impl From<TermsTable> for Terms {
    fn from(TermsTable { name, limit, rating, ratings, periods }: TermsTable) -> Self {
        Self { name, limit, rating, ratings: ratings.into_iter().collect(), periods }
    }
}

impl From<FirstPools> for FirstPoolsTable {
    fn from(FirstPools { terms, signature }: FirstPools) -> Self {
        Self { signature, pool: terms.into_iter().map(Into::into).collect() }
    }
}

impl From<FirstPoolsTable> for FirstPools {
    fn from(FirstPoolsTable { signature, pool }: FirstPoolsTable) -> Self {
        Self { signature, terms: pool.into_iter().map(Into::into).collect() }
    }
}
