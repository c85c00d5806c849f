//! The part of a salvage that rests on shards, which several members' salvages may decode together.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Salvage;
use crate::crypto::{Digest, hash_of};
use crate::lattice::{Batch, Coding, Entry, LIVE_ROUNDS, Round};
use crate::log::StoredSeal;
use crate::roster::number_at;
use crate::{Code, Quorate, Roster, Sealed, Shard};

/// None of it is checked until it is decoded.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Coded {
    pub seals: Vec<StoredSeal>,
    pub shards: Vec<(Coding, Shard)>,
}

impl Coded {
    pub(super) fn is_empty(&self) -> bool {
        self.seals.is_empty() && self.shards.is_empty()
    }

    /// What of `parts` a view of `round` does not cover (R15), from the roster with that number on.
    /// Each seal comes once, and the newest come first.
    pub(super) fn after<'a>(
        parts: impl Iterator<Item = &'a Self> + Clone,
        round: Round,
        number: u32,
    ) -> Self {
        let is_needed = |it: &Coding| {
            it.round.saturating_add(LIVE_ROUNDS) > round && number_at(it.round) >= number
        };
        let seals = parts.clone().flat_map(|part| &part.seals).flat_map(|it| {
            let coding = it.seal.warrant.coding().filter(is_needed)?;
            Some(((coding, hash_of("stored", it)), it))
        });
        let shards = parts.flat_map(|part| &part.shards).filter(|it| is_needed(&it.0));
        Self {
            seals: BTreeMap::from_iter(seals).into_values().rev().cloned().collect(),
            shards: shards.cloned().collect(),
        }
    }
}

/// `None` unless the seal is valid under `roster`, and `shards` are enough to give its batch.
fn decode(roster: &Roster, stored: &StoredSeal, shards: &BTreeMap<u16, &Shard>) -> Option<Sealed> {
    let code = Code::new(roster).filter(|code| shards.len() >= code.needed)?;
    let quorate = Quorate::check(roster, &stored.seal)?;
    let values = code.decode(shards.values().copied())?;
    let places = stored.places.list_cells(roster.slots())?;
    let (batch, values) = Batch::decoded(stored.seal.warrant.batch(), &places, values)?;
    let values = BTreeMap::from_iter(batch.entries().iter().copied().zip(values));
    let stored = StoredSeal { entries: Some(batch.entries().to_vec()), ..stored.clone() };
    let sealed = stored.restore(roster.digest(), |entry: &Entry| values.get(entry).cloned())?;
    quorate.fill(roster, sealed.filled().clone())
}

impl Salvage {
    /// All that is whole, with every batch that adds to it and that its shards are enough for.
    pub fn decoded(&self, roster: &Roster) -> Self {
        let mut all = self.needed();
        let coded = all.coded.pop().unwrap_or_default();
        let mut shards = BTreeMap::<Digest, BTreeMap<u16, &Shard>>::new();
        for (_, shard) in &coded.shards {
            shard
                .root()
                .inspect(|root| _ = shards.entry(*root).or_default().insert(shard.index, shard));
        }
        let (mut view, mut rosters) = (all.contents(roster).view().clone(), BTreeMap::new());
        let mut joined = BTreeSet::new();
        for stored in &coded.seals {
            let Some(Coding { round, root }) = stored.seal.warrant.coding() else { continue };
            let places = stored.places.list_cells(roster.slots()).unwrap_or_default();
            // At an equal seq, another batch may have a rival value (R5).
            let may_raise = !joined.contains(&stored.seal.warrant.batch())
                && places.iter().any(|(cell, seq)| *seq >= view.version(*cell).seq);
            let Some(shards) = shards.get(&root).filter(|_| may_raise) else { continue };
            let number = number_at(round);
            let Some(its) = rosters.entry(number).or_insert_with(|| roster.earlier(number)) else {
                continue;
            };
            if let Some(sealed) = decode(its, stored, shards) {
                sealed.filled().items().iter().for_each(|held| _ = view.join(held.entry()));
                joined.insert(sealed.warrant().batch());
                all.add_seal(its, sealed);
            }
        }
        all.repacked()
    }
}
