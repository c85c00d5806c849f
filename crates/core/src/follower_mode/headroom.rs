//! Decides when a voter that is away could keep up with the rounds again.
//!
//! The feed must leave half of its link free, and a [probe](super::probe) must come in time.

use std::time::Duration;

use super::AWAY_FOR;
use super::probe::{Limits, Probe, needed_rate};
use crate::base::Base;
use crate::lattice::Round;
use crate::members::Members;
use crate::read::LOOK_EVERY;
use crate::samples::SLOW_BY;
use crate::{NodeId, Time};

/// Fewer bytes say little about the link's rate.
const TIMED_BYTES_MIN: usize = 4 << 10;

/// A view that is arriving.
struct Arrival {
    began_at: Time,
    first_bytes: usize,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Headroom {
    arrival: Option<Arrival>,
    /// When the last whole view began to arrive, and its bytes.
    last_at: Option<Time>,
    last_bytes: usize,
    /// The feed alone shows that there is no room, until then.
    crowded_until: Time,
    probe: Option<Probe>,
    probe_at: Time,
    /// Whether the last probe passed, and when it ended.
    verdict: Option<(bool, Time)>,
    /// The round and the time from which it measures the rounds' pace.
    pace_from: Option<(Round, Time)>,
}

impl Headroom {
    pub fn note_piece(&mut self, now: Time, (bytes, is_last): (usize, bool)) {
        let view =
            self.arrival.get_or_insert(Arrival { began_at: now, first_bytes: bytes, bytes: 0 });
        view.bytes += bytes;
        let Some(Arrival { began_at, first_bytes, bytes }) = self.arrival.take_if(|_| is_last)
        else {
            return;
        };
        self.last_bytes = bytes;
        let period = began_at - self.last_at.replace(began_at).unwrap_or(began_at);
        if bytes >= first_bytes + TIMED_BYTES_MIN {
            let took = (now - began_at).mul_f64(bytes as f64 / (bytes - first_bytes) as f64);
            self.crowded_until = now + if took * 2 > period { period.max(took) * 2 } else { took };
        }
    }

    /// Call this whenever the snapshot is one that the feed has brought, or is as new.
    pub fn note_view(&mut self, base: &Base) {
        self.pace_from.get_or_insert((base.round(), base.cx.now));
    }

    /// A view is awaited, and only that can show that the link is crowded no more.
    pub fn note_behind(&mut self, now: Time) {
        (self.is_crowded(now)
            && (self.is_receiving() || self.last_at.is_some_and(|at| now > at + LOOK_EVERY * 4)))
        .then(|| self.crowded_until = self.crowded_until.max(now + LOOK_EVERY * 4));
    }

    pub fn note_queue(&mut self, now: Time) {
        self.crowded_until = self.crowded_until.max(now + LOOK_EVERY);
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
        now < self.crowded_until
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
    }

    /// Call this once it is worth knowing. `clear_trip` is to the nearest peer, with no queue. Each probe goes
    /// to another of those who are not `away`, so that no liar can keep this voter out.
    pub fn advance(&mut self, base: &mut Base, clear_trip: Duration, away: &Members) {
        let (now, round) = (base.cx.now, base.round());
        if self.probe.as_ref().is_some_and(|it| base.cx.is_due(it.due_at)) {
            self.end_probe(now, false);
        }
        let Some((first_round, first_at)) = self.pace_from else { return };
        let due_at = self.probe_at.max(self.crowded_until).max(first_at + LOOK_EVERY * 4);
        if self.probe.is_some() || !base.cx.is_due(due_at) {
            return;
        }
        let pace = (round - first_round) as f64 / (now - first_at).as_secs_f64();
        // The load may have changed since.
        self.pace_from.take_if(|_| now > first_at + AWAY_FOR);
        let (cx, signers) = (&base.cx, &base.kernel.snapshot().certificate.votes.signers);
        let fit = Vec::from_iter(signers.iter().filter(|id| *id != cx.me && !away.contains(*id)));
        let is_near = |id: &NodeId| cx.grid.region_of(*id) == cx.grid.region_of(cx.me);
        let near = Vec::from_iter(cx.others().filter(|id| is_near(id) && !away.contains(*id)));
        // A wave has signatures, and is packed less well than the feed.
        let for_waves = self.last_bytes as f64 * 2.0 * pace;
        let bytes_a_second = needed_rate(cx.roster.voters().len(), pace) + for_waves;
        let limits = Limits { trip: clear_trip + SLOW_BY, slack: LOOK_EVERY / 4, bytes_a_second };
        let among =
            if near.is_empty() || base.cx.below(4) == 0 && !fit.is_empty() { fit } else { near };
        self.probe = base.cx.pick(&among).map(|peer| Probe::begin(base, peer, limits, false));
    }
}
