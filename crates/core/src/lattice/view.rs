//! One version of every slot.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Certificate, Entry, Round, Seq};
use crate::crypto::{Digest, hash_of};
use crate::{NodeId, Roster};

/// A slot that was never written has seq 0 and a digest of zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub seq: Seq,
    pub digest: Digest,
}

/// Views are joined slot by slot, by seq. That is a lattice because sealed entries never conflict.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct View(pub Vec<Version>);

impl View {
    pub fn empty(slots: usize) -> Self {
        Self(vec![Version::default(); slots])
    }

    pub fn hash(&self) -> Digest {
        hash_of("view", self)
    }

    /// The sum of the seqs. Of two comparable views, the one that covers the other weighs more.
    pub fn weight(&self) -> u64 {
        self.0.iter().map(|version| version.seq).fold(0, u64::saturating_add)
    }

    pub fn seq(&self, slot: NodeId) -> Seq {
        self.0.get(usize::from(slot)).map_or(0, |version| version.seq)
    }

    /// The slots that have been written.
    pub fn entries(&self) -> impl Iterator<Item = Entry> + '_ {
        let entry = |(slot, v): (NodeId, &Version)| Entry { slot, seq: v.seq, digest: v.digest };
        (0..).zip(&self.0).map(entry).filter(|entry| entry.seq > 0)
    }

    /// Looks up a value for each slot, or lists the entries for which there is none.
    pub fn values(&self, find: impl Fn(&Entry) -> Option<Bytes>) -> Result<Vec<Bytes>, Vec<Entry>> {
        let (mut values, mut missing) = (vec![Bytes::new(); self.0.len()], Vec::new());
        for entry in self.entries() {
            match find(&entry) {
                Some(value) => values[usize::from(entry.slot)] = value,
                None => missing.push(entry),
            }
        }
        if missing.is_empty() { Ok(values) } else { Err(missing) }
    }

    /// The value of `entry`, if this view holds it and `values` are the view's.
    pub fn value<'a>(&self, values: &'a [Bytes], entry: &Entry) -> Option<&'a Bytes> {
        self.holds(entry).then(|| &values[usize::from(entry.slot)])
    }

    pub fn holds(&self, entry: &Entry) -> bool {
        self.0.get(usize::from(entry.slot))
            == Some(&Version { seq: entry.seq, digest: entry.digest })
    }

    pub fn is_raised_by(&self, entry: &Entry) -> bool {
        self.0.get(usize::from(entry.slot)).is_some_and(|version| version.seq < entry.seq)
    }

    /// Joins one entry in, and says whether that changed the view.
    pub fn join(&mut self, entry: &Entry) -> bool {
        let raised = self.is_raised_by(entry);
        if raised {
            self.0[usize::from(entry.slot)] = Version { seq: entry.seq, digest: entry.digest };
        }
        raised
    }
}

/// A certified view with all its values: what a scan returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub certificate: Certificate,
    pub view: View,
    /// One a slot; empty for a slot that was never written.
    pub values: Vec<Bytes>,
}

impl Snapshot {
    /// The empty view of round 0.
    pub fn genesis(roster: &Roster) -> Self {
        Self {
            certificate: Certificate::genesis(roster),
            view: View::empty(roster.slots()),
            values: vec![Bytes::new(); roster.slots()],
        }
    }

    pub fn round(&self) -> Round {
        self.certificate.ballot.round
    }

    /// Every slot in order, with no value for one that was never written.
    pub fn slots(&self) -> impl Iterator<Item = (NodeId, Seq, Option<&Bytes>)> {
        let slots = (0..).zip(self.view.0.iter().zip(&self.values));
        slots
            .map(|(slot, (version, value))| (slot, version.seq, (version.seq > 0).then_some(value)))
    }
}
