//! Who speaks first in a round. Anyone may do any job, and the order only spares the rest the work.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::context::shuffle;
use crate::crypto::hash_of;
use crate::grid::Grid;
use crate::lattice::Round;
use crate::members::Members;
use crate::message::Subject;
use crate::{NodeId, Roster, Tuning};

/// With a third of the members faulty, all of these are in about one round of eighty.
pub(crate) const COLLECTORS: usize = 4;
/// A site that has only just been listed may not be running, so it comes last for this many rounds.
const NEW_FOR_ROUNDS: Round = 256;

/// What collectors make of shares. Each has its own, since one that is still sending a seal to all would be
/// late for the votes.
#[derive(Clone, Copy)]
pub enum Sum {
    Seal,
    Certificate,
}

impl From<&Subject> for Sum {
    fn from(subject: &Subject) -> Self {
        match subject {
            Subject::Cut(_) => Self::Seal,
            Subject::Ballot(_) => Self::Certificate,
        }
    }
}

pub struct Order {
    members: Vec<NodeId>,
    /// For each [`Sum`].
    collectors: [Vec<NodeId>; 2],
    advocate: NodeId,
    drawn: NodeId,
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
        let draw = |turn: u64| {
            let seed = hash_of("order", &(roster.listing().cluster, turn));
            let mut members: Vec<_> = roster.voters().iter().collect();
            shuffle(&mut members, &mut ChaCha20Rng::from_seed(seed.0));
            if round < roster.first_round() + NEW_FOR_ROUNDS {
                members.sort_by_key(|id| !roster.staying().contains(*id));
            }
            members
        };
        let mut members = draw(round / tuning.cutter_rounds.max(1));
        let advocate = if tuning.cutter_rounds > 1 { draw(round)[0] } else { members[0] };
        let mut candidates = members.clone();
        members.sort_by_key(|id| hidden.contains(*id));
        let drawn = members[0];
        if grid.is_flat() || tuning.leaderless {
            let collectors = [members.clone(), members.clone()];
            return Self { collectors, members, advocate, drawn };
        }
        let has_public = roster.voters().iter().any(|id| !hidden.contains(id));
        // The first cutters are spared.
        let collectors = [(); 2].map(|()| {
            candidates.rotate_left(members.len() / 4);
            let is_public = |id: &NodeId| !has_public || !hidden.contains(*id);
            one_a_region(grid, &Vec::from_iter(candidates.iter().copied().filter(is_public)))
        });
        Self { members, collectors, advocate, drawn }
    }

    /// The same order, but with `first` before all others. The collectors and the advocate stay.
    pub fn led_by(mut self, first: Option<NodeId>) -> Self {
        if let Some(at) = self.members.iter().position(|id| Some(*id) == first) {
            self.members[..=at].rotate_right(1);
        }
        self
    }

    /// Every voter. The first cuts the round's batch, and each other stands in if those before it fail.
    pub fn members(&self) -> &[NodeId] {
        &self.members
    }

    /// The member that cuts first if there is no incumbent.
    pub fn drawn(&self) -> NodeId {
        self.drawn
    }

    /// The member that cuts for owners whom the round leaves out. It changes even while an order stands.
    pub fn advocate(&self) -> NodeId {
        self.advocate
    }

    /// Those to whom every voter sends its shares for such a sum.
    pub fn collectors(&self, sum: Sum) -> &[NodeId] {
        &self.collectors[sum as usize]
    }
}

/// The first few in different regions. A share then crosses regions once, and its sum not at all.
fn one_a_region(grid: &Grid, candidates: &[NodeId]) -> Vec<NodeId> {
    let mut collectors = Vec::<NodeId>::new();
    for is_picky in [true, false] {
        for id in candidates.iter().take(16 * COLLECTORS) {
            let clashes =
                |it: &NodeId| it == id || (is_picky && grid.region_of(*it) == grid.region_of(*id));
            if collectors.len() < COLLECTORS && !collectors.iter().any(clashes) {
                collectors.push(*id);
            }
        }
    }
    collectors
}
