//! Who speaks first in a round. Anyone may do any job, and the order only spares the rest the work.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::context::shuffle;
use crate::crypto::hash_of;
use crate::grid::Grid;
use crate::lattice::Round;
use crate::members::Members;
use crate::{NodeId, Roster, Tuning};

/// With a third of the members faulty, all of these are in about one round of eighty.
pub(crate) const COLLECTORS: usize = 4;
/// A site that has only just been listed may not be running, so it comes last for this many rounds.
const NEW_FOR_ROUNDS: Round = 256;

pub struct Order {
    members: Vec<NodeId>,
    collectors: Vec<NodeId>,
}

impl Order {
    pub fn new(roster: &Roster, grid: &Grid, tuning: &Tuning, round: Round) -> Self {
        Self::sparing(&Members::default(), (roster, grid, tuning), round)
    }

    /// The `hidden` come last. Nodes that differ over one of them still agree on the rest.
    pub(crate) fn sparing(
        hidden: &Members,
        (roster, grid, tuning): (&Roster, &Grid, &Tuning),
        round: Round,
    ) -> Self {
        let seed =
            hash_of("order", &(roster.listing().cluster, round / tuning.cutter_rounds.max(1)));
        let mut members: Vec<_> = roster.voters().iter().collect();
        shuffle(&mut members, &mut ChaCha20Rng::from_seed(seed.0));
        if round < roster.first_round() + NEW_FOR_ROUNDS {
            members.sort_by_key(|id| !roster.staying().contains(*id));
        }
        let mut candidates = members.clone();
        members.sort_by_key(|id| hidden.contains(*id));
        if grid.is_flat() || tuning.leaderless {
            return Self { collectors: members.clone(), members };
        }
        // A share then crosses regions once, and its result not at all. The first cutters are spared.
        candidates.rotate_left(members.len() / 4);
        if !roster.voters().is_subset(hidden) {
            candidates.retain(|id| !hidden.contains(*id));
        }
        let mut collectors = Vec::<NodeId>::new();
        for is_picky in [true, false] {
            for id in candidates.iter().take(16 * COLLECTORS) {
                let clashes = |it: &NodeId| {
                    it == id || (is_picky && grid.region_of(*it) == grid.region_of(*id))
                };
                if collectors.len() < COLLECTORS && !collectors.iter().any(clashes) {
                    collectors.push(*id);
                }
            }
        }
        Self { members, collectors }
    }

    /// Every voter. The first cuts the round's batch, and each other stands in if those before it fail.
    pub fn members(&self) -> &[NodeId] {
        &self.members
    }

    /// Those to whom every voter sends its shares.
    pub fn collectors(&self) -> &[NodeId] {
        &self.collectors
    }
}
