//! The records in a node's store.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::agree::Lock;
use crate::crypto::{Digest, MultiSignature, encode};
use crate::lattice::{Batch, Certificate, Entry, Height, Seal, View};
use crate::{Roster, Snapshot};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// The key was just generated, so the node has never signed anything (R12).
    Born,
    /// Values that a later state may name by digest.
    Values(Vec<Bytes>),
    /// The values that are not on disk yet, and the state that replaces the last one.
    State(Vec<Bytes>, Box<State>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    pub sound: bool,
    pub voted: Height,
    /// Allows the round that was voted in.
    pub best: Certificate,
    pub base: (Certificate, View),
    pub seals: Vec<(Vec<Entry>, MultiSignature)>,
}

/// A node's state as its store gives it.
pub(crate) struct Stored {
    pub sound: bool,
    pub best: Certificate,
    pub snapshot: Snapshot,
    pub lock: Lock,
}

pub(crate) fn first_record() -> Vec<u8> {
    encode(&Record::Born)
}

/// Records that do not add up to a whole state count as an empty disk.
pub(crate) fn recover(roster: &Roster, records: Vec<Vec<u8>>) -> Stored {
    read(roster, records).unwrap_or_else(|| genesis(roster, false))
}

fn genesis(roster: &Roster, sound: bool) -> Stored {
    let snapshot = Snapshot::genesis(roster);
    let lock = Lock::new(&snapshot, Height::default());
    Stored { sound, best: snapshot.certificate.clone(), snapshot, lock }
}

fn read(roster: &Roster, records: Vec<Vec<u8>>) -> Option<Stored> {
    let (mut born, mut last, mut values) = (false, None, HashMap::new());
    for record in records {
        let more = match borsh::from_slice(&record).ok()? {
            Record::Born => {
                born = true;
                continue;
            }
            Record::Values(more) => more,
            Record::State(more, state) => {
                last = Some(state);
                more
            }
        };
        values.extend(more.into_iter().map(|value| (Digest::of(&value), value)));
    }
    let Some(state) = last else { return Some(genesis(roster, born)) };
    let State { sound, voted, best, base: (certificate, view), seals } = *state;
    if view.0.len() != roster.slots() || view.hash() != certificate.ballot.view {
        return None;
    }
    let value = |entry: &Entry| values.get(&entry.digest).cloned();
    let snapshot = Snapshot { certificate, values: view.values(value).ok()?, view };
    let seal = |(entries, vouchers)| Some(Seal { batch: Arc::new(Batch::new(entries)?), vouchers });
    let seals: Vec<_> = seals.into_iter().map(seal).collect::<Option<_>>()?;
    let mut lock = Lock::new(&snapshot, voted);
    let joined = lock.joined(&seals, value).ok()?;
    lock.accept(joined, seals, &snapshot.view);
    Some(Stored { sound, best, snapshot, lock })
}
