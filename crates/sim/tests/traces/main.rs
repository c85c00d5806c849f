//! Schedules that broke drafts of the protocol, scripted on four nodes.
//!
//! X, Y and Z are correct. B is the lead at the start, and lies in some scripts. Each test asserts
//! that it reached the situation that it is about. The simulator checks its invariants throughout.

mod leads;
mod lies;
mod owners;
mod refusals;
mod restarts;
mod rosters;
mod script;
mod votes;
