//! How much of the follower's waiting a voter puts down to its own link.
//!
//! A follower leaves an upstream that is late. But this voter left the rounds for want of a link, and there
//! a second upstream would only share that. Pings to the gateway show whether the link is full, since they
//! queue with the views, and the upstream cannot hold them up.

use std::time::Duration;

use super::STARVED_FOR;
use crate::Time;
use crate::read::LOOK_EVERY;
use crate::samples::Samples;

/// What any upstream may take while its pieces keep coming. A liar can use all of it.
const GRANTED: Duration = STARVED_FOR.saturating_mul(2);
/// A queue of a second at the link grants this many more.
const QUEUES_GRANTED: u32 = 60;
pub(super) const PING_EVERY: Duration = LOOK_EVERY.saturating_mul(2);

#[derive(Default)]
pub(super) struct LinkDelay {
    /// When it last subscribed or got a piece, and the last few gaps between those.
    piece_at: Option<Time>,
    gaps: Samples<5>,
    /// How long the gateway's last few pings took, and when the newest of them left.
    pings: Samples<5>,
    passed_at: Time,
    /// When a view last came, or else the first piece. And when it last took another gateway's word for the queue.
    viewed_at: Option<Time>,
    checked_at: Option<Time>,
    /// The link's round trip with no queue: the least that it has had, in the rounds or since.
    clear_trip: Option<Duration>,
}

/// When the oldest ping left that each has not answered.
pub(super) struct OpenPings {
    pub gateway: Option<Time>,
    pub upstream: Option<Time>,
}

impl LinkDelay {
    /// `clear_trip` is zero if the rounds never showed it.
    pub fn new(clear_trip: Duration) -> Self {
        Self { clear_trip: Some(clear_trip).filter(|it| !it.is_zero()), ..Self::default() }
    }

    pub fn clear_trip(&self) -> Duration {
        self.clear_trip.unwrap_or_default()
    }

    pub fn note_piece(&mut self, now: Time) {
        self.viewed_at.get_or_insert(now);
        self.piece_at.replace(now).into_iter().for_each(|last| self.gaps.add(now - last));
    }

    /// What a voter's distance adds to a ping, if its quickest has taken `least`.
    pub fn distance(&self, least: Duration) -> Duration {
        least.saturating_sub(self.clear_trip.unwrap_or(least))
    }

    /// `pinged_at` is put off by the gateway's distance, here and in [`OpenPings`].
    pub fn note_pong(&mut self, now: Time, pinged_at: Time) {
        self.pings.add(now - pinged_at);
        self.passed_at = pinged_at;
        self.clear_trip = Some(self.clear_trip.unwrap_or(Duration::MAX).min(now - pinged_at));
    }

    pub fn note_view(&mut self, now: Time) {
        (self.viewed_at, self.checked_at) = (Some(now), Some(now));
    }

    /// Whether to replace the gateway, which could feign a queue to cover for the upstream.
    pub fn needs_witness(&mut self, now: Time, open: &OpenPings) -> bool {
        let is_due = now > *self.checked_at.get_or_insert(now) + GRANTED * 3
            && self.queue(now, open) * QUEUES_GRANTED > GRANTED;
        is_due.then(|| self.checked_at = Some(now)).is_some()
    }

    fn queue(&self, now: Time, open: &OpenPings) -> Duration {
        let longest = self.pings.most().max(now.saturating_sub(open.gateway.unwrap_or(now)));
        // A lost packet costs a ping two further round trips.
        longest.saturating_sub(self.clear_trip() * 3)
    }

    /// The feed has stopped unless a further piece has come by then.
    pub fn flows_until(&self) -> Time {
        self.piece_at.map_or(Time::ZERO, |at| at + STARVED_FOR + self.gaps.usual())
    }

    /// Whether most pings meet a queue.
    pub fn is_queued(&self) -> bool {
        self.pings.usual() > self.clear_trip() * 3 + LOOK_EVERY
    }

    pub fn at(&self, now: Time, open: OpenPings) -> Duration {
        let queue = self.queue(now, &open);
        // No queue explains a silence that later pings have got through.
        let silent_at = open.upstream.map(|at| at.max(self.piece_at.unwrap_or(at)));
        let is_silent = silent_at.is_some_and(|at| at + STARVED_FOR < self.passed_at);
        let is_granted = now < self.flows_until().min(self.viewed_at.unwrap_or(now) + GRANTED * 2);
        GRANTED * u32::from(is_granted) + queue * QUEUES_GRANTED * u32::from(!is_silent)
    }
}
