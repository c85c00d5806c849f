//! One version of every slot.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::{Body, Certificate, Entry, Path, Round, Seq};
use crate::crypto::{Digest, hash_of};
use crate::members::Members;
use crate::{NodeId, Roster};

/// A slot that was never written has seq 0 and a digest of zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    pub seq: Seq,
    pub digest: Digest,
}

/// Views are joined slot by slot, by seq. Two values at one seq join to void at the next (R5).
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
        for entry in self.entries().filter(|entry| !entry.is_void()) {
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

    /// Whether it is its own join with `other`.
    pub fn covers(&self, other: &Self) -> bool {
        !other.entries().any(|entry| self.is_raised_by(&entry))
    }

    pub fn is_raised_by(&self, entry: &Entry) -> bool {
        self.raised_by(entry).is_some()
    }

    fn raised_by(&self, entry: &Entry) -> Option<Version> {
        let (old, Entry { seq, digest, .. }) = (self.0.get(usize::from(entry.slot))?, *entry);
        if old.seq == seq && old.digest != digest && seq > 0 && seq.is_multiple_of(2) {
            return Some(Version { seq: seq + 1, digest: Digest::VOID });
        }
        (old.seq < seq).then_some(Version { seq, digest })
    }

    /// Joins one entry in, and says whether that changed the view.
    pub fn join(&mut self, entry: &Entry) -> bool {
        self.raised_by(entry).map(|version| self.0[usize::from(entry.slot)] = version).is_some()
    }
}

/// A certified view with all its values: what a scan returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub certificate: Certificate,
    pub view: View,
    /// One [`Body`] a slot; empty for a slot that is void or was never written.
    pub values: Vec<Bytes>,
    /// Set if it has only some of the slots. The others then look unwritten, and must not be shown.
    pub part: Option<Arc<Part>>,
}

/// Some slots of a view, and what proves them under the view's hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub slots: Members,
    pub path: Path,
}

impl Snapshot {
    /// The empty view of round 0.
    pub fn genesis(roster: &Roster) -> Self {
        Self {
            certificate: Certificate::genesis(roster),
            view: View::empty(roster.slots()),
            values: vec![Bytes::new(); roster.slots()],
            part: None,
        }
    }

    /// Whether it has the chosen slots, or every slot if there is no choice.
    pub fn has(&self, chosen: Option<&Members>) -> bool {
        self.part.as_ref().is_none_or(|part| chosen.is_some_and(|it| it.is_subset(&part.slots)))
    }

    pub fn round(&self) -> Round {
        self.certificate.ballot.round
    }

    pub fn height(&self) -> super::Height {
        self.certificate.height()
    }

    /// Whether only a poll has confirmed it (R18). Its certificate then has no votes, and proves nothing.
    pub fn is_confirmed_only(&self) -> bool {
        self.certificate.votes.signers.is_empty()
            && self.round() > crate::roster::first_round_at(self.round())
    }

    /// Whether the slot's owner signed two values for the seq below the slot's (R5).
    pub fn is_void(&self, slot: NodeId) -> bool {
        self.view.0.get(usize::from(slot)).is_some_and(|version| version.digest == Digest::VOID)
    }

    /// The slot's value and claims together.
    pub fn body(&self, slot: NodeId) -> &[u8] {
        self.values.get(usize::from(slot)).map_or(&[], |body| body)
    }

    /// The slot's value as clients get it, unless it is void or was never given one.
    pub fn value(&self, slot: NodeId) -> Option<&[u8]> {
        Body::of(self.body(slot)).value.filter(|_| self.view.seq(slot) > 0 && !self.is_void(slot))
    }

    /// Every slot in order, with no body for one that is void or was never written.
    pub fn slots(&self) -> impl Iterator<Item = (NodeId, Seq, Option<&Bytes>)> {
        (0..).zip(self.view.0.iter().zip(&self.values)).map(|(slot, (version, value))| {
            let has_value = version.seq > 0 && version.digest != Digest::VOID;
            (slot, version.seq, has_value.then_some(value))
        })
    }
}
