//! How long bulk queues on full links. Pings overtake it, so only the answers to requests show that.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::members::Members;
use crate::samples::LAPSE_AFTER;
use crate::{NodeId, Time};

/// An answer that seems to have taken longer is taken to be for a later request than one that was lost.
const DELAY_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Backlog {
    /// Since when each peer has owed an answer, and how long its last one took.
    owed_since: BTreeMap<NodeId, Time>,
    took: BTreeMap<NodeId, Duration>,
    delay: Duration,
    /// When an answer last took about as long as that.
    confirmed_at: Time,
}

impl Backlog {
    /// The last answers of more than f peers took this long, so liars cannot stretch it.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    pub fn note_asked(&mut self, now: Time, peer: NodeId) {
        self.owed_since.entry(peer).or_insert(now);
    }

    pub fn note_answered(&mut self, cx: &Context, peer: NodeId) {
        let took = self.owed_since.remove(&peer).map(|since| cx.now.saturating_sub(since));
        self.took.extend(took.filter(|took| *took < DELAY_MAX).map(|took| (peer, took)));
        let mut all = Vec::from_iter(self.took.values().copied());
        all.sort_unstable();
        self.delay = all.into_iter().nth_back(cx.roster.faults()).unwrap_or_default();
        if took.is_some_and(|took| took * 2 >= self.delay) {
            self.confirmed_at = cx.now;
        }
    }

    /// The time for which a peer is away says nothing about its link.
    pub fn age(&mut self, cx: &Context, absent: &Members, are_links_full: bool) {
        self.owed_since.retain(|peer, _| !absent.contains(*peer));
        if !are_links_full && cx.now > self.confirmed_at + LAPSE_AFTER.max(self.delay) {
            (self.took, self.delay) = Default::default();
        }
    }
}
