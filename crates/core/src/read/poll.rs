//! One nonce: where it has been sent, and what has come back.

use std::time::Duration;

use super::choice::Choice;
use super::{RoundTrips, gap};
use crate::context::{Context, doubled};
use crate::members::Members;
use crate::message::{self, Read, Report, Request, Tick};
use crate::{NodeId, Time};

/// What a busy machine adds to a poll.
const SLACK: Duration = Duration::from_millis(12);
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(500);

struct Ask {
    hub: NodeId,
    /// The most right answers that it brought.
    brought: usize,
    /// When it would have brought half of its block on idle machines, and how much later it did.
    due_at: Time,
    delay: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Block {
    asks: Vec<Ask>,
    /// The places of the voters whose tags were right.
    pub right: Members,
    /// The most that came of a poll that had been passed on. That excuses the hubs that were asked.
    relayed: usize,
    /// A report has had half of the block's tags right.
    pub is_reached: bool,
}

pub(super) struct Poll {
    pub request: Request,
    pub sent_at: Time,
    pub blocks: Vec<Block>,
    /// It is to find out who is there, and not only to serve scans.
    pub is_census: bool,
    pub hedges: u32,
    pub asked_at: Time,
    pub quorum_at: Option<Time>,
    pub is_served: bool,
}

impl Poll {
    pub fn new(cx: &Context, request: Request, is_census: bool) -> Self {
        Self {
            request,
            sent_at: cx.now,
            blocks: (0..cx.grid.blocks()).map(|_| Block::default()).collect(),
            is_census,
            hedges: 0,
            asked_at: cx.now,
            quorum_at: None,
            is_served: false,
        }
    }

    /// How long a hub may take over it, where polls have lately taken `usual`. A fleet that is busy
    /// throughout needs no more work, and liars can stretch this only so far.
    pub fn wait(&self, cx: &Context, trips: RoundTrips, usual: Duration) -> Duration {
        let late = self.late(cx, trips);
        (usual * 7 / 4).clamp(late, late * 2)
    }

    pub fn hedge_at(&self, cx: &Context, trips: RoundTrips, usual: Duration) -> Time {
        let wait = self.wait(cx, trips, usual);
        // Answers above the snapshot usually wait for an open ballot, whichever way they travel.
        let since = self.asked_at.max(self.quorum_at.map_or(Time::ZERO, |at| at + wait * 2));
        since + doubled(wait, self.hedges / 3, HEDGE_AFTER_MAX)
    }

    /// How long it would be late after on idle machines.
    pub fn late(&self, cx: &Context, trips: RoundTrips) -> Duration {
        let gap = gap(cx, trips, self.request.idle);
        (trips.far + trips.near * 2 + gap) * 5 / 4 + SLACK
    }

    /// The hub's turn comes at most `gathering` after the poll has reached it.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        trips: RoundTrips,
        block: usize,
        (hub, tick): (NodeId, Tick),
        gathering: Duration,
    ) {
        let asks = &mut self.blocks[block].asks;
        if asks.iter().all(|ask| ask.hub != hub) {
            let due_at = cx.now + trips.to(cx, hub) + trips.near * 2 + gathering;
            asks.push(Ask { hub, brought: 0, due_at, delay: None });
        }
        let poll = message::Poll { scanner: cx.me, tick, hops: 0, request: self.request };
        cx.send(hub, Read::Poll(poll));
    }

    /// `hub` has brought the `right` answers of its block.
    pub fn note_answers(&mut self, cx: &Context, hub: NodeId, report: &Report, right: &Members) {
        let is_most = right.len() * 2 > cx.grid.block_members(report.block.into()).len();
        let block = &mut self.blocks[usize::from(report.block)];
        block.right.extend(right.iter());
        if report.is_relayed {
            block.relayed = block.relayed.max(right.len());
        }
        if let Some(ask) = block.asks.iter_mut().find(|ask| ask.hub == hub) {
            ask.brought = ask.brought.max(right.len());
            ask.delay = ask.delay.or(is_most.then(|| cx.now.saturating_sub(ask.due_at)));
        }
    }

    /// Tells `choice` how its hubs did, and says how many blocks' worth of trouble they were. One that
    /// failed could have cost the poll a hedge, so it counts for all.
    pub fn judge(&self, cx: &Context, choice: &mut Choice) -> usize {
        let best = |it: &Block| it.asks.iter().map(|ask| ask.brought).fold(it.relayed, usize::max);
        let blocks = || self.blocks.iter().enumerate();
        blocks().for_each(|(at, block)| choice.note_answers(at, best(block)));
        let good = blocks().filter(|(at, block)| !choice.is_poor(*at, best(block))).count();
        if good * 2 < self.blocks.len() {
            return 0;
        }
        let asks = || blocks().flat_map(|(at, block)| block.asks.iter().map(move |it| (at, it)));
        let mut delays = Vec::from_iter(asks().flat_map(|(_, ask)| ask.delay));
        delays.sort_unstable();
        let usual = delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let mut trouble = 0;
        for (at, ask) in asks() {
            if choice.is_poor(at, ask.brought.max(self.blocks[at].relayed)) {
                choice.note_loss(cx, ask.hub);
                trouble += self.blocks.len();
            } else if let Some(delay) = ask.delay {
                let is_prompt = delay <= usual * 2 + SLACK;
                choice.note_speed(cx, ask.hub, is_prompt);
                trouble += usize::from(!is_prompt);
            }
        }
        trouble.min(self.blocks.len())
    }
}
