//! Sites as an operator lists them: a table of hosts, and a folder of their public keys.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use stillframe_config::hosts::{Place, places};
use stillframe_config::{Address, keys};
use stillframe_core::Roster;
use stillframe_core::crypto::PublicKeys;
use stillframe_core::roster::{Member, OperatorKey};

use crate::commands::{PEER_PORT_DEFAULT, port, read_hosts_for};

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

/// One node of a host list.
pub struct Site {
    pub place: Place,
    /// Unless the folder lacks `key_file`.
    pub keys: Option<PublicKeys>,
    pub key_file: String,
    /// Whether nothing named its port, so that a voter keeps the one that it has.
    pub keeps_port: bool,
}

impl Sites {
    /// Each must have its key.
    pub fn read(&self) -> Result<Vec<(Place, Member)>> {
        let (hosts, folder) = (self.hosts.as_ref().zip(self.keys.as_ref()))
            .context("name the sites with --hosts and --keys: --help says how")?;
        let (sites, shown) =
            (read(hosts, Some(folder), Some(self.peer_port), None)?, folder.display());
        let missing = Vec::from_iter(
            sites.iter().filter(|it| it.keys.is_none()).map(|it| it.key_file.as_str()),
        );
        ensure!(missing.is_empty(), "{shown} lacks these public keys: {}", missing.join(", "));
        let with_member =
            |Site { place, keys, .. }| keys.map(|keys| (place.clone(), place.member(keys)));
        Ok(sites.into_iter().filter_map(with_member).collect())
    }
}

/// Gives each place that is `portless` the lowest port that a voter on its host has, and no row names.
fn keep_ports(places: &mut [Place], portless: &[bool], roster: &Roster) {
    let addresses =
        roster.voters().iter().map(|id| &roster.listing().members[usize::from(id)].address);
    let mut free = Vec::from_iter(addresses.flat_map(|it| it.parse::<Address>()));
    free.retain(|it| !places.iter().zip(portless).any(|(at, lacks)| !lacks && at.address == *it));
    free.sort_by_key(|it| it.port);
    for (place, _) in places.iter_mut().zip(portless).filter(|it| *it.1) {
        if let Some(at) = free.iter().position(|it| it.host == place.address.host) {
            place.address = free.remove(at);
        }
    }
}

/// Unless there is a `peer_port`, the voters of `known` keep their ports where a row has none.
pub fn read(
    hosts: &Path,
    folder: Option<&Path>,
    peer_port: Option<u16>,
    known: Option<&Roster>,
) -> Result<Vec<Site>> {
    let hosts = read_hosts_for(hosts, known)?;
    let (known, peer_port) =
        (known.filter(|_| peer_port.is_none()), peer_port.unwrap_or(PEER_PORT_DEFAULT));
    let (mut places, mut files) = (places(&hosts, peer_port)?, HashMap::new());
    let portless = hosts.iter().flat_map(|it| vec![it.port.is_none() && known.is_some(); it.nodes]);
    let portless = Vec::from_iter(portless);
    known.inspect(|roster| keep_ports(&mut places, &portless, roster));
    if let Some(folder) = folder {
        for entry in
            folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?
        {
            let entry = entry?;
            files.insert(entry.file_name().to_string_lossy().to_lowercase(), entry.path());
        }
    }
    let site = |(place, keeps_port): (&Place, bool)| {
        let Address { host, port } = &place.address;
        let long = format!("{host}-{port}.key");
        let is_alone = places.iter().filter(|other| other.address.host == *host).count() == 1;
        let key_file = if is_alone { format!("{host}.key") } else { long.clone() };
        let keys = files.get(&long).or(files.get(&key_file)).map(|path| keys::read_public(path));
        Ok(Site { place: place.clone(), keys: keys.transpose()?, key_file, keeps_port })
    };
    places.iter().zip(portless).map(site).collect()
}

pub fn outline_operator(key: OperatorKey) -> String {
    format!("key {}", hex::encode(&key[..8]))
}

/// Enough of the key to compare with the start of a site's public.key.
pub fn outline(Member { keys, address, region }: &Member) -> String {
    format!("{address} in {region:?}, key {}", &keys::format_public(keys)[..16])
}
