//! Reservations: a site saves a claim, and grants it only if a view that shows it has room for all.
//!
//! `docs/dev/spec.md` has the numbered rules and the argument. Nothing here has a clock or does
//! I/O, and all that it needs of a node is an update and a scan.
//!
//! | Module | Job | Rules |
//! |---|---|---|
//! | `claims`, `dropped` | What one site lists, within a bounded size | C4 |
//! | `room`, `shelf`, `extent` | What is merged or dropped to keep that size | C6 |
//! | `seen` | Every site's claims in one view | |
//! | `tally` | What each site counts for in one period, and whether that fits | C2, C4, C5 |
//! | `queue` | Which of several rivals goes first. It cannot change what is safe | |
//! | `desk`, `call` | One site's calls: when to write, to grant and to refuse | C2, C3 |
//! | `receipt` | What a site signs for a grant | |
//! | `ledger` | What each site has claimed, given back and kept, over a series of views | C7 |
//!
//! The kernel carries claims from one entry to the next (C1), and works out the doubts (C5).

#![cfg_attr(not(test), deny(clippy::unwrap_used))]

mod call;
mod claims;
mod desk;
mod dropped;
mod extent;
pub mod ledger;
mod queue;
mod receipt;
mod room;
mod seen;
mod shelf;
mod sold;
mod tally;

pub use call::{CallId, Haste, Outcome, Refusal, Request};
pub use claims::{CLAIMS_A_PERIOD_MAX, Name};
pub use desk::{Desk, Edition};
pub use queue::STALE_ROUNDS;
pub use receipt::{Flaw, Grant, Receipt};
pub use seen::Seen;
pub use sold::{Objection, last_sold, objection};
pub use stillframe_kernel::roster::pools::{Amount, Period};
pub use tally::{Basis, Count, Tally};
