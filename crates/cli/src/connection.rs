//! The options of every command that talks to a node.

use std::fs::{read, read_to_string};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use stillframe_client::wire::TIMEOUT_MS_MAX;
use stillframe_client::{Choice, Client, FloorKeeping, floor_folder};

#[derive(Clone, Debug, clap::Args)]
pub struct Connection {
    /// The node's client address
    #[arg(long, value_name = "URL", env = "STILLFRAME_NODE")]
    #[arg(default_value = "http://127.0.0.1:7400")]
    pub node: String,
    /// Print JSON, one object a line
    #[arg(long)]
    pub json: bool,
    /// How long to wait for an answer
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=TIMEOUT_MS_MAX))]
    timeout_ms: u64,
    /// A file that holds the node's token
    #[arg(long, value_name = "FILE", env = "STILLFRAME_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Trust only these PEM certificates, instead of the system's
    #[arg(long, value_name = "FILE", env = "STILLFRAME_CA_FILE")]
    ca_file: Option<PathBuf>,
}

impl Connection {
    /// A client whose views list only `slots`, if there is such a choice.
    pub(crate) fn reader(&self, slots: Option<Choice>) -> Result<Client> {
        Ok(slots.into_iter().fold(self.client()?, Client::with_slots))
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    pub fn has_token(&self) -> bool {
        self.token_file.is_some()
    }

    pub fn client(&self) -> Result<Client> {
        let mut client = connect(&self.node, self.token_file.as_deref(), self.ca_file.as_deref())?;
        // The next command knows only what this one has saved.
        if let Some(folder) = floor_folder() {
            client = client.with_floors(FloorKeeping::EachRound(folder));
        }
        Ok(client.with_timeout(self.timeout()))
    }
}

/// A client that shows the token in one file, and trusts only the certificates in another.
pub fn connect(url: &str, token_file: Option<&Path>, ca_file: Option<&Path>) -> Result<Client> {
    let unreadable = |path: &Path| format!("cannot read {}", path.display());
    let client = match ca_file {
        Some(path) => Client::trusting(url, &read(path).with_context(|| unreadable(path))?)?,
        None => Client::new(url)?,
    };
    let Some(path) = token_file else { return Ok(client) };
    Ok(client.with_token(&read_to_string(path).with_context(|| unreadable(path))?)?)
}
