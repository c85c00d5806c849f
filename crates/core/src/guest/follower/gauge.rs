//! Tells an upstream that holds views back from a long link that is full.
//!
//! While the follower is behind, it pings its voters without pause. A full link delays every pong, and no liar can
//! hurry one. Some routers let small packets pass a queue, so the views' bytes must also come far slower than they have.

use std::time::Duration;

use crate::Time;
use crate::context::doubled;
use crate::samples::Samples;

/// A view needs a few round trips to fill a link, for the last one's receipt and TCP's slow start.
const IDLE_TRIPS: u32 = 5;
/// Pongs must have been prompt for the last so many of those.
const PROMPT_TRIPS: u32 = 3;
/// What a busy machine or a further region adds to a prompt pong.
const PONG_SLACK: Duration = Duration::from_millis(40);
/// Fewer bytes say nothing of a link's rate.
const TIMED_BYTES_MIN: usize = 16 << 10;
/// After so many upstreams in a row, the fault is more likely elsewhere, and the next gets twice as long.
const LEFT_PER_DOUBLING: u32 = 3;

/// One voter's pongs.
#[derive(Default)]
pub(super) struct Echo {
    pub least: Option<Duration>,
    pub last: Duration,
    /// Every ping has been answered promptly from the first of these times to the second.
    prompt: Option<(Time, Time)>,
}

impl Echo {
    /// `clear_trip` is the least that any voter's has taken.
    pub fn note_pong(&mut self, now: Time, pinged_at: Time, clear_trip: Option<Duration>) {
        let took = now - pinged_at;
        (self.least, self.last) = (Some(self.least.unwrap_or(took).min(took)), took);
        let run = self.prompt.filter(|(_, until)| pinged_at <= *until + PONG_SLACK);
        let is_prompt = took <= clear_trip.unwrap_or(took) * 5 / 4 + PONG_SLACK;
        self.prompt = is_prompt.then(|| (run.map_or(pinged_at, |it| it.0), now));
    }

    /// Whether the link has had no queue for the last few round trips.
    pub fn is_clear(&self, now: Time, trip: Duration) -> bool {
        self.prompt.is_some_and(|(since, until)| {
            since + trip * PROMPT_TRIPS <= until && now <= until + trip + PONG_SLACK
        })
    }
}

#[derive(Default)]
pub(super) struct Gauge {
    /// What a KiB has taken in the last few large views.
    per_kib: Samples<9>,
    /// When the first piece of the view on its way came, and the bytes since.
    view: Option<(Time, usize)>,
    /// Since when the follower has been behind and had no certificate, and the bytes that have come meanwhile.
    wait: Option<(Time, usize)>,
    /// When a piece last came.
    pub piece_at: Time,
    /// How many more upstreams it has left than have then been quick.
    left: u32,
}

impl Gauge {
    pub fn note_piece(&mut self, now: Time, bytes: usize, is_last: bool) {
        self.piece_at = now;
        self.wait.iter_mut().for_each(|it| it.1 += bytes);
        self.view = Some(self.view.map_or((now, 0), |(at, sum)| (at, sum + bytes)));
        if let Some((at, bytes)) = self.view.filter(|it| it.1 >= TIMED_BYTES_MIN) {
            let sample = (now - at) / (bytes >> 10) as u32;
            (is_last || self.per_kib.is_empty()).then(|| self.per_kib.add(sample));
        }
        self.view.take_if(|_| is_last);
    }

    pub fn note_certificate(&mut self, now: Time, trip: Duration) {
        let is_quick = self.wait.take().is_none_or(|(since, _)| now < since + trip * IDLE_TRIPS);
        self.left = self.left.saturating_sub(is_quick.into());
    }

    /// The follower has a new upstream. `was_idle`: it has left the last at this gauge's word.
    pub fn note_move(&mut self, was_idle: bool) {
        (self.view, self.wait, self.left) = (None, None, self.left + u32::from(was_idle));
    }

    /// Call it in each turn. Returns from when the upstream has had its time, unless its bytes explain the wait.
    pub fn idle_from(&mut self, now: Time, is_behind: bool, trip: Duration) -> Option<Time> {
        self.wait = is_behind.then(|| self.wait.unwrap_or((now, 0)));
        let (since, bytes) = self.wait?;
        let to_begin = doubled(trip * IDLE_TRIPS, self.left / LEFT_PER_DOUBLING, Duration::MAX);
        // The quickest view may have had a shared line to itself.
        let busy = self.per_kib.usual() * (bytes >> 10) as u32;
        // A piece counts only once it has all come.
        let for_piece = self.per_kib.least() * (TIMED_BYTES_MIN >> 10) as u32;
        Some(since + to_begin.max(for_piece * 2) + busy * 2)
    }
}

#[test]
fn a_view_that_begins_late_and_comes_at_the_usual_rate_is_not_idle() {
    let (mut gauge, ms) = (Gauge::default(), Duration::from_millis);
    let is_idle_at = |gauge: &mut Gauge, at| gauge.idle_from(ms(at), true, ms(150)) <= Some(ms(at));
    // 16 KiB take 40 ms, or 10 while the line is not shared.
    for (view, took) in (0..9).zip([10, 40, 40].into_iter().cycle()) {
        gauge.note_piece(ms(view * 100), 0, false);
        gauge.note_piece(ms(view * 100 + took), TIMED_BYTES_MIN, true);
    }
    assert_eq!([1000, 1700, 1750].map(|at| is_idle_at(&mut gauge, at)), [false, false, true]);
    gauge.note_move(true);
    assert!(!is_idle_at(&mut gauge, 3000));
    for (at, pieces) in [(3300, 1), (3450, 1), (3600, 3), (3750, 4), (3900, 3)] {
        assert!(!is_idle_at(&mut gauge, at), "at {at}");
        gauge.note_piece(ms(at), pieces * TIMED_BYTES_MIN, false);
    }
}
