//! Keeps links to two voters, and replaces one that falls silent, keeps failing the follower, is slow or is far off.
//!
//! One that still answers is closed only once its successor has, so a wrong guess costs a handshake and no wait.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_kernel::Nonce;

use super::gauge::Echo;
use super::heats::Heats;
use super::news::News;
use super::standard::Standard;
use super::upstreams::Upstreams;
use super::{Context, LinkId};
use crate::context::{Budget, doubled};
use crate::guest::pace::WAIT_MAX;
use crate::lateness::Lateness;
use crate::lattice::Round;
use crate::message::Position;
use crate::message::feed::Up;
use crate::samples::Samples;
use crate::timing::ANSWER_WAIT_MAX;
use crate::{NodeId, Time};

const KEPT: usize = 2;
/// Pings time the way to a voter, keep it open through NAT, and show whether the upstream lags.
const PING_EVERY: Duration = Duration::from_secs(2);
/// More voters are dialled after the time for a handshake. With one link, the follower looks for a second ever more rarely.
const HANDSHAKE_TRIPS: u32 = 4;
/// A gateway is replaced once it has failed this many times more than it has served.
pub(super) const STRIKES_MAX: u32 = 3;
const PASSED_OVER_MAX: u32 = 2;
/// When the whole fleet is slow, handshakes must not slow it further.
const REPLACEMENT_COSTS: Duration = Duration::from_secs(1);
const REPLACEMENTS_SAVED: u32 = 6;
/// What a poll should take beyond the way to the gateway, until gateways have shown otherwise.
const POLL_GUESS: Duration = Duration::from_millis(50);
/// What an answer may be late by, on machines that have time to spare.
const SLACK: Duration = Duration::from_millis(20);
/// About how many turns, here or elsewhere, lie between a question and its answer.
const TURNS_AN_ANSWER: u32 = 8;
/// Further off, a lost packet costs more than a whole poll does, and views take a while to come.
const NEAR_TRIP_MAX: Duration = Duration::from_millis(40);
/// Until it has timed a trip, it allows this long for each.
const TRIP_GUESS: Duration = Duration::from_millis(75);
/// A follower with a far voter dials a near one after this long, and then ever more rarely.
const HOMING_AFTER: Duration = Duration::from_millis(500);
const HOMING_GAP_MAX: Duration = Duration::from_secs(16);
/// It dials no near voter by choice for this long after leaving it, or after a dial that went unanswered.
const LEFT_FOR: Duration = Duration::from_secs(30);
const UNANSWERED_FOR: Duration = Duration::from_secs(2);
/// A pong that is this much later than a lost packet would make it has waited in a queue.
const QUEUED_BY: Duration = Duration::from_millis(250);
/// A voter can feign a queue to cover for the upstream. So it is replaced after this long, and the next ever more rarely.
const WITNESS_FOR: Duration = Duration::from_secs(2);
const WITNESS_FOR_MAX: Duration = Duration::from_secs(120);
/// More than this many are unlikely.
const LIARS_IN_A_ROW: u32 = 5;

#[derive(Default)]
struct Gateway {
    link: LinkId,
    voter: NodeId,
    pinged_at: Time,
    ping_at: Time,
    awaits_pong: bool,
    /// That ping is only for the gauge, and out of turn.
    is_sounding: bool,
    echo: Echo,
    /// The first ping waits for the handshake, so it times nothing.
    has_answered: bool,
    /// How many rounds its last pong was ahead of the follower.
    lead: Option<Round>,
    was_ready: bool,
    strikes: u32,
    /// How many more of its entries were passed over than taken. Answers to polls do not make up for those.
    passed_over: u32,
    polls: Samples<5>,
    /// Its last pong came with [`Down::ROOM`](crate::message::feed::Down::ROOM).
    has_room: bool,
    heats: Heats,
}

