//! One nonce: where it has been sent, and what has come back.

use std::collections::BTreeMap;
use std::time::Duration;

use super::choice::{Choice, Outcome, Turn};
use super::rota::{Awaited, Rota};
use super::{RoundTrips, gap, hub_wait};
use crate::context::{Context, doubled};
use crate::members::Members;
use crate::message::{self, Read, Report, Request};
use crate::{NodeId, Time};

/// What a busy machine adds to a poll.
pub(super) const SLACK: Duration = Duration::from_millis(12);
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(500);

struct Ask {
    turn: Turn,
    /// The most awaited answers that it brought.
    brought: usize,
    /// When it would have reported on idle machines, and the most that it had brought soon after.
    due_at: Time,
    brought_promptly: usize,
}

#[derive(Default)]
pub(super) struct Block {
    asks: Vec<Ask>,
    awaited: Awaited,
    /// The places of the voters whose tags were right, and of those that kept no hub waiting.
    pub right: Members,
    timely: Members,
    /// When each hub first reported.
    reported_at: BTreeMap<NodeId, Time>,
    /// The rest have been noted as missing.
    is_counted: bool,
    /// The poll was passed on, and then answered. That excuses the hubs that were asked.
    is_relayed: bool,
    /// A report has had over half of the awaited tags right.
    pub is_reached: bool,
}

impl Block {
    pub fn is_short(&self) -> bool {
        !self.awaited.is_met_by(&self.right)
    }

    pub fn is_most(&self, places: &Members) -> bool {
        self.awaited.count(places) * 2 > self.awaited.enough
    }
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
    /// When its first hubs have all had their time, until they have been judged.
    pub judge_at: Option<Time>,
}

impl Poll {
    pub fn new(cx: &Context, rota: &Rota, request: Request, is_census: bool) -> Self {
        let block = |at| Block { awaited: rota.awaited(cx, at), ..Block::default() };
        Self {
            request,
            sent_at: cx.now,
            blocks: (0..cx.grid.blocks()).map(block).collect(),
            is_census,
            hedges: 0,
            asked_at: cx.now,
            quorum_at: None,
            is_served: false,
            judge_at: None,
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

    /// How many blocks a quorum can do without.
    pub fn spare_blocks(&self, cx: &Context) -> usize {
        let answers = || self.blocks.iter().map(|block| block.awaited.enough);
        let spare = answers().sum::<usize>().saturating_sub(cx.roster.quorum());
        spare / answers().fold(1, usize::max)
    }

    /// The hub's turn comes at most `gathering` after the poll has reached it.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        trips: RoundTrips,
        block: usize,
        turn: Turn,
        gathering: Duration,
    ) {
        let (asks, Turn { hub, tick, .. }) = (&mut self.blocks[block].asks, turn);
        if asks.iter().all(|ask| ask.turn.hub != hub) && cx.now == self.sent_at {
            let due_at = cx.now + trips.to(cx, hub) + trips.near * 2 + gathering;
            asks.push(Ask { turn, brought: 0, due_at, brought_promptly: 0 });
            self.judge_at = self.judge_at.max(Some(due_at + SLACK));
        }
        let poll = message::Poll { scanner: cx.me, tick, hops: 0, request: self.request };
        cx.send(hub, Read::Poll(poll));
    }

    /// `hub` has brought the `right` answers of its block, within `wait` of the last ask or not.
    pub fn note_answers(
        &mut self,
        cx: &Context,
        (rota, trips, wait): (&mut Rota, RoundTrips, Duration),
        (hub, report): (NodeId, &Report),
        right: &Members,
    ) {
        let members = cx.grid.block_members(report.block.into());
        let block = &mut self.blocks[usize::from(report.block)];
        block.right.extend(right.iter());
        block.is_relayed |= report.is_relayed && block.is_most(right);
        if let Some(ask) = block.asks.iter_mut().find(|ask| ask.turn.hub == hub) {
            ask.brought = ask.brought.max(block.awaited.count(right));
            if cx.now <= ask.due_at + SLACK / 2 {
                ask.brought_promptly = ask.brought;
            }
        }
        if self.judge_at.is_none_or(|at| cx.now > at) && cx.now > self.asked_at + wait {
            return;
        }
        let since = cx.now.saturating_sub(*block.reported_at.entry(hub).or_insert(cx.now));
        let is_timely = |place: &NodeId| {
            let is_far = cx.grid.region_of(members[usize::from(*place)]) != cx.grid.region_of(hub);
            since <= hub_wait(trips) + trips.far * u32::from(is_far)
        };
        for place in right.iter().filter(is_timely) {
            // A hedge shows that the first hub was at fault. One note undoes the miss, and one counts.
            if block.is_counted && !block.timely.contains(place) {
                (0..2).for_each(|_| rota.attendance.note(members[usize::from(place)], true));
            }
            block.timely.insert(place);
        }
    }

    /// Notes how its first hubs and their voters did. If few have answered at all, the fault is this node's.
    pub fn judge(&mut self, cx: &Context, rota: &mut Rota, choice: &mut Choice) {
        let answers: usize = self.blocks.iter().map(|block| block.timely.len()).sum();
        if answers * 4 <= cx.roster.voters().len() {
            return;
        }
        let has_spare = self.spare_blocks(cx) > 0;
        for (at, block) in self.blocks.iter_mut().enumerate() {
            // Otherwise the hub may not have waited for the rest.
            block.is_counted = self.request.thorough || block.is_short();
            for (place, id) in (0..).zip(cx.grid.block_members(at)).filter(|_| block.is_counted) {
                rota.attendance.note(*id, *id == cx.me || block.timely.contains(place));
            }
            let enough = block.awaited.enough;
            let needed = if has_spare { enough - enough / 8 } else { enough };
            for ask in &block.asks {
                let outcome = match ask.brought {
                    0 if block.is_relayed || enough == 0 => continue,
                    _ if ask.brought_promptly >= needed => Outcome::Prompt,
                    brought if brought >= needed => Outcome::Slow,
                    brought if brought * 2 >= needed => Outcome::Short,
                    _ => Outcome::Lost,
                };
                choice.note(cx, &ask.turn, outcome);
            }
        }
    }
}
