//! `stillframe join`.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use stillframe_cli::say;
use stillframe_config::{ApiSettings, Folder, read_roster_and_fate, replace_roster, replace_text};
use stillframe_node::provision::create_member;

#[derive(clap::Args)]
pub struct Args {
    /// Any roster.toml of the fleet, however old, from a source that you trust
    roster: PathBuf,
    /// The node's folder
    #[arg(long)]
    dir: PathBuf,
    /// The port on which it will serve clients
    #[arg(long, default_value_t = ApiSettings::PORT_DEFAULT, value_parser = super::port())]
    api_port: u16,
}

pub fn run(args: &Args) -> Result<()> {
    let (folder, (roster, fate)) = (Folder(args.dir.clone()), read_roster_and_fate(&args.roster)?);
    super::owner::check(&folder)?;
    let has_keys = folder.secret_key().exists();
    ensure!(
        !has_keys || !folder.roster().exists(),
        "{} has keys and a roster already, which will not be overwritten: start its node",
        args.dir.display()
    );
    if !has_keys {
        create_member(&folder, (Ipv4Addr::LOCALHOST, args.api_port).into())?;
    }
    replace_text(
        &folder.joining(),
        "While roster.toml lacks its key, the node waits to be added.\n",
    )?;
    replace_roster(&folder.roster(), &roster, &fate)?;
    say!("Send {} to the fleet's operator.", folder.public_key().display());
    say!("Start the node now. It joins by itself, once the operator has added that key.");
    Ok(())
}
