//! Adds up one field of the JSON values in a view. There is no I/O and no clock here.
//!
//! Make a [`Tally`] of a [`Formula`], give it the roster's labels with [`Tally::set_labels`], and
//! call [`Tally::add_up`] for each view. Keep the tally, and it parses only the slots that changed.

mod decimal;
mod pointer;
mod sum;
mod tally;

pub use decimal::Decimal;
pub use pointer::Pointer;
pub use sum::{Exclusion, Sum, Totals};
pub use tally::{Formula, Parsed, SLOTS_MAX, Slot, Tally};
