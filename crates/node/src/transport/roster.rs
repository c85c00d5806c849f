//! Follows a change of roster.

use anyhow::Result;
use stillframe_config::Config;
use stillframe_core::{NodeId, Roster};

use super::link::{Link, LinkId};
use super::{Connection, Directory, Fault, LANES, Stage, Transport};

impl Transport {
    /// `config` holds the new roster. Whoever it drops, moves or gives a new key is cut off at once.
    pub fn change_roster(&mut self, old: &Roster, config: &Config) -> Result<()> {
        self.flush();
        let (new, directory) = (&config.roster, Directory::new(&config.roster, config)?);
        let is_gone = |peer: NodeId| {
            let at = usize::from(peer);
            old.keys(peer) != new.keys(peer)
                || self.directory.addresses.get(at) != directory.addresses.get(at)
        };
        let gone: Vec<_> = (0..old.slots() as NodeId).filter(|peer| is_gone(*peer)).collect();
        let is_cut = |connection: &Connection| match (connection.stage, connection.dialled_for) {
            (Stage::Open(LinkId { peer, .. }) | Stage::Proven(peer), _)
            | (_, Some(LinkId { peer, .. })) => gone.contains(&peer),
            // It would be checked against the old roster's keys.
            (Stage::Handshake, None) => true,
        };
        let cut = self.connections.iter().filter(|(_, connection)| is_cut(connection));
        for key in Vec::from_iter(cut.map(|(key, _)| key)) {
            self.close(key, Fault::Parted);
        }
        for id in gone.into_iter().flat_map(|peer| LANES.map(|lane| LinkId { peer, lane })) {
            let link = &mut self.links[id.index()];
            link.queue.shed(|_, _| true);
            (link.failures, link.redial_at) = (0, None);
        }
        let links = self.links.len().max(new.slots() * LANES.len());
        self.links.resize_with(links, Link::default);
        self.directory = directory;
        Ok(())
    }
}
