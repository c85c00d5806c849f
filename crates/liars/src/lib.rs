//! Nodes that break the protocol on purpose, for the simulator and for tests with real processes.
//!
//! A [`Liar`] wraps a real node, holds its keys, and changes what it hears and says. All liars of a
//! run share one [`Plot`], so they know each other, pick the same victim and sign whatever a fellow
//! cuts. Given the same plot and the same events, a liar tells the same lies.
//!
//! Each lie is one file. `docs/dev/faults.md` lists them, with what each costs correct nodes.

mod any;
mod context;
mod cutters;
mod floods;
pub mod guests;
mod kind;
mod liar;
mod mutant;
mod mutate;
mod owners;
mod plot;
mod relays;
mod sealer;
mod seat;
mod sieges;
mod voters;

pub use kind::{Choice, Kind};
pub use liar::{Liar, Told};
pub use mutant::Mutator;
pub use mutate::mutate;
pub use plot::Plot;
pub use seat::Seat;
