//! Reads a node's state back from its records.

use std::collections::HashMap;

use super::record::{Record, State};
use super::{Rebuild, Shards};
use crate::crypto::Digest;
use crate::lattice::{Certificate, Entry, Height, View};
use crate::{Node, Roster, Snapshot};

/// A node's state as its store gives it.
pub(crate) struct Stored {
    pub sound: bool,
    pub voted: Height,
    pub best: Certificate,
    /// The checkpoint's.
    pub snapshot: Snapshot,
    pub shards: Shards,
    /// The rest of the lock.
    pub rebuild: Option<Rebuild>,
}

/// Records that do not add up to a whole state count as an empty disk.
pub(crate) fn recover(roster: &Roster, records: Vec<Vec<u8>>) -> Stored {
    read(roster, records).unwrap_or_else(|| genesis(roster, false))
}

impl Node {
    /// Whether [`recover`] found no state. Ask before the node's first event.
    pub(crate) fn began_empty(&self) -> bool {
        self.rebuild.is_none() && !self.restart.is_sound()
    }
}

fn genesis(roster: &Roster, sound: bool) -> Stored {
    let snapshot = Snapshot::genesis(roster);
    let best = snapshot.certificate.clone();
    Stored {
        sound,
        voted: Height::default(),
        best,
        snapshot,
        shards: Shards::default(),
        rebuild: None,
    }
}

fn read(roster: &Roster, records: Vec<Vec<u8>>) -> Option<Stored> {
    let mut records = records.into_iter().map(|record| borsh::from_slice::<Record>(&record).ok());
    let (first, mut shards) = match records.next()?? {
        Record::Born => return records.next().is_none().then(|| genesis(roster, true)),
        Record::Checkpoint(state, shards) => (*state, shards),
        _ => return None,
    };
    let (mut states, mut values) = (vec![first], Vec::new());
    for record in records {
        match record? {
            Record::Values(more) => values.extend(more),
            Record::Shard(coding, proposer, shard) => shards.push((coding, proposer, shard)),
            Record::State(state) => states.push(*state),
            Record::Born | Record::Checkpoint(..) => return None,
        }
    }
    values.extend(states.iter_mut().flat_map(|state| std::mem::take(&mut state.values)));
    let values: HashMap<_, _> =
        values.into_iter().map(|value| (Digest::of(&value), value)).collect();
    let find = |entry: &Entry| values.get(&entry.digest).cloned();

    let mut view = View::empty(roster.slots());
    states[0].entries.iter().for_each(|entry| _ = view.join(entry));
    let certificate = states[0].snapshot.clone();
    if view.hash() != certificate.ballot.view {
        return None;
    }
    let snapshot = Snapshot { certificate, values: view.values(find).ok()?, view: view.clone() };

    states.iter().flat_map(|state| &state.entries).for_each(|entry| _ = view.join(entry));
    let coded = states.iter_mut().flat_map(|state| std::mem::take(&mut state.coded)).collect();
    let State { sound, voted, best, snapshot: target, seals, .. } = states.pop()?;
    let rebuild = Rebuild::new(roster, target, view, coded, seals, find)?;
    Some(Stored {
        sound,
        voted,
        best,
        snapshot,
        shards: Shards::new(shards),
        rebuild: Some(rebuild),
    })
}
