//! Chooses whom this node hears each group's entries from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::ahead::Ahead;
use super::crowding::Crowding;
use super::gaps::Gaps;
use super::lateness::Lateness;
use super::skipping::Skipping;
use crate::grid::{Group, Level};
use crate::node::Context;
use crate::timing::doubled;
use crate::{Message, Node, NodeId, Time};

/// An owner can make any source miss its entries, so each is believed less and less often.
const BLAME_AGAIN_AFTER: Duration = Duration::from_millis(100);
const BLAME_AGAIN_AFTER_MAX: Duration = Duration::from_secs(600);
const RETURN_AFTER: Duration = Duration::from_secs(5);
const RETURN_AFTER_MAX: Duration = Duration::from_secs(1800);
const OWED_SOURCES: usize = 5;
const REVIEW_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
struct Source {
    default: NodeId,
    current: NodeId,
    /// The last source, whose bundles may still be on their way.
    previous: NodeId,
    changed_at: Time,
    /// How often this node has left the default.
    departures: u32,
}

pub(crate) struct Sources {
    /// By level, then by sibling group.
    sources: Vec<Vec<Source>>,
    /// For each owner whose entries have gone missing: when that last counted, and how often.
    blamed: BTreeMap<NodeId, (Time, u32)>,
    /// Peers that push although this node does not listen to them.
    unwanted: BTreeSet<NodeId>,
    pub(super) skipping: Skipping,
    pub(super) gaps: Gaps,
    pub(super) lateness: Lateness,
    pub(super) ahead: Ahead,
    pub(super) crowding: Crowding,
    review_at: Time,
}

impl Sources {
    pub fn new(cx: &Context) -> Self {
        let sources = |level: &Level| {
            let default = |group| cx.grid.source(cx.me, &level.own, group);
            let source = |default| Source {
                default,
                current: default,
                previous: default,
                changed_at: cx.now,
                departures: 0,
            };
            level.siblings.iter().map(default).map(source).collect()
        };
        Self {
            sources: cx.grid.levels(cx.me, cx.tuning.grid_levels).iter().map(sources).collect(),
            blamed: BTreeMap::new(),
            unwanted: BTreeSet::new(),
            skipping: Skipping::default(),
            gaps: Gaps::default(),
            lateness: Lateness::default(),
            ahead: Ahead::default(),
            crowding: Crowding::default(),
            review_at: cx.now,
        }
    }

    pub fn is_skipping(&self) -> bool {
        self.skipping.is_on()
    }

    pub(super) fn is_current(&self, peer: NodeId, level: usize, sibling: usize) -> bool {
        self.sources[level][sibling].current == peer
    }

    pub fn current(&self) -> Vec<NodeId> {
        self.sources.iter().flatten().map(|source| source.current).collect()
    }
}

impl Node {
    pub(super) fn accepts_bundle(&mut self, from: NodeId, level: usize, sibling: usize) -> bool {
        let Source { current, previous, changed_at, .. } = self.sources.sources[level][sibling];
        if self.sources.is_skipping() || from != current {
            self.sources.unwanted.insert(from);
        }
        // Relaying them would fill the link in the other direction too.
        if self.sources.is_skipping() {
            return false;
        }
        from == current || (from == previous && self.cx.now < changed_at + self.patience())
    }

    /// Entries of `slots`, which are of this group, have not come: hear of it from a member with a
    /// better record.
    pub(super) fn blame_source(&mut self, level: usize, sibling: usize, slots: &[NodeId]) {
        let Source { current, changed_at, departures, .. } = self.sources.sources[level][sibling];
        let now = self.cx.now;
        // A new source needs a wave to prove itself.
        if departures > 0 && now < changed_at + self.patience() {
            return;
        }
        let is_believed = |slot: &&NodeId| {
            let (at, times) = self.sources.blamed.entry(**slot).or_default();
            let is_due = now >= *at + doubled(BLAME_AGAIN_AFTER, *times, BLAME_AGAIN_AFTER_MAX);
            if is_due {
                *times = if now > *at + 2 * BLAME_AGAIN_AFTER_MAX { 1 } else { *times + 1 };
                *at = now;
            }
            is_due
        };
        if slots.iter().filter(is_believed).count() == 0 {
            return;
        }
        self.peers.strike(current, now);
        // Subscribing again also mends a subscription that the source has lost.
        let next = self.source_with_better_record(level, sibling).unwrap_or(current);
        self.switch_source(level, sibling, next);
    }

    /// The best member of the group besides its source, or the source if no other is usable.
    fn other_source(&mut self, level: usize, sibling: usize) -> NodeId {
        let Source { current, default, .. } = self.sources.sources[level][sibling];
        let mut members =
            self.cx.grid.members(&self.relay.levels[level].siblings[sibling]).to_vec();
        members.retain(|id| {
            *id != current
                && self.peers.is_usable(*id, self.cx.now)
                && !self.is_skipping_neighbour(*id)
        });
        // A stand-in that has failed too may have given all its places for strangers to liars.
        let Level { own, siblings } = &self.relay.levels[level];
        let mut owed = self.owed_sources(self.cx.me, own, &siblings[sibling]);
        let is_let_down = current != default && self.peers.strikes(current, self.cx.now) > 0;
        owed.retain(|id| is_let_down && members.contains(id));
        let picks = [self.pick_peer(&owed), self.pick_peer(&members)].into_iter().flatten();
        let rank = |id: &NodeId| {
            (!self.peers.is_heard_of(*id, self.cx.now), self.peers.strikes(*id, self.cx.now) / 2)
        };
        picks.min_by_key(rank).unwrap_or(current)
    }

