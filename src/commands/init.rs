//! `stillframe init`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use stillframe_cli::say;
use stillframe_config::hosts::{Host, places};
use stillframe_config::{ApiSettings, OPERATOR_KEY_FILE};
use stillframe_node::provision::create_cluster;

use super::pools::FirstPools;
use super::{
    CLUSTER_DIR_DEFAULT, PEER_PORT_DEFAULT, advise_on_operator_key, describe, port, read_hosts,
};

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to make, all on loopback
    #[arg(long, required_unless_present = "hosts", conflicts_with = "hosts")]
    nodes: Option<usize>,
    /// A table of the fleet's hosts, with the columns host, region and nodes
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Where to put the cluster
    #[arg(long, default_value = CLUSTER_DIR_DEFAULT)]
    dir: PathBuf,
    #[command(flatten)]
    ports: Ports,
    #[command(flatten)]
    pools: FirstPools,
}

#[derive(clap::Args)]
pub struct Ports {
    /// The client port of a host's first node; its others count up from there
    #[arg(long, default_value_t = ApiSettings::PORT_DEFAULT, value_parser = port())]
    api_port: u16,
    /// The peer port of a host's first node; its others count up from there
    #[arg(long, default_value_t = PEER_PORT_DEFAULT, value_parser = port())]
    peer_port: u16,
}

pub fn run(args: &Args) -> Result<()> {
    let dir = args.dir.display();
    if let Some(path) = &args.hosts {
        create(&args.dir, &read_hosts(path)?, &args.ports, &args.pools)?;
        advise_on_operator_key(&args.dir.join(OPERATOR_KEY_FILE));
        say!("Copy each folder to the host that {dir}/nodes.csv names, and there run:");
        say!("  stillframe first-start --dir FOLDER     # once, and never from a start script");
        say!("  stillframe node --dir FOLDER");
    } else {
        create(
            &args.dir,
            &[Host::loopback(args.nodes.unwrap_or_default())],
            &args.ports,
            &args.pools,
        )?;
        say!("Start it with: stillframe up --dir {dir}");
    }
    Ok(())
}

pub fn create(dir: &Path, hosts: &[Host], ports: &Ports, pools: &FirstPools) -> Result<()> {
    let roster =
        create_cluster(dir, &places(hosts, ports.peer_port)?, ports.api_port, pools.terms()?)?;
    say!("{} now holds {}.", dir.display(), describe(&roster));
    Ok(())
}
