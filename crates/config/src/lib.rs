//! Stillframe's files: the roster, a node's settings and keys, and host lists.
//!
//! Every error names the file and the cause; print it with `{:#}`.

mod address;
mod folder;
pub mod hosts;
pub mod keys;
mod roster;
mod settings;
mod text;

pub use address::Address;
pub use folder::{Config, Folder};
pub use roster::{ROSTER_FILE, read_roster, write_roster};
pub use settings::{ApiSettings, Settings};
