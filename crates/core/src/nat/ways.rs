//! Chooses the **way** to each member in each lane: direct, or through a relay.
//!
//! Who is hidden only decides what is tried first. A way that is in use, and for which the transport
//! cannot vouch, is probed. If no echo comes, or echoes show that letters go missing, it is **lost**:
//! the direct way and one relay after another are probed, and the first to answer is taken. Only
//! probes are added meanwhile, within budgets, so a search makes little work however many there are.
//! Most lost members are dead, so a node that has a quorum without them soon all but gives up.
//! A relay whose probes or letters are late is **raced** against the other ways.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::fan::Fan;
use crate::context::{Budget, Context, doubled};
use crate::lateness::Lateness;
use crate::members::Members;
use crate::strikes::Strikes;
use crate::timing::{
    ANSWER_WAIT_MAX, CHECK_EVERY, COSTLY_RETRY_GAP_MAX, IDLE_AFTER, PROBE_GAP_MIN, SAMPLE_MAX,
};
use crate::{NodeId, Time};
use stillframe_wire::nat::{Echo, Life, Probe};

const REVIEW_GAP: Duration = Duration::from_millis(50);
/// Between the probes of a way in use, unless its last echo showed no loss.
const CHECK_GAP: Duration = Duration::from_millis(400);
/// How much longer than its quickest round trip a way may leave its probes unanswered. Bulk has
/// twice that, since it may wait for two connections.
const PATIENCE: Duration = Duration::from_secs(1);
/// An echo's round trip counts towards the ways' lateness for this long.
const LATENESS_LAPSES: Duration = Duration::from_secs(5);
/// A relay's slowest trip counts for this long, so that a quick one does not end a race.
const TRIP_LAPSES: Duration = Duration::from_secs(2);
/// A race tries the direct way at its first step, and at one in so many.
const DIRECT_EVERY: usize = 4;
/// A search this old has had its chance, and goes after the newer ones.
const SEARCH_OLD: Duration = Duration::from_secs(3);
/// While a relay works, the way that would be tried first is probed, at gaps that double between these.
const RETURN_GAP_MIN: Duration = Duration::from_millis(500);
const RETURN_GAP_MAX: Duration = Duration::from_secs(30);
/// What a check costs, and a step or a retry: 200 and 20 a second, for all ways together.
const CHECK_COSTS: Duration = Duration::from_millis(5);
const STEP_COSTS: Duration = Duration::from_millis(50);
const SAVED: Duration = Duration::from_secs(2);
/// While a node can do without all that it has lost, only so many steps of each search are sure.
const SURE_STEPS: u32 = 2;
/// For the rest, new searches share one step in each [`COSTLY_RETRY_GAP_MAX`], and all share another. So many of
/// each can be saved up.
const SPARE_STEPS_SAVED: u32 = 40;
/// A relay may lose one letter in this time, and two at once.
const LOSS_COSTS: Duration = Duration::from_secs(5);
const STRIKES_MAX: u32 = 4;
/// So many relays are checked at a time while one in use is silent.
const CHECKED_AHEAD: usize = 16;
/// Of the messages that wait for a way's first echo. The bytes are those besides the oldest.
const HELD_MAX: usize = 16;
const HELD_BYTES_MAX: usize = 64 << 10;
/// Puts a new life's numbers past any of the last one's that a relay has kept back.
const NUMBERS_SKIPPED: u64 = 1 << 24;

/// A peer, and whether the lane is the bulk one.
pub(super) type WayId = (NodeId, bool);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Guessed,
    Proven,
    Lost {
        since: Time,
    },
}

