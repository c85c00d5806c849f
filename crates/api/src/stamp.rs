//! Stamps, with which one program takes a slot over from another.
//!
//! A program opens with step 0 and the seq that it scanned. The seq of that acknowledgment is its
//! writer. Openings are served one at a time, so no two get one writer. Each is saved twice before
//! it is answered, so the next program scans a seq above that writer.
//!
//! A slot's seq can go back, as in a restart after a disaster. So a writer's number does not tell
//! which run gave it out, and steps are taken only from the writer that this process gave out last.

use std::sync::{Mutex, MutexGuard};

use serde::Deserialize;
use stillframe_core::lattice::{Round, Seq};
use stillframe_core::roster::first_round_at;

use crate::handle::Run;

/// Written `WRITER.STEP`. A writer is named by a seq of the slot, and counts its updates.
#[derive(Clone, Copy, Default, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(try_from = "String")]
pub(crate) struct Stamp {
    pub writer: Seq,
    step: u64,
}

impl Stamp {
    fn opening(writer: Seq) -> Self {
        Self { writer, step: 0 }
    }

    pub fn opens(self) -> bool {
        self.step == 0
    }
}

impl TryFrom<String> for Stamp {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = |(writer, step): (&str, &str)| {
            Some(Self { writer: writer.parse().ok()?, step: step.parse().ok()? })
        };
        text.split_once('.').and_then(parse).ok_or("it must be WRITER.STEP, such as 812.5")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Newest,
    /// A later step of its writer has been taken.
    Overtaken,
    /// This other writer has the slot.
    Replaced(Seq),
    /// It opens with a number that is in use, so it may be a new program's or a late step.
    Ambiguous,
    /// It is a step of a writer that this process did not give out.
    Unknown,
}

/// The stamps that this process has taken.
#[derive(Default)]
pub(crate) struct Stamps {
    highest: Stamp,
    /// The last opening that was saved: the seq that it had scanned, and the writer that it got.
    opened: Option<(Seq, Seq)>,
    /// The seq that the first writer of this process had scanned, and the last writer.
    given: Option<(Seq, Seq)>,
    /// The slot has had this seq.
    reached: Seq,
    /// The last writer of which it has taken a step after the opening.
    last_to_write: Seq,
    run: Run,
}

impl Stamps {
    /// Forgets those of earlier runs.
    pub fn enter(&mut self, run: Run) {
        if self.run != run {
            *self = Self { run, ..Self::default() };
        }
    }

    pub fn judge(&self, stamp: Stamp) -> Verdict {
        match self.given {
            _ if stamp.opens() => {}
            Some((_, last)) if stamp.writer == last => {}
            Some((first, last)) if (first..last).contains(&stamp.writer) => {
                return Verdict::Replaced(last);
            }
            _ => return Verdict::Unknown,
        }
        // Whoever scanned before that opening was saved knows nothing of it.
        let is_barred = |&(scanned, writer): &(Seq, Seq)| {
            Stamp::opening(scanned) == stamp || (scanned < stamp.writer && stamp.writer < writer)
        };
        if let Some((_, writer)) = self.opened.filter(is_barred) {
            return Verdict::Replaced(writer);
        }
        if stamp.writer < self.highest.writer {
            return Verdict::Replaced(self.highest.writer);
        }
        // An opening that failed leaves its number to the next.
        if stamp > self.highest || (stamp == self.highest && stamp.opens()) {
            return Verdict::Newest;
        }
        if stamp.opens() { Verdict::Ambiguous } else { Verdict::Overtaken }
    }

    pub fn take(&mut self, stamp: Stamp) {
        self.highest = self.highest.max(stamp);
        self.reach(stamp.writer);
        if !stamp.opens() {
            self.last_to_write = stamp.writer;
        }
    }

    /// Whether a later writer has done more than open.
    pub fn has_written_after(&self, writer: Seq) -> bool {
        self.last_to_write > writer
    }

    pub fn open(&mut self, stamp: Stamp, writer: Seq) {
        // It scanned between the two saves of the last opening, so its number is that one's writer.
        if self.opened.is_some_and(|(_, last)| last == stamp.writer) {
            self.take(Stamp::opening(writer));
        }
        self.opened = Some((stamp.writer, writer));
        self.reach(writer);
    }

    pub fn give_out(&mut self, opening: Stamp, writer: Seq) {
        self.given.get_or_insert((opening.writer, writer)).1 = writer;
    }

    pub fn reached(&self) -> Seq {
        self.reached
    }

    pub fn reach(&mut self, seq: Seq) {
        self.reached = self.reached.max(seq);
    }

    /// Takes the slot's seq in a fresh scan. A restart after a disaster can set that back, below
    /// writers that no scan will show again.
    pub fn observe(&mut self, seq: Seq) {
        if seq < self.reached {
            *self = Self {
                highest: Stamp::opening(seq),
                reached: seq,
                run: self.run,
                ..Self::default()
            };
        }
    }
}

/// The first round of the newest roster that this run has had a fresh view of, and the slot's lowest
/// seq in such a view. What earlier runs left in the slot is at or below that seq.
///
/// Views of earlier rosters prove nothing, since a disaster or a restored backup may lie between.
#[derive(Default)]
pub(crate) struct Inherited(Mutex<Option<(Round, Seq)>>);

impl Inherited {
    fn lowest(&self) -> MutexGuard<'_, Option<(Round, Seq)>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Takes the slot's seq in a fresh view.
    pub fn note(&self, round: Round, seq: Seq) {
        let (mut lowest, first) = (self.lowest(), first_round_at(round));
        if lowest.is_none_or(|(known, low)| known < first || (known == first && seq < low)) {
            *lowest = Some((first, seq));
        }
    }

    /// Whether a scan with the seq `scanned` showed all that earlier runs left, where the slot has
    /// `seq` in `round`. Other seqs of earlier rosters may be those of updates that were lost.
    pub fn is_shown_by(&self, scanned: Seq, round: Round, seq: Seq) -> bool {
        self.lowest().is_some_and(|(first, lowest)| {
            // The node may still hold a view from before a disaster.
            let is_present = scanned == seq && first == first_round_at(round);
            let is_of_this_past = scanned >= first || scanned == lowest || is_present;
            first >= first_round_at(round) && scanned >= lowest && is_of_this_past
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_from_before_a_disaster_lets_no_scan_of_a_lost_update_open() {
        let inherited = Inherited::default();
        inherited.note(1 << 36, 10);
        assert!(inherited.is_shown_by(10, 8, 20));
        assert!(!inherited.is_shown_by(20, 8, 20));
    }
}
