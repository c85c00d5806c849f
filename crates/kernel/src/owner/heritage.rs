//! Tells a value of another folder's process from one of this folder's last process (R24).

use crate::lattice::{Round, Seq};
use crate::roster::{first_round_at, number_at};

/// A folder's **note** is the seq of the last take that it signed, or an even seq up to which it has
/// seen its slot.
#[derive(Clone, Debug, Default)]
pub(super) struct Heritage {
    /// The note as it was at the start, and as it should be now.
    found: Option<Seq>,
    note: Option<Seq>,
    /// The highest take of another process that a view has shown.
    holder: Seq,
    /// That of the highest view so far.
    round: Round,
}

impl Heritage {
    pub fn new(found: Option<Seq>) -> Self {
        Self { found, note: found, ..Self::default() }
    }

    pub fn note(&self) -> Option<Seq> {
        self.note
    }

    pub fn note_own_take(&mut self, seq: Seq) {
        self.note = Some(seq);
    }

    /// Wire version 8 has no takes, so a note from before it moves to the folder's first entry under each roster.
    pub fn note_own_entry(&mut self, seq: Seq) {
        self.note = self.note.map(|note| if number_at(note) < number_at(seq) { seq } else { note });
    }

    pub fn note_holder(&mut self, seq: Seq) {
        self.holder = self.holder.max(seq);
    }

    /// Takes in a view of `round` that has the slot at `seq`. The first fresh one is two below the `floor`.
    pub fn note_view(&mut self, round: Round, seq: Seq, floor: Option<Round>) {
        self.round = self.round.max(round);
        let first = first_round_at(round);
        if self.has_caught_up(floor) && self.note < Some(self.holder.max(first)) {
            self.note = Some(seq.next_multiple_of(2).max(first));
        }
    }

    fn has_caught_up(&self, floor: Option<Round>) -> bool {
        floor.is_some_and(|floor| self.round + 2 >= floor)
    }

    /// Whether a value at `seq` in the next view, which this process did not sign, is from another
    /// folder. With no note, that can be told only of one that is new since the first fresh view.
    pub fn is_anothers(&self, seq: Seq, floor: Option<Round>) -> bool {
        let is_taken_since = |note: Seq| note < self.holder && self.holder < seq;
        let is_since = |note: Seq| is_taken_since(note) || number_at(note) < number_at(seq);
        // The folder's last take may never have been certified.
        let last_own = self.found.filter(|it| !it.is_multiple_of(2)).unwrap_or_default();
        self.found.is_some_and(is_since) || self.has_caught_up(floor) && self.holder > last_own
    }
}