#[derive(Default)]
pub(super) struct Gateways {
    /// Oldest first.
    all: Vec<Gateway>,
    /// The links of those whose handshakes have ended.
    ready: Vec<LinkId>,
    trips: Samples<5>,
    pub lateness: Lateness,
    /// The same for the thread that unpacks views. That has a low priority, so a full processor shows there first.
    pub unpacking_lateness: Lateness,
    pub news: News,
    dial_at: Time,
    dials: u32,
    replacements: Budget,
    /// How long gateways take over a poll, and the last that has been timed.
    standard: Standard<3>,
    timed: Option<LinkId>,
    /// About the longest that a poll has taken of late, and whether both voters have left one unanswered for longer.
    longest: Duration,
    are_mute: bool,
    /// How many it has left for that since the last answer, if it has had one.
    left_mute: Option<u32>,
    /// Answers may then wait behind views.
    is_link_full: bool,
    is_receiving: bool,
    shunned_until: BTreeMap<NodeId, Time>,
    /// Its last dial for a nearer voter, and how many it has made since it was last at home for long.
    homing: (LinkId, Time),
    homings: u32,
    /// When a queue last began to excuse the upstream, and how many voters have borne it out since pongs were prompt.
    excused_at: Option<Time>,
    witnesses: u32,
}

impl Gateways {
    pub fn links(&self) -> &[LinkId] {
        &self.ready
    }

    /// The link for polls and entries: if possible, one that has not failed, is near and quick, and carries no views.
    pub fn choose(&self, cx: &Context, upstreams: &Upstreams) -> Option<LinkId> {
        self.ready.iter().copied().min_by_key(|it| {
            (
                self.has_failed(*it),
                !cx.links.is_near(*it),
                self.is_slow(*it),
                upstreams.is_feeding(*it),
            )
        })
    }

    /// The other voter, if that and the follower's own processor have room for a poll that goes to `gateway`.
    pub fn second(&self, gateway: LinkId) -> Option<LinkId> {
        let is_free =
            |it: &&Gateway| it.has_room && it.link != gateway && self.ready.contains(&it.link);
        self.all.iter().find(is_free).filter(|_| self.late_by().is_zero()).map(|it| it.link)
    }

    pub fn note_room(&mut self, link: LinkId) {
        self.find(link).into_iter().for_each(|it| it.has_room = true);
    }

    pub fn begin_heat(&mut self, nonce: Nonce, links: [LinkId; 2]) {
        let runners = self.all.iter_mut().filter(|it| links.contains(&it.link));
        runners.for_each(|it| it.heats.begin(nonce));
    }

    /// `link` has answered that poll, which may have ended already.
    pub fn note_heat(&mut self, now: Time, link: LinkId, nonce: Nonce) {
        let slack = self.slack() / 2;
        self.find(link).into_iter().for_each(|it| it.heats.note_answer(now, nonce, slack));
    }

    pub fn note_won(&mut self, now: Time, nonce: Nonce) {
        self.all.iter_mut().for_each(|it| it.heats.note_won(now, nonce));
    }

    /// A voter that is this far behind the other would have lost to a hedge too.
    fn judge_heats(&mut self, now: Time) {
        let wait = self.longest / 2 + self.slack() * 2;
        for Gateway { heats, strikes, .. } in &mut self.all {
            let new = (STRIKES_MAX - 1) * u32::from(heats.take_missed(now, wait));
            *strikes = (*strikes + new).min(STRIKES_MAX);
        }
    }

    fn is_slow(&self, link: LinkId) -> bool {
        self.all.iter().any(|it| it.link == link && it.heats.is_slow())
    }

    /// Whether another near voter would probably serve it better.
    fn is_poor(&self, cx: &Context, link: LinkId) -> bool {
        !cx.links.is_near(link) || self.is_slow(link)
    }

    /// The usual round trip to a gateway.
    pub fn trip(&self) -> Duration {
        self.trips.usual()
    }

    /// A busy machine has some quick ones, and a slow link has none.
    pub fn least_trip(&self) -> Duration {
        self.trips.least()
    }

    /// The least round trip to any of its voters, however long ago.
    pub fn clear_trip(&self) -> Option<Duration> {
        self.all.iter().filter_map(|it| it.echo.least).min()
    }

    /// Whether pongs show that the follower's link has had no queue of late.
    pub fn is_link_clear(&self, now: Time) -> bool {
        self.clear_trip().is_some_and(|trip| self.all.iter().any(|it| it.echo.is_clear(now, trip)))
    }

    /// Whether that voter's pongs wait in a queue. As a rival it would only add to that.
    pub fn is_queued(&self, now: Time, link: LinkId) -> bool {
        let most = self.clear_trip().map(|trip| trip * 3 + QUEUED_BY + self.slack());
        let took =
            |it: &Gateway| it.echo.last.max((now - it.pinged_at) * u32::from(it.awaits_pong));
        most.is_some_and(|most| self.all.iter().any(|it| it.link == link && took(it) > most))
    }

