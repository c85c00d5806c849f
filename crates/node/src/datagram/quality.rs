//! Notices a path that answers, but loses much of what is sent, or all that is large.
//!
//! Such a path is **poor**, and its messages go by TCP too. They still go by UDP, which shows when it
//! has mended. What a full line drops does not count. A path that loses nothing costs nothing here.
//!
//! It also notes any loss at all, since only a path with none may carry bundles.

use stillframe_core::Time;

use super::path::Path;
use super::socket::Batch;
use super::wire::{FULL, GOT_FULL, LOSSY, LOST, MISSED};

/// A datagram that arrives takes one from the score, so it grows on a path that loses over a fifth.
const SCORE_OF_LOSS: u64 = 4;
/// A longer gap counts as this many losses, so that one outage does not make a path lossy.
const GAP_MAX: u64 = 3;
const SCORE_LOSSY: u64 = 48;
/// A throttle that TCP has relieved may lose nothing for a while.
const LOSSY_FOR: Time = Time::from_secs(30);

/// A path is narrow when so many full datagrams in a row have gone unanswered.
const TRIES: u32 = 6;
const TRY_GAP: Time = Time::from_millis(300);
/// Between two trials, and between the tries on a narrow or crowded path.
const TRIAL_GAP: Time = Time::from_secs(3);

#[derive(Default)]
pub struct Quality {
    score: u64,
    lossy_until: Time,
    /// The datagrams that have been skipped since the last review, less those that came after all.
    missing: i64,
    has_lost_until: Time,
    /// The peer has missed a datagram, which may have been too large.
    is_in_doubt: bool,
    tries: u32,
    try_at: Time,
}

impl Quality {
    /// A datagram has come, after `skipped` that have not. `None` is for one that was overtaken.
    pub fn note_arrival(&mut self, now: Time, path: &Path, skipped: Option<u64>, flags: u8) {
        self.score = match skipped {
            Some(skipped) => (self.score + skipped.min(GAP_MAX) * SCORE_OF_LOSS).saturating_sub(1),
            None => self.score.saturating_sub(SCORE_OF_LOSS + 1),
        }
        .min(2 * SCORE_LOSSY);
        self.missing = self.missing.saturating_add(skipped.map_or(-1, |it| it.min(GAP_MAX) as i64));
        if flags & LOST != 0 {
            self.has_lost_until = now + LOSSY_FOR;
            path.has_lost.set(true);
        }
        let is_crowded = path.is_crowded.get();
        if is_crowded {
            (self.score, self.lossy_until) = (0, Time::ZERO);
        }
        let is_lossy = self.score >= SCORE_LOSSY;
        // Both ends turn to TCP, since only one of them may be able to dial.
        if is_lossy || (flags & LOSSY != 0 && !is_crowded) {
            self.lossy_until = now + LOSSY_FOR;
            path.is_poor.set(true);
        }
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        let has_missed = skipped.is_some_and(|skipped| skipped > 0);
        path.tell(
            flag(has_missed, MISSED) | flag(is_lossy, LOSSY) | flag(flags & FULL != 0, GOT_FULL),
        );
        self.is_in_doubt |= flags & MISSED != 0;
        if flags & GOT_FULL != 0 && self.tries > 0 {
            (self.is_in_doubt, self.tries, self.try_at) = (false, 0, now + TRIAL_GAP);
            path.has_sent_large.set(false);
        }
    }

    pub fn review(&mut self, now: Time, path: &Path, batch: &mut Batch) {
        if std::mem::take(&mut self.missing) > 0 {
            path.tell(LOST);
        }
        path.has_lost.set(now < self.has_lost_until);
        if (path.is_silent.get() || path.is_wide.get()) && self.tries <= TRIES {
            // Small ones are lost too, or large ones only to a full queue.
            self.tries = 0;
        } else if self.is_in_doubt && self.try_at <= now && path.has_sent_large.get() {
            self.tries = self.tries.saturating_add(1);
            let is_urgent = self.tries <= TRIES && !path.is_crowded.get();
            self.try_at = now + if is_urgent { TRY_GAP } else { TRIAL_GAP };
            path.has_sent_large.set(self.tries <= TRIES);
            path.send_full(batch);
        }
        if self.tries > TRIES {
            path.tell(LOSSY);
        }
        path.is_poor.set(now < self.lossy_until || self.tries > TRIES);
    }
}
