//! The clock by which a block's members take turns, as one node knows it.
//!
//! It is the median of what they say, so no wall clock is read and a few liars cannot move it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::samples::median;
use crate::{NodeId, Time};

/// What a member has said, as offsets to this node's time.
#[derive(Clone, Copy)]
struct Word {
    from: NodeId,
    last: u64,
    before: u64,
}

/// Readings and offsets are in microseconds, and their sums wrap around.
#[derive(Clone, Default)]
pub(super) struct Beat {
    offset: u64,
    /// Oldest first.
    heard: VecDeque<Word>,
}

pub(super) fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

impl Beat {
    pub fn read(&self, now: Time) -> u64 {
        micros(now).wrapping_add(self.offset)
    }

    /// `from` has the beat at `reading` now. Keeps the words of the last `kept` members that still count.
    pub fn note(
        &mut self,
        now: Time,
        (from, reading): (NodeId, u64),
        kept: usize,
        counts: impl Fn(NodeId) -> bool,
    ) {
        let last = reading.wrapping_sub(micros(now));
        let before = self.heard.iter().find(|it| it.from == from).map_or(last, |it| it.last);
        self.heard.retain(|it| it.from != from && counts(it.from));
        self.heard.drain(..self.heard.len().saturating_sub(kept - 1));
        self.heard.push_back(Word { from, last, before });
    }

    /// Follows a block of which this node is no member. An error either way costs its polls time.
    pub fn follow(&mut self) {
        self.offset = self.offset.wrapping_add_signed(self.error(|last, _| last));
    }

    /// Keeps in step with the rest of this node's block, who follow it in turn. Each word's delay would so be added
    /// to the last, and the beat would fall ever further behind the one that scanners know. So it takes the later of a
    /// member's last two words, and ignores an error within `slack`.
    pub fn keep_step(&mut self, slack: Duration) {
        let error = self.error(i64::max);
        if error.unsigned_abs() > micros(slack) {
            self.offset = self.offset.wrapping_add_signed(error);
        }
    }

    /// How far the median member is ahead, by what `pick` makes of its last two words.
    fn error(&self, pick: impl Fn(i64, i64) -> i64) -> i64 {
        let ahead = |offset: u64| offset.wrapping_sub(self.offset) as i64;
        median(self.heard.iter().map(|it| pick(ahead(it.last), ahead(it.before)))).unwrap_or(0)
    }
}
