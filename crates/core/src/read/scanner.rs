//! Sends this node's nonces to hubs, and checks the tags that come back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stillframe_kernel::Freshness;

use super::choice::Choice;
use super::hub::{IDLE_GAP, POLLS_PER_SECOND_MAX, Request};
use super::{Board, RoundTrips, gap};
use crate::context::{Budget, Context, Samples, doubled};
use crate::io::ScanStages;
use crate::members::Members;
use crate::message::{Read, Report};
use crate::{NodeId, Output, RequestId, Time};

/// A poll asks for every voter's answer this often, scan or no scan, to see who is there.
const CENSUS_EVERY: Duration = Duration::from_secs(1);
/// Whoever meets a spoilt sum asks for single tags for this long.
const SINGLY_FOR: Duration = Duration::from_secs(60);
const THOROUGH_FOR: Duration = Duration::from_secs(3);
const HEDGE_AFTER_MAX: Duration = Duration::from_millis(500);
/// Hedges may cost, over time, a fifth as many messages as five polls a second do.
const HEDGES_PER_BLOCK_EVERY: Duration = Duration::from_secs(1);
const HEDGES_SAVED: Duration = Duration::from_secs(8);
const TRIAL_EVERY: Duration = Duration::from_secs(1);
const UNSERVED_MAX: usize = 16;
const KEPT_MAX: usize = 64;

/// One poll at one hub.
struct Ask {
    block: usize,
    hub: NodeId,
    at: Time,
    /// The places of the voters whose tags were right, and of those that also came in time.
    right: Members,
    timely: Members,
    /// When it had brought half of its block.
    half_at: Option<Time>,
    /// The hub answered a later poll instead.
    is_excused: bool,
}

struct Poll {
    request: Request,
    sent_at: Time,
    /// Each block's first hub comes before its others.
    asks: Vec<Ask>,
    /// It goes to two hubs of each block, to see whether the first is slower.
    is_trial: bool,
    hedges: u32,
    hedged_at: Time,
    quorum_at: Option<Time>,
    is_served: bool,
}

pub(super) struct Scanner {
    pub freshness: Freshness,
    begun_at: BTreeMap<RequestId, Time>,
    polls: VecDeque<Poll>,
    choice: Choice,
    hedging: Budget,
    trials: Budget,
    /// How long polls take to get a quorum's answers.
    took: Samples<9>,
    /// Up by one for each report from a crowded hub, and down for each other.
    crowding: usize,
    polled_at: Time,
    census_at: Time,
    singly_until: Time,
    thorough_until: Time,
    /// The polls for which this node is its own hub, by block.
    pub own_asks: Vec<(usize, Request)>,
}

impl Scanner {
    pub fn new(cx: &Context, freshness: Freshness, begun_at: BTreeMap<RequestId, Time>) -> Self {
        Self {
            freshness,
            begun_at,
            polls: VecDeque::new(),
            choice: Choice::new(cx),
            hedging: Budget::default(),
            trials: Budget::default(),
            took: Samples::default(),
            crowding: 0,
            polled_at: Time::ZERO,
            census_at: Time::ZERO,
            singly_until: Time::ZERO,
            thorough_until: Time::ZERO,
            own_asks: Vec::new(),
        }
    }

    /// Goes on under the roster of `cx` and `board`, with the scans that wait.
    pub fn move_to(self, cx: &Context, board: &Board) -> Self {
        let Self { mut freshness, begun_at, .. } = self;
        freshness.move_to(board.witness.clone());
        Self::new(cx, freshness, begun_at)
    }

    pub fn handle_scan(&mut self, now: Time, request: RequestId) {
        self.freshness.handle_scan(request);
        self.begun_at.insert(request, now);
    }

    pub fn handle_cancel(&mut self, request: RequestId) {
        self.freshness.cancel(request);
        self.begun_at.remove(&request);
    }

