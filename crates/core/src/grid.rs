//! Who is whose neighbour. Every member derives the same layout from the roster.

use std::ops::Range;

use crate::crypto::hash_of;
use crate::{NodeId, Roster};

/// Up to this many voters, everyone talks to everyone.
const FLAT_VOTERS_MAX: usize = 12;
/// Beyond this many, a third level saves more in messages than it costs in time.
const TWO_LEVEL_VOTERS_MAX: usize = 400;

const ROWS_PER_BLOCK_MAX: usize = 10;
/// A portal sends each scanner every other's nonce, so its bytes grow with the square of its block.
const VOTERS_PER_BLOCK_MAX: usize = 400;
/// A third of the portals may be faulty, so each block has several, and the fleet at least a dozen.
const PORTALS_PER_BLOCK_MIN: usize = 4;
const PORTALS_MIN: usize = 12;

/// Some voters that stand next to each other, as positions in the grid's order.
pub type Group = Range<usize>;

pub struct Grid {
    /// The voters, region by region.
    order: Vec<NodeId>,
    /// Each slot's place in `order`, and each place's region.
    positions: Vec<usize>,
    regions: Vec<usize>,
    /// About √n groups of √n, each with a head that gathers its votes.
    rows: Vec<Group>,
    /// Runs of rows inside one region, whose scans share a portal.
    blocks: Vec<Group>,
    /// The voters in the order in which they lead.
    succession: Vec<NodeId>,
}

/// One level of the tree along which a member's values spread, as that member sees it.
pub struct Level {
    /// The member relays this group's values. At level 0 it is the member alone.
    pub own: Group,
    /// The groups that join `own` to make the next level's. The member hears of each from one of
    /// that group's members.
    pub siblings: Vec<Group>,
}

impl Grid {
    pub fn new(roster: &Roster) -> Self {
        let listing = roster.listing();
        let region = |id: &NodeId| &listing.members[usize::from(*id)].region;
        let mut order: Vec<_> = roster.voters().iter().collect();
        let mut succession = order.clone();
        // A site that has only just been listed may not be running yet.
        let is_new = |id: &NodeId| !roster.staying().contains(*id);
        succession
            .sort_by_cached_key(|id| (is_new(id), hash_of("succession", &(listing.cluster, id))));
        order.sort_by_key(region);
        let mut positions = vec![usize::MAX; roster.slots()];
        order.iter().enumerate().for_each(|(at, id)| positions[usize::from(*id)] = at);
        let by_region = order.chunk_by(|a, b| region(a) == region(b)).enumerate();
        let regions = by_region.flat_map(|(region, ids)| ids.iter().map(move |_| region)).collect();
        let voters = order.len();
        let mut grid =
            Self { order, positions, regions, rows: Vec::new(), blocks: Vec::new(), succession };
        grid.rows = grid.split(0..voters, if voters <= FLAT_VOTERS_MAX { 1 } else { 2 });
        let regions = &grid.regions;
        for rows in grid.rows.chunk_by(|a, b| regions[a.start] == regions[b.start]) {
            let most = (VOTERS_PER_BLOCK_MAX / rows[0].len()).clamp(1, ROWS_PER_BLOCK_MAX);
            let count = rows.len().div_ceil(most);
            let length = if voters <= FLAT_VOTERS_MAX { 1 } else { rows.len().div_ceil(count) };
            let block = |rows: &[Group]| rows[0].start..rows[rows.len() - 1].end;
            grid.blocks.extend(rows.chunks(length).map(block));
        }
        grid
    }

    pub fn members(&self, group: &Group) -> &[NodeId] {
        &self.order[group.clone()]
    }

    pub fn contains(&self, group: &Group, id: NodeId) -> bool {
        self.positions.get(usize::from(id)).is_some_and(|at| group.contains(at))
    }

    /// The group of just this voter.
    pub fn alone(&self, id: NodeId) -> Group {
        let at = self.positions[usize::from(id)];
        at..at + 1
    }

    pub fn is_in_one_region(&self, group: &Group) -> bool {
        self.regions[group.start] == self.regions[group.end - 1]
    }

    /// Whether two voters are in one region.
    pub fn share_region(&self, a: NodeId, b: NodeId) -> bool {
        let region = |id: NodeId| self.regions[self.positions[usize::from(id)]];
        region(a) == region(b)
    }

    /// Whether the roster is so small that each voter is a row by itself.
    pub fn is_flat(&self) -> bool {
        self.order.len() <= FLAT_VOTERS_MAX
    }

    pub fn rows(&self) -> &[Group] {
        &self.rows
    }

    /// The index of a voter's row.
    pub fn row_of(&self, id: NodeId) -> usize {
        self.rows.partition_point(|row| row.end <= self.positions[usize::from(id)])
    }

    pub fn row_members(&self, row: usize) -> &[NodeId] {
        self.members(&self.rows[row])
    }

    pub fn blocks(&self) -> &[Group] {
        &self.blocks
    }

    /// The index of a voter's block.
    pub fn block_of(&self, id: NodeId) -> usize {
        self.blocks.partition_point(|block| block.end <= self.positions[usize::from(id)])
    }

    /// A block's portals. They stand far apart, since neighbours often share a machine.
    pub fn portals(&self, block: usize) -> impl Iterator<Item = NodeId> + Clone {
        let members = self.members(&self.blocks[block]);
        let count = PORTALS_MIN.div_ceil(self.blocks.len()).max(PORTALS_PER_BLOCK_MIN);
        let count = count.min(members.len());
        (0..count).map(move |at| members[(2 * at + 1) * members.len() / (2 * count)])
    }

