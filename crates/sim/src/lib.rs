//! A deterministic simulator of whole clusters, which drives the real protocol core.
//!
//! [`World`] holds the machines, their network and their clients, and checks every message and
//! answer as it runs. [`chaos`] turns a seed into a run with faults, [`measure`] reports the cost
//! of a run without them, and the tests script the rare cases by hand.

pub mod changes;
pub mod chaos;
pub mod clients;
mod clock;
pub mod disk;
mod effort;
mod faults;
pub mod guests;
mod host;
pub mod load;
pub mod measure;
mod meetings;
mod meter;
pub mod mixed;
mod mutants;
pub mod nat;
mod nemesis;
pub mod network;
pub mod process;
mod progress;
mod revival;
mod saboteur;
pub mod stalls;
pub mod trace;
mod transport;
pub mod undivided;
mod watch;
pub mod wire;
mod world;

use std::time::Duration;

pub use nemesis::Fault;
pub use transport::{Hints, Verdict};
pub use watch::Violation;
pub use world::{Setup, World, Wrapper};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Between `least` and `most`, with every order of magnitude as likely as any other.
fn any_magnitude(rng: &mut fastrand::Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(rng.f64())
}

/// The wait for the next of events that come at random, `per_second` of them on average.
fn any_gap(rng: &mut fastrand::Rng, per_second: f64) -> Duration {
    Duration::try_from_secs_f64(-(1.0 - rng.f64()).ln() / per_second).unwrap_or(Duration::MAX)
}

fn any_ms(rng: &mut fastrand::Rng, least: f64, most: f64) -> Duration {
    Duration::from_secs_f64(any_magnitude(rng, least, most) / 1e3)
}
