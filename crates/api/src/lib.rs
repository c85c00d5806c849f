//! Stillframe's HTTP API and status page.
//!
//! A node's driver calls [`channel`], gives the [`Handle`] to [`serve`], and passes what the
//! [`Inbox`] yields to the protocol core.

mod app;
mod encode;
mod failure;
mod fence;
mod guard;
mod handle;
mod ledger;
mod monitor;
mod operations;
mod order;
mod page;
mod request;
mod roster;
mod sent;
mod server;
mod settings;
mod status;
mod stream;
mod waits;

pub use handle::{Command, Handle, Inbox, channel};
pub use server::serve;
pub use settings::{ServeError, Settings, TlsFiles};
