//! Which turns a scanner uses.
//!
//! A late poll proves nothing, since the whole fleet may be late. So a hub rests only if it brought less
//! than its block usually gives, or was slow, while most other blocks did not. A scanner then waits for the turn after
//! that hub's, which costs no one a further question.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rota::Rota;
use crate::context::{Context, doubled};
use crate::message::Tick;
use crate::{NodeId, Time};

/// Each further loss makes the rest four times as long.
const REST: Duration = Duration::from_secs(30);
const REST_MAX: Duration = Duration::from_secs(300);
/// A scanner lets no more turns than this go by.
const SKIPPED_MAX: usize = 6;

#[derive(Clone, Copy, Default)]
struct Record {
    losses: u32,
    rests_until: Time,
    /// Polls that it must serve beside another hub before it is relied on again.
    owed: u32,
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

    /// The best `count` turns of different hubs from `first` on, and those between of hubs on trial.
    pub fn pick(
        &self,
        cx: &Context,
        rota: &Rota,
        (block, first): (usize, Tick),
        count: usize,
    ) -> Vec<(NodeId, Tick)> {
        let (mut picks, mut relied_on) = (Vec::<(NodeId, Tick)>::new(), 0);
        for tick in (0..(count + SKIPPED_MAX) as u64).map(|later| first.wrapping_add(later)) {
            let hub = rota.hub(cx, block, tick);
            let record = self.records.get(&hub).copied().unwrap_or_default();
            if cx.now >= record.rests_until && picks.iter().all(|(picked, _)| *picked != hub) {
                picks.push((hub, tick));
                relied_on += usize::from(record.owed == 0);
            }
            if relied_on == count {
                return picks;
            }
        }
        let first = (rota.hub(cx, block, first), first);
        picks.extend(Some(first).filter(|it| !picks.contains(it)));
        picks
    }

    pub fn is_short(&self, block: usize, answers: usize) -> bool {
        answers * 8 <= self.usual[block] * 7
    }

    /// Whether it is so few that lying voters do not explain it.
    pub fn is_poor(&self, block: usize, answers: usize) -> bool {
        answers * 8 <= self.usual[block] * 5
    }

    pub fn note_answers(&mut self, block: usize, answers: usize) {
        self.usual[block] = answers.max(self.usual[block] * 15 / 16);
    }

    /// Any machine is busy now and then, so a hub that is slow only goes on trial at first.
    pub fn note_speed(&mut self, cx: &Context, hub: NodeId, is_prompt: bool) {
        let record = self.records.entry(hub).or_default();
        match (is_prompt, record.owed) {
            (true, owed) => record.owed = owed.saturating_sub(1),
            (false, 0) => record.owed = 1,
            (false, _) => self.note_loss(cx, hub),
        }
    }

    pub fn note_loss(&mut self, cx: &Context, hub: NodeId) {
        let record = self.records.entry(hub).or_default();
        if cx.now >= record.rests_until {
            let is_forgiven = cx.now >= record.rests_until + REST_MAX;
            let losses = if is_forgiven { 0 } else { record.losses };
            let rests_until = cx.now + doubled(REST, 2 * losses, REST_MAX);
            *record = Record { losses: losses + 1, rests_until, owed: 4 << losses.min(4) };
        }
    }
}
