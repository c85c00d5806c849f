//! Measures how long bulk queues between this node and its neighbours.
//!
//! Small messages overtake bulk, so a round's other timings do not show that. A **tracer** travels there
//! and back behind the bulk. It counts for as long as it is out, so a queue shows while it builds up, and
//! its return proves that all which was sent before it has arrived or is lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand_chacha::rand_core::Rng;

use crate::base::{Pace, Peers};
use crate::context::{Context, shuffle};
use crate::read::LOOK_EVERY;
use crate::spread::LARGE_BYTES_MIN;
use crate::timing::{BUSY_TIMER_LATE, LAPSE_AFTER};
use crate::{Message, NodeId, Time};

/// A delay that a link of this rate would not explain is a stall, which a slower pace does not mend.
const BYTES_PER_SECOND_MIN: f64 = 25_000.0;
/// Among few, an entry is worth a tracer if it takes this many bytes to reach all.
const TRACED_FROM_BYTES: usize = 8 << 10;
/// Among many, if its value has this many.
const BULKY_FROM_BYTES: usize = 4000;
const TRACED_MAX: usize = 11;

/// What may be due to a queue.
#[derive(Clone, Copy)]
pub(crate) struct Signs {
    /// This node has an entry out that no view shows yet.
    pub is_uncovered: bool,
    pub are_values_late: bool,
    /// It has dropped out of the rounds, and fetches views.
    pub is_behind: bool,
}

#[derive(Default)]
pub(crate) struct Gauge {
    /// The recent tracers, oldest first, each with the time at which it left.
    sent: VecDeque<(u64, Time)>,
    /// For each neighbour that is being traced, when the newest tracer that it has returned left and came back.
    returned: BTreeMap<NodeId, (Time, Time)>,
    /// The recent delays that liars cannot have caused, longest first, each with the time of its end. A
    /// tracer that never returns leaves none, since an outage is no queue.
    delays: VecDeque<(Time, Duration)>,
    /// When more neighbours than may lie were last overdue, and when any was.
    met_at: Option<Time>,
    overdue_at: Time,
    /// When the last entry that a tracer followed left, and the size of the last entry's value.
    entry_at: Time,
    value_bytes: usize,
    is_behind: bool,
}

impl Gauge {
    /// Whether this node's entries are large enough to be worth tracers among many.
    pub fn has_bulk(&self) -> bool {
        self.value_bytes >= BULKY_FROM_BYTES
    }

    pub fn is_tracing(&self) -> bool {
        !self.returned.is_empty()
    }

    /// Sends a tracer after the entry that has just gone out. A flood is easier to prevent than to end,
    /// so one goes now and then with no sign of a queue.
    pub fn follow_entry(&mut self, cx: &mut Context, value_bytes: usize, are_entries_slow: bool) {
        self.value_bytes = value_bytes;
        let is_due = self.sent.back().is_none_or(|(_, at)| cx.now > *at + LAPSE_AFTER);
        let is_needed = are_entries_slow
            || self.is_queued(cx.now)
            || value_bytes > LARGE_BYTES_MIN
            || (is_due && value_bytes * cx.others().count() >= TRACED_FROM_BYTES);
        if is_needed && (cx.grid.is_flat() || self.has_bulk()) {
            self.trace(cx);
            self.entry_at = cx.now;
        }
    }

    /// Call this at each look at the board. Tracers go on until no queue is remembered.
    pub fn look(&mut self, cx: &mut Context, signs: Signs) {
        self.is_behind = signs.is_behind;
        let is_large = self.value_bytes > LARGE_BYTES_MIN && signs.is_uncovered;
        let is_late = signs.is_behind || (signs.are_values_late && self.has_bulk());
        if is_large || is_late || self.is_queued(cx.now) {
            self.trace(cx);
        } else if self.sent.back().is_none_or(|(_, at)| cx.now > *at + LAPSE_AFTER / 4) {
            self.returned.clear();
        }
    }

    fn is_queued(&self, now: Time) -> bool {
        self.met_at.is_some_and(|at| now < at + LAPSE_AFTER)
    }

    fn trace(&mut self, cx: &mut Context) {
        if !self.is_tracing() {
            let rows = (0..cx.grid.rows()).filter(|row| *row != cx.row());
            let sources = rows.flat_map(|row| cx.grid.sources(cx.me, row).next());
            let mut to = Vec::from_iter(sources.chain(cx.row_mates()));
            shuffle(&mut to, &mut cx.rng);
            self.returned
                .extend(to.into_iter().take(TRACED_MAX).map(|id| (id, Default::default())));
            self.sent.clear();
        }
        // A liar must not be able to return a tracer that it has not read.
        let number = cx.rng.next_u64();
        self.sent.push_back((number, cx.now));
        while self.sent.pop_front_if(|(_, at)| cx.now > *at + LAPSE_AFTER * 4).is_some() {}
        cx.send_all(self.returned.keys().copied().collect(), Message::Tracer(number));
    }

