//! The waits that the update path's components share. No answer depends on any.
//!
//! They follow pings, this node's own disk, and how long its shares usually take to come back as
//! seals and certificates. That is up to the quickest correct collector, so liars can stretch it only
//! to what a quorum would take without them. A fault can stretch it further, so measurements lapse.
//! They also follow how late this node's own turns are, which pings do not show.

use std::time::Duration;

use super::RoundDelay;
use super::surge::Surge;
use crate::Time;
use crate::context::Context;
use crate::lateness::Lateness;
use crate::read::{LOOK_EVERY, RoundTrips};
use crate::samples::Samples;
use crate::timing::{RETRY_GAP_MAX, SAMPLE_MAX, SUSPECT_FOR};

/// After a sign of liars, cutters check entries and ask who holds them, for this long.
const TROUBLED_FOR: Duration = Duration::from_secs(20);
/// After one cut whose entries had not spread, they do so for this long. A paused machine can cause that too.
const DOUBTFUL_FOR: Duration = Duration::from_secs(1);
/// About how many late turns, at one node or another, lie between a share and its sum.
const TURNS_A_QUORUM: u32 = 8;
/// Among more voters and followers, a wait that is too short costs far more than one that is too long. Early cuts leave most
/// entries out, their owners sign again, and that work keeps the processors full: see `journal/onset-of-a-load.md`.
const SMALL_VOTERS_MAX: usize = 100;

#[derive(Clone)]
pub(crate) struct Pace {
    pub trips: RoundTrips,
    pub lateness: Lateness,
    pub surge: Surge,
    pub delay: RoundDelay,
    pub sync: Samples<9>,
    /// From a cut's arrival to its seal's, and from a vote to its certificate.
    pub to_seal: Samples<9>,
    pub to_certify: Samples<9>,
    /// The round trip of the slowest member that a quorum needs, if some say that they are slow.
    pub needed_trip: Duration,
    /// How long values have lately queued for full links, and the same while some still do.
    pub queue_peak: Duration,
    pub queueing: Duration,
    /// The bulk that this node and its neighbours had sent each other by then has arrived, or is lost.
    pub drained_at: Time,
    /// Until when this node's last entry may be queuing, unless a quorum says sooner that it has it.
    pub queued_until: Time,
    /// When the current round began here.
    pub round_at: Time,
    /// Whether a collector has asked for this node's shares of that round.
    pub is_awaited: bool,
    /// It has had to rebuild, and has not settled since. After a blackout even a small fleet has more work than
    /// time, so it is paced like a large one.
    pub is_returning: bool,
    aged_at: Time,
    woke_at: Time,
    patience_min: Duration,
    /// The voters and followers.
    sites: usize,
    troubled_until: Time,
    /// When it last lacked the entries of a cut for long.
    unspread_at: Option<Time>,
}

impl Pace {
    pub fn new(cx: &Context) -> Self {
        Self {
            trips: RoundTrips::default(),
            lateness: Lateness::default(),
            surge: Surge::default(),
            delay: RoundDelay::default(),
            sync: Samples::default(),
            to_seal: Samples::default(),
            to_certify: Samples::default(),
            needed_trip: Duration::ZERO,
            queue_peak: Duration::ZERO,
            queueing: Duration::ZERO,
            drained_at: Time::ZERO,
            queued_until: Time::ZERO,
            round_at: cx.now,
            is_awaited: false,
            is_returning: false,
            aged_at: cx.now,
            woke_at: Time::ZERO,
            patience_min: cx.tuning.patience_min,
            sites: cx.roster.voters().len() + cx.roster.followers(),
            troubled_until: Time::ZERO,
            unspread_at: None,
        }
    }

    /// Call this [`LOOK_EVERY`] after the last time, or as soon after as the processor allows.
    pub fn age(&mut self, now: Time) {
        self.woke_at = self.woke_at(now);
        let due_at = std::mem::replace(&mut self.aged_at, now) + LOOK_EVERY;
        self.lateness.note_timer(now.saturating_sub(due_at));
        let harmless = self.harmless();
        for samples in [&mut self.sync, &mut self.to_seal, &mut self.to_certify] {
            samples.age(now, harmless);
        }
        self.surge.age(now);
    }

    /// So many owners have entries that the snapshot lacks. Light sites are rationed, so any number of them is no
    /// greater load than the other sites can be.
    pub fn note_waiting(&mut self, owners: usize) {
        self.surge.note_waiting(owners.min(self.sites));
    }

    pub fn is_large(&self) -> bool {
        self.sites > SMALL_VOTERS_MAX || self.is_returning
    }

    /// Whether a large fleet's processors are full, or a load has begun that may fill them.
    pub fn is_pressed(&self) -> bool {
        !(self.mean_crowding() + self.for_surge()).is_zero()
    }

    /// What late turns add to a large fleet's quorum on average, if its processors are as full as this node's.
    pub fn mean_crowding(&self) -> Duration {
        self.lateness.mean() * TURNS_A_QUORUM * u32::from(self.is_large())
    }

    /// How far apart to leave polls, if rounds have lately ended `round_time` apart. Unchecked, late ones take half of
    /// a full processor. While the rounds are brisk and some timers are prompt, it is only busy as each wave passes.
    pub fn poll_spacing(&self, round_time: Duration) -> Duration {
        let round_time = round_time.max(self.aged_at.saturating_sub(self.round_at));
        // After a blackout, or as a load begins, the last rounds say nothing of the next.
        let is_unproven = self.is_returning || !self.for_surge().is_zero();
        let is_full = !self.lateness.level().is_zero() || !RoundDelay::is_brisk(round_time);
        self.mean_crowding() * u32::from(is_unproven || is_full)
    }

