//! Moves a site from one roster to the next. The rules (H1 to H4) are in `docs/roster.md`.
//!
//! A voter that sees the operator's next roster **closes**: from then on it answers no scan, and
//! votes only to hand its lock over. A quorum of such votes is a **hand-over**, which covers all
//! that the roster ever showed a client. In the next roster a hand-over is a seal like any other,
//! and every lock begins with one.

mod fetch;
mod header;
mod news;
mod node;
mod note;
mod site;

pub(crate) use node::Closing;
pub use note::{Enclosed, Note};
pub use site::Site;
