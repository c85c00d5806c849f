//! What a voter does with a call.
//!
//! `admission` checks it, and has it wait among the `rivals` unless its proposer leads. It then
//! becomes one of the `jobs`, which is `fetching` what it lacks until `replies` can answer it.

mod admission;
mod fetching;
mod jobs;
mod replies;
mod rivals;

pub(crate) use admission::Admission;
pub(crate) use jobs::{Jobs, Lack};
pub(crate) use replies::{After, Reply};
