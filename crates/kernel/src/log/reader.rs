//! Reads a member's state back from its records.

use std::collections::HashMap;

use super::record::{Record, State};
use crate::crypto::Digest;
use crate::lattice::{Certificate, Coding, Entry, Height, View};
use crate::rebuild::Rebuild;
use crate::roster::number_at;
use crate::{NodeId, Roster, Shard, Snapshot};

/// A member's state as its store gives it.
pub(crate) struct Stored {
    pub sound: bool,
    pub voted: Height,
    /// The highest certificate.
    pub best: Option<Certificate>,
    /// The checkpoint's.
    pub snapshot: Snapshot,
    pub shards: Vec<(Coding, Shard)>,
    /// The rest of the snapshot, and the lock.
    pub rebuild: Option<Rebuild>,
    pub closed_for: Option<Digest>,
}

impl Stored {
    pub fn genesis(roster: &Roster, sound: bool) -> Self {
        Self {
            sound,
            voted: Height::default(),
            best: None,
            snapshot: Snapshot::genesis(roster),
            shards: Vec::new(),
            rebuild: None,
            closed_for: None,
        }
    }
}

/// Records that do not add up to a whole state under this roster count as an empty disk.
pub(crate) fn recover(roster: &Roster, me: NodeId, records: Vec<Vec<u8>>) -> Stored {
    read(roster, me, records).unwrap_or_else(|| Stored::genesis(roster, false))
}

#[cfg(feature = "lies")]
impl crate::Kernel {
    /// The heights of the last vote and of the snapshot in a record, if it has them.
    pub fn stated_in(record: &[u8]) -> Option<(Height, Height)> {
        let (Record::State(state) | Record::Checkpoint(state, _)) =
            borsh::from_slice(record).ok()?
        else {
            return None;
        };
        Some((state.voted, state.snapshot.height()))
    }
}

fn read(roster: &Roster, me: NodeId, records: Vec<Vec<u8>>) -> Option<Stored> {
    let (mut states, mut values, mut shards, mut best) = (Vec::new(), Vec::new(), Vec::new(), None);
    for (at, record) in records.iter().enumerate() {
        match (at, borsh::from_slice(record).ok()?) {
            (0, Record::Born) if records.len() == 1 => {
                // H4: a member that was in an earlier roster enters this one with what that left.
                let is_new = roster.arrival_of(roster.keys(me)?) == Some(roster.number());
                return is_new.then(|| Stored::genesis(roster, true));
            }
            (0, Record::Checkpoint(state, held)) => (states, shards) = (vec![*state], held),
            (1.., Record::State(state)) => states.push(*state),
            (1.., Record::Shard(coding, shard) | Record::Format2Shard(coding, _, shard)) => {
                shards.push((coding, shard));
            }
            (0, Record::Format2Checkpoint(state, held)) => {
                shards.extend(held.into_iter().map(|(coding, _, shard)| (coding, shard)));
                best = Some(state.best.clone());
                states.push(state.upgrade()?);
            }
            (1.., Record::Format2State(state)) => {
                best = Some(state.best.clone());
                states.push(state.upgrade()?);
            }
            (1.., Record::Format2Values(more)) => values.extend(more),
            _ => return None,
        }
    }
    values.extend(states.iter_mut().flat_map(|state| std::mem::take(&mut state.values)));
    let values: HashMap<_, _> = values.into_iter().map(|it| (Digest::of(&it), it)).collect();
    let find = |entry: &Entry| values.get(&entry.digest).cloned();

    let mut view = View::empty(roster.slots());
    states.first()?.entries.iter().for_each(|entry| _ = view.join(entry));
    let certificate = states[0].snapshot.clone();
    if view.hash() != certificate.ballot.view
        || number_at(certificate.ballot.round) != roster.number()
    {
        return None;
    }
    let snapshot = Snapshot { certificate, values: view.values(find).ok()?, view: view.clone() };
    states.iter().flat_map(|state| &state.entries).for_each(|entry| _ = view.join(entry));
    let coded = states.iter_mut().flat_map(|state| std::mem::take(&mut state.coded)).collect();
    let State { sound, voted, snapshot: target, lock, closed_for, .. } = states.pop()?;
    let best = best.or(Some(target.clone()));
    let rebuild = Some(Rebuild::new(roster, target, view, coded, lock, find)?);
    Some(Stored { sound, voted, best, snapshot, shards, rebuild, closed_for })
}
