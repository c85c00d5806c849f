//! The tree along which shares go to a round's collectors, and their sums come back.
//!
//! In a large fleet a collector would get a packet from every voter, and send one to each. So each block of
//! the grid draws a few **aggregators** for each sum. They add up their block's shares for the collectors, and
//! pass the finished sum on to their block. One correct aggregator is enough for a block.
//!
//! Nodes skip the members that they have reason to doubt, so their trees may differ a little.
//! `journal/aggregators.md` has the measurements.

use super::{Base, Sum};
use crate::NodeId;
use crate::lattice::Round;
use crate::members::Members;

/// A collector also reads this many further members of a block's draw, since voters may skip some that it does not.
const SPARES: usize = 2;

/// How far a node sends a cut or a finished sum.
#[derive(Clone, Copy)]
pub(crate) enum Reach<'a> {
    /// As far as its place in the tree requires, which for most is nowhere.
    Own,
    /// To all aggregators, since it has made it. Also to these members, whose aggregators may have failed.
    Root(&'a Members),
    /// To every voter, since it stands in and relies on no one.
    All,
}

impl Base {
    pub fn has_tree(&self) -> bool {
        self.cx.roster.voters().len() >= self.cx.tuning.aggregate_from_voters
    }

    /// The first `count` members of `block`'s draw that are worth relying on, or all such if there are fewer.
    fn draw(&self, (round, sum): (Round, Sum), block: usize, count: usize) -> Vec<NodeId> {
        let mut drawn = Vec::new();
        if !self.has_tree() {
            return drawn;
        }
        for id in self.cx.grid.hubs(block, round.wrapping_mul(2) + sum as u64) {
            if drawn.len() == count {
                break;
            }
            let is_fit = !self.hidden.contains(id) && !self.peers.is_passed_over(id, self.cx.now);
            drawn.extend((is_fit && !drawn.contains(&id)).then_some(id));
        }
        drawn
    }

    /// A block has none if the fleet is small, or too few of the block's members are fit. Its members then
    /// deal with the collectors themselves.
    fn aggregators(&self, step: (Round, Sum), block: usize) -> Option<Vec<NodeId>> {
        let count = self.cx.tuning.aggregators;
        Some(self.draw(step, block, count)).filter(|drawn| drawn.len() == count)
    }

    pub fn block(&self) -> usize {
        self.cx.grid.block_of(self.cx.me)
    }

    /// Whether this node is one of its block's aggregators.
    pub fn aggregates(&self, round: Round, sum: Sum) -> bool {
        self.aggregators((round, sum), self.block()).is_some_and(|all| all.contains(&self.cx.me))
    }

    /// Whether to take a partial sum from `id`. Each may cost a pairing, so not every member may send one.
    pub fn may_aggregate(&self, round: Round, sum: Sum, id: NodeId) -> bool {
        let count = self.cx.tuning.aggregators + SPARES;
        self.draw((round, sum), self.cx.grid.block_of(id), count).contains(&id)
    }

    /// Those to whom this node sends its shares.
    pub fn parents(&mut self, round: Round, sum: Sum) -> Vec<NodeId> {
        self.aggregators((round, sum), self.block()).unwrap_or_else(|| self.collectors(round, sum))
    }

    /// Those to whom this node passes a cut or a finished sum, the nearest first.
    pub fn children(&mut self, round: Round, sum: Sum, reach: Reach) -> Vec<NodeId> {
        let (is_root, mut children) = match reach {
            Reach::Own => (self.collectors(round, sum).contains(&self.cx.me), Members::default()),
            Reach::Root(also) => (true, also.clone()),
            Reach::All => return self.cx.grid.outward_from(self.cx.me).collect(),
        };
        let (grid, me) = (&self.cx.grid, self.cx.me);
        for block in (0..grid.blocks()).filter(|block| is_root || *block == self.block()) {
            let members = grid.block_members(block).iter().copied();
            match self.aggregators((round, sum), block) {
                Some(aggregators) if aggregators.contains(&me) => children.extend(members),
                Some(aggregators) if is_root => children.extend(aggregators),
                None if is_root => children.extend(members),
                _ => return Vec::new(),
            }
        }
        grid.outward_from(me).filter(|id| children.contains(*id)).collect()
    }

    /// The rest of this node's block. Each begins at another place, so the first copies reach different members.
    pub fn block_mates(&self) -> Vec<NodeId> {
        let grid = &self.cx.grid;
        let (before, after) =
            grid.block_members(self.block()).split_at(grid.place_in_block(self.cx.me));
        [&after[1..], before].concat()
    }
}
