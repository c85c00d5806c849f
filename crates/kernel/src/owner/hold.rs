//! How a process comes to be the only one that writes its slot (R23).

use crate::lattice::{Entry, Round, Version, View, take_of};

/// A process's hold on its slot, under one roster.
#[derive(Clone, Debug, Default)]
pub(super) struct Hold {
    /// The last take that it has signed. No earlier one counts, since another process may have held the
    /// slot between the two.
    take: Option<Entry>,
    /// The first round in which it may write, once a view has shown that take.
    from: Option<Round>,
    has_written: bool,
}

impl Hold {
    pub fn take(&self) -> Option<&Entry> {
        self.take.as_ref()
    }

    pub fn note_signed(&mut self, entry: Entry) {
        match entry.is_take() {
            true => (self.take, self.from) = (Some(entry), None),
            false => self.has_written = true,
        }
    }

    /// Takes in a certified view of `round`. A round can have several views, so the last holder may sign
    /// once more, in the next round. Only a view of that round has all that it can acknowledge.
    pub fn note_view(&mut self, view: &View, round: Round) {
        if self.is_shown_in(view) {
            self.from.get_or_insert(round + 2);
        }
    }

    pub fn is_shown_in(&self, view: &View) -> bool {
        self.take.is_some_and(|take| view.holds(&take))
    }

    /// The first round in which it may write, if `view` shows its take.
    pub fn first_round(&self, view: &View) -> Option<Round> {
        self.from.filter(|_| self.is_shown_in(view))
    }

    /// The first round in which it has, or could have, written.
    pub fn writes_from(&self) -> Option<Round> {
        self.from.filter(|_| self.has_written)
    }

    /// The version of the slot's take in `view`, if the process must stop for it. After a tie it takes
    /// the slot again, unless it has written: its claims may then rest on a view that others have passed.
    pub fn lost_to(&self, view: &View) -> Option<Version> {
        let take = self.take?;
        let shown = view.version(take_of(take.slot));
        let tie = take.seq + u64::from(!self.has_written);
        (shown.seq > tie).then_some(shown)
    }
}
