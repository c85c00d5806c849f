//! Runs a cluster of real processes on loopback, under load, faults and liars, and checks what its
//! clients were told. `docs/dev/faults.md` describes the scenarios.

mod cluster;
mod fault;
mod feeds;
mod guests;
mod largest;
pub mod member;
mod run;
mod scenario;
mod table;
mod throttle;

pub use run::{Options, run_all};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
