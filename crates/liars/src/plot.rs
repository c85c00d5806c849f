//! What the liars of one run have agreed among themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::members::Members;
use stillframe_core::{NodeId, Roster, Tuning};

use crate::{Choice, Kind, Seat};

#[derive(Clone)]
pub struct Plot {
    pub roster: Arc<Roster>,
    /// That of the correct nodes, whose timeouts some lies stay just inside.
    pub tuning: Tuning,
    /// Who tells which lie.
    pub cast: BTreeMap<NodeId, Kind>,
    /// The keys that liars have given each other.
    pub shared_keys: BTreeMap<NodeId, SecretKeys>,
    pub seed: u64,
    /// A liar behaves for this long after it starts.
    pub honest_for: Duration,
    /// That time counts from its first update instead, so that it keeps step with the load.
    pub waits_for_load: bool,
}

impl Plot {
    /// Casts `count` liars, who take the lies in turn. Each gets the best free place of its lie's seat, or
    /// else one that the seed picks.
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
        let dealt: Vec<_> = kinds.into_iter().cycle().take(count).collect();
        let mut members = shuffled(&roster, seed);
        let victim = members[0];
        rng.shuffle(&mut members);
        let mut cast = BTreeMap::new();
        for seat in Seat::ALL {
            let mut places =
                seat.places(&roster, &tuning, victim).into_iter().chain(members.clone());
            for kind in dealt.iter().filter(|kind| kind.seat == seat) {
                let place = places.find(|id| *id != victim && !cast.contains_key(id));
                cast.extend(place.map(|id| (id, *kind)));
            }
        }
        Self {
            roster,
            tuning,
            cast,
            shared_keys: BTreeMap::new(),
            seed,
            honest_for: Duration::ZERO,
            waits_for_load: false,
        }
    }

    pub fn liars(&self) -> Members {
        self.cast.keys().copied().collect()
    }

    /// The correct members, in an order that every liar agrees on. The first is the victim of lies
    /// that single one out, and lies that split the cluster do so between the halves.
    pub fn dupes(&self) -> Vec<NodeId> {
        let mut dupes = shuffled(&self.roster, self.seed);
        dupes.retain(|id| !self.cast.contains_key(id));
        dupes
    }
}

fn shuffled(roster: &Roster, seed: u64) -> Vec<NodeId> {
    let mut voters: Vec<_> = roster.voters().iter().collect();
    Rng::with_seed(!seed).shuffle(&mut voters);
    voters
}

#[cfg(test)]
mod tests {
    use stillframe_core::Order;
    use stillframe_core::grid::Grid;

    use super::*;

    fn plot(lies: &str, tuning: Tuning) -> (Plot, Grid) {
        let roster = Arc::new(Roster::stand_in(100, 4).0);
        let grid = Grid::new(&roster, &tuning);
        (Plot::new(roster, tuning, &lies.parse().unwrap(), 33, 1), grid)
    }

    #[test]
    fn lying_hubs_sit_in_every_block() {
        let (plot, grid) = plot("swallow", Tuning::default());
        for block in 0..grid.blocks() {
            let liars = grid.block_members(block).iter().filter(|id| plot.liars().contains(**id));
            assert!((7..=9).contains(&liars.count()));
        }
    }

    #[test]
    fn liars_can_take_every_place_that_relays_to_the_victim() {
        let (plot, grid) = plot("mixed@relays", Tuning::default());
        let victim = plot.dupes()[0];
        let sources = (0..grid.rows()).flat_map(|row| grid.sources(victim, row).next());
        for relay in sources.chain(grid.row_members(grid.row_of(victim)).iter().copied()) {
            assert!(plot.liars().contains(relay) || relay == victim);
        }
    }

    #[test]
    fn liars_can_take_the_first_places_of_a_standing_order() {
        let (plot, grid) = plot("ambush", Tuning { cutter_rounds: u64::MAX, ..Tuning::default() });
        for cutter in &Order::new(&plot.roster, &grid, &plot.tuning, 1000).members()[..33] {
            assert!(plot.liars().contains(*cutter) || *cutter == plot.dupes()[0]);
        }
    }

    #[test]
    fn a_choice_is_written_as_it_is_read() {
        for text in ["mixed", "ambush+hoard@cutters+swallow@anywhere"] {
            assert_eq!(text.parse::<Choice>().unwrap().to_string(), text);
        }
        assert!("hoard@home".parse::<Choice>().unwrap_err().contains("no seat"));
    }
}
