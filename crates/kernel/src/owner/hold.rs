//! How a process comes to be the only one that writes its slot (R23).

use crate::lattice::{Entry, Round, Seq, Version, View, round_of, take_of};
use crate::roster::{first_round_at, number_at};
use crate::{NodeId, Roster};

/// What stands for the take of a process that has kept its slot, under the roster of `seq`. It is odd like
/// a take, and below any that can be signed.
pub(super) fn kept_seq(seq: Seq) -> Seq {
    first_round_at(seq) + 1
}

#[derive(Clone, Copy, Debug)]
enum Title {
    /// The last take that it has signed. No earlier one counts, since another process may have held the
    /// slot between the two.
    Take(Entry),
    /// It has kept this slot from an earlier roster, and holds it for as long as nobody takes it.
    Kept { slot: NodeId, seq: Seq },
}

/// A process's hold on its slot, under one roster.
#[derive(Clone, Debug, Default)]
pub(super) struct Hold {
    title: Option<Title>,
    /// The first round in which it may write, once a view has shown that take.
    from: Option<Round>,
    has_written: bool,
    /// The last write that it has seen certified while it held the slot, under this roster or an earlier
    /// one, unless another process has shown itself since.
    last_write: Option<Seq>,
}

impl Hold {
    /// The hold with which it enters a later roster.
    pub fn handed_over(&self) -> Self {
        Self { last_write: self.last_write, ..Self::default() }
    }

    /// Its slot, and the seq by which it ranks against other processes.
    fn rank(&self) -> Option<(NodeId, Seq)> {
        self.title.map(|title| match title {
            Title::Take(Entry { slot, seq, .. }) | Title::Kept { slot, seq } => (slot, seq),
        })
    }

    /// The seq of its take, or what stands for that.
    pub fn taken_at(&self) -> Option<Seq> {
        self.rank().map(|(_, seq)| seq)
    }

    pub fn note_signed(&mut self, entry: Entry) {
        if entry.is_take() {
            (self.title, self.from, self.last_write) = (Some(Title::Take(entry)), None, None);
        } else {
            self.title.get_or_insert(Title::Kept { slot: entry.slot, seq: kept_seq(entry.seq) });
            self.from.get_or_insert(round_of(entry.seq));
            self.has_written = true;
        }
    }

    /// A view that shows its hold also shows its write at `seq`.
    pub fn note_certified(&mut self, seq: Seq) {
        self.last_write = self.last_write.max(Some(seq));
    }

    /// Another process has signed an entry, or may do so with no take.
    pub fn forget_last_write(&mut self) {
        self.last_write = None;
    }

    /// Whether it may write after `view`, now or once its take has settled, with no further take.
    pub fn needs_no_take(&self, roster: &Roster, slot: NodeId, view: &View) -> bool {
        // Every later view has each holder's certified writes, so only the last of them finds no other's.
        // That fails across a restart, which may lose some (H8).
        let is_last = |seq: Seq| {
            view.seq(slot) >= seq && roster.restarted_by(roster.number()) <= Some(number_at(seq))
        };
        match self.title {
            Some(_) => self.first_round(view).is_some(),
            None => self.last_write.is_some_and(is_last),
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
        self.title.is_some_and(|title| match title {
            Title::Take(take) => view.holds(&take),
            Title::Kept { slot, .. } => view.version(take_of(slot)).seq == 0,
        })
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
        let (slot, seq) = self.rank()?;
        let shown = view.version(take_of(slot));
        let tie = seq + u64::from(!self.has_written);
        (shown.seq > tie).then_some(shown)
    }
}
