//! What a node does when a wave reaches it with entries missing.

use std::collections::BTreeMap;

use crate::members::Members;
use crate::{Node, NodeId};

/// A source is blamed once it has lost one in this many of its group's entries. Fewer are more
/// likely the fault of their owners, or of a relay further up.
const LOST_ONE_IN: usize = 5;

impl Node {
    /// Leaves the sources that failed to bring too many of the `expected` slots' entries.
    pub(crate) fn blame_sources(&mut self, lost: &[NodeId], expected: &Members) {
        let mut by_group = BTreeMap::<_, Vec<NodeId>>::new();
        for slot in lost {
            by_group.entry(self.relay.locate(&self.cx, *slot)).or_default().push(*slot);
        }
        for (place, lost) in by_group {
            let Some((level @ 1.., sibling)) = place else { continue };
            let members = self.cx.grid.members(&self.relay.levels[level].siblings[sibling]);
            if lost.len() * LOST_ONE_IN
                >= members.iter().filter(|id| expected.contains(**id)).count()
            {
                self.blame_source(level, sibling, &lost);
            }
        }
    }

    /// A peer that this node has a connection with: if it can be, in its own region and not `tried`.
    pub(crate) fn pick_neighbour(&mut self, tried: &[NodeId]) -> Option<NodeId> {
        let members = &self.cx.roster.listing().members;
        let region = |id: NodeId| &members[usize::from(id)].region;
        let rank = |id: &NodeId| (!tried.contains(id), region(*id) == region(self.cx.me));
        let mut sources = self.sources.current();
        sources.retain(|id| self.peers.is_usable(*id, self.cx.now));
        let top = sources.iter().map(rank).max()?;
        sources.retain(|id| rank(id) == top);
        self.pick_peer(&sources)
    }
}
