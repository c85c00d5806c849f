//! Which hubs a scanner turns to.
//!
//! A late poll proves nothing, since the whole fleet may be late. So a hub loses only to another that
//! was asked the same and brought more. It then rests. Scanners share one order of preference, so they
//! gather at the first hub that works.

use std::collections::BTreeMap;
use std::time::Duration;

use super::hubs_per_block;
use crate::context::{Budget, Context, doubled};
use crate::{NodeId, Time};

/// Each further loss makes the rest four times as long.
const REST: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(300);
const SWEEP_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct Record {
    losses: u32,
    rests_until: Time,
    /// Polls that it must still serve beside another hub.
    owed: u32,
}

#[derive(Clone, Default)]
struct Block {
    /// Polls on end for which the first hub brought nothing in time.
    silences: usize,
    /// The most answers that the block has lately given to one poll in time.
    usual: usize,
    /// Polls on end that the first hub served, but more slowly than pings explain.
    sluggish: usize,
    /// The hub that last served well. It goes with any other that is tried first.
    winner: Option<NodeId>,
    /// Sweeps of many hubs at once.
    sweeping: Budget,
}

pub(super) struct Choice {
    records: BTreeMap<NodeId, Record>,
    blocks: Vec<Block>,
}

impl Choice {
    pub fn new(cx: &Context) -> Self {
        Self { records: BTreeMap::new(), blocks: vec![Block::default(); cx.grid.blocks()] }
    }

    fn record(&self, hub: NodeId) -> Record {
        self.records.get(&hub).copied().unwrap_or_default()
    }

    /// The block's hubs, best first.
    pub fn ranked<'a>(
        &'a self,
        cx: &'a Context,
        block: usize,
    ) -> impl Iterator<Item = NodeId> + 'a {
        // Rows differ in where they begin, so that several hubs share the work.
        let (all, first) = (cx.grid.hubs(block), cx.row() % hubs_per_block(cx));
        let hubs = all.clone().skip(first).chain(all.take(first));
        let rests = |hub: &NodeId| self.record(*hub).rests_until > cx.now;
        hubs.clone().filter(move |hub| !rests(hub)).chain(hubs.filter(rests))
    }

    /// The hubs that a poll goes to from the start.
    pub fn pick(&self, cx: &Context, block: usize, is_trial: bool) -> Vec<NodeId> {
        if cx.grid.is_flat() {
            return vec![cx.me];
        }
        let mut ranked = self.ranked(cx, block);
        let first = ranked.next().expect("a block has members");
        let winner = self.blocks[block].winner.filter(|hub| *hub != first);
        let second = match self.blocks[block].silences {
            0 | 1 if winner.is_some() => None,
            0 | 1 if is_trial && self.is_sluggish(block) => ranked.next(),
            0 | 1 if self.record(first).owed == 0 => None,
            0 | 1 => ranked.take(8).min_by_key(|hub| self.record(*hub).owed > 0),
            silences => ranked.nth((silences - 2) % 7),
        };
        [first].into_iter().chain(winner).chain(second.filter(|hub| Some(*hub) != winner)).collect()
    }

    pub fn is_short(&self, block: usize, answers: usize) -> bool {
        answers * 8 <= self.blocks[block].usual * 7
    }

    /// Whether the block's first hub has been late for several polls on end.
    pub fn is_slow(&self, block: usize) -> bool {
        self.blocks[block].silences > 2
    }

    /// `answers` is what the block's first hub brought in time.
    pub fn note_first(&mut self, block: usize, answers: usize) {
        let Block { silences, usual, .. } = &mut self.blocks[block];
        *silences = if answers == 0 { *silences + 1 } else { 0 };
        *usual = answers.max(*usual * 7 / 8);
    }

    pub fn note_speed(&mut self, block: usize, was_sluggish: bool) {
        let sluggish = &mut self.blocks[block].sluggish;
        *sluggish = if was_sluggish { *sluggish + 1 } else { 0 };
    }

    pub fn is_sluggish(&self, block: usize) -> bool {
        self.blocks[block].sluggish >= 4
    }

    pub fn has_sluggish(&self) -> bool {
        (0..self.blocks.len()).any(|block| self.is_sluggish(block))
    }

    pub fn winner(&self, block: usize) -> Option<NodeId> {
        self.blocks[block].winner
    }

    pub fn note_winner(&mut self, block: usize, hub: NodeId) {
        self.blocks[block].winner = Some(hub);
    }

    /// Liars may hold all the first places, and trying them in turn would take seconds. But if the fleet is
    /// only overloaded, a sweep makes it worse, so they are rare.
    pub fn take_sweep(&mut self, now: Time, block: usize) -> bool {
        self.blocks[block].sweeping.try_spend(now, SWEEP_EVERY, SWEEP_EVERY)
    }

    pub fn note_held(&mut self, hub: NodeId) {
        self.records.entry(hub).and_modify(|record| record.owed = record.owed.saturating_sub(1));
    }

    /// A hub that brings everything, only slower than another, is not worth trying again soon.
    pub fn note_sluggish(&mut self, cx: &Context, block: usize, hub: NodeId) {
        let record = self.records.entry(hub).or_default();
        record.losses = record.losses.max(2);
        record.rests_until = record.rests_until.max(cx.now);
        self.note_loss(cx, block, hub);
    }

    pub fn note_loss(&mut self, cx: &Context, block: usize, hub: NodeId) {
        self.records.retain(|_, record| cx.now < record.rests_until + REST_MAX / 5 * record.losses);
        let record = self.records.entry(hub).or_default();
        if cx.now >= record.rests_until {
            record.rests_until = cx.now + doubled(REST, 2 * record.losses, REST_MAX);
            record.losses += 1;
            record.owed = 1 << record.losses.min(6);
        }
        (self.blocks[block].silences, self.blocks[block].sluggish) = (0, 0);
    }
}
