//! Proves that a certified view is no older than a scan (R9, R10).

mod gathering;
mod scans;

pub(crate) use gathering::Gathering;
pub(crate) use scans::Scans;
