//! Hands a node the changes that its cluster lacks, one at a time.

use anyhow::{Context, Result};
use stillframe_cli::Connection;
use stillframe_config::read_roster;
use stillframe_core::crypto::encode;

use super::File;

#[derive(clap::Args)]
#[group(id = "submit")]
pub struct Args {
    #[command(flatten)]
    file: File,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { file, connection }: &Args) -> Result<()> {
    let (roster, client) = (read_roster(&file.roster)?, connection.client()?);
    let last = roster.changes().len().checked_sub(1).with_context(|| {
        format!("{} holds only the first roster, which is never submitted", file.roster.display())
    })?;
    // The node is always shown the last one, so that it can say why that is not the one in force.
    let first = last.min(client.status().await?.roster as usize);
    for signed in &roster.changes()[first..] {
        let status = client.submit_roster(encode(signed)).await?;
        if connection.json {
            println!("{}", serde_json::to_string(&status)?);
        } else {
            // Not the summary: for a second, the node has heard too few members under the new roster.
            println!("Roster {} is in force.", signed.change.number);
        }
    }
    Ok(())
}
