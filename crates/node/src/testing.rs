//! Members for unit tests.

use std::net::SocketAddr;
use std::sync::Arc;

use stillframe_config::{ApiSettings, Config};
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::{Listing, Member};
use stillframe_core::{NodeId, Roster, Tuning};

pub fn keys(seed: usize) -> SecretKeys {
    SecretKeys::from_seed(blake3::hash(&seed.to_le_bytes()).as_bytes())
}

pub fn configs(addresses: &[SocketAddr]) -> Vec<Config> {
    let member = |(id, address): (usize, &SocketAddr)| Member {
        keys: keys(id).public(),
        address: address.to_string(),
        region: String::new(),
    };
    let members = addresses.iter().enumerate().map(member).collect();
    let roster = Arc::new(
        Roster::new(
            Listing { cluster: [1; 16], number: 0, faults: 0, members, guests: vec![] },
            None,
        )
        .unwrap(),
    );
    let config = |id: usize| Config {
        roster: roster.clone(),
        fate: Default::default(),
        last_signed: roster.clone(),
        me: id as NodeId,
        keys: keys(id),
        tuning: Tuning::default(),
        api: ApiSettings::default(),
        peer_listen: addresses[id],
        later_listen: None,
        datagrams: true,
        bulk_nice: 0,
        routes: Default::default(),
        folder: stillframe_config::Folder(Default::default()),
    };
    (0..addresses.len()).map(config).collect()
}
