//! `stillframe keygen`.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::Result;
use stillframe_cli::say;
use stillframe_config::{ApiSettings, Folder};
use stillframe_node::provision::create_member;

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder
    #[arg(long)]
    dir: PathBuf,
    /// The port on which it will serve clients
    #[arg(long, default_value_t = ApiSettings::PORT_DEFAULT, value_parser = super::port())]
    api_port: u16,
}

pub fn run(args: &Args) -> Result<()> {
    let folder = Folder(args.dir.clone());
    super::owner::check(&folder)?;
    create_member(&folder, (Ipv4Addr::LOCALHOST, args.api_port).into())?;
    say!("Send {} to whoever runs `stillframe roster`.", folder.public_key().display());
    say!("Save the roster that comes back as {}.", folder.roster().display());
    say!(
        "Just before the node first starts, run as its user: stillframe first-start --dir {}",
        args.dir.display()
    );
    Ok(())
}