    fn for_surge(&self) -> Duration {
        self.surge.allowance() * u32::from(self.is_large())
    }

    /// When this node last woke from a pause.
    pub fn woke_at(&self, now: Time) -> Time {
        if now > self.aged_at + LOOK_EVERY * 3 { now } else { self.woke_at }
    }

    /// How long to allow for the queues that bulk which set out `at` may be in.
    pub fn queue_since(&self, at: Time) -> Duration {
        if self.drained_at >= at { self.queueing } else { self.queue_peak * 2 }
    }

    /// What a measurement may count for once it has lapsed. Pings never stop, so they do not lapse.
    pub fn harmless(&self) -> Duration {
        self.patience_min / 2 + self.trips.far * 2 + self.crowding()
    }

    /// How long to wait for something that set out together with what has come.
    pub fn linger(&self) -> Duration {
        Duration::from_millis(3) + self.trips.near / 2 + self.quorum() / 6 + self.queueing / 2
    }

    /// How long a quorum takes to answer, its own work included.
    pub fn quorum(&self) -> Duration {
        let measured = if self.to_certify.is_empty() {
            self.patience_min / 4
        } else {
            self.usual(&self.to_certify)
        };
        // Most samples may be from before the rounds became late. No cutter can stretch this one.
        let newest = self.to_certify.newest() * u32::from(!self.delay.at(self.aged_at).is_zero());
        measured
            .max(newest)
            .max(self.trips.far)
            .max(self.needed_trip)
            .max(self.crowding())
            .max(self.for_surge())
    }

    /// How long a round takes from its cut to its certificate.
    pub fn to_agree(&self) -> Duration {
        self.usual(&self.to_seal) + self.usual(&self.to_certify)
    }

    /// What a round costs the processors: that time, less two trips there and back again
    /// to a collector and two syncs. Half of each trip stays within a region.
    pub fn work(&self) -> Duration {
        self.to_agree().saturating_sub(self.trips.far + self.trips.near + self.sync.usual() * 2)
    }

    /// What a quorum takes if its processors are as full as this node's.
    pub fn crowding(&self) -> Duration {
        (self.lateness.level() * TURNS_A_QUORUM).max(self.mean_crowding() * 2).min(SAMPLE_MAX)
    }

    /// The first round or two may have met a fault, and no further sample comes while a round lasts.
    fn usual(&self, samples: &Samples<9>) -> Duration {
        // When a load fills the processors, most samples are still of the empty rounds before it.
        if self.is_pressed() {
            return samples.usual().max(samples.newest());
        }
        let plausible = self.patience_min * 2 + self.trips.far * 4;
        if samples.len() < 3 { samples.usual().min(plausible) } else { samples.usual() }
    }

    /// How long a stand-in waits for each cutter before it, while there is no cut.
    pub fn cut_step(&self) -> Duration {
        self.quorum() + self.linger() * 2 + self.patience_min / 15
    }

    /// How long a cut or a vote may take before someone else steps in.
    pub fn step(&self) -> Duration {
        self.quorum().max(self.usual(&self.to_seal)) * 2
            + self.linger()
            + self.sync.usual()
            + self.queueing
            + self.patience_min / 10
    }

    /// How long a need may last before it is taken for a fault.
    pub fn patience(&self) -> Duration {
        self.patience_min + self.step() * 2
    }

    /// How long to hold a share back, where others would do so for `wait`. Once a collector has asked for it, this
    /// node's own full processor adds nothing, since the rest may be quick and have no quorum without it.
    pub fn held_back(&self, wait: Duration) -> Duration {
        let (quorum, crowding) = (self.quorum(), self.crowding());
        if crowding.is_zero() || !self.is_awaited {
            return wait;
        }
        let least = self.to_certify.least().max(self.trips.far).max(self.for_surge());
        wait.mul_f64((quorum - crowding).max(least).div_duration_f64(quorum).min(1.0))
    }

    pub fn note_trouble(&mut self, now: Time) {
        self.troubled_until = now + TROUBLED_FOR;
    }

    /// The round's cut has entries that cannot be had. That is a sign of liars if an earlier round's had some too.
    pub fn note_unspread(&mut self, now: Time) {
        let last = self.unspread_at.replace(now);
        let is_again = last.is_some_and(|at| at < self.round_at && now < at + SUSPECT_FOR);
        let until = now + if is_again { TROUBLED_FOR } else { DOUBTFUL_FOR };
        self.troubled_until = self.troubled_until.max(until);
    }

    pub fn is_troubled(&self, now: Time) -> bool {
        now < self.troubled_until
    }
}

/// How long the stand-in with `rank` members before it waits.
pub(crate) fn stagger(rank: u32, step: Duration) -> Duration {
    let longest = step.max(RETRY_GAP_MAX);
    let growing = (0..rank.min(64)).map(|at| (step + step * at / 8).min(longest));
    growing.sum::<Duration>() + longest * rank.saturating_sub(64)
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::crypto::SecretKeys;
    use crate::roster::{Follower, GuestEdit, GuestKeys, Location};
    use crate::{Roster, Tuning};

    #[test]
    fn the_followers_entries_count_as_a_load() {
        let follower = |id| Follower {
            keys: GuestKeys::from(&SecretKeys::stand_in(id, 0).public()),
            location: Location { address: format!("member-{id}:1"), region: "region-0".into() },
        };
        let guests = vec![GuestEdit::Follow((31..600).map(follower).collect())];
        let roster = Roster::stand_in_with(31, 1, guests).0.into();
        let mut pace = Pace::new(&Context::new(roster, 0, Tuning::default(), [0; 32], Time::ZERO));
        pace.note_waiting(100_000);
        assert_eq!(pace.quorum(), Duration::from_millis(240));
    }
}