    /// The members of `group` that always serve `id`, of the sibling group `own`.
    pub(super) fn owed_sources(&self, id: NodeId, own: &Group, group: &Group) -> Vec<NodeId> {
        let (members, default) = (self.cx.grid.members(group), self.cx.grid.source(id, own, group));
        // Each sibling has its own stretch, so that a failed member's subscribers do not move as one.
        let others =
            members.iter().cycle().skip_while(|id| **id != default).filter(|id| **id != default);
        let count = OWED_SOURCES.min(members.len()) - 1;
        let stretch = others.skip(own.start / group.len() * count).take(count);
        [default].into_iter().chain(stretch.copied()).collect()
    }

    fn switch_source(&mut self, level: usize, sibling: usize, next: NodeId) {
        let source = &mut self.sources.sources[level][sibling];
        source.departures += u32::from(source.current == source.default);
        (source.previous, source.current, source.changed_at) = (source.current, next, self.cx.now);
        if source.previous != next {
            self.cx.send(source.previous, Message::Subscribe { on: false });
        }
        self.sources.unwanted.remove(&next);
        if !self.sources.is_skipping() {
            self.cx.send(next, Message::Subscribe { on: true });
            self.warn_new_source(next);
        }
    }

    pub(crate) fn on_source_link(&mut self, peer: NodeId, up: bool) {
        if !up && !self.restart.awaits_quorum() {
            self.leave_source(peer);
        } else if up && !self.is_skipping_neighbour(peer) {
            self.restore_subscriber(peer);
        }
    }

    pub(super) fn strike_source(&mut self, peer: NodeId) {
        if self.sources.current().contains(&peer) {
            self.peers.strike(peer, self.cx.now);
            self.leave_source(peer);
        }
    }

    pub(super) fn leave_source(&mut self, peer: NodeId) {
        if let Some((level @ 1.., sibling)) = self.relay.locate(&self.cx, peer)
            && self.sources.sources[level][sibling].current == peer
        {
            let next = self.other_source(level, sibling);
            self.switch_source(level, sibling, next);
        }
    }

    /// A peer that this node has a connection with: if it can be, in its own region and not `tried`.
    pub(crate) fn pick_neighbour(&mut self, tried: &[NodeId]) -> Option<NodeId> {
        // A slow link is often its whole region's, and the others are then nearer and better supplied.
        let is_slow = self.peers.pings.is_link_slow();
        let is_near = |id: NodeId| self.cx.grid.share_region(id, self.cx.me) != is_slow;
        let rank = |id: &NodeId| (!tried.contains(id), is_near(*id));
        let mut sources = self.sources.current();
        sources.retain(|id| self.peers.is_usable(*id, self.cx.now));
        let top = sources.iter().map(rank).max()?;
        sources.retain(|id| rank(id) == top);
        self.pick_peer(&sources)
    }

    pub(crate) fn advance_sources(&mut self) {
        self.ask_for_missed_certificate();
        self.advance_gaps();
        if !self.cx.is_due(self.sources.review_at) {
            return;
        }
        self.sources.review_at = self.cx.after(REVIEW_EVERY);
        let unwanted = std::mem::take(&mut self.sources.unwanted);
        self.review_skipping(unwanted);
        for level in 0..self.sources.sources.len() {
            for sibling in 0..self.sources.sources[level].len() {
                if let Some(next) = self.better_source(level, sibling) {
                    self.switch_source(level, sibling, next);
                }
            }
        }
    }

    /// A member to move to, although the source has not failed.
    fn better_source(&mut self, level: usize, sibling: usize) -> Option<NodeId> {
        let Source { default, current, changed_at, departures, .. } =
            self.sources.sources[level][sibling];
        let wait = doubled(RETURN_AFTER, 2 * departures.saturating_sub(1), RETURN_AFTER_MAX);
        // Defaults spread the load evenly, so go back to one that seems well again.
        let is_well = self.seems_fit_to_relay(default) && !self.has_better_record(current, default);
        if current != default && is_well && self.cx.now >= changed_at + wait {
            Some(default)
        } else if self.peers.laggards.contains(current) {
            self.source_with_better_record(level, sibling)
        } else if current != default {
            self.roomier_source(current, level, sibling)
        } else {
            None
        }
    }

    pub(super) fn seems_fit_to_relay(&self, id: NodeId) -> bool {
        self.peers.is_usable(id, self.cx.now)
            && self.peers.is_heard_of(id, self.cx.now)
            && !self.is_skipping_neighbour(id)
    }

    fn has_better_record(&self, id: NodeId, than: NodeId) -> bool {
        self.peers.demerits(id, self.cx.now) < self.peers.demerits(than, self.cx.now)
    }

    fn source_with_better_record(&mut self, level: usize, sibling: usize) -> Option<NodeId> {
        let current = self.sources.sources[level][sibling].current;
        Some(self.other_source(level, sibling)).filter(|id| self.has_better_record(*id, current))
    }
}
