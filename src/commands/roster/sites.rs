//! Sites as an operator lists them: a table of hosts, and a folder of their public keys.

use std::collections::HashMap;
use std::fs::DirEntry;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use stillframe_config::hosts::{HostList, Place, places};
use stillframe_config::{Address, keys};
use stillframe_core::crypto::PublicKeys;
use stillframe_core::roster::labels::NAME;
use stillframe_core::roster::{Edit, GuestEdit, Member, OperatorKey};
use stillframe_core::{NodeId, Roster};

use crate::commands::{PEER_PORT_DEFAULT, port, read_hosts_for};

#[derive(clap::Args)]
pub struct Sites {
    /// A table of hosts, with the columns host, region, nodes and role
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

/// A host list's nodes.
pub struct List {
    pub sites: Vec<Site>,
    /// The first line that gave no site, and may have been meant to.
    unread: Option<usize>,
}

impl List {
    /// A retirement is for good, so it must be certain that the list lacks the site.
    pub fn check_retirements(
        &self,
        roster: &Roster,
        edits: &[Edit],
        live: Option<&[NodeId]>,
    ) -> Result<()> {
        let retired = edits.iter().flat_map(|edit| match edit {
            Edit::Retire(slot) => std::slice::from_ref(slot),
            Edit::Guests(GuestEdit::Retire(slots)) => slots,
            _ => &[],
        });
        for slot in retired {
            let title = roster.title(*slot);
            if let Some(line) = self.unread {
                bail!(
                    "nothing was changed: line {line} gives no site, and could be the row of slot \
                     {title}, which would be retired. Mend or remove that line. A title can begin \
                     with \"# \", and a cell must be on one line"
                );
            }
            if let Some(live) = live.filter(|it| it.contains(slot))
                && let Some((other, Site { key_file, .. })) = self.unconfirmed(roster, live)
            {
                bail!(
                    "nothing was changed: slot {title} runs and would be retired, while slot \
                     {other} is silent and only {key_file} ties it to its row. If slot {slot} has \
                     taken that address, put its key in that file, and otherwise remove the file"
                );
            }
        }
        Ok(())
    }

    /// A silent voter whose row has no name. Its key file may be left from a site that has closed.
    fn unconfirmed(&self, roster: &Roster, live: &[NodeId]) -> Option<(NodeId, &Site)> {
        roster.voters().iter().filter(|slot| !live.contains(slot)).find_map(|slot| {
            let site = self.sites.iter().find(|it| it.keys.as_ref() == roster.keys(slot))?;
            (!site.place.labels.contains_key(NAME)).then_some((slot, site))
        })
    }
}

impl Sites {
    /// Each must have its key. `pools` are those that they may have ratings in.
    pub fn read(&self, pools: &[&str]) -> Result<Vec<(Place, Member)>> {
        let (hosts, folder) = (self.hosts.as_ref().zip(self.keys.as_ref()))
            .context("name the sites with --hosts and --keys: --help says how")?;
        let (sites, shown) =
            (read(hosts, Some(folder), Some(self.peer_port), pools, None)?.sites, folder.display());
        let missing = Vec::from_iter(
            sites.iter().filter(|it| it.keys.is_none()).map(|it| it.key_file.as_str()),
        );
        ensure!(missing.is_empty(), "{shown} lacks these public keys: {}", missing.join(", "));
        let with_member =
            |Site { place, keys, .. }| keys.map(|keys| (place.clone(), place.member(keys)));
        Ok(sites.into_iter().filter_map(with_member).collect())
    }
}

/// Gives each place that is `portless` the lowest port that a site on its host has, and no row names.
fn keep_ports(places: &mut [Place], portless: &[bool], roster: &Roster) {
    let addresses = roster.owners().iter().flat_map(|id| roster.address(id));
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
    pools: &[&str],
    known: Option<&Roster>,
) -> Result<List> {
    let files = folder.map(files_by_name).transpose()?.unwrap_or_default();
    let is_known = |host: &str| {
        let mut members = known.iter().flat_map(|it| it.listing().members.iter());
        let mut followers =
            known.iter().flat_map(|it| it.guests().flat_map(|(id, _)| it.address(id)));
        members.any(|it| it.address.starts_with(&format!("{host}:")))
            || followers.any(|it| it.starts_with(&format!("{host}:")))
            || files.keys().any(|it| it.strip_prefix(host).is_some_and(ends_key_file))
    };
    let HostList { hosts, unread, .. } = read_hosts_for(hosts, pools, known, is_known)?;
    let (known, peer_port) =
        (known.filter(|_| peer_port.is_none()), peer_port.unwrap_or(PEER_PORT_DEFAULT));
    let mut places = places(&hosts, peer_port)?;
    let portless = hosts.iter().flat_map(|it| vec![it.port.is_none() && known.is_some(); it.nodes]);
    let portless = Vec::from_iter(portless);
    known.inspect(|roster| keep_ports(&mut places, &portless, roster));
    let site = |(place, keeps_port): (&Place, bool)| {
        let Address { host, port } = &place.address;
        let long = format!("{host}-{port}.key");
        let is_alone = places.iter().filter(|other| other.address.host == *host).count() == 1;
        let key_file = if is_alone { format!("{host}.key") } else { long.clone() };
        let found = [&long, &key_file].into_iter().flat_map(|name| files.get(name));
        let mut keys = found.map(|path| keys::read_public(path)).collect::<Result<Vec<_>>>()?;
        ensure!(
            keys.first() == keys.last(),
            "{long} and {key_file} hold different keys: remove the old one"
        );
        Ok(Site { place: place.clone(), keys: keys.pop(), key_file, keeps_port })
    };
    let sites = places.iter().zip(portless).map(site).collect::<Result<_>>()?;
    Ok(List { sites, unread: unread.first().copied() })
}

/// Whether it may follow the host in a key file's name.
fn ends_key_file(rest: &str) -> bool {
    let port = rest.strip_prefix('-').and_then(|it| it.strip_suffix(".key"));
    rest == ".key" || port.is_some_and(|it| it.parse::<u16>().is_ok())
}

/// The names are in lower case.
fn files_by_name(folder: &Path) -> Result<HashMap<String, PathBuf>> {
    let entries = folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?;
    let named = |it: DirEntry| (it.file_name().to_string_lossy().to_lowercase(), it.path());
    entries.map(|entry| Ok(named(entry?))).collect()
}

pub fn outline_operator(key: OperatorKey) -> String {
    format!("key {}", hex::encode(&key[..8]))
}

/// Enough of the key to compare with the start of a site's public.key.
pub fn outline(Member { keys, address, region }: &Member) -> String {
    format!("{address} in {region:?}, key {}", &keys::format_public(keys)[..16])
}