    /// R13: a tag that checks is the voter's answer to the nonce.
    pub fn handle_report(
        &mut self,
        cx: &mut Context,
        board: &Board,
        trips: RoundTrips,
        from: NodeId,
        report: Report,
    ) {
        let (Report { nonce, parts, abstaining, crowded, .. }, block) =
            (&report, usize::from(report.block));
        let is_its = |ask: &Ask| (ask.block, ask.hub) == (block, from);
        let is_asked = |poll: &Poll| poll.request.nonce == *nonce && poll.asks.iter().any(is_its);
        let Some(at) = self.polls.iter().position(is_asked) else { return };
        let (grid, claimed) = (cx.grid.clone(), parts.iter().map(|part| part.voters.len()).sum());
        let members = grid.block_members(block);
        if members.len() < claimed {
            return;
        }
        let ids = |places: &Members| {
            Vec::from_iter(places.iter().flat_map(|place| members.get(usize::from(place)).copied()))
        };
        let (mut heard, mut usable) = (ids(abstaining), Members::default());
        let (abstainers, round) = (heard.len(), board.witness.height().round);
        for part in parts {
            let right =
                self.freshness.take_tags(*nonce, part.voted, &ids(&part.voters), &part.tags);
            // Votes of rounds that are far off will not be certified in time.
            let near = right.iter().filter(|_| part.voted.round <= round + 2);
            usable.extend(near.map(|id| grid.place_in_block(*id) as NodeId));
            heard.extend(right);
        }
        let mut notices = board.notices();
        heard.iter().for_each(|id| notices.heard_at[usize::from(*id)] = Some(cx.now));
        heard[abstainers..].iter().for_each(|id| notices.abstaining.remove(*id));
        notices.abstaining.extend(heard[..abstainers].iter().copied());
        let poll = &mut self.polls[at];
        if poll.quorum_at.is_none() && self.freshness.fresh_from(*nonce).is_some() {
            poll.quorum_at = Some(cx.now);
            if !poll.request.idle {
                self.took.add(cx.now.saturating_sub(poll.sent_at));
            }
            notices.quorum_heard_at = notices.quorum_heard_at.max(Some(poll.sent_at));
        }
        drop(notices);

        let late = poll.wait(cx, trips, self.took.usual());
        let ask = poll.asks.iter_mut().find(|ask| is_its(ask)).expect("it was asked");
        ask.right.extend(usable.iter());
        if cx.now <= ask.at + late {
            ask.timely.extend(usable.iter());
        }
        let is_good = ask.right.len() * 2 > members.len();
        if is_good {
            ask.half_at.get_or_insert(cx.now);
            // The next polls must not have to find it again.
            let has_brought =
                |hub| poll.asks.iter().any(|it| it.hub == hub && it.half_at.is_some());
            if poll.hedges > 0
                && from != cx.me
                && !self.choice.winner(block).is_some_and(has_brought)
            {
                self.choice.note_winner(block, from);
            }
        }
        if heard.len() - abstainers < claimed {
            self.singly_until = cx.now + SINGLY_FOR;
            if !std::mem::replace(&mut poll.request.singly, true) && !poll.is_served {
                (0..grid.blocks()).for_each(|block| poll.ask_again(cx, block, &mut self.own_asks));
            }
        }
        let earlier = self.polls.range_mut(..at).flat_map(|poll| &mut poll.asks);
        earlier
            .filter(|ask| is_good && is_its(ask))
            .for_each(|ask| ask.is_excused |= ask.right.is_empty());
        self.crowding =
            if *crowded { (self.crowding + 1).min(32) } else { self.crowding.saturating_sub(1) };
    }