    /// The queue at `link` has put a race off.
    pub fn note_excuse(&mut self, cx: &mut Context, link: LinkId) {
        let since = *self.excused_at.get_or_insert(cx.now);
        if cx.is_due(since + doubled(WITNESS_FOR, self.witnesses, WITNESS_FOR_MAX)) {
            (self.excused_at, self.witnesses) = (None, self.witnesses + 1);
            self.dismiss(link);
            cx.go_on_soon();
        }
    }

    pub fn is_far(&self) -> bool {
        self.least_trip() > NEAR_TRIP_MAX
    }

    /// What an answer may be late by. A follower on a full processor cannot tell whose fault that is, and
    /// every hedge, race and handshake would fill it further. No peer can stretch this.
    pub fn slack(&self) -> Duration {
        SLACK + (self.late_by() * TURNS_AN_ANSWER).min(WAIT_MAX / 2)
    }

    fn late_by(&self) -> Duration {
        self.lateness.mean().max(self.unpacking_lateness.mean())
    }

    fn find(&mut self, link: LinkId) -> Option<&mut Gateway> {
        self.all.iter_mut().find(|it| it.link == link)
    }

    /// How long a dial should take, up to its first pong.
    fn handshake(&self) -> Duration {
        let trip = if self.trips.is_empty() { TRIP_GUESS } else { self.least_trip() };
        (trip + self.slack() * 2) * HANDSHAKE_TRIPS
    }

    fn has_failed(&self, link: LinkId) -> bool {
        self.all.iter().any(|it| {
            it.link == link && (it.strikes >= STRIKES_MAX || it.passed_over >= PASSED_OVER_MAX)
        })
    }

    /// One voter alone cannot make the follower seem late.
    pub fn position(&self, upstreams: &Upstreams) -> Position {
        let lag = self.all.iter().filter_map(|it| it.lead).min().unwrap_or(0);
        Position { upstream: upstreams.member(), lag: lag.try_into().unwrap_or(u32::MAX) }
    }

    pub fn handle_pong(&mut self, now: Time, link: LinkId, lead: Round) {
        let clear_trip = self.clear_trip();
        let Some(gateway) = self.find(link).filter(|it| it.awaits_pong) else { return };
        (gateway.lead, gateway.has_room) = (Some(lead), false);
        let trip = gateway.has_answered.then(|| now - gateway.pinged_at);
        (gateway.awaits_pong, gateway.has_answered) = (false, true);
        trip.inspect(|_| gateway.echo.note_pong(now, gateway.pinged_at, clear_trip));
        if gateway.is_sounding {
            return;
        }
        gateway.ping_at = if trip.is_some() { gateway.pinged_at + PING_EVERY } else { now };
        trip.into_iter().for_each(|trip| self.trips.add(trip));
    }

    pub fn strike(&mut self, link: LinkId, strikes: u32) {
        self.find(link)
            .into_iter()
            .for_each(|it| it.strikes = (it.strikes + strikes).min(STRIKES_MAX));
    }

    /// An entry that went to `link` has been taken in time, or else passed over.
    pub fn note_entry(&mut self, link: LinkId, is_taken: bool) {
        let Some(Gateway { passed_over, .. }) = self.find(link) else { return };
        *passed_over = passed_over.saturating_add_signed(if is_taken { -1 } else { 1 });
    }

    /// Has the voter at `link` replaced, however well it answers polls.
    pub fn dismiss(&mut self, link: LinkId) {
        self.find(link).into_iter().for_each(|it| it.passed_over = PASSED_OVER_MAX);
    }

    /// Neither voter has answered a poll that is this old.
    pub fn note_unanswered(&mut self, age: Duration) {
        self.are_mute |= age > self.longest * 3 / 2 + self.slack();
    }

    /// A poll has its answer. If none came for long, the fleet was down, and those that were left are not to blame.
    pub fn note_answered(&mut self) {
        if self.left_mute.is_none_or(|count| count >= LIARS_IN_A_ROW) {
            self.shunned_until.clear();
        }
        (self.are_mute, self.left_mute, self.news) = (false, Some(0), News::default());
    }

