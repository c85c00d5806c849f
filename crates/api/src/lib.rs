//! Stillframe's HTTP API and status page.
//!
//! A node's driver calls [`channel`], gives the [`Handle`] to [`serve`], and passes what the
//! [`Inbox`] yields to the protocol core.

mod handle;
mod server;

pub use handle::{Command, Handle, Inbox, channel};
pub use server::{ServeError, Settings, TlsFiles, serve};
