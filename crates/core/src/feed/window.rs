//! When a subscriber's link has room for another view.
//!
//! A view may leave once the last has been received, or should have left the narrowest point of the way. So a
//! long link is kept busy, and no more than one view ever queues. Receipts are random, so a subscriber cannot
//! give one for a view that it has not read.

use std::collections::VecDeque;
use std::time::Duration;

use stillframe_kernel::DATE_HOLDS_FOR;

use crate::Time;
use crate::samples::SLOW_BY;

/// Fewer bytes say more about the round trip than about the link's rate.
const TIMED_BYTES_MIN: usize = 8 << 10;
/// On a link that is always full, even the quickest receipt has queued.
const TRIP_MAX: Duration = Duration::from_millis(400);
/// A follower is fit to feed others if it is this near, and its link carries 32 Mbit/s.
const QUICK_TRIP_MAX: Duration = Duration::from_millis(30);
const QUICK_PER_KIB_MAX: Duration = Duration::from_micros(250);

struct Sent {
    receipt: u32,
    at: Time,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Window {
    unreceived: VecDeque<Sent>,
    least_trip: Option<Duration>,
    /// What each KiB adds to that.
    per_kib: Option<Duration>,
    is_slow: bool,
}

impl Window {
    pub fn opens_at(&self) -> Time {
        match (self.unreceived.len(), self.unreceived.back()) {
            (_, None) => Time::ZERO,
            (1, Some(sent)) if sent.bytes < TIMED_BYTES_MIN => Time::ZERO,
            // An eighth of the link is left for the answers to polls.
            (1, Some(Sent { at, bytes, .. })) => {
                self.per_kib.map_or(Time::MAX, |it| *at + it * (bytes >> 10) as u32 * 9 / 8)
            }
            _ => Time::MAX,
        }
    }

    pub fn note_sent(&mut self, now: Time, receipt: u32, bytes: usize) {
        self.unreceived.push_back(Sent { receipt, at: now, bytes });
    }

    pub fn note_received(&mut self, now: Time, receipt: u32) {
        let Some(sent) = self.unreceived.pop_front_if(|it| it.receipt == receipt) else { return };
        let took = now.saturating_sub(sent.at);
        let least = *self.least_trip.insert(took.min(self.least_trip.unwrap_or(took)));
        self.is_slow = if sent.bytes > 0 { took > DATE_HOLDS_FOR / 2 } else { self.is_slow };
        if sent.bytes >= TIMED_BYTES_MIN {
            let sample = (took - least.min(TRIP_MAX)) / (sent.bytes >> 10) as u32;
            self.per_kib = Some((sample + self.per_kib.unwrap_or(sample)) / 2);
        }
    }

    /// Whether the last view has taken so long that the next one's certificate could come too late to be dated (R17).
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn is_very_far(&self) -> bool {
        self.least_trip > Some(SLOW_BY * 2)
    }

    pub fn is_quick(&self) -> bool {
        self.least_trip.is_some_and(|it| it <= QUICK_TRIP_MAX)
            && self.per_kib.is_none_or(|it| it <= QUICK_PER_KIB_MAX)
    }
}

#[test]
fn a_second_view_leaves_when_the_first_should_have_passed_and_a_third_only_on_a_true_receipt() {
    let (mut window, ms) = (Window::default(), Time::from_millis);
    window.note_sent(ms(0), 1, 0);
    window.note_received(ms(100), 1);
    window.note_sent(ms(100), 2, 80 << 10);
    assert_eq!(window.opens_at(), Time::MAX, "the rate is not known yet");
    window.note_received(ms(280), 2);
    window.note_sent(ms(300), 3, 80 << 10);
    assert_eq!(window.opens_at(), ms(390));
    window.note_sent(ms(390), 4, 80 << 10);
    window.note_received(ms(400), 4);
    assert_eq!(window.opens_at(), Time::MAX);
    window.note_received(ms(480), 3);
    assert_eq!(window.opens_at(), ms(480));
    assert!(!window.is_quick());
}
