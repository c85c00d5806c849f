//! `stillframe roster`.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use stillframe_config::hosts::places;
use stillframe_config::{Address, ROSTER_FILE, keys, write_roster};
use stillframe_node::provision::assemble;

use super::{PEER_PORT_DEFAULT, describe, port, read_hosts};

#[derive(clap::Args)]
pub struct Args {
    /// A table of the fleet's hosts, with the columns host, region and nodes
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// A folder with each site's public.key, renamed HOST.key, or HOST-PORT.key where a host has
    /// several nodes
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The file to make
    #[arg(long, default_value = ROSTER_FILE, value_name = "FILE")]
    out: PathBuf,
    /// The peer port of a host's first node; its others count up from there
    #[arg(long, default_value_t = PEER_PORT_DEFAULT, value_parser = port())]
    peer_port: u16,
}

pub fn run(args: &Args) -> Result<()> {
    let places = places(&read_hosts(&args.hosts)?, args.peer_port)?;
    let shown = args.keys.display();
    let mut files = HashMap::new();
    for entry in args.keys.read_dir().with_context(|| format!("cannot read {shown}"))? {
        let entry = entry?;
        files.insert(entry.file_name().to_string_lossy().to_lowercase(), entry.path());
    }

    let (mut keys, mut missing) = (Vec::new(), Vec::new());
    for place in &places {
        let Address { host, port } = &place.address;
        let long = format!("{host}-{port}.key");
        let is_alone = places.iter().filter(|other| other.address.host == *host).count() == 1;
        let name = if is_alone { format!("{host}.key") } else { long.clone() };
        match files.get(&long).or(files.get(&name)) {
            Some(path) => keys.push(keys::read_public(path)?),
            None => missing.push(name),
        }
    }
    ensure!(missing.is_empty(), "{shown} lacks these public keys: {}", missing.join(", "));

    let roster = assemble(&places, keys)?;
    write_roster(&args.out, &roster)?;
    println!("{} describes {}.", args.out.display(), describe(&roster));
    println!("Put a copy in every node's folder, as {ROSTER_FILE}.");
    Ok(())
}
