//! What one member sends another through a third, which can neither alter nor repeat it.
//!
//! A letter is for one **life** of its reader, which is one process, and has a number that this life
//! takes once. The writer learns the life, and where its numbers must go on, from an [`Echo`].

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::NodeId;
use crate::context::Context;
use crate::crypto::{Digest, SecretKeys, encode};
use crate::window::Window;

/// A random name of one process.
pub type Life = u64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    pub writer: Life,
    pub is_bulk: bool,
    pub message: Bytes,
}

/// Makes a letter one recipient's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    /// The reader's life, and the letter's number in its lane. Probes and echoes have neither.
    pub place: Option<(Life, u64)>,
    pub tag: Digest,
}

/// Asks for an echo, by the way that it came.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// The sender's life and time, by which it knows an echo from the replay of one.
    pub life: Life,
    pub at_micros: u64,
    /// The relay, or the recipient itself.
    pub via: NodeId,
    pub is_bulk: bool,
    /// The letters that went this way, and that no echo has accounted for.
    pub numbers: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    pub probe: Probe,
    pub life: Life,
    /// The highest number that this life has taken from the prober in that lane.
    pub highest: u64,
    /// How many of the probe's numbers it has not.
    pub missing: u16,
}

pub(super) struct Letters {
    pub life: Life,
    keys: SecretKeys,
    pair_keys: BTreeMap<NodeId, [u8; 32]>,
    taken: BTreeMap<(NodeId, bool), Window>,
}

impl Letter {
    pub(super) fn digest(&self) -> Digest {
        Digest::of(&encode(&(self.writer, self.is_bulk, Digest::of(&self.message))))
    }
}

impl Letters {
    pub fn new(cx: &mut Context, keys: SecretKeys) -> Self {
        let life = Life::from_le_bytes(*cx.entropy().first_chunk().expect("entropy is longer"));
        Self { life, keys, pair_keys: BTreeMap::new(), taken: BTreeMap::new() }
    }

    /// Only for a member whose key has changed, which voids all its old letters.
    pub fn forget(&mut self, peer: NodeId) {
        self.pair_keys.remove(&peer);
        self.taken.retain(|(from, _), _| *from != peer);
    }

    pub fn label(
        &mut self,
        cx: &Context,
        to: NodeId,
        place: Option<(Life, u64)>,
        digest: Digest,
    ) -> Option<(NodeId, Label)> {
        let tag = self.tag(cx, to, &encode(&(cx.me, to, place, digest)))?;
        Some((to, Label { place, tag: Digest(tag.into()) }))
    }

    pub fn is_genuine(&mut self, cx: &Context, from: NodeId, label: Label, it: &Letter) -> bool {
        let right = self.tag(cx, from, &encode(&(from, cx.me, label.place, it.digest())));
        right.is_some_and(|right| right == label.tag.0)
    }

    /// Takes a genuine letter, unless it was for another life or has come before. Says whether it
    /// is its writer's latest.
    pub fn take(&mut self, from: NodeId, is_bulk: bool, place: (Life, u64)) -> Option<bool> {
        let taken = self.taken.entry((from, is_bulk)).or_default();
        (place.0 == self.life && taken.admit(place.1)).then(|| taken.highest() == place.1)
    }

    pub fn echo(&mut self, from: NodeId, probe: Probe) -> Echo {
        let taken = self.taken.entry((from, probe.is_bulk)).or_default();
        let numbers = probe.numbers.clone().rev().take(Window::SPAN as usize);
        let missing = numbers.filter(|number| !taken.has(*number)).count() as u16;
        Echo { probe, life: self.life, highest: taken.highest(), missing }
    }

    /// Only this node and `peer` can make it. Comparing it takes constant time.
    fn tag(&mut self, cx: &Context, peer: NodeId, bytes: &[u8]) -> Option<blake3::Hash> {
        let theirs = cx.roster.keys(peer).filter(|_| peer != cx.me)?;
        let key = self.pair_keys.entry(peer).or_insert_with(|| {
            let material = encode(&(cx.roster.listing().cluster, self.keys.shared_with(theirs)));
            blake3::derive_key("stillframe forwarding key", &material)
        });
        Some(blake3::keyed_hash(key, bytes))
    }
}
