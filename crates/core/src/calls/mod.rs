//! How a proposer's calls reach the voters, and their signatures come back.
//!
//! The proposer talks to one head a row, which relays the call and adds up its row's shares. Heads
//! are untrusted: a proposer that is left waiting calls the missing voters directly, and remembers.
//!
//! `caller` is the proposer's side, `head` a head's, and `callee` every voter's. Proposers and heads
//! both find bad shares by `search`.

mod callee;
mod caller;
mod head;
mod search;

pub(crate) use callee::{Admission, After, Jobs, Lack, Reply};
pub(crate) use caller::{Caller, Heads, Tally};
pub(crate) use head::Head;
pub(crate) use search::{Finding, Search};
