//! Tells news from repeats among the messages that a broker has retained for one topic.
//!
//! A broker sends those at each subscription, with no date, and MQTT 3.1.1 does not say whether it has
//! retained one that it passes on live. So a retained message is news only if it can be none of those
//! that have come before: neither the one that was last retained, nor a live one since.

use std::collections::HashSet;

use crate::memory::Arrival;

/// Stands for a payload.
pub(crate) type Fingerprint = u64;
/// That of an empty payload. It also stands for no retained message, since an empty one clears it.
pub(crate) const EMPTY: Fingerprint = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    News,
    Known,
    /// It came before the newest message. It may also have been sent once more.
    Earlier,
}

#[derive(Default)]
pub(crate) struct Retained {
    newest: Arrival,
    /// What the broker last said that it retains.
    held: Fingerprint,
    /// That was the newest message then, so the topic's device has its messages retained.
    is_kept: bool,
    /// Nothing was retained although a message had come, so the device does not ask for that.
    is_fleeting: bool,
    /// The live messages since, any of which it may have retained.
    live: HashSet<Fingerprint>,
    has_forgotten: bool,
}

impl Retained {
    /// For a message that an earlier run has left in the slot.
    pub fn inherited(newest: Arrival, was_retained: bool) -> Self {
        let held = if was_retained { newest.0 } else { EMPTY };
        Self { newest, held, is_kept: was_retained, is_fleeting: !was_retained, ..Self::default() }
    }

    pub fn note_live(&mut self, message: Arrival) {
        self.newest = message;
        self.live.insert(message.0);
    }

    /// Judges what the broker retains now. That is no news unless a message `may_be_missed`.
    pub fn judge(&self, payload: Fingerprint, may_be_missed: bool) -> Verdict {
        let may_have_come =
            payload == self.held || self.live.contains(&payload) || self.has_forgotten;
        match payload {
            _ if payload == self.newest.0 => Verdict::Known,
            EMPTY
                if may_be_missed && self.is_kept && self.live.is_empty() && !self.has_forgotten =>
            {
                Verdict::News
            }
            // The broker may only have lost an older message than the newest.
            EMPTY if may_be_missed && self.may_be_held() => Verdict::Earlier,
            _ if may_be_missed && !may_have_come => Verdict::News,
            EMPTY => Verdict::Known,
            _ => Verdict::Earlier,
        }
    }

    /// Takes what the broker retains now.
    pub fn settle(&mut self, payload: Fingerprint, verdict: Verdict) {
        let newest = if verdict == Verdict::News { (payload, None) } else { self.newest };
        let is_kept = payload == newest.0 && payload != EMPTY;
        let is_fleeting = payload == EMPTY && newest.0 != EMPTY;
        *self = Self { newest, held: payload, is_kept, is_fleeting, ..Self::default() };
    }

    pub fn newest(&self) -> Arrival {
        self.newest
    }

    /// If a survey finds nothing, that needs no missed message to explain it.
    pub fn may_be_empty(&self) -> bool {
        !self.is_held() || self.live.contains(&EMPTY)
    }

    pub fn may_be_held(&self) -> bool {
        self.is_held() || !self.is_fleeting && !self.live.is_empty()
    }

    pub fn is_held(&self) -> bool {
        self.held != EMPTY
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept
    }

    pub fn remembered(&self) -> usize {
        self.live.len()
    }

    /// The topic's past is not known, so any retained message may be an earlier one.
    pub fn distrust(&mut self) {
        self.has_forgotten = true;
    }

    /// Frees memory. The next retained message could then be any that has come.
    pub fn forget(&mut self) {
        self.has_forgotten |= !std::mem::take(&mut self.live).is_empty();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFF: Fingerprint = 1;
    const ON: Fingerprint = 2;

    #[test]
    fn an_earlier_payload_is_news_again_only_if_the_broker_had_replaced_it() {
        for (retained_at_last, verdict) in [(OFF, Verdict::Earlier), (ON, Verdict::News)] {
            let mut retained = Retained::default();
            assert_eq!(retained.judge(OFF, true), Verdict::News);
            retained.settle(OFF, Verdict::News);
            retained.note_live((ON, Some(1)));
            let last = retained.judge(retained_at_last, true);
            assert_ne!(last, Verdict::News);
            retained.settle(retained_at_last, last);
            assert_eq!(retained.judge(OFF, true), verdict);
        }
    }

    #[test]
    fn a_forgotten_payload_does_not_come_back() {
        let mut retained = Retained::default();
        retained.note_live((OFF, Some(1)));
        retained.note_live((ON, Some(2)));
        retained.forget();
        assert_eq!(retained.judge(OFF, true), Verdict::Earlier);
    }
}
