//! Where a lie's tellers sit. The grid and the order of cutters are public, so liars can pick places.

use stillframe_core::grid::Grid;
use stillframe_core::{NodeId, Order, Roster, Tuning};

/// Liars that lie in wait for the cutters' places aim at this many of a roster's first rounds.
const AMBUSHED_ROUNDS: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seat {
    /// As many in every block, so that a scan needs a correct hub in each.
    Hubs,
    /// All that pass values to and from the victim: its row, and its sources in the others.
    Relays,
    /// The first cutters of the first rounds, or of all rounds if one order stands.
    Cutters,
    Anywhere,
}

impl Seat {
    pub(crate) const ALL: [Self; 4] = [Self::Hubs, Self::Relays, Self::Cutters, Self::Anywhere];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Hubs => "hubs",
            Self::Relays => "relays",
            Self::Cutters => "cutters",
            Self::Anywhere => "anywhere",
        }
    }

    /// Its places, best first. One may be listed twice.
    pub(crate) fn places(self, roster: &Roster, tuning: &Tuning, victim: NodeId) -> Vec<NodeId> {
        let grid = Grid::new(roster, tuning);
        match self {
            Self::Hubs => {
                abreast((0..grid.blocks()).map(|block| spaced(grid.block_members(block))))
            }
            Self::Relays => {
                let sources = (0..grid.rows()).map(|row| grid.sources(victim, row).collect());
                [grid.row_members(grid.row_of(victim)), &abreast(sources)].concat()
            }
            Self::Cutters => {
                let order = |at| Order::new(roster, &grid, tuning, roster.first_round() + at);
                abreast((1..=AMBUSHED_ROUNDS).map(|at| order(at).members().to_vec()))
            }
            Self::Anywhere => Vec::new(),
        }
    }
}

/// In an order whose first few stand far apart.
fn spaced(members: &[NodeId]) -> Vec<NodeId> {
    let stride = members.len().div_ceil(8);
    (0..stride).flat_map(|first| members.iter().skip(first).step_by(stride).copied()).collect()
}

/// The first of each list, then the second of each, and so on.
fn abreast(lists: impl Iterator<Item = Vec<NodeId>>) -> Vec<NodeId> {
    let mut ranked: Vec<_> = lists.flat_map(|list| list.into_iter().enumerate()).collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, id)| id).collect()
}
