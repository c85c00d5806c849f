//! Decides when a voter that is away could keep up with the rounds again.
//!
//! The feed must leave half of its link free, large views must come at the rate that the rounds need, and its
//! [capacity](super::capacity) must suffice. Where peers send no trains, a [probe](super::probe) must come in time instead.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::AWAY_FOR;
use super::capacity::{Capacity, busy_rate};
use super::probe::{Limits, Probe, needed_rate};
use crate::base::Base;
use crate::lattice::Round;
use crate::members::Members;
use crate::read::LOOK_EVERY;
use crate::samples::SLOW_BY;
use crate::timing::IDLE_AFTER;
use crate::{NodeId, Time};

/// Fewer bytes say little about the link's rate.
const TIMED_BYTES_MIN: usize = 4 << 10;
/// If a view has fewer gaps between its pieces, most may be waits for TCP's window.
const TIMED_GAPS_MIN: usize = 3;
/// A busy machine reads several pieces at once, so one view can seem quick. The verdict is that of so many gaps.
const JUDGED_GAPS: RangeInclusive<usize> = 6..=32;

/// After so many, the link may only have become longer.
const FAILED_PROBES_MAX: u32 = 4;

/// A view that is arriving.
#[derive(Default)]
struct Arrival {
    began_at: Time,
    first_bytes: usize,
    bytes: usize,
    /// When its last piece came, and whether each after the first came more slowly than the rounds need.
    piece_at: Time,
    were_slow: Vec<bool>,
}

#[derive(Default)]
pub(super) struct Headroom {
    arrival: Option<Arrival>,
    /// When the last whole view began to arrive, and its bytes.
    last_at: Option<Time>,
    last_bytes: usize,
    /// [`Arrival::were_slow`] of the last few large views, newest last, and until when those show a thin link.
    were_slow: VecDeque<bool>,
    thin_until: Time,
    /// The feed alone shows that there is no room, until then.
    crowded_until: Time,
    /// Pings are slow until then. That is a queue, unless trains show that the link has only become longer.
    queued_until: Time,
    /// How many probes have failed since trains last gave a verdict.
    failed_probes: u32,
    /// Since when it has been asking for trains.
    checked_from: Option<Time>,
    /// When those last showed too little.
    too_thin_at: Option<Time>,
    probe: Option<Probe>,
    probe_at: Time,
    /// Whether the last probe passed, and when it ended.
    verdict: Option<(bool, Time)>,
    /// The round and the time from which it measures the rounds' pace.
    pace_from: Option<(Round, Time)>,
    /// The bytes a second that the rounds would bring, once it has measured that.
    needed: f64,
}

impl Headroom {
    pub fn note_piece(&mut self, now: Time, (bytes, is_last): (usize, bool)) {
        if let Some(view) = &mut self.arrival {
            let gap = now - view.piece_at;
            let is_judged = self.needed > 0.0 && view.were_slow.len() < *JUDGED_GAPS.end();
            view.were_slow
                .extend(is_judged.then_some(gap.as_secs_f64() * self.needed > bytes as f64));
        }
        let new = Arrival { began_at: now, first_bytes: bytes, ..Arrival::default() };
        let view = self.arrival.get_or_insert(new);
        (view.bytes, view.piece_at) = (view.bytes + bytes, now);
        let Some(Arrival { began_at, first_bytes, bytes, were_slow, .. }) =
            self.arrival.take_if(|_| is_last)
        else {
            return;
        };
        self.last_bytes = bytes;
        let period = began_at - self.last_at.replace(began_at).unwrap_or(began_at);
        if bytes >= first_bytes + TIMED_BYTES_MIN {
            let took = (now - began_at).mul_f64(bytes as f64 / (bytes - first_bytes) as f64);
            let lasts = if took * 2 > period { period.max(took) * 2 } else { took };
            self.crowded_until = now + lasts;
        }
        if were_slow.len() >= TIMED_GAPS_MIN {
            self.judge_gaps(now, were_slow);
        }
    }

