//! Stillframe's HTTP API and status page.
//!
//! A node's driver calls [`channel`], gives the [`Handle`] to [`serve`], and passes what the
//! [`Inbox`] yields to the protocol core.

mod account;
mod ahead;
mod app;
mod arrivals;
mod backlog;
mod body;
pub mod cells;
mod checkup;
mod chosen;
mod clock;
mod connection;
mod diagnoses;
mod encode;
mod entrance;
mod failure;
mod fence;
mod fleet;
mod floor;
mod follower;
mod frames;
mod gate;
mod guard;
mod guest_status;
mod handle;
mod held_views;
mod ledger;
mod line;
mod lobby;
mod meter;
mod monitor;
mod operations;
mod outflow;
mod page;
pub mod parallel;
mod pass;
mod prepared;
mod probe;
mod queues;
mod request;
mod reserve;
mod roster;
mod scrapes;
mod sent;
mod server;
pub mod service;
mod settings;
mod shown;
mod sieve;
mod socket;
mod stamp;
mod status;
mod stream;
mod sweeps;
mod ticket;
mod totals;
mod turns;
mod vitals;
mod waits;
mod worker;

pub use account::source_of;
pub use clock::Clock;
pub use fleet::is_held_back;
pub use handle::{Command, Handle, Inbox, Invitation, Purpose, channel};
pub use server::{Capacity, Server, serve};
pub use settings::{ServeError, Settings, TlsFiles};
pub use vitals::Vitals;

/// For measuring: `OFF` has a letter for each change that is left out.
pub(crate) fn on(letter: char) -> bool {
    static OFF: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    !OFF.get_or_init(|| std::env::var("OFF").unwrap_or_default()).contains(letter)
}
