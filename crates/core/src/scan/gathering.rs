//! One level of the hash tree over waiting nonces (R9).

use std::collections::BTreeMap;

use crate::crypto::{Digest, hash_of};
use crate::recent::Recent;

/// Stands for all of `nonces`: it cannot have been known before any of them was.
pub(crate) fn root(nonces: &[Digest]) -> Digest {
    hash_of("nonces", nonces)
}

/// Keeps each asker's newest nonce until a certificate answers it. That is enough, because an
/// answer to a later nonce serves the asker's earlier scans too.
pub(crate) struct Gathering<Asker> {
    newest: BTreeMap<Asker, Digest>,
    drawn: Recent<Vec<Digest>, 32>,
    has_new: bool,
}

impl<Asker> Default for Gathering<Asker> {
    fn default() -> Self {
        Self { newest: BTreeMap::new(), drawn: Recent::default(), has_new: false }
    }
}

impl<Asker: Ord> Gathering<Asker> {
    pub fn insert(&mut self, asker: Asker, nonce: Digest) {
        self.has_new |= self.newest.insert(asker, nonce) != Some(nonce);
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
        let root = root(&nonces);
        self.drawn.insert(root, nonces.clone());
        self.has_new = false;
        (root, nonces)
    }

    pub fn list(&self, root: Digest) -> Option<Vec<Digest>> {
        self.drawn.get(root).cloned()
    }

    pub fn note_answered(&mut self, nonces: &[Digest]) {
        self.newest.retain(|_, nonce| !nonces.contains(nonce));
    }
}