    pub fn advance(&mut self, cx: &mut Context, board: &Board, trips: RoundTrips) {
        self.release(cx);
        self.retire(cx, trips);
        self.begin_poll(cx, trips);
        // The oldest has gathered the most answers, and the newest serves the most scans.
        let unserved = || (0..self.polls.len()).filter(|at| !self.polls[*at].is_served);
        let ends = [unserved().next(), unserved().next_back()];
        let mut awaits_view = false;
        for at in ends.into_iter().flatten() {
            let poll = &self.polls[at];
            let wait = poll.wait(cx, trips, self.took.usual());
            // Answers above the snapshot usually wait for an open ballot, whichever way they travel.
            let since = poll.hedged_at.max(poll.quorum_at.map_or(Time::ZERO, |at| at + wait * 2));
            if cx.is_due(since + doubled(wait, poll.hedges / 3, HEDGE_AFTER_MAX)) {
                self.hedge(cx, at);
            }
            let poll = &self.polls[at];
            awaits_view |= !poll.request.idle
                && poll.quorum_at.is_some_and(|at| cx.is_due(at + poll.late(cx, trips)));
        }
        if std::mem::replace(&mut board.notices().awaits_view, awaits_view) != awaits_view {
            cx.outputs.push_back(Output::Wake);
        }
    }

    fn release(&mut self, cx: &mut Context) {
        if self.polls.iter().all(|poll| poll.is_served || poll.quorum_at.is_none()) {
            return;
        }
        let Some((nonce, snapshot, scans)) = self.freshness.release() else { return };
        let at =
            self.polls.iter().position(|poll| poll.request.nonce == nonce).expect("both have it");
        self.polls.range_mut(..=at).for_each(|poll| poll.is_served = true);
        let (sent_at, quorum_at) =
            (self.polls[at].sent_at, self.polls[at].quorum_at.unwrap_or(cx.now));
        for request in scans {
            let stages = ScanStages {
                queued: sent_at.saturating_sub(self.begun_at.remove(&request).unwrap_or(sent_at)),
                polling: quorum_at.saturating_sub(sent_at),
                awaiting_view: cx.now.saturating_sub(quorum_at),
            };
            cx.outputs.push_back(Output::Scanned { request, snapshot: snapshot.clone(), stages });
        }
    }

    fn begin_poll(&mut self, cx: &mut Context, trips: RoundTrips) {
        let crowded =
            Duration::from_secs(1) * cx.roster.voters().len() as u32 / POLLS_PER_SECOND_MAX;
        let mut pace = gap(cx, trips).max(if self.crowding > 8 { crowded } else { Duration::ZERO });
        let is_full =
            self.polls.iter().filter(|it| !it.is_served).count() >= cx.cap(UNSERVED_MAX, 2);
        if is_full {
            pace = pace.max(self.polls.back().map_or(pace, |poll| poll.late(cx, trips) * 2));
        }
        let idle = !self.freshness.needs_poll();
        let due_at = if idle { self.census_at + CENSUS_EVERY / 4 } else { self.polled_at + pace };
        if (idle && self.freshness.has_scans()) || !cx.is_due(due_at) {
            return;
        }
        if is_full {
            self.end(cx, trips, self.polls.len() - 1);
        }
        let is_census = cx.now >= self.census_at;
        if is_census {
            self.census_at = cx.now + CENSUS_EVERY;
        }
        let request = Request {
            nonce: self.freshness.begin_poll(&mut cx.rng),
            singly: cx.now < self.singly_until,
            thorough: is_census || cx.now < self.thorough_until,
            idle,
        };
        let is_trial = !idle
            && self.choice.has_sluggish()
            && self.trials.try_spend(cx.now, TRIAL_EVERY, TRIAL_EVERY * 2);
        let (sent_at, asks) = (cx.now, Vec::new());
        let mut poll = Poll {
            request,
            sent_at,
            asks,
            is_trial,
            hedges: 0,
            hedged_at: sent_at,
            quorum_at: None,
            is_served: false,
        };
        let picks = (0..cx.grid.blocks()).flat_map(|at| {
            self.choice.pick(cx, at, is_trial).into_iter().map(move |hub| (at, hub))
        });
        poll.ask(cx, &Vec::from_iter(picks), &mut self.own_asks);
        self.polls.push_back(poll);
        if !idle {
            self.polled_at = cx.now;
        }
    }