#[derive(Default)]
struct Way {
    relay: Option<NodeId>,
    state: State,
    set_at: Time,
    /// When it last had a message for which the transport could not vouch, and whether a probe is owed.
    used_at: Option<Time>,
    is_unchecked: bool,
    check_at: Time,
    awaited_since: Option<Time>,
    /// When the last probe that a relay has returned was sent.
    echoed_micros: u64,
    quickest: Option<Duration>,
    /// For small messages: when its last echo came, and how long that took.
    latest: Option<(Time, Duration)>,
    /// While most echoes are late, the network or the machines are full, and probes only add to that. So gaps and
    /// patience grow by twice the recent median round trip.
    lateness: Duration,
    /// Its slowest recent round trip, had the slowest letter been the probe, and when that was learnt.
    trip: Option<(Time, Duration)>,
    /// Whether its relay's last letters all came, and in good time.
    is_served: bool,
    /// Where in the [`Fan`] its present race or search began.
    start: usize,
    /// The steps of the present race.
    races: usize,
    /// Relays that it left as slow or lost. Their probes may look well, and any reader can earn the
    /// others strikes, so coming first does not bring them back.
    outrun: Members,
    /// When to take the next step of a search, or to retry, and how many there have been.
    step_at: Time,
    steps: u32,
    /// A way by which the peer, or another that was lost with it, has just been heard.
    hint: Option<NodeId>,
    /// Whether its present search has tried a relay that ended another's.
    has_followed: bool,
    /// The relay that was last probed because it would be tried first.
    retried: Option<NodeId>,
    losses: Budget,
    /// Relays that lost its letters. They are tried again when no other has served.
    spoilers: Members,
    /// The peer's life, the next letter's number, and the first that no echo has accounted for.
    life: Option<Life>,
    next: u64,
    unaccounted: u64,
    /// Messages that wait for the life to be known.
    held: Vec<Bytes>,
}

impl Way {
    fn is_lost(&self) -> bool {
        matches!(self.state, State::Lost { .. })
    }

    fn is_new_search(&self, now: Time) -> bool {
        self.is_lost() && now < self.set_at + SEARCH_OLD
    }

    fn is_slow(&self, is_bulk: bool) -> bool {
        self.trip.is_some_and(|(_, trip)| trip > PATIENCE / 2 * (1 + u32::from(is_bulk)))
    }

    /// The relay for the next step of a race. Those that lost letters have a turn after the rest.
    fn rival(&mut self, peer: NodeId, relays: &[NodeId], fan: &mut Fan) -> Option<NodeId> {
        let is_new =
            |it: &NodeId| *it != peer && Some(*it) != self.relay && !self.spoilers.contains(*it);
        let rivals = Vec::from_iter(relays.iter().copied().filter(is_new));
        let rival = fan.pick(&rivals, self.races, &mut self.start);
        self.races += 1;
        if self.races > rivals.len() {
            self.spoilers = Members::default();
        }
        rival
    }

    fn is_in_use(&self, now: Time) -> bool {
        self.used_at.is_some_and(|at| now < at + IDLE_AFTER)
    }

    fn set(&mut self, now: Time, relay: Option<NodeId>, state: State) {
        if std::mem::replace(&mut self.relay, relay) != relay {
            (self.unaccounted, self.losses) = (self.next, Budget::default());
            (self.latest, self.trip, self.races, self.is_served) = (None, None, 0, false);
        }
        (self.retried, self.set_at, self.has_followed) = (None, now, false);
        let wait = if state == State::Proven { RETURN_GAP_MIN } else { Duration::ZERO };
        (self.state, self.awaited_since, self.step_at, self.steps) = (state, None, now + wait, 0);
    }

    fn probe(&self, now: Time, life: Life, (peer, is_bulk): WayId, via: NodeId) -> (NodeId, Probe) {
        let numbers = if self.relay == Some(via) { self.unaccounted..self.next } else { 0..0 };
        (peer, Probe { life, at_micros: now.as_micros() as u64, via, is_bulk, numbers })
    }
}

#[derive(Default)]
pub(super) struct Ways {
    ways: BTreeMap<WayId, Way>,
    /// Those that count as hidden, and those of them for which a relay is tried first.
    hidden: Members,
    far: Members,
    /// A relay that a way had to leave comes later.
    strikes: BTreeMap<NodeId, Strikes<STRIKES_MAX>>,
    /// The public members whose direct way has been lost, until the router takes them.
    pub lost_relays: Members,
    fan: Fan,
    checks: Budget,
    steps: Budget,
    /// See [`SPARE_STEPS_SAVED`].
    new_spare_steps: Budget,
    spare_steps: Budget,
    /// How late the reviews are.
    own_lateness: Lateness,
    /// Whether a review is needed, and whether one was after the last.
    is_busy: bool,
    was_busy: bool,
    review_at: Time,
}

