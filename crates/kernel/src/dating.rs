//! Tells the views that clients may see from those that may rest on a forgotten vote (R17).
//!
//! A restored disk can forget a vote, and a member that turns liar later can complete a certificate
//! with it. `settling` keeps the restored member among the f for longer than a date holds, so such a
//! certificate always comes too late to be dated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::crypto::Digest;
use crate::lattice::{Ballot, Height, Round};
use crate::{Effect, Kernel, Snapshot, Standing};

/// Time since any fixed moment, on a clock that never steps and that runs while the machine sleeps.
pub type Time = Duration;

/// A poll, or the signing of an entry, dates a certificate that comes no later than this after it.
/// It is the clients' default timeout, so the scan that confirms a late update makes none miss that.
pub const DATE_HOLDS_FOR: Duration = Duration::from_secs(5);
/// Polls that have ended count as sent at the last multiple of this.
const GRAIN_MILLIS: u64 = 250;
/// A view may come minutes after its certificate. To forget a poll or a sighting costs only time.
const POLLS_MAX: usize = 512;
const SIGHTINGS_MAX: usize = 4096;

/// Whether something that the member did at `done_at` dates a certificate that it had by `seen_at`.
pub(crate) fn is_timely(done_at: Time, seen_at: Time) -> bool {
    seen_at.saturating_sub(done_at) <= DATE_HOLDS_FOR
}

/// A snapshot that a poll has found fresh, and has dated. Only the kernel can make one.
#[derive(Clone, Debug)]
pub struct Dated(pub(crate) Arc<Snapshot>);

impl Dated {
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.0
    }
}

/// The lowest height that is fresh for a poll, by when that poll was sent.
#[derive(Clone, Default)]
pub(crate) struct AnsweredPolls(BTreeMap<Time, Height>);

impl AnsweredPolls {
    pub fn note(&mut self, sent_at: Time, fresh_from: Height) {
        let at = Time::from_millis(sent_at.as_millis() as u64 / GRAIN_MILLIS * GRAIN_MILLIS);
        let lowest = self.0.entry(at).or_insert(fresh_from);
        *lowest = fresh_from.min(*lowest);
        if self.0.len() > POLLS_MAX {
            self.0.pop_first();
        }
    }

    /// Whether any of them dates a certificate of that height, which the member had by `seen_at`.
    pub fn date(&self, height: Height, seen_at: Time) -> bool {
        let mut timely = self.0.iter().rev().take_while(|(at, _)| is_timely(**at, seen_at));
        timely.any(|(_, fresh_from)| *fresh_from <= height)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Dating {
    /// When the member first had each certificate above its snapshot.
    sightings: BTreeMap<(Height, Digest), Time>,
    /// The same for the snapshot's own. It is zero for one from the disk, which is older than every poll.
    pub seen_at: Time,
    /// Whether an effect has said that watches may show the snapshot.
    is_shown: bool,
    has_rejoined: bool,
}

impl Dating {
    /// Notes a valid certificate of `ballot`, and returns when the member first had one.
    pub fn sight(&mut self, now: Time, ballot: &Ballot) -> Time {
        let first = *self.sightings.entry((ballot.height(), ballot.view)).or_insert(now);
        if self.sightings.len() > SIGHTINGS_MAX {
            self.sightings.pop_first();
        }
        first
    }

    pub fn note_snapshot(&mut self, height: Height, seen_at: Time) {
        self.sightings.retain(|(sighted, _), _| *sighted > height);
        self.seen_at = seen_at;
    }
}

impl Kernel {
    /// R11, R17: a watch may show the snapshot if it is dated, and no earlier life can have shown more.
    fn may_show(&self) -> bool {
        self.is_past_earlier_lives(self.snapshot())
            && self.witness.answered_polls().date(self.snapshot().height(), self.dating.seen_at)
    }

    pub(crate) fn announce_snapshot(&mut self) {
        self.dating.is_shown = self.may_show();
        let (snapshot, may_show) = (self.snapshot().clone(), self.dating.is_shown);
        self.effects.push_back(Effect::Advanced { snapshot, may_show });
    }

    /// When the last poll was sent for which the snapshot is fresh.
    pub fn fresh_at(&self) -> Option<Time> {
        let (polls, height) = (self.witness.answered_polls(), self.snapshot().height());
        polls.0.iter().rfind(|(_, from)| **from <= height).map(|(at, _)| *at)
    }

    /// Whether watches are kept from the snapshot only because no poll has dated it.
    pub fn awaits_date(&self) -> bool {
        !self.dating.is_shown && self.is_past_earlier_lives(self.snapshot())
    }

    /// The snapshot, if watches could not show it when it came and now may. It is given once.
    pub fn take_withheld(&mut self) -> Option<Arc<Snapshot>> {
        let is_due = !self.dating.is_shown && self.may_show();
        self.dating.is_shown |= is_due;
        is_due.then(|| self.snapshot().clone())
    }

    /// Once R11 has ended, a round that is above all that earlier lives showed. It is given once.
    pub fn take_rejoined(&mut self) -> Option<Round> {
        let is_due = !self.dating.has_rejoined && self.standing() == Standing::Voting;
        self.dating.has_rejoined |= is_due;
        is_due.then(|| self.snapshot().round())
    }
}
