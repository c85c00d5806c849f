//! Which turns a scanner uses.
//!
//! A late poll proves nothing, since the whole fleet may be late. So a hub rests only if it brought less
//! than its block usually gives while most other blocks did not. A scanner then waits for the turn after
//! that hub's, which costs no one a further question.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rota::Rota;
use crate::context::{Context, doubled};
use crate::message::Tick;
use crate::{NodeId, Time};

/// For each member of the hub's block, since its turns are so much the rarer. Each further loss makes
/// the rest four times as long.
const REST: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(300);
/// A scanner lets no more turns than this go by.
const SKIPPED_MAX: usize = 6;

#[derive(Clone, Copy, Default)]
struct Record {
    losses: u32,
    rests_until: Time,
}

pub(super) struct Choice {
    records: BTreeMap<NodeId, Record>,
    /// The most answers that each block has lately given to one poll in time.
    usual: Vec<usize>,
}

impl Choice {
    pub fn new(cx: &Context) -> Self {
        Self { records: BTreeMap::new(), usual: vec![0; cx.grid.blocks()] }
    }

    /// The best `count` turns of different hubs, from `first` on.
    pub fn pick(
        &self,
        cx: &Context,
        rota: &Rota,
        (block, first): (usize, Tick),
        count: usize,
    ) -> Vec<(NodeId, Tick)> {
        let rests = |hub| self.records.get(&hub).is_some_and(|it| cx.now < it.rests_until);
        let (mut picks, mut spare) = (Vec::<(NodeId, Tick)>::new(), None);
        for tick in (0..(count + SKIPPED_MAX) as u64).map(|later| first.wrapping_add(later)) {
            let hub = rota.hub(cx, block, tick);
            if rests(hub) {
                spare.get_or_insert((hub, tick));
            } else if picks.iter().all(|(picked, _)| *picked != hub) {
                picks.push((hub, tick));
            }
            if picks.len() == count {
                return picks;
            }
        }
        picks.extend(spare);
        picks
    }

    pub fn is_short(&self, block: usize, answers: usize) -> bool {
        answers * 8 <= self.usual[block] * 7
    }

    pub fn note_answers(&mut self, block: usize, answers: usize) {
        self.usual[block] = answers.max(self.usual[block] * 15 / 16);
    }

    pub fn note_loss(&mut self, cx: &Context, block: usize, hub: NodeId) {
        self.records.retain(|_, record| cx.now < record.rests_until + REST_MAX / 5 * record.losses);
        let record = self.records.entry(hub).or_default();
        if cx.now >= record.rests_until {
            let rest = REST * cx.grid.block_members(block).len() as u32;
            record.rests_until = cx.now + doubled(rest.min(REST_MAX), 2 * record.losses, REST_MAX);
            record.losses += 1;
        }
    }
}