    pub fn handle_echo(&mut self, now: Time, from: NodeId, number: u64) {
        if let Some(&(_, at)) = self.sent.iter().find(|(sent, _)| *sent == number) {
            let newest = self.returned.get_mut(&from).filter(|(left_at, _)| *left_at < at);
            newest.into_iter().for_each(|newest| *newest = (at, now));
        }
    }

    /// Brings `pace` up to date. Call it in every turn.
    pub fn measure(&mut self, cx: &Context, peers: &Peers, pace: &mut Pace) {
        let now = cx.now;
        if !self.is_tracing() {
            return (pace.queue_peak, pace.queueing, pace.queued_until) = Default::default();
        }
        let is_present = |id: NodeId| !peers.is_gone(id) && !peers.is_passed_over(id, now);
        let present = self.returned.iter().filter(|(id, _)| is_present(**id));
        let mut drained = Vec::from_iter(present.map(|(_, times)| *times));
        let progress = |(left_at, back_at): &(Time, Time)| (*left_at, Reverse(*back_at));
        drained.sort_unstable_by_key(progress);
        let none = (now, now);
        let slowest = *drained.first().unwrap_or(&none);
        // Among many, all but one of the neighbours may lie. That one's echo counts even if it is passed over.
        let believed = match cx.grid.is_flat() {
            true => drained.get(cx.roster.faults()).or(drained.last()),
            false => drained.last().and(self.returned.values().max_by_key(|it| progress(it))),
        };
        let (left_at, back_at) = *believed.unwrap_or(&none);
        // A pause of this node's holds up every tracer, and so do full processors, which more tracers would fill further.
        let slack = BUSY_TIMER_LATE + pace.mean_crowding() * 2;
        let due_at = |at: Time| (at + pace.trips.far * 5 / 4 + slack).max(pace.woke_at(now));
        let overdue_after = |returned: Time| {
            let next = self.sent.iter().find(|(_, at)| *at > returned);
            next.map_or(Duration::ZERO, |(_, at)| now.saturating_sub(due_at(*at)))
        };
        let (overdue, delay) = (overdue_after(left_at), back_at.saturating_sub(due_at(left_at)));
        if !overdue_after(slowest.0).is_zero() {
            self.overdue_at = now;
        }
        if !overdue.is_zero() || (!delay.is_zero() && back_at == now) {
            self.met_at = Some(now);
        }
        if back_at == now {
            while self.delays.pop_back_if(|(_, earlier)| *earlier <= delay).is_some() {}
            self.delays.push_back((now, delay));
        }
        let kept_for = LAPSE_AFTER * 2 * u32::from(self.is_queued(now));
        self.delays.retain(|(at, _)| now < *at + kept_for);

        let bytes = self.value_bytes * cx.others().count();
        let explained = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let longest = if self.is_behind { LAPSE_AFTER } else { explained.min(LAPSE_AFTER) };
        let remembered = self.delays.front().map_or(Duration::ZERO, |(_, delay)| *delay);
        pace.queue_peak = remembered.max(overdue).min(longest);
        pace.queueing = pace.queue_peak * u32::from(now <= self.overdue_at + LOOK_EVERY * 2);
        pace.drained_at = slowest.0;
        let is_entry_out =
            left_at < self.entry_at && (cx.grid.is_flat() || !pace.queueing.is_zero());
        pace.queued_until = if is_entry_out { self.entry_at + longest } else { Time::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Roster, Tuning};

    /// The queue that a node among many sees after 3 s, if one neighbour is slow, and the others hear nothing.
    fn queueing(does_slow_one_echo: bool) -> Duration {
        let roster = Roster::stand_in(49, 1).0.into();
        let mut cx = Context::new(roster, 0, Tuning::default(), [0; 32], Time::ZERO);
        let (mut gauge, mut peers, mut pace) = (Gauge::default(), Peers::new(&cx), Pace::new(&cx));
        gauge.follow_entry(&mut cx, 60_000, false);
        let slow = *gauge.returned.keys().next().unwrap();
        peers.slow.insert(slow);
        for _ in 0..12 {
            let (number, _) = *gauge.sent.back().unwrap();
            does_slow_one_echo.then(|| gauge.handle_echo(cx.now, slow, number));
            cx.now += LOOK_EVERY;
            pace.age(cx.now);
            gauge.measure(&cx, &peers, &mut pace);
            gauge.trace(&mut cx);
        }
        pace.queueing
    }

    #[test]
    fn deaf_neighbours_are_no_queue_while_a_passed_over_one_returns_its_tracers() {
        assert_eq!(queueing(true), Duration::ZERO);
        assert!(queueing(false) > Duration::from_secs(2));
    }
}
