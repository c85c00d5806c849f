//! `stillframe trust-copy`.

use std::path::PathBuf;

use anyhow::Result;
use stillframe_cli::say;
use stillframe_config::Folder;
use stillframe_node::provision::trust_copy;

#[derive(clap::Args)]
pub struct Args {
    /// The folder of the stopped node, with the newest roster.toml that any site has
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Args { dir }: &Args) -> Result<()> {
    let folder = Folder(dir.clone());
    super::owner::check(&folder)?;
    if trust_copy(&folder.load(&[])?)? {
        say!("The node may now vote from the data in {}. Start the node.", dir.display());
    } else {
        say!("{} has no log that a node has written, so it was not changed.", dir.display());
    }
    Ok(())
}
