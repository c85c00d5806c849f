//! Spreads the subscribers that have left their default sources evenly over the other relays.
//!
//! Each adds a whole share of the waves to a relay's uplink. A relay with too many goes on serving
//! them, but asks them to move.

use std::time::Duration;

use crate::members::Members;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

/// A move may be to a liar, and liars can crowd any relay. So moves grow rare.
const MOVE_AGAIN_AFTER: Duration = Duration::from_millis(125);
const MOVE_AGAIN_AFTER_MAX: Duration = Duration::from_secs(120);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Crowding {
    /// Relays that have asked this node to move.
    crowded: Members,
    moves: u32,
    moved_at: Time,
}

impl Node {
    /// Only the top level's bundles are large enough to matter.
    pub(super) fn thin_crowd(&mut self, level: usize, subscribers: &[NodeId]) {
        let (grid, me) = (&self.cx.grid, self.cx.me);
        let Some(top) = self.relay.levels.last().filter(|_| level + 1 == self.relay.levels.len())
        else {
            return;
        };
        let members = grid.members(&top.own);
        let quick = members.iter().filter(|id| !self.peers.laggards.contains(**id)).count();
        let spare = usize::from(!self.heads.is_head(me) && self.lead() != me);
        let fair = (top.siblings.len() * members.len())
            .div_ceil(quick.max(1))
            .max(top.siblings.len() + spare);
        let is_stranger = |id: &&NodeId| {
            let group = top.siblings.iter().find(|group| grid.contains(group, **id));
            **id != self.lead()
                && group.is_some_and(|group| grid.source(**id, group, &top.own) != me)
        };
        let surplus = subscribers.len().saturating_sub(fair);
        let strangers = subscribers.iter().rev().filter(is_stranger).take(surplus);
        self.cx.send_all(strangers.copied().collect(), Message::Crowded);
    }

    pub(crate) fn on_crowded(&mut self, relay: NodeId) {
        if self.sources.current().contains(&relay) {
            self.sources.crowding.crowded.insert(relay);
        }
    }

    /// A member of the same group to move to, if `current` is crowded and it is time.
    pub(super) fn roomier_source(
        &mut self,
        current: NodeId,
        level: usize,
        sibling: usize,
    ) -> Option<NodeId> {
        let (now, crowding) = (self.cx.now, &mut self.sources.crowding);
        if crowding.moves > 0 && now > crowding.moved_at + FORGOTTEN_AFTER {
            *crowding = Crowding::default();
        }
        let Crowding { ref crowded, moves, moved_at } = self.sources.crowding;
        let is_due = now >= moved_at + doubled(MOVE_AGAIN_AFTER, moves, MOVE_AGAIN_AFTER_MAX);
        if !crowded.contains(current) || !is_due {
            return None;
        }
        let is_fit = |id: &NodeId| {
            !crowded.contains(*id)
                && self.seems_fit_to_relay(*id)
                && self.peers.demerits(*id, now) == 0
        };
        let group = self.cx.grid.members(&self.relay.levels[level].siblings[sibling]);
        let fit: Vec<_> = group.iter().copied().filter(is_fit).collect();
        let next = self.cx.pick(&fit)?;
        (self.sources.crowding.moves, self.sources.crowding.moved_at) = (moves + 1, now);
        Some(next)
    }
}
