//! Schedules that broke drafts of the protocol, and forgeries, scripted on four nodes.
//!
//! X, Y and Z are correct. B is the first cutter at the start, and lies in some scripts. Each test
//! asserts that it reached the situation that it is about. The simulator checks its invariants throughout.

mod confirmed;
mod cutters;
mod duels;
mod forgotten;
mod lapses;
mod last_rounds;
mod overruns;
mod owners;
mod polls;
mod proofs;
mod restarts;
mod retirements;
mod rosters;
#[path = "../script/mod.rs"]
mod script;
mod seals;
mod sweeps;
mod votes;
mod vouches;
