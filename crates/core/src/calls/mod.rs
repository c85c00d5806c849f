//! How a proposer's calls reach the voters, and their signatures come back.
//!
//! The proposer talks to one head a row, which relays the call and adds up its row's shares. Heads
//! are untrusted: a proposer that is left waiting calls the missing voters directly, and remembers.
//!
//! The proposer's side is `caller`, `tally`, `repeats`, `heads` and `audit`. A voter's is
//! `admission`, `rivals`, `jobs` and `fetching`, and a head's is `head`.

mod admission;
mod audit;
mod caller;
mod fetching;
mod head;
mod heads;
mod jobs;
mod repeats;
mod rivals;
mod search;
mod tally;

pub(crate) use admission::Admission;
pub(crate) use caller::Caller;
pub(crate) use head::Head;
pub(crate) use heads::Heads;
pub(crate) use jobs::{After, Jobs, Lack, Reply};
pub(crate) use tally::Tally;
