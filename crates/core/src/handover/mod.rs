//! Moves a site from one roster to the next. The kernel holds the rules, which are in `docs/dev/spec.md`.
//!
//! The members first **choose** one of the changes that the operator has signed, and serve meanwhile.
//! A voter that sees the decision **closes**: from then on it answers no scan, and votes only to
//! hand its lock over. A quorum of such votes is a **hand-over**, which covers all that the roster
//! ever showed a client. In the next roster a hand-over is a seal like any other, and every lock
//! begins with one.

mod campaign;
mod choice;
mod doubt;
mod ends;
mod fetch;
mod news;
mod node;
mod site;
mod stubs;
mod tidings;
mod turns;

pub use crate::crypto::Rank;
pub use site::Site;
pub use stillframe_kernel::{
    Bid, Decision, Fate, Listed, Pledge, Progress, RestartError, held_in, restart_edit,
    restart_record, unused_restart,
};
pub use stillframe_wire::{Enclosed, Note};
pub use tidings::Tidings;
