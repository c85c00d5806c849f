//! What the components of the update path share.

mod delay;
mod order;
mod pace;
mod peers;
mod rations;
mod surge;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use delay::RoundDelay;
pub(crate) use order::COLLECTORS;
pub use order::{Order, Sum};
pub(crate) use pace::{Pace, stagger};
pub(crate) use peers::{Peers, SLOW_DEMERITS};
pub(crate) use rations::Chore;
use rations::Rations;
use stillframe_kernel::{Held, Kernel};

use crate::context::Context;
use crate::lattice::Round;
use crate::members::Members;
use crate::stages::Stopwatch;
use crate::{NodeId, Time};

/// What an entry takes on the wire besides its value.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 86;

/// More than strikes and a slow link add up to, and less than a proof.
const HIDDEN_DEMERITS: u32 = 15;

pub(crate) struct Base {
    pub cx: Context,
    pub kernel: Kernel,
    pub pace: Pace,
    pub peers: Peers,
    pub stopwatch: Stopwatch,
    /// Those that can only dial out. Waves wait for them, but they carry nothing for others.
    hidden: Members,
    /// The member that cuts first, whatever the round's draw says.
    incumbent: Option<NodeId>,
    pub rations: Rations,
    /// The last entry that the node signed, and when. It is sent on from here whether or not the node is away.
    last_entry: Option<(Arc<Held>, Time)>,
    orders: BTreeMap<Round, Arc<Order>>,
}

impl Base {
    pub fn new(cx: Context, kernel: Kernel) -> Self {
        let (pace, peers, stopwatch) = (Pace::new(&cx), Peers::new(&cx), Stopwatch::new(cx.now));
        let (hidden, incumbent, rations, last_entry, orders) = Default::default();
        Self { cx, kernel, pace, peers, stopwatch, hidden, incumbent, rations, last_entry, orders }
    }

    pub fn round(&self) -> Round {
        self.kernel.round()
    }

    /// R11. A take acknowledges nothing, so its rounds can be those in which the node catches up.
    pub fn may_sign(&self) -> bool {
        (self.kernel.has_recovered() || self.kernel.must_take()) && self.kernel.may_sign()
    }

    pub fn sign_update(&mut self) -> Option<Arc<Held>> {
        let held = self.kernel.sign_update(self.cx.now)?;
        self.last_entry = Some((held.clone(), self.cx.now));
        Some(held)
    }

    /// Whether that slot's entries come in other voters' bundles: a follower's, or a voter's that is away.
    pub fn is_following(&self, slot: NodeId) -> bool {
        self.cx.roster.is_follower(slot) || self.cx.away.contains(slot)
    }

    pub fn last_entry(&self) -> Option<(Arc<Held>, Time)> {
        self.last_entry.clone()
    }

    /// The last entry, until the snapshot covers it.
    pub fn entry_in_flight(&self) -> Option<&Arc<Held>> {
        let shown = self.kernel.snapshot().view.seq(self.cx.me);
        self.last_entry.as_ref().map(|(held, _)| held).filter(|it| it.entry().seq > shown)
    }

    pub fn order(&mut self, round: Round) -> Arc<Order> {
        let current = self.round();
        self.orders.retain(|held, _| held.abs_diff(current) < 4);
        let Context { roster, grid, tuning, .. } = &self.cx;
        let make = || {
            Arc::new(
                Order::sparing(&self.hidden, (roster, grid, tuning), round).led_by(self.incumbent),
            )
        };
        self.orders.entry(round).or_insert_with(make).clone()
    }

    pub fn incumbent(&self) -> Option<NodeId> {
        self.incumbent
    }

    /// It holds from the current round on.
    pub fn set_incumbent(&mut self, incumbent: Option<NodeId>) {
        if std::mem::replace(&mut self.incumbent, incumbent) != incumbent {
            self.orders.split_off(&self.round());
        }
    }

    pub fn hidden(&self) -> &Members {
        &self.hidden
    }

    pub fn set_hidden(&mut self, hidden: Members) {
        self.hidden = hidden;
        self.orders.clear();
    }