    /// `link` was the first to answer a poll, and `took` so long. That counts against it if others have done much better.
    pub fn note_served(&mut self, now: Time, link: LinkId, took: Duration) {
        self.longest = took.max(self.longest * 15 / 16);
        self.note_answered();
        let expected = self.standard.expected(now, POLL_GUESS + self.trip() * 2);
        let is_slow = !self.is_link_full && took > expected * 2 + self.slack();
        let Some(Gateway { strikes, polls, .. }) = self.find(link) else { return };
        *strikes = if is_slow { STRIKES_MAX.min(*strikes + 1) } else { strikes.saturating_sub(1) };
        polls.add(took);
        let Some(usual) = (polls.len() >= STRIKES_MAX as usize).then(|| polls.usual()) else {
            return;
        };
        match self.timed.replace(link) == Some(link) {
            true => self.standard.improve(usual),
            false => self.standard.add(now, usual),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, upstreams: &Upstreams) {
        self.judge_heats(cx.now);
        self.is_link_full = upstreams.is_skipping() || !cx.kernel.link_delay().is_zero();
        if self.is_link_clear(cx.now) && !upstreams.is_receiving() {
            (self.excused_at, self.witnesses) = Default::default();
        }
        self.is_receiving = cx.kernel.has_reliable_links() && upstreams.is_receiving();
        self.close_silent(cx, upstreams.piece_at() * u32::from(cx.kernel.has_reliable_links()));
        self.ready.retain(|link| cx.links.is_answered(*link));
        for link in Vec::from_iter(cx.links.ids().filter(|link| !self.ready.contains(link))) {
            // If the follower's own link is what holds answers up, those come before a newcomer's pong.
            let has_ponged = self.find(link).is_some_and(|it| it.has_answered);
            if cx.links.is_answered(link) && (has_ponged || self.ready.len() < KEPT) {
                (self.dial_at, self.dials) = Default::default();
                self.ready.push(link);
                self.close_surplus(cx, upstreams);
                let is_kept = self.ready.contains(&link);
                self.find(link).into_iter().for_each(|it| it.was_ready = is_kept);
            }
        }
        let kept = KEPT.min(cx.kernel.roster().voters().len());
        let has_other = cx.kernel.roster().voters().len() > self.ready.len();
        if self.ready.len() < kept {
            self.dial(cx, Time::ZERO);
        } else if self.failed(upstreams).is_some() && has_other {
            self.dial(cx, self.replacements.ready_at(REPLACEMENT_COSTS * REPLACEMENTS_SAVED));
        } else if let Some(failed) = self.failed(upstreams) {
            // There is no other voter, but the fault may be the connection's.
            if cx.is_due(self.replacements.ready_at(Duration::ZERO)) {
                self.replacements.spend(cx.now, REPLACEMENT_COSTS);
                self.are_mute = false;
                cx.links.close(failed);
            }
        } else {
            self.go_home(cx);
        }
        self.ping(cx, upstreams);
    }

    /// One that feeds is left to the [`Upstreams`], since a view can take long on a thin link.
    fn failed(&self, upstreams: &Upstreams) -> Option<LinkId> {
        let has_failed = |link: &LinkId| self.are_mute || self.has_failed(*link);
        self.ready.iter().copied().filter(has_failed).find(|it| !upstreams.is_feeding(*it))
    }

    /// A third voter has answered. It replaces one that has failed, or one that is slow or further off.
    fn close_surplus(&mut self, cx: &mut Context, upstreams: &Upstreams) {
        let &[first, second, new] = &self.ready[..] else { return };
        let is_worse = |it: &LinkId| {
            cx.links.is_near(new) && self.is_poor(cx, *it) && !upstreams.is_arriving(*it)
        };
        let surplus =
            self.failed(upstreams).or([first, second].into_iter().find(is_worse)).unwrap_or(new);
        if std::mem::take(&mut self.are_mute) {
            self.left_mute = self.left_mute.map(|count| count + 1);
            [first, second].into_iter().for_each(|link| self.strike(link, STRIKES_MAX));
        }
        self.ready.retain(|link| *link != surplus);
        cx.links.close(surplus);
    }

    /// Dials the first near voter that it has not tried of late.
    fn dial_near(&mut self, cx: &mut Context) -> Option<LinkId> {
        self.forget_closed(cx);
        let is_shunned = |voter| self.shunned_until.get(&voter).is_some_and(|at| cx.now < *at);
        cx.links.dial_near(cx.now, is_shunned)
    }

    /// A dial that goes unanswered is followed by ever more, to any voter.
    fn dial(&mut self, cx: &mut Context, allowed_at: Time) {
        let allowed_at = allowed_at.max(self.news.may_dial_at(cx.links));
        if !cx.is_due(allowed_at.max(self.dial_at).max(cx.links.may_dial_at())) {
            return;
        }
        // Their pongs are overdue.
        let is_mute = |link: &LinkId| cx.links.is_answered(*link) && !self.ready.contains(link);
        Vec::from_iter(cx.links.ids().filter(is_mute))
            .into_iter()
            .for_each(|it| cx.links.close(it));
        let is_first = self.dial_at == Time::ZERO;
        // So many mute voters in a row show that the fleet is down.
        let needless = self.left_mute.map_or(0, |it| it.saturating_sub(LIARS_IN_A_ROW));
        let cost = doubled(REPLACEMENT_COSTS, needless, ANSWER_WAIT_MAX / 2);
        (self.ready.len() == KEPT).then(|| self.replacements.spend(cx.now, cost));
        if !is_first || self.dial_near(cx).is_none() {
            cx.links.dial(cx.now, None);
        }
        // Handshakes wait behind a view, and would only add to that.
        self.dials += u32::from(!self.ready.is_empty()) * if self.is_receiving { 4 } else { 1 };
        self.dial_at = cx.now + doubled(self.handshake(), self.dials / 4, ANSWER_WAIT_MAX);
        self.news.note_dial(cx.now, cx.links);
        cx.is_due(self.dial_at);
    }

    /// It has the links that it needs, but an outage or a liar may have left it with a far one, or one may be slow.
    fn go_home(&mut self, cx: &mut Context) {
        (self.dial_at, self.dials) = Default::default();
        let handshake = self.handshake() * 2;
        let (dial, dialled_at) = self.homing;
        let is_needless = |link: &LinkId| {
            !self.ready.contains(link) && (*link != dial || cx.now >= dialled_at + handshake)
        };
        Vec::from_iter(cx.links.ids().filter(is_needless))
            .into_iter()
            .for_each(|it| cx.links.close(it));
        let is_away = cx.links.has_near() && self.ready.iter().any(|it| self.is_poor(cx, *it));
        let gap = |homings| doubled(HOMING_AFTER, homings / 2, HOMING_GAP_MAX);
        if !is_away && cx.now > dialled_at + LEFT_FOR {
            self.homings = 0;
        } else if is_away && cx.is_due(dialled_at + gap(self.homings)) {
            // A handshake is left its time.
            if !cx.links.is_open(dial) || self.ready.contains(&dial) {
                self.homing = (self.dial_near(cx).unwrap_or_default(), cx.now);
                self.homings += u32::from(self.homing.0 > 0);
            }
            cx.is_due(cx.now + gap(self.homings));
        }
    }

    fn forget_closed(&mut self, cx: &Context) {
        for gone in self.all.extract_if(.., |it| !cx.links.is_open(it.link)) {
            let span = if gone.was_ready { LEFT_FOR } else { UNANSWERED_FOR };
            self.shunned_until.insert(gone.voter, cx.now + span);
        }
    }

    /// A pong may be behind the views, the last piece of which came at `piece_at`.
    fn close_silent(&mut self, cx: &mut Context, piece_at: Time) {
        for Gateway { link, pinged_at, .. } in self.all.iter().filter(|it| it.awaits_pong) {
            if cx
                .links
                .heard_at(*link)
                .is_some_and(|at| cx.is_due(at.max(*pinged_at).max(piece_at) + ANSWER_WAIT_MAX))
            {
                cx.links.close(*link);
            }
        }
    }

    fn ping(&mut self, cx: &mut Context, upstreams: &Upstreams) {
        self.forget_closed(cx);
        for link in Vec::from_iter(cx.links.ids()) {
            if let (None, Some(voter)) = (self.find(link), cx.links.voter(link)) {
                self.all.push(Gateway { link, voter, ..Gateway::default() });
            }
        }
        let (position, needs_gauge) = (self.position(upstreams), upstreams.needs_gauge(cx, self));
        for gateway in &mut self.all {
            if !gateway.awaits_pong && (cx.is_due(gateway.ping_at) || needs_gauge) {
                gateway.is_sounding = cx.now < gateway.ping_at;
                (gateway.pinged_at, gateway.awaits_pong) = (cx.now, true);
                cx.send(gateway.link, Up::Ping { roster: cx.kernel.roster().number(), position });
                cx.is_due(cx.now + ANSWER_WAIT_MAX);
            }
        }
    }
}
