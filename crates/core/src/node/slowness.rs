//! A member whose link is slow says so. It still owns, votes and scans, but no one waits for it. A full processor
//! is no cause to speak, since a busy fleet would then make itself more work.
//!
//! All must agree on whose turn it is, so they go by its own word and not by what each has measured.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::Base;
use crate::io::Standing;
use crate::samples::{SLOW_BY, is_slower};
use crate::timing::WORD_HOLDS_FOR;
use crate::{Message, NodeId, Time};

/// A member that cannot keep up gives this as its round trip. No word stretches the waits further, since a
/// liar's counts once correct members are absent too.
const LAGGARD_TRIP: Duration = Duration::from_millis(500);
/// Up to this many voters can afford it if all tell all.
const TOLD_FREELY: usize = 100;

#[derive(Default)]
pub(super) struct Slowness {
    /// Each member's quickest round trip, and until when its word holds.
    said: BTreeMap<NodeId, (Duration, Time)>,
    is_counted: bool,
    /// When each other member last said that it cannot keep up, even if it has taken that back.
    lagged_at: BTreeMap<NodeId, Time>,
    /// What this node last said, and when.
    own: (Duration, Option<Time>),
    /// Whether it has said that only once, and whether it spoke as one that cannot keep up.
    is_new: bool,
    is_laggard: bool,
    /// A quorum needs it on a thin link: see `follower_mode/degraded.rs`.
    is_drafted: bool,
    /// That link seems full, which may not have been borne out yet.
    is_full: bool,
    /// Until then a quorum needs every member that cannot keep up, since this node has called them back.
    needs_all_until: Time,
}

impl Slowness {
    pub fn handle_slow(&mut self, base: &mut Base, from: NodeId, millis: u16) {
        self.said
            .insert(from, (Duration::from_millis(millis.into()), base.cx.now + WORD_HOLDS_FOR));
        self.is_counted = false;
        if from != base.cx.me && self.said[&from].0 == LAGGARD_TRIP {
            self.lagged_at.insert(from, base.cx.now);
            (base.cx.now < self.needs_all_until).then(|| self.heed(base));
        }
    }

    /// This node has called those that are away. Whoever has just died will not count as absent before `until`,
    /// and repeats at the usual pace would meanwhile fill the links of those that come back.
    pub fn note_call(&mut self, until: Time) {
        self.needs_all_until = until;
    }

    /// Says so at once. Peers that wait as for a quick link would otherwise fill this one with their repeats.
    pub fn set_drafted(&mut self, base: &mut Base, is_drafted: bool) {
        if !std::mem::replace(&mut self.is_drafted, is_drafted) && is_drafted {
            self.own = Default::default();
            self.look(base);
        }
    }

    /// The round trip that this node reckons with for its own link, whatever it has measured.
    fn own_pace(&self) -> Duration {
        LAGGARD_TRIP * u32::from(self.is_drafted || self.is_full)
    }

    pub fn set_full(&mut self, base: &mut Base, is_full: bool) {
        if std::mem::replace(&mut self.is_full, is_full) != is_full {
            self.heed(base);
        }
    }

    /// Call this when a round begins. A slow link is spoken of only then, so that an idle fleet says nothing.
    pub fn note_round(&mut self, base: &mut Base) {
        let least = base.pace.trips.least;
        // Pings that wait for a processor say nothing about the link.
        if !self.is_laggard && base.pace.lateness.level() * 2 <= least {
            self.say(base, least);
        }
        self.look(base);
    }

    /// Call this at each look at the board.
    pub fn look(&mut self, base: &mut Base) {
        let least = base.pace.trips.least;
        if self.is_drafted {
            if self.is_lateness_common(base) {
                return self.heed(base);
            }
            self.is_laggard = true;
            self.say(base, least.max(LAGGARD_TRIP));
        } else if self.is_laggard {
            self.say(base, least);
            self.is_laggard = is_slower(self.own.0, least);
        }
        self.heed(base);
    }

    /// Every member is late while a fleet starts, and a word to all would only make them later. The
    /// same holds once more have lately said so than a quorum can do without, which liars alone cannot.
    fn is_lateness_common(&self, base: &Base) -> bool {
        let spare = base.cx.roster.voters().len() - base.cx.roster.quorum();
        let laggards =
            self.lagged_at.values().filter(|at| base.cx.now < **at + WORD_HOLDS_FOR).count();
        base.cx.roster.voters().len() > TOLD_FREELY
            && (base.kernel.standing() != Standing::Voting || laggards > spare)
    }

    fn say(&mut self, base: &mut Base, trip: Duration) {
        let ((own, said_at), now) = (self.own, base.cx.now);
        let is_due = |wait| said_at.is_none_or(|at| now >= at + wait);
        let has_changed = is_slower(trip, own) || is_slower(own, trip);
        // A node that missed the word would differ from the rest over whose turn it is, so one that
        // counts is soon said again.
        let is_pressing = has_changed || (self.is_new && base.peers.slow.contains(base.cx.me));
        if (is_pressing && is_due(WORD_HOLDS_FOR / 30))
            || (trip >= SLOW_BY && is_due(WORD_HOLDS_FOR / 3))
        {
            (self.own, self.is_new) = ((trip, Some(now)), has_changed);
            let millis = trip.as_millis().try_into().unwrap_or(u16::MAX);
            base.cx.send_all(base.cx.roster.voters().iter().collect(), Message::Slow { millis });
        }
    }

    fn heed(&mut self, base: &mut Base) {
        let now = base.cx.now;
        self.is_counted &= self.said.extract_if(.., |_, (_, until)| *until <= now).count() == 0;
        if !std::mem::replace(&mut self.is_counted, true) {
            self.count(base);
        }
        // It would take several rounds to measure this, and stand-ins would split the votes meanwhile.
        let peers = &base.peers;
        let spare = base.cx.roster.voters().len() - base.cx.roster.quorum();
        let spare = if now < self.needs_all_until { 0 } else { spare };
        let present = peers.said_slow().iter().filter(|id| !peers.absent.contains(*id));
        let mut trips = Vec::from_iter(present.map(|id| self.said[&id].0));
        trips.sort_unstable();
        let needed = trips.into_iter().nth_back(spare.saturating_sub(peers.absent.len()));
        base.pace.needed_trip = needed.unwrap_or_default().clamp(self.own_pace(), LAGGARD_TRIP);
    }

    /// What a quorum cannot do without is the fleet's own pace.
    fn count(&self, base: &mut Base) {
        let spare = base.cx.roster.voters().len() - base.cx.roster.quorum();
        let mut trips = Vec::from_iter(self.said.values().map(|(trip, _)| *trip));
        trips.sort_unstable();
        // One more laggard than a quorum can spare must not give all of them their turns back.
        let laggards = trips.iter().filter(|trip| **trip == LAGGARD_TRIP).count();
        let spare =
            if laggards * 2 < base.cx.roster.voters().len() { spare.max(laggards) } else { spare };
        let usual = trips.into_iter().nth_back(spare).unwrap_or_default();
        let slow = self.said.iter().filter(|(_, (trip, _))| is_slower(*trip, usual));
        base.peers.set_said_slow(slow.map(|(id, (trip, _))| (*id, *trip)).collect());
    }
}
