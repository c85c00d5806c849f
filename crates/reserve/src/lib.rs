//! Bids: a site saves a claim, and grants it only if a view that shows it has room for all.
//!
//! `docs/dev/spec.md` has the numbered rules and the argument. Nothing here reads a clock or does
//! I/O, and all that it needs of a node is an update and a scan.
//!
//! | Module | Job | Rules |
//! |---|---|---|
//! | `legs`, `bid` | One claim, over ranges of periods | |
//! | `claims`, `dropped`, `forgotten` | What one site lists, and its two encodings | C4 |
//! | `held` | What that list still knows of a bid | C6 |
//! | `room`, `shelf`, `departed` | What is given up to keep that list small | C6 |
//! | `seen` | Every site's claims in one view | |
//! | `tally` | What each site counts for in one period, and whether that fits | C2, C4, C5 |
//! | `short` | Where a bid does not fit | |
//! | `queue` | Which of several rivals goes first. It cannot change what is safe | |
//! | `desk`, `call` | One site's calls: when to write, to grant and to refuse | C2, C3, C11 |
//! | `holding` | What a site may sell, and what stays after a give-back | C10 |
//! | `receipt` | What a site signs for a grant or a give-back | |
//! | `usage`, `oversold`, `sold` | What operators are told of a pool | C5 |
//! | `ledger` | What each site has claimed, given back and kept, over a series of views | C7 |
//!
//! The kernel carries claims from one entry to the next (C1), and works out the doubts (C5).

#![cfg_attr(not(test), deny(clippy::unwrap_used))]

mod bid;
mod call;
mod claims;
mod departed;
mod desk;
mod dropped;
mod forgotten;
mod held;
mod holding;
pub mod ledger;
mod legs;
mod oversold;
mod queue;
mod receipt;
mod room;
mod seen;
mod shelf;
mod short;
mod sold;
mod tally;
mod usage;

pub use bid::{Bid, Name, Stage};
pub use call::{Action, CallId, Haste, Outcome, Refusal, Request};
pub use claims::CLAIMS_A_PERIOD_MAX;
pub use departed::DEPARTED_MAX;
pub use desk::{Answer, Desk, Edition};
pub use holding::{Holding, Remainder, Standing};
pub use legs::{BID_PERIODS_MAX, Keep, LEGS_MAX, Leg, LegError, Legs, Place};
pub use oversold::oversold;
pub use queue::STALE_ROUNDS;
pub use receipt::{Act, Deal, Flaw, Grant, NamedLeg, Receipt};
pub use seen::Seen;
pub use short::{Shortfall, off_sale};
pub use sold::{Objection, last_sold, objection};
pub use stillframe_kernel::roster::pools::{Amount, Period};
pub use tally::{Basis, Count, Tallies, Tally, Verdict};
pub use usage::{PERIODS_AT_ONCE, Usage};
