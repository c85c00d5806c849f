//! Stillframe's files: the roster, a node's settings and keys, and host lists.
//!
//! Every error names the file and the cause; print it with `{:#}`.

mod address;
mod folder;
mod guests;
pub mod hosts;
pub mod keys;
mod labels;
mod listening;
mod pools;
mod role;
mod roster;
mod settings;
mod text;

pub use address::Address;
pub use folder::{Config, Folder, Loaded, SECRET_KEY_FILE};
pub use guests::GuestConfig;
pub use listening::LaterListen;
pub use role::Role;
pub use roster::{
    OPERATOR_KEY_FILE, ROSTER_FILE, check_addresses, lists_roster, note_refused, note_submitted,
    parse_certificate, read_proof, read_roster, read_roster_and_fate, replace_proof,
    replace_roster, submitted_in, write_roster,
};
pub use settings::{ApiSettings, Settings};
pub use text::{create_folder, replace as replace_text};
