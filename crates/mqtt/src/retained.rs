//! Tells news from repeats among the messages that a broker has retained for one topic.
//!
//! A broker sends those at each subscription, with no date, and MQTT 3.1.1 does not say whether it has
//! retained one that it passes on live. So a retained message is news only if it can be none of those
//! that have come before: neither the one that was last retained, nor a live one since.

use std::collections::{HashMap, HashSet};

use crate::clock::Clock;

/// Stands for a payload.
pub(crate) type Fingerprint = u64;
/// That of an empty payload. It also stands for no retained message, since an empty one clears it.
pub(crate) const EMPTY: Fingerprint = 0;
/// Stands for messages that have been forgotten, and so may have had any payload.
pub(crate) const ANY: Fingerprint = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    News,
    Known,
    /// It came before the newest message. It may also have been sent once more.
    Earlier,
}

/// All that is known of one topic. It follows from two kinds of event, which the [memory](crate::memory) saves.
#[derive(Default)]
pub(crate) struct Retained {
    pub newest: Fingerprint,
    /// A full memory has left [`ANY`], with no time, in place of its oldest notes.
    pub has_dropped_notes: bool,
    /// When the broker last said what it retains.
    pub surveyed_ms: u64,
    pub surveyed_by: Option<Clock>,
    /// What it said then, and each message since. Unless a message was missed, it retains one of these.
    possible: HashSet<Fingerprint>,
    /// When each payload was last seen.
    seen_ms: HashMap<Fingerprint, u64>,
}

impl Retained {
    pub fn note_news(&mut self, payload: Fingerprint, now_ms: u64) {
        self.newest = payload;
        self.has_dropped_notes |= (payload, now_ms) == (ANY, 0);
        self.possible.insert(payload);
        self.seen_ms.insert(payload, now_ms);
    }

    pub fn note_held(&mut self, payload: Fingerprint, now_ms: u64) {
        (self.possible, self.surveyed_ms) = ([payload].into(), now_ms);
        self.seen_ms.insert(payload, now_ms);
    }

    /// Judges what the broker retains now. That is no news unless a message `may_be_missed`.
    pub fn judge(&self, payload: Fingerprint, may_be_missed: bool) -> Verdict {
        match payload {
            _ if payload == self.newest => Verdict::Known,
            EMPTY if !may_be_missed || !self.may_be_held() => Verdict::Known,
            // The broker may never have retained the newest message, and only have lost an older one.
            EMPTY if self.possible != [self.newest].into() => Verdict::Earlier,
            _ if may_be_missed && !self.may_be(payload) => Verdict::News,
            _ => Verdict::Earlier,
        }
    }

    /// Whether the broker can retain this payload although no message was missed.
    pub fn may_be(&self, payload: Fingerprint) -> bool {
        self.possible.contains(&payload) || self.possible.contains(&ANY)
    }

    pub fn may_be_held(&self) -> bool {
        self.possible.iter().any(|it| *it != EMPTY)
    }

    pub fn last_seen_ms(&self, payload: Fingerprint) -> Option<u64> {
        self.seen_ms.get(&payload).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFF: Fingerprint = 2;
    const ON: Fingerprint = 3;

    #[test]
    fn an_earlier_payload_is_news_again_only_if_the_broker_had_replaced_it() {
        for (retained_at_last, verdict) in [(OFF, Verdict::Earlier), (ON, Verdict::News)] {
            let mut retained = Retained::default();
            assert_eq!(retained.judge(OFF, true), Verdict::News);
            retained.note_held(OFF, 0);
            retained.note_news(ON, 1);
            assert_ne!(retained.judge(retained_at_last, true), Verdict::News);
            retained.note_held(retained_at_last, 2);
            assert_eq!(retained.judge(OFF, true), verdict);
        }
    }

    #[test]
    fn a_forgotten_payload_does_not_come_back() {
        let mut retained = Retained::default();
        retained.note_news(ANY, 1);
        retained.note_news(ON, 2);
        assert_eq!(retained.judge(OFF, true), Verdict::Earlier);
    }
}
