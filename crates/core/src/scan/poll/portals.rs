//! Which portals a node turns to, and in what order.
//!
//! Portals follow from the roster. A portal is the busiest member, and a new one must first connect
//! to its whole block, so no lead may move one and none is given other work if that can be helped.

use crate::{Node, NodeId};

impl Node {
    /// A block's usable portals, best first.
    fn portals_of(&self, block: usize) -> Vec<NodeId> {
        let (grid, now) = (&self.cx.grid, self.cx.now);
        let mut portals: Vec<_> =
            grid.portals(block).filter(|id| self.peers.is_usable(*id, now)).collect();
        let is_busy = |id: NodeId| id == self.lead() || self.heads.head(grid.row_of(id)) == id;
        portals.sort_by_key(|id| (self.peers.laggards.contains(*id), is_busy(*id)));
        portals
    }

    /// The portal that serves `block` while all is well.
    pub(super) fn first_portal(&self, block: usize) -> Option<NodeId> {
        self.portals_of(block).first().copied()
    }

    pub(super) fn is_first_portal(&self, id: NodeId) -> bool {
        self.first_portal(self.cx.grid.block_of(id)) == Some(id)
    }

    /// Whether this node serves its block, or is the next to.
    pub(crate) fn may_serve_block(&self) -> bool {
        let portals = self.portals_of(self.cx.grid.block_of(self.cx.me));
        portals.iter().take(2).any(|id| *id == self.cx.me)
    }

    /// The usable portals, in the order in which this node would try them. Its own block's are near,
    /// but another's first is asking every row already, so after its own first two the kinds take turns.
    pub(super) fn portals(&self) -> impl Iterator<Item = NodeId> + use<> {
        let (own, blocks) = (self.cx.grid.block_of(self.cx.me), self.cx.grid.blocks().len());
        let mut ranked = Vec::new();
        for step in 0..blocks {
            let place = |rank: usize| match step {
                0 => (2 * rank).saturating_sub(1),
                _ => 2 * (rank * blocks + step),
            };
            let portals = self.portals_of((own + step) % blocks).into_iter().enumerate();
            ranked.extend(portals.map(|(rank, id)| (place(rank), id)));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, id)| id)
    }
}
