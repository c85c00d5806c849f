//! Reads a member's state back from its records.

use std::sync::Arc;

use bytes::Bytes;

use super::Header;
use super::inventory::SETTLE_AFTER_ROUNDS;
use super::record::{Record, State, Trust};
use crate::crypto::Digest;
use crate::lattice::{Certificate, Coding, Entry, Height, StoredBodies, View};
use crate::rebuild::{Progress, Rebuild, StoredBase};
use crate::roster::number_at;
use crate::salvage::{Coded, Packed};
use crate::{NodeId, Roster, Salvage, Shard, Snapshot};

/// A member's state as its store gives it.
pub(crate) struct Stored {
    pub sound: bool,
    pub is_copy: bool,
    pub voted: Height,
    /// The highest certificate.
    pub best: Option<Certificate>,
    /// The checkpoint's.
    pub snapshot: Snapshot,
    pub shards: Vec<(Coding, Shard)>,
    /// The rest of the snapshot, and the lock.
    pub rebuild: Option<Rebuild>,
    pub closed_for: Option<Digest>,
    pub kept: Salvage,
}

impl Stored {
    pub fn genesis(roster: &Roster, sound: bool) -> Self {
        Self {
            sound,
            is_copy: false,
            voted: Height::default(),
            best: None,
            snapshot: Snapshot::genesis(roster),
            shards: Vec::new(),
            rebuild: None,
            closed_for: None,
            kept: Salvage::default(),
        }
    }
}

/// Records that do not add up to a whole state under this roster count as an empty disk.
pub(crate) fn recover(roster: &Roster, me: NodeId, records: Vec<Vec<u8>>) -> Stored {
    read(roster, me, records).unwrap_or_else(|| Stored::genesis(roster, false))
}

impl crate::Kernel {
    /// The heights of the last vote and of the snapshot in a record, if it has them.
    pub fn stated_in(record: &[u8]) -> Option<(Height, Height)> {
        state_in(record).map(|state| (state.voted, state.snapshot.height()))
    }

    /// The number of the roster that a checkpoint was written under.
    pub fn roster_number_in(checkpoint: &[u8]) -> u32 {
        state_in(checkpoint).map_or(0, |state| number_at(state.snapshot.ballot.round))
    }
}

fn state_in(record: &[u8]) -> Option<Box<State>> {
    let mut records = vec![record.to_vec()];
    Header::take_from(&mut records);
    match borsh::from_slice(records.first()?).ok()? {
        Record::State(state)
        | Record::StateAndSettled(state, _)
        | Record::Checkpoint(state, _)
        | Record::CheckpointAndKept(state, ..) => Some(state),
        _ => None,
    }
}

fn read(roster: &Roster, me: NodeId, records: Vec<Vec<u8>>) -> Option<Stored> {
    let (mut states, mut values, mut shards, mut best) = (Vec::new(), Vec::new(), Vec::new(), None);
    let (mut kept, mut is_copy) = (Packed::default(), None);
    for (at, record) in records.iter().enumerate() {
        match (at, borsh::from_slice(record).ok()?) {
            (0, Record::Born) if records.len() == 1 => {
                // H4: a member that was in an earlier roster enters this one with what that left.
                // A promoted site has signed as a guest, which no log records.
                let keys = roster.keys(me)?;
                let is_new = roster.arrival_of(keys) == Some(roster.number())
                    && roster.guest_id(&keys.signing).is_none();
                return is_new.then(|| Stored::genesis(roster, true));
            }
            (0, Record::Checkpoint(state, held)) => (states, shards) = (vec![*state], held),
            (0, Record::CheckpointAndKept(state, held, more)) => {
                (states, shards, kept) = (vec![*state], held, more);
            }
            (1.., Record::State(state)) => states.push(*state),
            (1.., Record::StateAndSettled(mut state, settled)) => {
                for (entry, value) in settled.unpack()? {
                    state.entries.push(entry);
                    values.push(value);
                }
                states.push(*state);
            }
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
            // No state follows these, since a start's first write is a checkpoint.
            (1.., Record::Copied) => is_copy = Some(true),
            (1.., Record::Trusted) => is_copy = Some(false),
            _ => return None,
        }
    }
    values.extend(states.iter_mut().flat_map(|state| std::mem::take(&mut state.values)));
    let bodies = StoredBodies::new(values);
    let find = |entry: &Entry| bodies.find(entry);

    let mut view = View::empty(roster.slots());
    states.first()?.entries.iter().for_each(|entry| _ = view.join(entry));
    let certificate = states[0].snapshot.clone();
    if !certificate.ballot.is_for(&view) || number_at(certificate.ballot.round) != roster.number() {
        return None;
    }
    let snapshot =
        Snapshot { certificate, values: view.values(find).ok()?, view: view.clone(), part: None };
    let (kept, mut whole) = (Salvage::unpack(kept, find)?, whole_in(roster, &states, find));
    let round = states.last()?.snapshot.ballot.round.saturating_sub(SETTLE_AFTER_ROUNDS);
    let (older, newer) =
        states.split_at(states.iter().take_while(|it| it.snapshot.ballot.round <= round).count());
    older.iter().flat_map(|state| &state.entries).for_each(|entry| _ = view.join(entry));
    let base = (!older.is_empty()).then(|| StoredBase { round, view: view.clone() });
    newer.iter().flat_map(|state| &state.entries).for_each(|entry| _ = view.join(entry));
    let coded = states.iter_mut().flat_map(|state| std::mem::take(&mut state.coded)).collect();
    let seals = states.iter().flat_map(|state| &state.lock).filter(|it| it.entries.is_none());
    let seals = Vec::from_iter(seals.cloned());
    whole.extend(&Coded { seals: seals.clone(), shards: shards.clone() }.into());
    let progress = Progress { salvage: whole, coded: seals };
    let State { trust, voted, snapshot: target, lock, closed_for, .. } = states.pop()?;
    let (sound, is_copy) = (trust != Trust::Blank, is_copy.unwrap_or(trust == Trust::Copy));
    let best = best.or(Some(target.clone()));
    let mut rebuild = Rebuild::new(roster, target, view, coded, lock, find)?;
    (rebuild.progress, rebuild.base) = (progress, base);
    let rebuild = Some(rebuild);
    Some(Stored { sound, is_copy, voted, best, snapshot, shards, rebuild, closed_for, kept })
}

/// R16: the last snapshot in `states` that needs no shards, and the seals from there on that need none.
fn whole_in(roster: &Roster, states: &[State], find: impl Fn(&Entry) -> Option<Bytes>) -> Salvage {
    let join = |view: &mut View, it: &State| it.entries.iter().for_each(|it| _ = view.join(it));
    let (mut view, mut last) = (View::empty(roster.slots()), 0);
    for (at, state) in states.iter().enumerate() {
        join(&mut view, state);
        if state.snapshot.ballot.has_weight_of(&view) {
            last = at;
        }
    }
    let (mut view, certificate) = (View::empty(roster.slots()), states[last].snapshot.clone());
    states[..=last].iter().for_each(|state| join(&mut view, state));
    let mut whole = match view.values(&find) {
        Ok(values) if certificate.ballot.is_for(&view) => {
            Arc::new(Snapshot { certificate, view, values, part: None }).into()
        }
        _ => Salvage::default(),
    };
    let seals = states[last..].iter().flat_map(|state| &state.lock);
    seals
        .flat_map(|it| it.restore(roster.digest(), &find))
        .for_each(|it| whole.add_seal(roster, it));
    whole.needed()
}
