//! Lets a guest ask all voters, in one poll, which owners they hold a proof against (G8).
//!
//! No certificate covers those **marks**, so a gateway could withhold one. But it cannot forge a tag, and for a nonce
//! with a certain prefix a voter's tag covers its marks. The guest then tries the sets that it knows of.

use std::sync::Arc;

use crate::crypto::{Digest, hash_of};
use crate::members::Members;
use crate::{LastVote, NodeId, Nonce, Witness};

/// It was drawn at random. The other 64 bits are enough, since such a poll serves no scan.
const PREFIX: [u8; 4] = *b"\x5b\xc2\x17\xe9";

impl Nonce {
    pub(crate) fn asks_for_marks(&self) -> bool {
        self.0.starts_with(&PREFIX)
    }
}

/// The slots against whose owners a voter holds a proof.
#[derive(Clone, Debug, Default)]
pub(crate) struct Marks {
    slots: Members,
    /// Made when it is first needed, since thousands of proofs can come in a row.
    digest: Option<Digest>,
}

impl Marks {
    pub fn insert(&mut self, slot: NodeId) {
        self.slots.insert(slot);
        self.digest = None;
    }

    /// What the voter's tag is made on, in place of `said`, for a nonce that asks for marks.
    pub fn cover(&mut self, said: Digest) -> Digest {
        let digest = self.digest.get_or_insert_with(|| hash_of("marks", &self.slots));
        hash_of("last vote and marks", &(said, *digest))
    }
}

/// A guest's end of such polls, under one roster.
pub struct MarksPolls(pub(crate) Arc<Witness>);

impl MarksPolls {
    /// One that no poll has had.
    pub fn next_nonce(&self) -> Nonce {
        let mut nonce = self.0.next_nonce(Nonce::default());
        nonce.0[..PREFIX.len()].copy_from_slice(&PREFIX);
        nonce
    }

    /// Those of `voters` whose tags say that they mark just these `slots`. With `None`, those whose tags say nothing of
    /// marks, as in release 0.5.0.
    pub fn check(
        &self,
        nonce: Nonce,
        slots: Option<&Members>,
        (voted, voters, tags): (LastVote, &[NodeId], &[u64]),
    ) -> Vec<NodeId> {
        let said = self.0.digest_of(voted);
        let cover = |slots: &Members| Marks { slots: slots.clone(), digest: None }.cover(said);
        self.0.check_tags(nonce, slots.map_or(said, cover), voters, tags)
    }
}
