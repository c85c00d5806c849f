//! A member whose own link is slow says so. It still owns, votes and scans, but no one waits for it.
//!
//! All must agree on whose turn it is, so they go by its own word and not by what each has measured.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::Base;
use crate::samples::{SLOW_BY, is_slower};
use crate::{Message, NodeId, Time};

const SAID_FOR: Duration = Duration::from_secs(60);
/// A liar's word counts once correct members are absent too.
const NEEDED_TRIP_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Slowness {
    /// Each member's quickest round trip, and until when its word holds.
    said: BTreeMap<NodeId, (Duration, Time)>,
    is_counted: bool,
    /// What this node last said, and when.
    own: Option<(Duration, Time)>,
}

impl Slowness {
    pub fn handle_slow(&mut self, base: &Base, from: NodeId, millis: u16) {
        self.said.insert(from, (Duration::from_millis(millis.into()), base.cx.now + SAID_FOR));
        self.is_counted = false;
    }

    /// Call this when a round begins, so that an idle fleet says nothing.
    pub fn note_round(&mut self, base: &mut Base) {
        let (least, now) = (base.pace.trips.least, base.cx.now);
        let (own, said_at) = self.own.unwrap_or_default();
        let is_due = |wait| self.own.is_none() || now >= said_at + wait;
        let has_changed = is_slower(least, own) || is_slower(own, least);
        // Pings that wait for a processor say nothing about the link.
        let is_telling = base.pace.lateness.level() * 2 <= least;
        if is_telling
            && ((has_changed && is_due(SAID_FOR / 30))
                || (least >= SLOW_BY && is_due(SAID_FOR / 3)))
        {
            self.own = Some((least, now));
            let millis = least.as_millis().try_into().unwrap_or(u16::MAX);
            base.cx.send_all(base.cx.roster.voters().iter().collect(), Message::Slow { millis });
        }
        self.is_counted &= self.said.extract_if(.., |_, (_, until)| *until <= now).count() == 0;
        if !std::mem::replace(&mut self.is_counted, true) {
            self.count(base);
        }
        // It would take several rounds to measure this, and stand-ins would split the votes meanwhile.
        let peers = &base.peers;
        let spare = base.cx.roster.voters().len() - base.cx.roster.quorum();
        let present = peers.slow.iter().filter(|id| !peers.absent.contains(*id));
        let mut trips = Vec::from_iter(present.map(|id| self.said[&id].0));
        trips.sort_unstable();
        let needed = trips.into_iter().nth_back(spare.saturating_sub(peers.absent.len()));
        base.pace.needed_trip = needed.unwrap_or_default().min(NEEDED_TRIP_MAX);
    }

    /// What a quorum cannot do without is the fleet's own pace.
    fn count(&self, base: &mut Base) {
        let spare = base.cx.roster.voters().len() - base.cx.roster.quorum();
        let mut trips = Vec::from_iter(self.said.values().map(|(trip, _)| *trip));
        trips.sort_unstable();
        let usual = trips.into_iter().nth_back(spare).unwrap_or_default();
        let slow = self.said.iter().filter(|(_, (trip, _))| is_slower(*trip, usual));
        base.peers.slow = slow.map(|(id, _)| *id).collect();
    }
}