    /// The first time, it tries further hubs where a block has brought less than it usually does. After
    /// that it does so wherever a voter is missing, and at last is its own hub.
    fn hedge(&mut self, cx: &mut Context, at: usize) {
        let poll = &mut self.polls[at];
        let (step, blocks) = (poll.hedges, cx.grid.blocks());
        (poll.hedges, poll.hedged_at) = (step + 1, cx.now);
        poll.request.thorough |= step > 0;
        if step > 0 && !poll.request.idle {
            self.thorough_until = cx.now + THOROUGH_FOR;
        }
        let may_spend = self.hedging.ready_at(HEDGES_SAVED) <= cx.now && !cx.grid.is_flat();
        let (mut picks, mut cost) = (Vec::new(), 0);
        for block in 0..blocks {
            let asks = || poll.asks.iter().filter(|ask| ask.block == block);
            let answers = Members::from_iter(asks().flat_map(|ask| ask.right.iter())).len();
            let size = cx.grid.block_members(block).len();
            let is_short = answers == 0 || self.choice.is_short(block, answers);
            let is_needy = is_short || (step > 0 && answers < size && !poll.request.idle);
            // No answer has come from hubs that were asked long ago, nor from those asked since.
            let is_blind =
                step > 0 && !poll.request.idle && answers * 3 < size && poll.quorum_at.is_none();
            let count = if is_blind && !cx.grid.is_flat() && self.choice.take_sweep(cx.now, block) {
                size / 3 + 2
            } else if is_needy && may_spend && (poll.quorum_at.is_none() || step > 0) {
                let count = if step == 0 || poll.request.idle { 2 } else { 4 };
                cost += count;
                count
            } else {
                0
            };
            let untried =
                self.choice.ranked(cx, block).filter(|hub| asks().all(|ask| ask.hub != *hub));
            picks.extend(untried.take(count).map(|hub| (block, hub)));
            if is_needy && may_spend && step >= 2 && !poll.request.idle {
                picks.push((block, cx.me));
                cost += size / 16;
            }
            // A voter that stated too high a vote may have been the one that a quorum was waiting for.
            if answers == 0 || step > 0 || cx.grid.is_flat() {
                poll.ask_again(cx, block, &mut self.own_asks);
            }
        }
        self.hedging.spend(cx.now, HEDGES_PER_BLOCK_EVERY * cost as u32 / blocks as u32);
        poll.ask(cx, &picks, &mut self.own_asks);
    }

    /// Ends the polls that are served or needless, once their hubs have had their time.
    fn retire(&mut self, cx: &mut Context, trips: RoundTrips) {
        while let Some(poll) = self.polls.front() {
            let (asked_at, late) =
                (poll.asks.iter().map(|ask| ask.at).max(), poll.wait(cx, trips, self.took.usual()));
            let (asked_at, is_race) =
                (asked_at.unwrap_or_default(), poll.asks.len() > cx.grid.blocks());
            let ends_at = match poll.is_served {
                true if self.polls.len() > KEPT_MAX => cx.now,
                true if is_race => (asked_at + late).max(poll.sent_at + late * 2),
                // A census also hears the slowest voters.
                true if poll.request.thorough => asked_at + late.max(CENSUS_EVERY / 2),
                true => asked_at + late,
                false if poll.request.idle || !self.freshness.has_scans() => {
                    poll.sent_at + (late * 3).max(CENSUS_EVERY)
                }
                false => return,
            };
            if !cx.is_due(ends_at) {
                return;
            }
            self.end(cx, trips, 0);
        }
    }

