//! Makes nodes' folders and rosters.

use std::collections::HashSet;
use std::fmt::Write;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use stillframe_config::hosts::Place;
use stillframe_config::keys::random;
use stillframe_config::{Folder, ROSTER_FILE, write_roster};
use stillframe_core::crypto::PublicKeys;
use stillframe_core::roster::{Listing, Member, most_faults};
use stillframe_core::{Node, Roster};

use crate::store::format::Owner;
use crate::store::{Locked, Log};

/// Makes a folder with new keys, for a member of a cluster that may have no roster yet.
pub fn create_member(folder: &Folder, api_listen: SocketAddr) -> Result<PublicKeys> {
    create_in(Owner::NO_CLUSTER, folder, api_listen)
}

fn create_in(cluster: [u8; 16], folder: &Folder, api_listen: SocketAddr) -> Result<PublicKeys> {
    let keys = folder.create(api_listen)?;
    // R12: a key that has never voted has a sound disk.
    let owner = Owner { cluster, member: keys.signing };
    Log::create(Locked::take(&folder.data())?, owner, &[&Node::first_record()])?;
    Ok(keys)
}

/// A new cluster's roster, with `keys[i]` at `places[i]`.
pub fn assemble(places: &[Place], keys: Vec<PublicKeys>) -> Result<Roster> {
    assemble_as(random(), places, keys)
}

fn assemble_as(cluster: [u8; 16], places: &[Place], keys: Vec<PublicKeys>) -> Result<Roster> {
    let member = |(place, keys): (&Place, _)| Member {
        keys,
        address: place.address.to_string(),
        region: place.region.clone(),
    };
    let members = places.iter().zip(keys).map(member).collect();
    Ok(Roster::new(Listing { cluster, number: 0, faults: most_faults(places.len()), members })?)
}

/// Makes a whole cluster in `dir`: its roster, a folder for each node, and `nodes.csv`, which says
/// where each folder belongs.
pub fn create_cluster(dir: &Path, places: &[Place], api_port: u16) -> Result<Roster> {
    let folders: Vec<_> = (0..places.len()).map(|slot| Folder::of(dir, slot)).collect();
    let roster_path = dir.join(ROSTER_FILE);
    for path in [&roster_path].into_iter().chain(folders.iter().map(|folder| &folder.0)) {
        ensure!(
            !path.exists(),
            "{} already exists, and a cluster is never overwritten: choose another folder",
            path.display()
        );
    }
    let apis = places.iter().map(|place| place.api(api_port)).collect::<Result<Vec<_>>>()?;
    let peers: HashSet<_> = places.iter().map(|at| (&at.address.host, at.address.port)).collect();
    let mut table = String::from("folder,host,peer_port,api\n");
    for (slot, (Place { address, .. }, api)) in places.iter().zip(&apis).enumerate() {
        ensure!(
            !peers.contains(&(&address.host, api.port())),
            "port {} on {} would serve both clients and peers: move --api-port or --peer-port",
            api.port(),
            address.host
        );
        writeln!(table, "node-{slot},{},{},{api}", address.host, address.port)?;
    }

    let cluster = random();
    let keys = folders.iter().zip(apis).map(|(folder, api)| create_in(cluster, folder, api));
    let roster = assemble_as(cluster, places, keys.collect::<Result<_>>()?)?;
    fs::write(dir.join("nodes.csv"), table)?;
    write_roster(&roster_path, &roster)?;
    for folder in &folders {
        // Links, since 2,000 copies would take 2 GB. Each becomes a file when its folder is copied.
        fs::hard_link(&roster_path, folder.roster())
            .with_context(|| format!("cannot create {}", folder.roster().display()))?;
        folder.note_checked(&roster);
    }
    Ok(roster)
}
