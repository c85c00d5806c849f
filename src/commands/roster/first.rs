//! Assembles a cluster's first roster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use stillframe_cli::say;
use stillframe_config::{OPERATOR_KEY_FILE, ROSTER_FILE, keys, write_roster};
use stillframe_node::provision::{assemble, founding};

use super::sites::Sites;
use crate::commands::pools::FirstPools;
use crate::commands::{advise_on_operator_key, describe};

#[derive(clap::Args)]
#[group(id = "first")]
pub struct Args {
    #[command(flatten)]
    sites: Sites,
    /// The file to make. The operator's key is made beside it, unless it is there already
    #[arg(long, default_value = ROSTER_FILE, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    pools: FirstPools,
}

pub fn run(Args { sites, out, pools }: &Args) -> Result<()> {
    let mut sites = sites.read(&pools.names())?;
    sites.sort_by_key(|(place, _)| place.follows());
    let (places, mut members): (Vec<_>, Vec<_>) = sites.into_iter().unzip();
    let followers = members.split_off(places.partition_point(|it| !it.follows()));
    let followers = followers.into_iter().map(super::roles::follower).collect();
    let key_path = out.with_file_name(OPERATOR_KEY_FILE);
    ensure!(!out.exists(), "{} exists, and will not be overwritten", out.display());
    let load = if key_path.exists() { keys::read_secret } else { keys::create_secret };
    let (pools, operator) = (pools.edits()?, load(&key_path)?);
    let roster =
        assemble(members, followers, &operator)?.founded(founding(&places, pools), &operator)?;
    write_roster(out, &roster)?;
    say!("{} describes {}.", out.display(), describe(&roster));
    say!("Put a copy in every node's folder, as {ROSTER_FILE}.");
    advise_on_operator_key(&key_path);
    Ok(())
}
