//! Tells the views that clients may see from those that may rest on a vote which a restored disk forgot (R17).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::crypto::Digest;
use crate::lattice::{Ballot, Height};

/// A poll's answers say nothing of a certificate that comes later than this.
pub(super) const POLL_HOLDS_FOR: Duration = Duration::from_secs(5);
/// Polls count as sent at the last multiple of this.
const GRAIN_MILLIS: u64 = 250;
/// A view may come minutes after its certificate. To forget either costs only time.
const POLLS_MAX: usize = 512;
const SEEN_MAX: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct Dates {
    /// The lowest height that is fresh for a poll, by when that was sent.
    polls: BTreeMap<Time, Height>,
    /// By when the node had the certificate of its snapshot, and each higher one.
    seen: BTreeMap<(Height, Digest), Time>,
}

impl Dates {
    pub fn note_poll(&mut self, sent_at: Time, fresh_from: Height) {
        let at = Time::from_millis(sent_at.as_millis() as u64 / GRAIN_MILLIS * GRAIN_MILLIS);
        let lowest = self.polls.entry(at).or_insert(fresh_from);
        *lowest = fresh_from.min(*lowest);
        if self.polls.len() > POLLS_MAX {
            self.polls.pop_first();
        }
    }

    /// The node has a valid certificate of `ballot`, and a snapshot of the height `held`.
    pub fn note_certificate(&mut self, now: Time, ballot: &Ballot, held: Height) {
        self.seen.entry((ballot.height(), ballot.view)).or_insert(now);
        while let Some(lowest) = self.seen.first_key_value().map(|((height, _), _)| *height)
            && (lowest < held || self.seen.len() > SEEN_MAX)
        {
            self.seen.pop_first();
        }
    }

    /// Whether it is fresh for a poll that was sent after its certificate came, or shortly before.
    pub fn is_dated(&self, ballot: &Ballot) -> bool {
        self.seen.get(&(ballot.height(), ballot.view)).is_some_and(|seen_at| {
            let mut polls = self.polls.range(seen_at.saturating_sub(POLL_HOLDS_FOR)..);
            polls.any(|(_, fresh_from)| *fresh_from <= ballot.height())
        })
    }
}