impl Ways {
    pub fn relay(&self, id: WayId) -> Option<NodeId> {
        self.ways.get(&id)?.relay
    }

    /// Those whose small messages go through a relay.
    pub fn indirect(&self) -> impl Iterator<Item = NodeId> {
        self.ways.iter().filter(|(id, way)| !id.1 && way.relay.is_some()).map(|(id, _)| id.0)
    }

    /// Whether `peer` is reached through a relay, or is the relay for another.
    pub fn is_in_relayed_way(&self, peer: NodeId) -> bool {
        self.ways.iter().any(|(id, way)| way.relay.is_some_and(|it| it == peer || id.0 == peer))
    }

    pub fn set_verdicts(&mut self, cx: &Context, hidden: Members, far: Members) {
        for peer in cx.other_peers().filter(|peer| far.contains(*peer) != self.far.contains(*peer))
        {
            for is_bulk in [false, true] {
                let way = self.ways.entry((peer, is_bulk)).or_default();
                match way.state {
                    State::Proven => (way.step_at, way.steps) = (cx.now, 0),
                    _ => way.set(cx.now, way.relay, State::Guessed),
                }
            }
        }
        (self.hidden, self.far, self.is_busy, self.review_at) = (hidden, far, true, cx.now);
    }

    /// What was found out about `peer` no longer holds, since it has moved or left.
    pub fn forget(&mut self, now: Time, peer: NodeId) {
        for (id, way) in &mut self.ways {
            if id.0 == peer || way.relay == Some(peer) {
                way.set(now, None, State::Guessed);
            }
        }
        self.is_busy = true;
    }

    pub fn remove(&mut self, peer: NodeId) {
        self.ways.retain(|id, _| id.0 != peer);
        self.far.remove(peer);
    }

    /// A message has gone this way, and nothing else will show whether it arrives.
    pub fn note_used(&mut self, cx: &mut Context, id: WayId) {
        let way = self.ways.entry(id).or_default();
        if way.is_lost() && !way.is_in_use(cx.now) {
            way.state = State::Lost { since: cx.now };
        }
        (way.used_at, way.is_unchecked, self.is_busy) = (Some(cx.now), true, true);
        cx.deadline = cx.deadline.min(self.review_at);
    }

    /// No probe is owed for what has gone to `peer` so far.
    pub fn note_unused(&mut self, peer: NodeId) {
        for (_, way) in self.ways.range_mut((peer, false)..=(peer, true)) {
            (way.used_at, way.is_unchecked) = (None, false);
        }
    }

    /// The place for a letter, or else `message` waits until there is one.
    pub fn place(&mut self, id: WayId, message: &Bytes) -> Option<(Life, u64)> {
        let way = self.ways.get_mut(&id)?;
        if way.life.is_none() {
            way.held.push(message.clone());
            let bytes = |held: &[Bytes]| held.iter().map(Bytes::len).sum::<usize>();
            while way.held.len() > HELD_MAX || bytes(&way.held[1..]) > HELD_BYTES_MAX {
                way.held.remove(0);
            }
        }
        let place = (way.life?, way.next);
        way.next = way.next.saturating_add(1);
        Some(place)
    }

    /// The peer's latest letter came from this life.
    pub fn note_life(&mut self, peer: NodeId, life: Life) {
        for (_, way) in self.ways.range_mut((peer, false)..=(peer, true)) {
            if way.life.is_some_and(|known| known != life) {
                (way.life, way.unaccounted) = (Some(life), way.next);
            }
        }
    }

