//! Pulls what a node lacks, and supplies it to others.
//!
//! One [`Fetcher`] decides whom to ask and when, for every kind of job. A job holds all that it has
//! gathered until it ends, and an answer counts only from a peer that the job has asked.

mod batches;
mod fetcher;
mod outline;
mod packing;
mod pins;
mod requests;
mod supply;
mod views;

pub(crate) use batches::{Batches, Need};
pub(crate) use fetcher::{Fetcher, Key, Route};
pub(crate) use packing::unpack;
pub(crate) use supply::Supply;
pub(crate) use views::Views;

/// The most values that one answer holds, give or take one.
pub(crate) const CHUNK_BYTES: usize = 768 << 10;
