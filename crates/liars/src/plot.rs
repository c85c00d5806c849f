//! What the liars of one run have agreed among themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Roster, Tuning};

use crate::{Choice, Kind};

#[derive(Clone)]
pub struct Plot {
    pub roster: Arc<Roster>,
    /// That of the correct nodes, whose timeouts some lies stay just inside.
    pub tuning: Tuning,
    /// Who tells which lie.
    pub cast: BTreeMap<NodeId, Kind>,
    pub seed: u64,
    /// A liar behaves for this long after it starts.
    pub honest_for: Duration,
    /// That time counts from its first update instead, so that it keeps step with the load.
    pub waits_for_load: bool,
}

impl Plot {
    /// Casts `count` liars. The first leads get the lies that only a lead can tell, if `choice` has
    /// any. The seed picks the others, who take the lies in turn.
    pub fn new(
        roster: Arc<Roster>,
        tuning: Tuning,
        choice: &Choice,
        count: usize,
        seed: u64,
    ) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut kinds = choice.0.clone();
        rng.shuffle(&mut kinds);
        let mut members: Vec<_> = roster.voters().iter().collect();
        rng.shuffle(&mut members);
        let cast = members.into_iter().zip(kinds.into_iter().cycle()).take(count).collect();
        Self { roster, tuning, cast, seed, honest_for: Duration::ZERO, waits_for_load: false }
    }

    pub fn liars(&self) -> Members {
        self.cast.keys().copied().collect()
    }

    /// The correct members, in an order that every liar agrees on. The first is the victim of lies
    /// that single one out, and lies that split the cluster do so between the halves.
    pub fn dupes(&self) -> Vec<NodeId> {
        let voters = self.roster.voters().iter();
        let mut dupes: Vec<_> = voters.filter(|id| !self.cast.contains_key(id)).collect();
        Rng::with_seed(!self.seed).shuffle(&mut dupes);
        dupes
    }
}