    /// The peer has been heard by way of `via`, which may be itself. That may be a replay, or work
    /// one way only, so it only draws a probe.
    pub fn note_heard(&mut self, id @ (peer, _): WayId, via: NodeId) {
        let Some(way) = self.ways.get_mut(&id) else { return };
        let is_better = via == peer && way.relay.is_some() && !self.far.contains(peer);
        if is_better || (way.is_lost() && !way.spoilers.contains(via)) {
            (way.hint, self.is_busy) = (Some(via), true);
        }
    }

    /// `echo` is the peer's own, for a probe of this life, and came back by the probe's way. Returns
    /// the messages that can now be sent.
    pub fn handle_echo(&mut self, cx: &Context, peer: NodeId, echo: &Echo) -> Option<Vec<Bytes>> {
        let (&Probe { at_micros, via, is_bulk, ref numbers, .. }, now) = (&echo.probe, cx.now);
        let way = self.ways.get_mut(&(peer, is_bulk))?;
        let took = now.checked_sub(Time::from_micros(at_micros))?;
        let relay = (via != peer).then_some(via);
        if took > ANSWER_WAIT_MAX || (relay.is_some() && at_micros <= way.echoed_micros) {
            return None;
        }
        way.quickest = Some(way.quickest.map_or(took, |quickest| quickest.min(took)));
        let is_overtaking = relay != way.relay
            && way.is_slow(is_bulk)
            && way.trip.is_some_and(|it| took * 2 < it.1);
        if relay == way.relay {
            way.latest = (!is_bulk).then_some((now, took));
            let trip = took + Duration::from_micros(echo.lag_micros.into());
            if way.trip.is_none_or(|(at, slowest)| slowest <= trip || at + TRIP_LAPSES <= now) {
                way.trip = Some((now, trip)).filter(|_| relay.is_some() || !is_bulk);
            }
            way.is_served = (way.is_served || !numbers.is_empty())
                && echo.missing == 0
                && !way.is_slow(is_bulk);
            if !way.is_slow(is_bulk) {
                way.races = 0;
            } else if !way.is_lost() {
                // A race that has found nothing so far suggests that all ways are slow.
                let wait = way.lateness * u32::from(way.races >= DIRECT_EVERY);
                way.step_at = way.step_at.min(now + wait);
            }
        }
        let is_same_life = way.life.replace(echo.life) == Some(echo.life);
        if !is_same_life || echo.highest >= way.next {
            way.next = way.next.max(echo.highest.saturating_add(NUMBERS_SKIPPED));
            way.unaccounted = way.next;
        }
        if relay.is_some() && relay == way.relay && numbers.end > way.unaccounted {
            // Probes that were out together name the same letters.
            let missing = u64::from(echo.missing).min(numbers.end - way.unaccounted).min(3);
            way.unaccounted = numbers.end;
            way.losses.spend(now, LOSS_COSTS * missing as u32);
            if way.losses.ready_at(LOSS_COSTS * 2) > now {
                way.spoilers.insert(via);
                way.losses = Budget::default();
                if !way.is_lost() {
                    way.set(now, relay, State::Lost { since: now });
                }
            }
        }
        let (left, was) = (way.relay, way.state);
        let is_first = relay == way.retried && !way.outrun.contains(via);
        let is_wanted =
            way.is_lost() || relay == left || relay.is_none() || is_first || is_overtaking;
        let held = Some(std::mem::take(&mut way.held));
        self.is_busy = true;
        if !is_wanted || way.spoilers.contains(via) {
            return held;
        }
        way.echoed_micros = way.echoed_micros.max(at_micros);
        way.awaited_since = None;
        if echo.missing == 0 && (relay, State::Proven) == (left, was) {
            way.check_at = way.check_at.max(now - took + CHECK_EVERY);
        }
        if (relay, State::Proven) != (left, was) {
            way.set(now, relay, State::Proven);
        }
        let was_lost = matches!(was, State::Lost { .. });
        way.outrun.extend(left.filter(|_| is_overtaking || was_lost));
        way.outrun.remove(via);
        // Bulk is also slow when its writer's own link is full.
        if (was_lost || (is_overtaking && !is_bulk)) && relay != left {
            left.into_iter().for_each(|left| self.strike(now, left));
        }
        if !is_bulk && (relay != left || was_lost) {
            self.note_found(now, peer, relay);
        }
        if let Some(relay) = relay.filter(|_| was_lost && left.is_none() && self.needs_lost(cx)) {
            self.follow(now, relay);
        }
        held
    }

