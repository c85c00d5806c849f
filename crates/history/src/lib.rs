//! A record of what clients asked and were told, and a checker for it.
//!
//! Build a [`History`] by recording each operation once it has ended, in any order. Histories from
//! several machines [`merge`](History::merge). Then [`check`] the whole.
//!
//! ```
//! use stillframe_history::{Assumptions, Cell, History, Outcome, Scan, Seen, Update, check};
//!
//! let mut history = History::new(2);
//! let outcome = Outcome::Saved { seq: 4, superseded: false };
//! history.record_update(Update { node: 0, start: 10, arrived_by: None, end: 20, value: 7, outcome });
//! let view = history.view(&[Cell { seq: 4, value: 7 }, Cell::EMPTY]);
//! let seen = Some(Seen { round: 5, view, own_seq: 0 });
//! history.record_scan(Scan { node: 1, start: 30, end: 40, seen });
//! assert!(check(&history, &Assumptions::default()).passed());
//! ```

mod check;
mod file;
mod history;
#[cfg(feature = "porcupine")]
mod porcupine;

pub use check::{Assumptions, Excuse, Kind, Verdict, Violation, check};
pub use file::FileError;
pub use history::{
    Cell, History, MergeError, Node, Outcome, Scan, Seen, Seq, Time, Update, Value, ViewId,
};
#[cfg(feature = "porcupine")]
pub use porcupine::porcupine;