    /// A probe cannot show this: its few bytes fit in a shaper's burst, and TLS hands them on together.
    fn judge_gaps(&mut self, now: Time, were_slow: Vec<bool>) {
        let all = &mut self.were_slow;
        all.extend(were_slow);
        all.drain(..all.len().saturating_sub(*JUDGED_GAPS.end()));
        let slow = all.iter().filter(|it| **it).count();
        // Pieces are often read in pairs, so under half of a thin link's gaps are slow. A good one has hardly any.
        if JUDGED_GAPS.contains(&all.len()) && slow * 3 > all.len() {
            self.thin_until = now + IDLE_AFTER;
        } else if slow * 16 <= all.len() {
            self.thin_until = now;
        }
    }

    /// Call this whenever the snapshot is one that the feed has brought, or is as new.
    pub fn note_view(&mut self, base: &Base) {
        let (now, round) = (base.cx.now, base.round());
        let (first_round, first_at) = *self.pace_from.get_or_insert((round, now));
        if now >= first_at + LOOK_EVERY * 4 {
            let pace = (round - first_round) as f64 / (now - first_at).as_secs_f64();
            // A wave has signatures, and is packed less well than the feed.
            let for_waves = self.last_bytes as f64 * 2.0 * pace;
            self.needed = needed_rate(base.cx.roster.voters().len(), pace) + for_waves;
        }
        // The load may have changed since.
        self.pace_from.take_if(|_| now > first_at + AWAY_FOR);
    }

    /// A view is awaited, and only that can show that the link is crowded no more.
    pub fn note_behind(&mut self, now: Time) {
        (self.is_crowded(now)
            && (self.is_receiving() || self.last_at.is_some_and(|at| now > at + LOOK_EVERY * 4)))
        .then(|| self.crowded_until = self.crowded_until.max(now + LOOK_EVERY * 4));
    }

    pub fn note_queue(&mut self, now: Time) {
        self.queued_until = now + LOOK_EVERY;
    }

    pub fn is_receiving(&self) -> bool {
        self.arrival.is_some()
    }

    /// Whether the feed fills the link and has just ended a view, or has taken over `most` for one. That is then forgotten.
    pub fn take_doubt(&mut self, now: Time, most: Duration) -> bool {
        self.arrival.take_if(|it| now > it.began_at + most).is_some()
            || self.is_crowded(now) && !self.is_receiving()
    }

    fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until.max(self.thin_until).max(self.queued_until)
    }

    /// Whether trains have lately shown that there is no room.
    pub fn has_proved_thin(&self, now: Time) -> bool {
        self.too_thin_at.is_some_and(|at| now < at + AWAY_FOR)
    }

    /// When the link last proved too thin.
    pub fn thin_at(&self) -> Time {
        let failed_at = self.verdict.filter(|it| !it.0).map(|it| it.1);
        self.too_thin_at
            .max(failed_at)
            .unwrap_or_default()
            .max(self.crowded_until)
            .max(self.thin_until)
    }

    /// Whether the link has room, if that has lately shown.
    pub fn has_room(&self, now: Time) -> Option<bool> {
        let probed = self.verdict.filter(|(_, at)| now < *at + LOOK_EVERY * 6).map(|it| it.0);
        if self.is_crowded(now) { Some(false) } else { probed }
    }

    pub fn handle_zeros(&mut self, base: &mut Base, from: NodeId) {
        self.probe
            .as_mut()
            .is_some_and(|it| it.handle_zeros(base, from))
            .then(|| self.end_probe(base.cx.now, true));
    }

    /// Probes take at most a fifth of a thin link.
    fn end_probe(&mut self, now: Time, has_passed: bool) {
        let took = self.probe.take().map_or(Duration::ZERO, |it| now - it.began_at);
        self.probe_at = now + (took * 4).clamp(LOOK_EVERY * 4, AWAY_FOR / 6);
        self.verdict = Some((has_passed, now));
        self.failed_probes += u32::from(!has_passed);
    }

    /// Call this once it is worth knowing. `clear_trip` is to the nearest peer, with no queue, and trains are
    /// `gap` apart. Each probe goes to another of those who are not `away`, so that no liar can keep this voter out.
    pub fn advance(
        &mut self,
        base: &mut Base,
        capacity: &mut Capacity,
        (clear_trip, gap): (Duration, Duration),
        away: &Members,
    ) {
        let now = base.cx.now;
        if self.probe.as_ref().is_some_and(|it| base.cx.is_due(it.due_at)) {
            self.end_probe(now, false);
        }
        let Some((_, first_at)) = self.pace_from else { return };
        let due_at = self
            .probe_at
            .max(self.crowded_until)
            .max(self.thin_until)
            .max(first_at + LOOK_EVERY * 4);
        if self.probe.is_some() || capacity.is_surveying() || self.needed == 0.0 {
            return;
        }
        // An idle fleet needs next to nothing, but its next load would flood the link.
        let needed = self.needed.max(busy_rate(base));
        match self.checked_from.take() {
            None if !base.cx.is_due(due_at) => return,
            // A train crowds a very thin link's feed out, so it goes only where a probe cannot tell.
            None if capacity.is_in_doubt(base) || self.failed_probes >= FAILED_PROBES_MAX => {
                self.checked_from = Some(now);
                capacity.check(now, needed);
                return base.cx.go_on_soon();
            }
            None => {}
            Some(began_at) => {
                if let Some(is_below) = capacity.is_below(needed) {
                    self.probe_at = now + gap.max(((now - began_at) * 4).min(AWAY_FOR / 6));
                    (self.verdict, self.failed_probes) = (Some((!is_below, now)), 0);
                    (!is_below).then(|| self.queued_until = now);
                    return self.too_thin_at = is_below.then_some(now);
                }
            }
        }
        if now < self.queued_until {
            return self.end_probe(now, false);
        }
        let (cx, signers) = (&base.cx, &base.kernel.snapshot().certificate.votes.signers);
        let fit = Vec::from_iter(signers.iter().filter(|id| *id != cx.me && !away.contains(*id)));
        let is_near = |id: &NodeId| cx.grid.region_of(*id) == cx.grid.region_of(cx.me);
        let near = Vec::from_iter(cx.others().filter(|id| is_near(id) && !away.contains(*id)));
        let bytes_a_second = needed;
        let limits = Limits { trip: clear_trip + SLOW_BY, slack: LOOK_EVERY / 4, bytes_a_second };
        let among =
            if near.is_empty() || base.cx.below(4) == 0 && !fit.is_empty() { fit } else { near };
        self.probe = base.cx.pick(&among).map(|peer| Probe::begin(base, peer, limits, false));
    }
}

/// Four sites share a line of 12 Mbit/s, on which a view takes a quarter of its period. The rounds need 19.
#[test]
fn views_that_come_more_slowly_than_the_rounds_need_show_that_there_is_no_room() {
    let has_room = |gap_ms: u64, stall_ms: u64| {
        let mut headroom = Headroom { needed: 2.4e6, ..Headroom::default() };
        for (view, piece) in (0..3).flat_map(|view| (0..12).map(move |piece| (view, piece))) {
            let at = view * 600 + piece * gap_ms + piece.min(3) * stall_ms;
            headroom.note_piece(Time::from_millis(at), (16 << 10, piece == 11));
        }
        headroom.has_room(Time::from_millis(1799))
    };
    assert_eq!([has_room(11, 0), has_room(2, 0), has_room(2, 60)], [Some(false), None, None]);
}

/// On that line a view among 600 has six pieces, which are read in pairs, and some views all at once.
#[test]
fn a_few_views_that_seem_quick_do_not_outweigh_many_slow_ones() {
    let mut headroom = Headroom { needed: 2.1e6, ..Headroom::default() };
    let mut has_room_after = |view: u64, gap_ms: u64| {
        let at = |piece: u64| Time::from_millis(view * 300 + piece / 2 * gap_ms);
        (0..6).for_each(|piece| headroom.note_piece(at(piece), (16 << 10, piece == 5)));
        headroom.has_room(Time::from_millis(view * 300 + 299))
    };
    has_room_after(0, 22);
    assert!((1..60).all(|view| has_room_after(view, 22 * u64::from(view % 12 < 8)) == Some(false)));
    assert_eq!((60..68).map(|view| has_room_after(view, 2)).last(), Some(None));
}