    /// A relay that reaches one member across a cut most likely reaches the rest. So each search for a direct way's
    /// replacement tries one such relay at once, and does not wait for its turn among hundreds.
    fn follow(&mut self, now: Time, relay: NodeId) {
        for (id, way) in &mut self.ways {
            let is_cut = !id.1 && way.is_lost() && way.relay.is_none() && way.is_in_use(now);
            if is_cut && !std::mem::replace(&mut way.has_followed, true) {
                way.hint.get_or_insert(relay);
            }
        }
    }

    /// Small messages have found a way to `peer`. Bulk follows them, and searches have a new relay to try.
    fn note_found(&mut self, now: Time, peer: NodeId, relay: Option<NodeId>) {
        let bulk = self.ways.entry((peer, true)).or_default();
        match relay {
            Some(_) => bulk.set(now, relay, State::Guessed),
            None => (bulk.step_at, bulk.steps) = (now, 0),
        }
        let is_seeking = |way: &&mut Way| relay.is_none() && way.is_lost() && way.is_in_use(now);
        for way in self.ways.values_mut().filter(is_seeking) {
            way.step_at = way.step_at.min(now + PROBE_GAP_MIN);
        }
    }

    /// The relay's other ways then retry their first choice, which may no longer be this one.
    fn strike(&mut self, now: Time, relay: NodeId) {
        for way in self.ways.values_mut().filter(|way| way.relay == Some(relay) && !way.is_lost()) {
            way.step_at = now;
        }
        self.strikes.entry(relay).or_default().add(now);
    }

    fn strikes_of(&self, relay: NodeId, now: Time) -> u32 {
        self.strikes.get(&relay).map_or(0, |it| it.count(now))
    }

    /// Whether `peer`'s direct way is lost, as of now or of when it was last used.
    fn is_lost(&self, peer: NodeId) -> bool {
        self.ways.get(&(peer, false)).is_some_and(Way::is_lost)
    }

    /// Whether a way for small messages to `peer` is being searched for.
    fn is_sought(&self, now: Time, peer: NodeId) -> bool {
        self.ways.get(&(peer, false)).is_some_and(|way| way.is_lost() && way.is_in_use(now))
    }

    /// Whether `peer`'s direct way is half way to being lost.
    fn is_silent(&self, now: Time, peer: NodeId) -> bool {
        self.ways.get(&(peer, false)).is_some_and(|way| {
            way.awaited_since.is_some_and(|since| since + PATIENCE / 2 + way.lateness <= now)
        })
    }

    /// Relays may die together. So while one in use is silent, those that would follow it are checked too.
    fn look_ahead(&mut self, now: Time, relays: &[NodeId]) {
        let used = Members::from_iter(
            self.ways.values().filter(|way| way.is_in_use(now)).flat_map(|way| way.relay),
        );
        // The transport takes a second to doubt a relay itself, and its ways show that sooner.
        let is_answered =
            |way: &&Way| way.latest.is_some_and(|(at, _)| now < at + PATIENCE / 2 + way.lateness);
        let answering =
            Members::from_iter(self.ways.values().filter(is_answered).flat_map(|way| way.relay));
        let is_doubted = |(id, way): (&WayId, &Way)| {
            way.relay.is_some_and(|it| !answering.contains(it))
                && !id.1
                && self.is_silent(now, id.0)
        };
        if used.iter().any(|relay| self.is_silent(now, relay)) || self.ways.iter().any(is_doubted) {
            let next = relays.iter().filter(|id| !self.hidden.contains(**id));
            for &id in next.take(CHECKED_AHEAD) {
                let way = self.ways.entry((id, false)).or_default();
                way.is_unchecked |= !way.is_lost();
            }
        }
    }

