//! The join of all that a voter has accepted.

use std::sync::Arc;

use bytes::Bytes;

use crate::Snapshot;
use crate::crypto::Digest;
use crate::lattice::{Entry, Height, Round, Seal, View};
use crate::recent::Recent;

/// A view with its values, certified or not.
pub(crate) struct Contents {
    pub view: View,
    pub values: Vec<Bytes>,
    pub hash: Digest,
}

/// Always the node's snapshot joined with `seals`.
pub(crate) struct Lock {
    pub contents: Arc<Contents>,
    /// Each gives the lock at least one entry that the snapshot lacks.
    pub seals: Vec<Seal>,
    /// The node's last vote. No earlier one was higher.
    pub voted: Height,
    /// What it tells scans of its last vote: a vote counts only once it is synced and can leave.
    pub stated: Height,
    /// What the lock lately was, since a certificate for any of those may yet come.
    pub earlier: Recent<Arc<Contents>, 4>,
}

impl Lock {
    pub fn new(base: &Snapshot, voted: Height) -> Self {
        let (view, values) = (base.view.clone(), base.values.clone());
        let contents = Arc::new(Contents { hash: view.hash(), view, values });
        Self { contents, seals: Vec::new(), voted, stated: voted, earlier: Recent::default() }
    }

    /// The lock with `seals` joined in, or the entries whose values that would take (R7).
    pub fn joined(
        &self,
        seals: &[Seal],
        find: impl Fn(&Entry) -> Option<Bytes>,
    ) -> Result<Arc<Contents>, Vec<Entry>> {
        self.joined_entries(seals.iter().flat_map(|seal| seal.batch.entries()).copied(), find)
    }

    fn joined_entries(
        &self,
        entries: impl Iterator<Item = Entry>,
        find: impl Fn(&Entry) -> Option<Bytes>,
    ) -> Result<Arc<Contents>, Vec<Entry>> {
        let old = &self.contents;
        let mut view = old.view.clone();
        if entries.filter(|entry| view.join(entry)).count() == 0 {
            return Ok(old.clone());
        }
        let values = view
            .values(|entry| old.view.value(&old.values, entry).cloned().or_else(|| find(entry)))?;
        Ok(Arc::new(Contents { hash: view.hash(), view, values }))
    }

    /// Takes what [`Lock::joined`] gave for `seals`. `base` is the snapshot's view.
    pub fn accept(&mut self, contents: Arc<Contents>, seals: Vec<Seal>, base: &View) {
        let old = std::mem::replace(&mut self.contents, contents);
        if old.hash != self.contents.hash {
            self.earlier.insert(old.hash, old);
        }
        self.seals.extend(seals);
        // One seal for each entry is enough, which bounds the seals by the slots.
        let mut shown = base.clone();
        let view = &self.contents.view;
        self.seals.retain(|seal| {
            let entries = seal.batch.entries().iter();
            entries.filter(|entry| view.holds(entry) && shown.join(entry)).count() > 0
        });
    }

    /// Joins in a newer snapshot.
    pub fn rebase(&mut self, base: &Snapshot) {
        let find = |entry: &Entry| base.view.value(&base.values, entry).cloned();
        let joined = self.joined_entries(base.view.entries(), find);
        self.accept(joined.expect("a snapshot has all its values"), Vec::new(), &base.view);
        let weight = base.certificate.ballot.weight;
        self.earlier.retain(|contents| contents.view.weight() > weight);
    }

    /// The lock, now or lately, if it had this hash.
    pub fn with_hash(&self, hash: Digest) -> Option<&Arc<Contents>> {
        if self.contents.hash == hash { Some(&self.contents) } else { self.earlier.get(hash) }
    }

    /// Records a vote for the lock in `round`.
    pub fn raise_voted(&mut self, round: Round) {
        self.voted = self.voted.max(Height { round, weight: self.contents.view.weight() });
    }
}