    /// Those from which `id` may take the bundles of `row`: the grid's choice, and if that has only
    /// hidden members, the row's public ones too.
    pub fn sources(&self, id: NodeId, row: usize) -> impl Iterator<Item = NodeId> + '_ {
        let (grid, hidden) = (&self.cx.grid, &self.hidden);
        let needs_more = grid.sources(id, row).all(|source| hidden.contains(source));
        let more = grid.row_members(row).iter().copied();
        grid.sources(id, row).chain(more.filter(move |it| needs_more && !hidden.contains(*it)))
    }

    /// How many come before `id` in the order of `round`, not counting those that seem absent.
    /// The slow come after all the rest.
    pub fn rank(&mut self, round: Round, id: NodeId) -> u32 {
        let order = self.order(round);
        let (peers, now) = (&self.peers, self.cx.now);
        let is_waited_for = |other: &&NodeId| !peers.is_passed_over(**other, now);
        let before = order.members().iter().take_while(|other| **other != id);
        if !peers.said_slow().contains(id) {
            // Nodes differ over who is late, so this one stands in for a late first cutter, and does not cut beside it.
            let first = order.members()[0];
            let defers =
                id == self.cx.me && peers.cuts_though_late(first) && !self.cx.grid.is_flat();
            return (before.filter(is_waited_for).count() as u32).max(defers.into());
        }
        let slow_before = before.filter(|other| peers.said_slow().contains(**other)).count();
        (order.members().iter().filter(is_waited_for).count() + slow_before) as u32
    }

    /// Whether a quorum needs every voter that is not absent.
    pub fn is_quorum_bare(&self) -> bool {
        self.peers.absent.len() + self.cx.roster.quorum() >= self.cx.roster.voters().len()
    }

    /// Whether there is no quorum without some slow members.
    pub fn needs_slow(&self) -> bool {
        let is_quick = |id: &NodeId| !self.peers.is_passed_over(*id, self.cx.now);
        let quick = self.cx.roster.voters().iter().filter(is_quick);
        !self.peers.said_slow().is_empty() && quick.count() < self.cx.roster.quorum()
    }

    /// The collectors of `round`. For each that is absent, slow or a proven liar, another of its region collects,
    /// or that region would wait for every sum to come from afar. A slow one is spared the shares.
    pub fn collectors(&mut self, round: Round, sum: Sum) -> Vec<NodeId> {
        let (order, grid) = (self.order(round), &self.cx.grid);
        let is_fit = |id: &&NodeId| !self.peers.is_passed_over(**id, self.cx.now);
        let mut all = order.collectors(sum).to_vec();
        for unfit in order.collectors(sum).iter().filter(|id| !is_fit(id)) {
            let is_near = |id: &&NodeId| grid.region_of(**id) == grid.region_of(*unfit);
            let has_near = |all: &[NodeId]| all.iter().any(|id| is_near(&id) && is_fit(&id));
            if !has_near(&all) {
                let after = order.members().iter().skip_while(|id| *id != unfit);
                let public = after.chain(order.members()).filter(|id| !self.hidden.contains(**id));
                all.extend(public.filter(is_near).find(is_fit));
            }
            if self.peers.said_slow().contains(*unfit) && has_near(&all) {
                all.retain(|id| id != unfit || grid.is_flat() || self.cx.tuning.leaderless);
            }
        }
        all
    }

    /// The member at `rank` in the current round, going round and round, unless that is this node.
    pub fn cutter_at(&mut self, rank: usize) -> Option<NodeId> {
        let order = self.order(self.round());
        let present =
            order.members().iter().filter(|id| !self.peers.is_passed_over(**id, self.cx.now));
        present.cycle().nth(rank % order.members().len()).copied().filter(|id| *id != self.cx.me)
    }

    /// What a hidden member serves may have to pass through a public one as well. It still comes before
    /// a public one that is gone.
    pub fn demerits(&self, id: NodeId) -> u32 {
        let is_far =
            self.hidden.contains(id) || (!self.hidden.is_empty() && self.peers.is_gone(id));
        self.peers.demerits(id, self.cx.now) + HIDDEN_DEMERITS * u32::from(is_far)
    }

    /// What speaks against asking `id` now. Row mates speak in every round in which they write, so one that
    /// has not may have just died.
    pub fn doubts(&self, id: NodeId) -> u32 {
        let is_silent = self.cx.grid.row_of(id) == self.cx.row()
            && self.peers.heard_at(id).is_none_or(|at| at < self.pace.round_at);
        self.demerits(id) + 2 * u32::from(is_silent)
    }

    /// One of `among` other than this node, at random among those that have served it best.
    pub fn pick_peer(&mut self, among: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let others = among.filter(|id| *id != self.cx.me);
        self.pick_cheapest(others.map(|id| (self.doubts(id), id)).collect())
    }

    /// One of the peers with the lowest cost, at random.
    pub fn pick_cheapest(&mut self, mut costs: Vec<(u32, NodeId)>) -> Option<NodeId> {
        let least = costs.iter().map(|(cost, _)| *cost).min()?;
        costs.retain(|(cost, _)| *cost == least);
        Some(costs[self.cx.below(costs.len())].1)
    }

    /// Whether this node will do that for `peer` now.
    pub fn allows(&mut self, peer: NodeId, chore: Chore) -> bool {
        self.rations.allows(&self.cx, peer, chore)
    }

    /// `peer` sent what no correct member sends.
    pub fn ban(&mut self, peer: NodeId) {
        if peer != self.cx.me {
            self.peers.ban(peer, self.cx.now);
            self.pace.note_trouble(self.cx.now);
        }
    }
}