    /// Whether any way has a relay or is about to try one. To rank them is most of a review's work.
    fn needs_relays(&self, now: Time) -> bool {
        let seeks = |way: &Way| way.is_lost() && way.is_in_use(now) && way.step_at <= now;
        !self.far.is_empty() || self.ways.values().any(|way| way.relay.is_some() || seeks(way))
    }

    /// Those that may be able to relay, the likeliest and then the nearest first.
    fn relays(&self, cx: &Context) -> Vec<NodeId> {
        let is_out = |way: &Way| way.relay.is_some() || (way.is_lost() && way.is_in_use(cx.now));
        let others = cx.grid.outward_from(cx.me);
        let mut relays =
            Vec::from_iter(others.filter(|id| !self.ways.get(&(*id, false)).is_some_and(is_out)));
        relays.sort_by_cached_key(|&id| {
            let is_elsewhere = cx.grid.row_of(id) != cx.row();
            (
                self.is_lost(id),
                self.hidden.contains(id),
                self.is_silent(cx.now, id),
                self.strikes_of(id, cx.now),
                !self.fan.serving.contains(id),
                is_elsewhere,
            )
        });
        relays
    }

    /// See [`Fan::serving`]. In calm times the nearest relay is to come first, whichever is in use.
    fn serving(&self, now: Time) -> Members {
        let is_wary = self.strikes.values().any(|it| it.count(now) > 0);
        let is_served = |way: &Way| {
            let is_silent = way.awaited_since.is_some_and(|since| since + PATIENCE / 2 <= now);
            way.is_served && !way.is_lost() && !is_silent
        };
        let served = self.ways.iter().filter(|(id, way)| is_wary && !id.1 && is_served(way));
        served.flat_map(|(_, way)| way.relay).collect()
    }

    /// See [`Fan::likely`].
    fn likely(&self, now: Time, relays: &[NodeId]) -> Members {
        let is_likely = |&id: &NodeId| {
            let is_struck = self.strikes_of(id, now) > 0;
            !(is_struck || self.hidden.contains(id) || self.is_lost(id) || self.is_silent(now, id))
        };
        relays.iter().copied().take_while(is_likely).collect()
    }

    /// The public relay that comes first for a far peer.
    fn first_of(&self, relays: &[NodeId], id: WayId) -> Option<NodeId> {
        let spoilers = &self.ways.get(&id).filter(|_| self.far.contains(id.0))?.spoilers;
        let first = relays.iter().find(|relay| **relay != id.0 && !spoilers.contains(**relay))?;
        (!self.is_lost(*first) && !self.hidden.contains(*first)).then_some(*first)
    }

    /// Returns the probes to send, if it was time for a review.
    pub fn advance(&mut self, cx: &mut Context, life: Life) -> Option<Vec<(NodeId, Probe)>> {
        (self.is_busy && cx.is_due(self.review_at)).then_some(())?;
        let (now, mut probes) = (cx.now, Vec::new());
        self.own_lateness.note_timer((now - self.review_at) * self.was_busy.into());
        self.measure_lateness(now, cx.roster.faults());
        let cut_off = self.notice_losses(now);
        let is_relay = |id: &NodeId| !self.hidden.is_empty() && !self.hidden.contains(*id);
        self.lost_relays.extend(cut_off.iter().filter(is_relay));
        self.fan.serving = self.serving(now);
        let relays = if self.needs_relays(now) { self.relays(cx) } else { Vec::new() };
        self.fan.likely = self.likely(now, &relays);
        self.look_ahead(now, &relays);
        self.leave(now, &cut_off, &relays);
        self.guess(now, &relays);
        self.check(now, life, &mut probes);
        self.seek(now, life, &relays, self.needs_lost(cx), &mut probes);
        self.is_busy = self.ways.values().any(|way| way.is_in_use(now) || way.hint.is_some());
        (self.review_at, self.was_busy) = (cx.after(REVIEW_GAP), self.is_busy);
        Some(probes)
    }

