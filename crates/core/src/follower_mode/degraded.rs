//! A voter is in **degraded mode** while a quorum needs it, on a link that has no room for the rounds' usual pace.
//!
//! It says that it is slow, so that all wait for it. Their repeats would otherwise keep its link full. To try the
//! usual pace on a link that is still thin would stall the fleet, so it first makes a [`Probe`].

use std::time::Duration;

use super::probe::{Limits, Probe};
use super::{AWAY_FOR, STARVED_FOR, Signs};
use crate::base::Base;
use crate::read::LOOK_EVERY;
use crate::timing::LAPSE_AFTER;
use crate::{NodeId, Time};

/// A link works if it brings messages from so many peers.
const HEARD_MIN: usize = 3;

#[derive(Default)]
pub(crate) struct Degraded {
    until: Time,
    /// Even the slower pace has filled the link, so it also answers fewer questions.
    is_sparing: bool,
    /// Its pings go unanswered. It spares the link at once, but says nothing, since they may only be lost.
    is_suspect: bool,
    are_pings_late: bool,
    test: Option<Probe>,
    /// When the next test is due.
    test_at: Time,
}

impl Degraded {
    pub fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn is_sparing(&self, now: Time) -> bool {
        self.is_suspect || (self.is_sparing && self.is_on(now))
    }

    /// `are_late`: the last few pings got no pong in time, while a quorum needs it. `are_queued`: one has come since.
    pub fn note_pings(&mut self, base: &Base, are_late: bool, are_queued: bool) {
        let now = base.cx.now;
        if std::mem::replace(&mut self.are_pings_late, are_late) != are_late {
            // A link that is filling up is never silent. Pongs also come late after an outage.
            let is_heard =
                |id: &NodeId| base.peers.heard_at(*id).is_some_and(|at| now < at + LOOK_EVERY);
            let least = (base.cx.roster.quorum() / 2).min(HEARD_MIN);
            self.is_suspect = are_late && base.cx.others().filter(is_heard).count() >= least;
        }
        if self.is_suspect && are_queued && !self.is_on(now) {
            self.begin(now);
        }
    }

    /// The link has just proved thin.
    pub(super) fn begin(&mut self, now: Time) {
        (self.until, self.test_at) = (now + AWAY_FOR / 6, now + LAPSE_AFTER);
    }

    /// The link may be thin. Zeros from `peer` will show that.
    pub(super) fn test(&mut self, base: &mut Base, peer: Option<NodeId>) {
        self.test_at = base.cx.now + LAPSE_AFTER;
        // The round trip may still be that of a queue which has drained since.
        let trip = base.pace.trips.far.max(base.pace.trips.least).min(STARVED_FOR * 2 / 3);
        let limits = Limits { trip, slack: LOOK_EVERY * 3 / 4, bytes_a_second: f64::INFINITY };
        self.test = peer.map(|peer| Probe::begin(base, peer, limits, true));
    }

    /// `clear_trip` is the link's quickest round trip with no queue.
    pub(super) fn look(&mut self, base: &mut Base, signs: Signs, clear_trip: Duration) {
        let Signs { trip, is_round_open, .. } = signs;
        let (is_bare, now) = (base.is_quorum_bare(), base.cx.now);
        let is_full = trip > clear_trip + LOOK_EVERY + base.pace.crowding();
        let has_failed = self.test.take_if(|it| now > it.due_at).is_some();
        if if self.is_on(now) { base.needs_slow() } else { has_failed } {
            self.until = now + AWAY_FOR / 6;
        }
        self.is_sparing = self.is_on(now) && (self.is_sparing || is_full || trip > STARVED_FOR);
        // On a link that is known to be thin, zeros would only hold up the values that a round waits for.
        if if self.is_on(now) { !is_round_open } else { is_bare && is_full } && now >= self.test_at
        {
            let fit = base.cx.others().filter(|id| !base.peers.is_passed_over(*id, now));
            let peer = base.pick_peer(Vec::from_iter(fit).into_iter());
            self.test(base, peer);
        }
    }

    pub(super) fn handle_zeros(&mut self, base: &mut Base, from: NodeId) {
        if self.test.as_mut().is_some_and(|it| it.handle_zeros(base, from)) {
            *self = Self { test_at: base.cx.now + AWAY_FOR / 6, ..Self::default() };
        }
    }
}
