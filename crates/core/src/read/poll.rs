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
    /// A report that comes later is from a slow hub, and says little about its voters.
    late_at: Time,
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
    judge_at: Option<Time>,
    are_voters_judged: bool,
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
            are_voters_judged: false,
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

    /// When it will have been judged, if it has not been yet.
    pub fn judged_by(&self) -> Option<Time> {
        self.judge_at.map(|at| at * 2 - self.sent_at)
    }

    /// How many blocks a quorum can do without.
    pub fn spare_blocks(&self, cx: &Context) -> usize {
        self.spare_answers(cx) / self.blocks.iter().map(|it| it.awaited.enough).fold(1, usize::max)
    }

    fn spare_answers(&self, cx: &Context) -> usize {
        let answers: usize = self.blocks.iter().map(|block| block.awaited.enough).sum();
        answers.saturating_sub(cx.roster.quorum())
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
        let (Block { asks, late_at, .. }, Turn { hub, tick, .. }) = (&mut self.blocks[block], turn);
        let due_at = cx.now + trips.to(cx, hub) + trips.near * 2 + gathering;
        *late_at = (due_at + SLACK).max(*late_at);
        if asks.iter().all(|ask| ask.turn.hub != hub) && cx.now == self.sent_at {
            asks.push(Ask { turn, brought: 0, due_at, brought_promptly: 0 });
            self.judge_at = self.judge_at.max(Some(*late_at));
        }
        let poll = message::Poll { scanner: cx.me, tick, hops: 0, request: self.request };
        cx.send(hub, Read::Poll(poll));
    }

    /// `hub` has brought the `right` answers of its block. The node's own questions may take `wait`.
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
        if cx.now > if hub == cx.me { self.asked_at + wait } else { block.late_at } {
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

    /// If so few have answered, the fault may well be this node's.
    fn is_telling(&self, cx: &Context) -> bool {
        let answers: usize = self.blocks.iter().map(|block| block.timely.len()).sum();
        answers * 4 > cx.roster.voters().len()
    }

    fn judge_voters(&mut self, cx: &Context, rota: &mut Rota) {
        let is_telling = self.is_telling(cx);
        for (at, block) in self.blocks.iter_mut().enumerate() {
            // Otherwise the hub may not have waited for the rest.
            block.is_counted =
                is_telling && (self.request.thorough || !block.awaited.is_met_by(&block.timely));
            for (place, id) in (0..).zip(cx.grid.block_members(at)).filter(|_| block.is_counted) {
                rota.attendance.note(*id, *id == cx.me || block.timely.contains(place));
            }
        }
    }

    /// Judges the voters once they have had their time, and the hubs as long again after. A hub that was
    /// only slow has been heard by then.
    pub fn judge(&mut self, cx: &Context, rota: &mut Rota, choice: &mut Choice) {
        if self.judge_at.is_none_or(|at| cx.now < at) {
            return;
        }
        if !std::mem::replace(&mut self.are_voters_judged, true) {
            self.judge_voters(cx, rota);
        }
        if Some(cx.now) >= self.judged_by() {
            self.judge_at = None;
            self.judge_hubs(cx, choice);
        }
    }

    fn judge_hubs(&self, cx: &Context, choice: &mut Choice) {
        let (spare, is_telling) = (self.spare_answers(cx) / self.blocks.len(), self.is_telling(cx));
        for block in self.blocks.iter().filter(|_| is_telling) {
            let enough = block.awaited.enough;
            let needed = enough - spare.min(enough / 4);
            let best = block.awaited.count(&block.right);
            for ask in &block.asks {
                let outcome = match ask.brought {
                    0 if block.is_relayed || enough == 0 => continue,
                    _ if ask.brought_promptly >= needed => Outcome::Prompt,
                    brought if brought >= needed => Outcome::Slow,
                    brought if brought > 0 && brought * 4 >= best * 3 => Outcome::Short,
                    _ => Outcome::Lost,
                };
                choice.note(cx, &ask.turn, outcome);
            }
        }
    }
}