    /// Few ways may be probed, and all of them liars'. So a way takes on others' lateness only if over f show it.
    fn measure_lateness(&mut self, now: Time, faults: usize) {
        let recent =
            |way: &Way| way.latest.filter(|(at, _)| now < *at + LATENESS_LAPSES).map(|it| it.1);
        let mut trips = Vec::from_iter(self.ways.values().filter_map(recent));
        trips.sort();
        let median = trips.get(trips.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let borne_out = trips.iter().nth_back(faults).copied().unwrap_or_default();
        // Bulk follows the peer's way for small messages, which comes just before it.
        let mut last = None;
        for (&(peer, _), way) in &mut self.ways {
            last = recent(way).map(|took| (peer, took)).or(last).filter(|it| it.0 == peer);
            let trip = median.min(borne_out.max(last.unwrap_or_default().1));
            way.lateness = (trip * 2).max(self.own_lateness.level() * 16).min(SAMPLE_MAX * 2);
        }
    }

    /// Returns the peers that can no longer be reached directly.
    fn notice_losses(&mut self, now: Time) -> Members {
        let mut cut_off = Members::default();
        for (&(peer, is_bulk), way) in &mut self.ways {
            if !way.is_in_use(now) {
                way.held.clear();
            }
            let patience = PATIENCE * (1 + u32::from(is_bulk))
                + way.quickest.unwrap_or_default().max(way.lateness);
            if way.awaited_since.is_some_and(|since| since + patience <= now) {
                way.set(now, way.relay, State::Lost { since: now });
                cut_off.extend((!is_bulk && way.relay.is_none()).then_some(peer));
            }
        }
        cut_off
    }

    /// A way does not wait for its own turn to find out that its relay has gone.
    fn leave(&mut self, now: Time, gone: &Members, relays: &[NodeId]) {
        let stranded =
            self.ways.iter().filter(|(_, way)| way.relay.is_some_and(|it| gone.contains(it)));
        for id in Vec::from_iter(stranded.map(|(id, _)| *id)) {
            let (first, way) = (self.first_of(relays, id), self.ways.entry(id).or_default());
            if first.is_some() {
                way.set(now, first, State::Guessed);
            } else if !way.is_lost() {
                way.set(now, way.relay, State::Lost { since: now });
            }
        }
    }

    /// Bulk goes as small messages do, and those go by the verdicts.
    fn guess(&mut self, now: Time, relays: &[NodeId]) {
        let is_open = |way: &Way| way.state == State::Guessed && way.awaited_since.is_none();
        let open = self.ways.iter().filter(|(_, way)| is_open(way));
        for id @ (peer, is_bulk) in Vec::from_iter(open.map(|(id, _)| *id)) {
            let followed = self.relay((peer, false)).filter(|_| is_bulk);
            let kept = self.relay(id).filter(|_| self.far.contains(peer));
            let relay = followed.or_else(|| self.first_of(relays, id)).or(kept);
            self.ways.entry(id).or_default().set(now, relay, State::Guessed);
        }
    }

    /// Probes the ways in use, and those by which a peer was heard. They take turns at the budget.
    fn check(&mut self, now: Time, life: Life, probes: &mut Vec<(NodeId, Probe)>) {
        let is_owed =
            |way: &Way| !way.is_lost() && (way.is_unchecked || way.awaited_since.is_some());
        let is_due = |way: &Way| match way.hint {
            Some(_) => way.check_at <= now + CHECK_GAP / 2,
            None => way.check_at <= now && is_owed(way),
        };
        let mut due = Vec::from_iter(self.ways.iter_mut().filter(|(_, way)| is_due(way)));
        due.sort_by_key(|(_, way)| way.check_at);
        for (&id, way) in due {
            if !self.checks.try_spend(now, CHECK_COSTS, SAVED) {
                return;
            }
            way.check_at = now + CHECK_GAP + way.lateness;
            probes.extend(way.hint.take().map(|via| way.probe(now, life, id, via)));
            if is_owed(way) {
                way.is_unchecked = false;
                way.awaited_since.get_or_insert(now);
                probes.push(way.probe(now, life, id, way.relay.unwrap_or(id.0)));
            }
        }
    }

    /// Whether more members are lost than may be faulty, so that some of them may be needed.
    fn needs_lost(&self, cx: &Context) -> bool {
        let lost = self.ways.iter().filter(|(_, way)| way.is_lost() && way.is_in_use(cx.now));
        Members::from_iter(lost.map(|(id, _)| id.0)).len() > cx.roster.faults()
    }

    /// Takes a step for each way that is lost, and retries the first choice of each that has left it.
    fn seek(
        &mut self,
        now: Time,
        life: Life,
        relays: &[NodeId],
        needs_lost: bool,
        probes: &mut Vec<(NodeId, Probe)>,
    ) {
        let turn = |(&id, way): (&WayId, &Way)| {
            let urgency = match way.state {
                _ if now < way.step_at || !way.is_in_use(now) => return None,
                // Each try of bulk takes connections, so it waits for the search of small messages.
                State::Lost { .. } if id.1 && self.is_sought(now, id.0) => return None,
                State::Lost { since } => u8::from(since + SEARCH_OLD <= now && way.steps >= 4),
                State::Proven if way.relay.is_some() => 1,
                _ => return None,
            };
            Some((urgency, !way.is_new_search(now), way.step_at, id))
        };
        let mut due = Vec::from_iter(self.ways.iter().filter_map(turn));
        due.sort();
        for (.., id @ (peer, _)) in due {
            let first =
                if self.far.contains(peer) { self.first_of(relays, id) } else { Some(peer) };
            let first = self.relay((peer, false)).filter(|_| id.1).or(first);
            let way = self.ways.entry(id).or_default();
            let State::Lost { since } = way.state else {
                let first = first.filter(|first| Some(*first) != way.relay);
                // A slow relay may be lying, and its lateness would earn it patience.
                let is_slow = way.is_slow(id.1);
                if (is_slow || first.is_some()) && !self.steps.try_spend(now, STEP_COSTS, SAVED) {
                    return;
                }
                let direct = (is_slow && way.races.is_multiple_of(DIRECT_EVERY)).then_some(peer);
                let via = if is_slow { way.rival(peer, relays, &mut self.fan) } else { first };
                probes
                    .extend(direct.into_iter().chain(via).map(|via| way.probe(now, life, id, via)));
                way.retried = first.filter(|_| !is_slow);
                way.steps = way.steps.saturating_add(1);
                way.step_at = now + doubled(RETURN_GAP_MIN, way.steps, RETURN_GAP_MAX);
                continue;
            };
            if self.steps.ready_at(SAVED) > now {
                return;
            }
            let spend = |it: &mut Budget| {
                it.try_spend(now, COSTLY_RETRY_GAP_MAX, COSTLY_RETRY_GAP_MAX * SPARE_STEPS_SAVED)
            };
            let is_allowed = needs_lost
                || way.steps < SURE_STEPS
                || (way.is_new_search(now) && spend(&mut self.new_spare_steps))
                || spend(&mut self.spare_steps);
            if !is_allowed {
                continue;
            }
            self.steps.spend(now, STEP_COSTS);
            let is_new =
                |it: &NodeId| *it != peer && Some(*it) != way.relay && !way.spoilers.contains(*it);
            let others = Vec::from_iter(relays.iter().copied().filter(is_new));
            let other = match way.relay {
                Some(_) => self.fan.pick(&others, way.steps as usize, &mut way.start),
                None => self.fan.pick_from_both_ends(&others, way.steps as usize),
            };
            if others.is_empty() || (way.steps as usize > others.len() && since + SEARCH_OLD <= now)
            {
                way.spoilers = Members::default();
            }
            let vias = [Some(peer), way.relay, other].into_iter().flatten();
            probes.extend(vias.map(|via| way.probe(now, life, id, via)));
            way.steps = way.steps.saturating_add(1);
            way.step_at =
                now + ((now - since) / 8).clamp(PROBE_GAP_MIN, COSTLY_RETRY_GAP_MAX) + way.lateness;
        }
    }
}
