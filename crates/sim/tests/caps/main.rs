//! Liars that fill a cap, a queue or a budget, and the progress that must not rest on it.
//! `journal/caps.md` lists every cap.

mod cuts;
mod differences;
mod fetches;
mod fleet;
mod rations;
mod rosters;
