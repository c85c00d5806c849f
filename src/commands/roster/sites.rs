//! Sites as an operator lists them: a table of hosts, and a folder of their public keys.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use stillframe_config::hosts::places;
use stillframe_config::{Address, keys};
use stillframe_core::roster::{Member, OperatorKey};

use crate::commands::{PEER_PORT_DEFAULT, port, read_hosts};

#[derive(clap::Args)]
pub struct Sites {
    /// A table of hosts, with the columns host, region and nodes
    #[arg(long, value_name = "FILE", requires = "keys")]
    hosts: Option<PathBuf>,
    /// A folder with each site's public.key, renamed HOST.key, or HOST-PORT.key where a host has
    /// several nodes
    #[arg(long, value_name = "DIR", requires = "hosts")]
    keys: Option<PathBuf>,
    /// The peer port of a host's first node; its others count up from there
    #[arg(long, default_value_t = PEER_PORT_DEFAULT, value_parser = port())]
    peer_port: u16,
}

impl Sites {
    pub fn read(&self) -> Result<Vec<Member>> {
        let (hosts, folder) = (self.hosts.as_ref().zip(self.keys.as_ref()))
            .context("name the sites with --hosts and --keys: --help says how")?;
        let places = places(&read_hosts(hosts)?, self.peer_port)?;
        let shown = folder.display();
        let mut files = HashMap::new();
        for entry in folder.read_dir().with_context(|| format!("cannot read {shown}"))? {
            let entry = entry?;
            files.insert(entry.file_name().to_string_lossy().to_lowercase(), entry.path());
        }

        let (mut members, mut missing) = (Vec::new(), Vec::new());
        for place in &places {
            let Address { host, port } = &place.address;
            let long = format!("{host}-{port}.key");
            let is_alone = places.iter().filter(|other| other.address.host == *host).count() == 1;
            let name = if is_alone { format!("{host}.key") } else { long.clone() };
            match files.get(&long).or(files.get(&name)) {
                Some(path) => members.push(place.member(keys::read_public(path)?)),
                None => missing.push(name),
            }
        }
        ensure!(missing.is_empty(), "{shown} lacks these public keys: {}", missing.join(", "));
        Ok(members)
    }
}

pub fn outline_operator(key: OperatorKey) -> String {
    format!("key {}", hex::encode(&key[..8]))
}

/// Enough of the key to compare with the start of a site's public.key.
pub fn outline(Member { keys, address, region }: &Member) -> String {
    format!("{address} in {region:?}, key {}", &keys::format_public(keys)[..16])
}
