//! Who sends a block to whom. At 100 voters, a leader that sent to all would need gigabits.

use commonware_cryptography::{Signer, ed25519::PublicKey};

use super::{Args, key};

pub struct Tree {
    me: usize,
    keys: Vec<PublicKey>,
    groups: usize,
}

impl Tree {
    pub fn new(args: &Args) -> Self {
        let size = args.peers.len();
        let keys = (0..size).map(|index| key(index).public_key()).collect();
        Self { me: args.index, keys, groups: args.groups.map_or(size, usize::from).min(size) }
    }

    /// The leader's choice for one block: any member of each group that it can reach.
    pub fn pick_relays(&self, linked: &[PublicKey]) -> Vec<usize> {
        let pick = |first| {
            let live = self.group(first).filter(|&member| linked.contains(&self.keys[member]));
            fastrand::choice(live.collect::<Vec<_>>())
        };
        (0..self.groups).filter_map(pick).collect()
    }

    /// Those to whom this validator sends a block that has these relays.
    pub fn children(&self, relays: &[usize], leading: bool) -> Vec<PublicKey> {
        let key = |member: usize| self.keys[member].clone();
        if leading {
            relays.iter().copied().map(key).collect()
        } else if relays.contains(&self.me) {
            self.group(self.me).filter(|&member| member != self.me).map(key).collect()
        } else {
            Vec::new()
        }
    }

    fn group(&self, member: usize) -> impl Iterator<Item = usize> {
        (member % self.groups..self.keys.len()).step_by(self.groups)
    }
}