    fn end(&mut self, cx: &Context, trips: RoundTrips, at: usize) {
        let Some(poll) = self.polls.remove(at) else { return };
        self.freshness.end_poll(poll.request.nonce);
        let blocks = cx.grid.blocks();
        let first = |block: usize| poll.asks.iter().find(|ask| ask.block == block);
        let is_calm =
            (0..blocks).flat_map(first).filter(|ask| !ask.timely.is_empty()).count() * 2 >= blocks;
        for block in 0..blocks {
            let asks = || poll.asks.iter().filter(|ask| ask.block == block && !ask.is_excused);
            // Busy machines slow pings too, so what is left over is the hub's doing.
            let is_sluggish = |ask: &Ask| {
                let is_near = cx.grid.region_of(ask.hub) == cx.grid.region_of(cx.me);
                let way = if is_near { trips.near } else { trips.far } + trips.near * 2;
                let due_at = ask.at + way + gap(cx, trips) + Duration::from_millis(12);
                ask.half_at.is_some_and(|at| at > due_at)
            };
            if let Some(first) = asks().next() {
                self.choice.note_first(block, first.timely.len());
                if !poll.request.idle {
                    self.choice.note_speed(block, is_sluggish(first));
                }
            }
            // While the poll is served in time, a few answers more or less are chance.
            let margin = if poll.hedges > 1 { 0 } else { cx.grid.block_members(block).len() / 8 };
            // A hub is busier than its challengers, so in a fleet that is late throughout it is the latest.
            let is_slow = is_calm && self.choice.is_slow(block);
            let mut winner = None;
            for ask in asks() {
                let beats = |other: &Ask| {
                    other.right.iter().filter(|place| !ask.right.contains(*place)).count() > margin
                        || (is_slow && ask.timely.is_empty() && !other.timely.is_empty())
                };
                let outruns = |other: &Ask| {
                    let times = other.half_at.zip(ask.half_at).filter(|_| other.at == ask.at);
                    times.is_some_and(|(other, own)| other + gap(cx, trips) < own)
                };
                if asks().any(beats) {
                    self.choice.note_loss(cx, block, ask.hub);
                } else if poll.is_trial
                    && self.choice.is_sluggish(block)
                    && winner.is_none()
                    && asks().any(outruns)
                {
                    self.choice.note_sluggish(cx, block, ask.hub);
                } else if !ask.right.is_empty() {
                    winner.get_or_insert(ask.hub);
                    if !ask.timely.is_empty() {
                        self.choice.note_held(ask.hub);
                    }
                }
            }
            if let Some(hub) =
                winner.filter(|hub| *hub != cx.me || first(block).is_some_and(|it| it.hub == cx.me))
            {
                self.choice.note_winner(block, hub);
            }
        }
    }
}

impl Poll {
    /// How long a hub may take over it, where polls have lately taken `usual`. A fleet that is busy
    /// throughout needs no more work, and liars can stretch this only so far.
    fn wait(&self, cx: &Context, trips: RoundTrips, usual: Duration) -> Duration {
        let late = self.late(cx, trips);
        (usual * 7 / 4).clamp(late, late * 2)
    }

    /// How long it would be late after on idle machines.
    fn late(&self, cx: &Context, trips: RoundTrips) -> Duration {
        let gap = if self.request.idle { IDLE_GAP } else { gap(cx, trips) };
        (trips.far + trips.near * 2 + gap) * 5 / 4 + Duration::from_millis(12)
    }

    fn ask(&mut self, cx: &mut Context, hubs: &[(usize, NodeId)], own: &mut Vec<(usize, Request)>) {
        let Request { nonce, singly, thorough, idle } = self.request;
        for &(block, hub) in hubs {
            if self.asks.iter().all(|ask| (ask.block, ask.hub) != (block, hub)) {
                let (right, timely) = Default::default();
                self.asks.push(Ask {
                    block,
                    hub,
                    at: cx.now,
                    right,
                    timely,
                    half_at: None,
                    is_excused: false,
                });
            }
            own.extend((hub == cx.me).then_some((block, self.request)));
        }
        let others = hubs.iter().map(|(_, hub)| *hub).filter(|hub| *hub != cx.me).collect();
        cx.send_all(others, Read::Poll { nonce, singly, thorough, idle });
    }

    /// Asks the hub that has brought the most, or else the first.
    fn ask_again(&mut self, cx: &mut Context, block: usize, own: &mut Vec<(usize, Request)>) {
        let asks = self.asks.iter().rev().filter(|ask| ask.block == block);
        let best = asks.max_by_key(|ask| ask.right.len()).map(|ask| (block, ask.hub));
        self.ask(cx, best.as_slice(), own);
    }
}
