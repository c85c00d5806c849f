//! `stillframe first-start`.

use std::path::PathBuf;

use anyhow::Result;
use stillframe_cli::say;
use stillframe_config::{Folder, Loaded};
use stillframe_node::provision::permit_first_start;

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, with its roster.toml, and with any volume mounted
    #[arg(long)]
    dir: PathBuf,
    /// For a trial cluster that starts over from a copy: forget that this machine has run its key.
    /// Delete its clients' floors too, or they get `behind`
    #[arg(long)]
    again: bool,
}

pub fn run(Args { dir, again }: &Args) -> Result<()> {
    let folder = Folder(dir.clone());
    super::owner::check(&folder)?;
    let Loaded::Voter(config) = folder.load_any(&[])? else {
        say!("{} is ready: a light site or an observer needs no first start.", dir.display());
        return Ok(());
    };
    if permit_first_start(&config.folder, &config.roster, *again)? {
        say!("{} is ready. Start the node before this machine next boots.", dir.display());
    } else {
        say!("A node has run on {} already, so it was not changed. Start the node.", dir.display());
    }
    Ok(())
}
