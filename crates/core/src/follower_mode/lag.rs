//! Decides when a node goes away.

use std::time::Duration;

use super::STARVED_FOR;
use crate::Time;
use crate::lattice::Round;
use crate::read::LOOK_EVERY;

/// Rounds that take no longer than this show that a quorum has time to spare.
const BRISK_ROUND: Duration = LOOK_EVERY.saturating_mul(3);
/// A bundle is stale if it comes this many rounds late.
const STALE_ROUNDS: Round = 3;

/// A link that so many looks find full has more to bring than a view. One that is known to be thin gets half of them.
const FULL_LOOKS: u32 = 6;

/// What a node knows of itself at one look.
#[derive(Clone, Copy)]
pub(crate) struct Signs {
    /// The rounds of its snapshot, and of the best certificate that it has seen.
    pub held: Round,
    pub certified: Round,
    /// Its polls or pings get no answer in time.
    pub is_clogged: bool,
    /// Its round trips are far longer than the fleet's.
    pub is_slow: bool,
    /// It has caught up since it started.
    pub has_joined: bool,
    /// A round waits for votes.
    pub is_round_open: bool,
    /// Its quickest round trip.
    pub trip: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cause {
    Link,
    /// Values keep coming, and it stays behind for no cause that it can show.
    Backlog,
    Processor,
}

/// What the link's measured rate says.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Link {
    /// It is too low for a busy fleet.
    Thin,
    /// Values have taken over half of it since the last look.
    Saturated,
    Other,
}

/// A time in which the node has lacked the view of one certificate.
struct Wait {
    certified: Round,
    since: Time,
    /// Its looks, and those of them that were over a whole look late.
    looks: u32,
    late_looks: u32,
    /// The part of it that a full processor does not explain.
    idle: Duration,
}

/// A time in which the node has been behind, and its snapshot has not risen.
#[derive(Default)]
struct Standstill {
    held: Round,
    /// How many punctual looks have seen that, and how many more stale entries than others have come.
    looks: u32,
    stale_entries: isize,
    /// How many of them have found a link of a known rate full.
    full_looks: u32,
}

#[derive(Default)]
pub(super) struct LagDetector {
    looked_at: Time,
    /// The round of the best certificate, and when it came.
    newest: (Round, Time),
    wait: Option<Wait>,
    standstill: Standstill,
    /// The link's round trip without the queue that the rounds build up when they overfill it.
    pub trip: Duration,
    /// When values last came, and when anything did.
    pub fed_at: Time,
    pub heard_at: Time,
    /// What has come of values since the last look.
    pub bulk_bytes: usize,
}

impl LagDetector {
    /// Begins afresh, on the same link.
    pub fn afresh(&self) -> Self {
        Self { trip: self.trip, ..Self::default() }
    }

    /// Certificates overtake bundles that queue for the link. `newest` is the round of the bundle's newest entry.
    pub fn note_bundle(&mut self, entries: usize, newest: Round, certified: Round) {
        let sign = if newest + STALE_ROUNDS <= certified + 1 { 1 } else { -1 };
        self.standstill.stale_entries += sign * entries as isize;
    }

    /// Whether the waves that it has missed are still queueing for its link, so that it will miss the next too.
    /// Many connections share a real link, and then no bundle ends soon enough to show that. So a link that is slow
    /// anyway needs no proof. Any other node needs the waves to catch up.
    fn is_flooded(&mut self, signs: Signs, is_punctual: bool, is_fed: bool) -> bool {
        let (Signs { held, certified, .. }, it) = (signs, &mut self.standstill);
        if held != it.held || held >= certified || !is_punctual {
            *it = Standstill { held, ..Standstill::default() };
        }
        let lasted = LOOK_EVERY * it.looks;
        it.looks += u32::from(held < certified);
        // A node that has missed one wave needs a few round trips to fetch the view.
        let trip = self.trip.max(signs.trip);
        let is_proven = it.stale_entries > 0 && lasted >= (self.trip * 3).max(LOOK_EVERY * 2);
        let is_likely = signs.is_slow && lasted >= (trip * 4).max(LOOK_EVERY * 3);
        certified >= held + STALE_ROUNDS && is_fed && (is_proven || is_likely)
    }

    /// The bytes a second at which values have come since the last look.
    pub fn take_rate(&mut self, now: Time) -> f64 {
        let span = now.saturating_sub(self.looked_at).max(LOOK_EVERY);
        std::mem::take(&mut self.bulk_bytes) as f64 / span.as_secs_f64()
    }