    pub fn is_portal(&self, id: NodeId) -> bool {
        self.portals(self.block_of(id)).any(|portal| portal == id)
    }

    /// Who leads in `term`.
    pub fn lead(&self, term: u64) -> NodeId {
        self.succession[(term % self.succession.len() as u64) as usize]
    }

    /// Voter `id`'s levels, from the bottom up.
    pub fn levels(&self, id: NodeId, count: Option<usize>) -> Vec<Level> {
        let count = count.unwrap_or(match self.order.len() {
            ..=FLAT_VOTERS_MAX => 1,
            voters if voters <= TWO_LEVEL_VOTERS_MAX => 2,
            _ => 3,
        });
        let mut levels = Vec::new();
        let mut own = 0..self.order.len();
        for left in (1..=count.clamp(1, 4)).rev() {
            let mut siblings = self.split(own, left);
            let at = siblings.iter().position(|group| self.contains(group, id));
            own = siblings.remove(at.expect("a voter is in one group of each level"));
            // Each member starts with a different sibling, so that no one is sent to by all at once.
            siblings.rotate_left(at.unwrap_or(0));
            levels.push(Level { own: own.clone(), siblings });
        }
        levels.reverse();
        levels
    }

    /// The member of `group` from whom `id`, of the sibling group `own`, hears by default.
    pub fn source(&self, id: NodeId, own: &Group, group: &Group) -> NodeId {
        let column = self.positions[usize::from(id)] - own.start;
        // Members beyond a shorter group's end would otherwise all lean on its first few.
        let shift =
            if column < group.len() { 0 } else { own.start / group.len() * group.len().isqrt() };
        self.members(group)[(column + shift) % group.len()]
    }

    /// Those who hear from `id` by default, at one of its levels.
    pub fn subscribers(&self, id: NodeId, Level { own, siblings }: &Level) -> Vec<NodeId> {
        let of_group = |group| {
            let members = self.members(group).iter().copied();
            members.filter(move |member| self.source(*member, group, own) == id)
        };
        siblings.iter().flat_map(of_group).collect()
    }

    /// Cuts `group` for a tree with `levels` levels to go, along the edges of regions where it can.
    fn split(&self, group: Group, levels: usize) -> Vec<Group> {
        if levels == 1 {
            return group.map(|at| at..at + 1).collect();
        }
        let parts = (1..).find(|parts: &usize| (parts + 1).pow(levels as u32) > group.len());
        let width = group.len().div_ceil(parts.unwrap_or(1));
        let mut pieces = Vec::new();
        let mut start = group.start;
        for end in group.start + 1..=group.end {
            let is_edge = end < group.end
                && self.regions[end] != self.regions[end - 1]
                && 2 * (end - start).min(group.end - end) >= width;
            if is_edge || end == group.end {
                let (length, base) = (end - start, start);
                let count = ((length + width / 2) / width).max(1);
                let cut = |piece: usize| base + piece * length / count;
                pieces.extend((0..count).map(|piece| cut(piece)..cut(piece + 1)));
                start = end;
            }
        }
        pieces
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;

    fn grid(members: usize, regions: usize) -> Grid {
        Grid::new(&Roster::stand_in(members, regions).0)
    }

    #[test]
    fn every_member_hears_of_every_other_exactly_once() {
        for (members, regions) in [(1, 1), (4, 4), (13, 2), (37, 5), (100, 30), (601, 4)] {
            let grid = grid(members, regions);
            for (id, count) in
                (0..members as NodeId).zip([None, Some(1), Some(2), Some(3)].into_iter().cycle())
            {
                let mut heard = vec![id];
                for Level { own, siblings } in grid.levels(id, count) {
                    for group in &siblings {
                        assert!(grid.contains(group, grid.source(id, &own, group)));
                        heard.extend(grid.members(group));
                    }
                }
                heard.sort_unstable();
                assert!(heard.into_iter().eq(0..members as NodeId), "member {id} of {members}");
            }
        }
    }

    #[test]
    fn uneven_groups_give_no_relay_much_more_than_its_share() {
        let (grid, edges) = (grid(600, 1), [0, 75, 150, 227, 305, 375, 445, 522, 600]);
        let groups: Vec<Group> = edges.windows(2).map(|edges| edges[0]..edges[1]).collect();
        let mut subscribers = [0; 600];
        for own in &groups {
            for group in groups.iter().filter(|group| *group != own) {
                let sources = grid.members(own).iter().map(|id| grid.source(*id, own, group));
                sources.for_each(|source| subscribers[usize::from(source)] += 1);
            }
        }
        assert_eq!(subscribers.into_iter().max(), Some(8));
    }

    #[test]
    fn no_portal_of_a_large_fleet_serves_too_many() {
        let largest = grid(10_000, 4).blocks().iter().map(Group::len).max();
        assert_eq!(largest, Some(VOTERS_PER_BLOCK_MAX));
    }

    #[test]
    fn rows_and_their_portals_stay_inside_large_regions() {
        let grid = grid(600, 4);
        assert_eq!(grid.rows().len(), 24);
        for (at, row) in grid.rows().iter().enumerate() {
            let first = grid.members(row)[0];
            assert!(grid.is_in_one_region(row));
            let portals = grid.portals(grid.block_of(first));
            assert_eq!(portals.filter(|id| grid.share_region(*id, first)).count(), 4);
            assert!(grid.members(row).iter().all(|id| grid.row_of(*id) == at));
        }
    }
}
