//! One level of the hash tree over waiting nonces (R9).

use std::collections::BTreeMap;

use crate::crypto::{Digest, hash_of};

/// Stands for all of `nonces`: it cannot have been known before any of them was.
pub(crate) fn root(nonces: &[Digest]) -> Digest {
    hash_of("nonces", nonces)
}

/// Keeps each sender's newest nonce until a certificate answers it. That is enough, because an
/// answer to a later nonce serves the sender's earlier scans too.
pub(crate) struct Gathering<Key> {
    newest: BTreeMap<Key, Digest>,
    has_new: bool,
}

impl<Key> Default for Gathering<Key> {
    fn default() -> Self {
        Self { newest: BTreeMap::new(), has_new: false }
    }
}

impl<Key: Ord> Gathering<Key> {
    pub fn insert(&mut self, sender: Key, nonce: Digest) {
        self.has_new |= self.newest.insert(sender, nonce) != Some(nonce);
    }

    pub fn is_empty(&self) -> bool {
        self.newest.is_empty()
    }

    /// Whether some nonce is in no root that is still on its way.
    pub fn has_new(&self) -> bool {
        self.has_new && !self.is_empty()
    }

    /// The roots drawn so far may be lost.
    pub fn draw_again(&mut self) {
        self.has_new = true;
    }

    /// The root of all waiting nonces, and their list. `salt` makes it unlike any earlier root.
    pub fn draw(&mut self, salt: Digest) -> (Digest, Vec<Digest>) {
        let nonces: Vec<_> = self.newest.values().copied().chain([salt]).collect();
        self.has_new = false;
        (root(&nonces), nonces)
    }

    pub fn note_answered(&mut self, nonces: &[Digest]) {
        self.newest.retain(|_, nonce| !nonces.contains(nonce));
    }
}
