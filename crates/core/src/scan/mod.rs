//! Proves that a certified view is no older than a scan (R9, R10, R13).

mod gathering;
pub(crate) mod poll;
mod scans;

pub(crate) use gathering::Gathering;
pub(crate) use scans::Scans;