    /// Call this at each look. Returns why the node should go, if it should.
    pub fn look(
        &mut self,
        now: Time,
        signs: Signs,
        link: Link,
        has_just_returned: bool,
    ) -> Option<Cause> {
        let Signs { held, certified, .. } = signs;
        let late_by = now.saturating_sub(std::mem::replace(&mut self.looked_at, now) + LOOK_EVERY);
        if certified != self.newest.0 {
            // One round in all this time does not show that the rest can do without this node.
            let was_stalled =
                certified == self.newest.0 + 1 && now > self.newest.1 + STARVED_FOR * 3;
            self.wait.take_if(|_| was_stalled);
            self.newest = (certified, now);
        }
        if self.trip.is_zero() || signs.trip < self.trip {
            self.trip = signs.trip;
        } else if held >= certified {
            self.trip += (signs.trip - self.trip) / 8;
        }
        let is_fed = now < self.fed_at + STARVED_FOR;
        let is_flooded = self.is_flooded(signs, late_by < LOOK_EVERY / 2, is_fed);
        self.standstill.full_looks += match link {
            _ if held >= certified => 0,
            Link::Thin => 2,
            // One that has just returned has a view to fetch.
            Link::Saturated => u32::from(!has_just_returned),
            Link::Other => 0,
        };
        // Behind a standing queue, old views still come, but the node does not catch up.
        let is_queued = is_fed && signs.trip > self.trip + LOOK_EVERY / 2 && certified > held + 1;
        self.wait.take_if(|it| held >= it.certified && !is_queued);
        // Even the thinnest link brings something. What it missed in an outage says nothing of the mended one.
        self.wait.take_if(|_| now > self.heard_at + STARVED_FOR + late_by);
        let Some(wait) = &mut self.wait else {
            let wait =
                Wait { certified, since: now, looks: 0, late_looks: 0, idle: Duration::ZERO };
            self.wait = (certified > held).then_some(wait);
            return None;
        };
        // A full processor makes looks late, which no link can.
        wait.idle = (wait.idle + LOOK_EVERY).saturating_sub(late_by * 4);
        wait.looks += 1;
        wait.late_looks += u32::from(late_by > LOOK_EVERY);
        // A node that hears no more is cut off, and no upstream could help it.
        if now > self.newest.1 + STARVED_FOR {
            return None;
        }
        // Rounds that go on meanwhile show that no quorum needs it. If one has just called it back, a
        // certificate from before that may still come.
        let (rounds, lasted) = (certified.saturating_sub(wait.certified), now - wait.since);
        // A link that is only far needs this long for the view that is on its way and the next.
        let patience = (self.trip * 8).clamp(STARVED_FOR, STARVED_FOR * 4);
        // One that has started on a full link has never seen it without its queue.
        let patience = if signs.has_joined || !signs.is_clogged { patience } else { STARVED_FOR };
        let is_full = (signs.is_clogged || is_queued) && wait.idle + LOOK_EVERY > patience
            || self.standstill.full_looks >= FULL_LOOKS;
        if (is_full || is_flooded && !has_just_returned) && rounds > Round::from(has_just_returned)
        {
            return Some(Cause::Link);
        }
        // A pause is one long look, and the node needs a few more to catch up. A second long one is no pause.
        let has_had_time = LOOK_EVERY * wait.looks > STARVED_FOR || wait.late_looks > 1;
        let is_lasting = has_had_time && lasted >= patience * 2;
        let is_brisk = self.newest.1 == now && lasted <= BRISK_ROUND.saturating_mul(rounds as u32);
        let is_busy = wait.idle < lasted * 7 / 8;
        // A link that is only a little too thin is slow to clog, and meanwhile brings ever older values.
        let cause = if is_busy { Some(Cause::Processor) } else { is_fed.then_some(Cause::Backlog) };
        cause.filter(|_| signs.has_joined && is_lasting && is_brisk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first verdict on a node that gets no view, with its time in milliseconds.
    fn verdict(look_ms: u64, round_ms: u64, is_clogged: bool) -> Option<(Cause, u64)> {
        let mut lag = LagDetector::default();
        (0..40).map(|look| look * look_ms).find_map(|at| {
            let signs = Signs {
                held: 0,
                certified: 1 + at / round_ms,
                is_clogged,
                is_slow: false,
                has_joined: true,
                is_round_open: false,
                trip: Duration::ZERO,
            };
            lag.heard_at = Time::from_millis(at);
            Some((lag.look(Time::from_millis(at), signs, Link::Other, false)?, at))
        })
    }

    #[test]
    fn only_a_node_whose_looks_are_punctual_blames_its_link() {
        assert_eq!(verdict(251, 300, true), Some((Cause::Link, 1004)));
        assert_eq!(verdict(400, 300, true), Some((Cause::Processor, 2000)));
        assert_eq!(verdict(250, 300, false), None);
    }

    #[test]
    fn a_node_whose_looks_are_all_very_late_leaves_after_two() {
        assert_eq!(verdict(1500, 300, false), Some((Cause::Processor, 3000)));
    }

    #[test]
    fn a_clogged_node_stays_while_the_rounds_hardly_go_on() {
        assert_eq!(verdict(250, 4000, true), None);
    }

    #[test]
    fn a_busy_node_stays_while_the_whole_fleet_is_slow() {
        assert_eq!(verdict(400, 1500, true), None);
    }
}
