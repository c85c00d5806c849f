//! Stillframe's client commands.

/// Flatten this into the program's own subcommands.
#[derive(Debug, clap::Subcommand)]
pub enum ClientCommand {}

/// Runs one command, on the caller's Tokio runtime.
pub async fn run(command: ClientCommand) -> anyhow::Result<()> {
    match command {}
}
