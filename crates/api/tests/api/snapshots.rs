//! Snapshots made to order. Their certificates name their views, but nobody signed them.

use std::sync::Arc;

use bytes::Bytes;
use stillframe_core::NodeId;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::lattice::Version;
use stillframe_core::roster::Edit;
use stillframe_core::{Roster, Snapshot};

pub fn roster(slots: usize) -> Arc<Roster> {
    Arc::new(Roster::stand_in(slots, 1).0)
}

/// The roster that follows [`roster`] by `edit`.
#[allow(dead_code, reason = "the benchmark shares this file")]
pub fn second_roster(slots: usize, edit: Edit) -> Arc<Roster> {
    let first = roster(slots);
    let change = first.propose(vec![edit]).sign(&SecretKeys::from_seed(&[0; 32]));
    Arc::new(first.follow(&[change]).unwrap())
}

/// The same slots, in the first round of the second roster.
#[allow(dead_code, reason = "the benchmark shares this file")]
pub fn in_second_roster(base: &Snapshot) -> Arc<Snapshot> {
    let mut next = base.clone();
    next.certificate.ballot.round = 1 << 36;
    Arc::new(next)
}

pub fn random(length: usize) -> Bytes {
    let mut value = vec![0; length];
    fastrand::fill(&mut value);
    value.into()
}

/// `base` after a round in which `writes` were made.
pub fn after(base: &Snapshot, writes: impl IntoIterator<Item = (usize, Bytes)>) -> Arc<Snapshot> {
    let mut next = base.clone();
    let seq = base.round() + 1;
    for (slot, value) in writes {
        next.view.set(slot as NodeId, Version { seq, digest: Digest::of(&value) });
        next.values.set(slot as NodeId, Some(value));
    }
    next.certificate.votes.signers.insert(0);
    next.certificate.ballot.round = seq;
    next.certificate.ballot.view = next.view.hash();
    Arc::new(next)
}

/// `base` with `length` new random bytes in every slot.
pub fn refilled(base: &Snapshot, length: usize) -> Arc<Snapshot> {
    after(base, (0..base.view.slots()).map(|slot| (slot, random(length))))
}
