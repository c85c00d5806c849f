//! Finds out that a member has served under a roster after that roster's end (H12).
//!
//! That happens when a whole quorum is restored from before the end, and it cannot be undone. But the
//! operator must learn that scans were stale and updates were lost. Every sign here is a proof, so a
//! member that was only slow or cut off during a change is never named.

use crate::lattice::{Certificate, Entry, Height, Seq, View, seq_of};
use crate::roster::number_at;
use crate::{Entrance, Kernel, Roster};

#[derive(Clone, Debug, Default)]
pub(crate) struct Overrun {
    /// The last earlier roster that this process served under.
    service: Option<Service>,
    /// The number of the roster that it has been shown to have served under too long.
    found: Option<u32>,
    /// Its last certified view of an earlier roster, until that has been compared with the hand-over.
    uncompared: Option<(Height, View)>,
}

#[derive(Clone, Debug)]
struct Service {
    roster: u32,
    /// From this seq on, the member's slot can hold only one of `signed`, until it signs again.
    from_seq: Seq,
    signed: Vec<Entry>,
}

/// Whether an operator's restart, and no hand-over, ended a roster from `number` on (H8).
fn is_restarted_since(roster: &Roster, number: u32) -> bool {
    roster.restarted_by(roster.number()) > Some(number)
}

impl Kernel {
    /// The number of a roster that had ended when this member served under it, once that is proven.
    pub fn served_past_end(&self) -> Option<u32> {
        self.overrun.found
    }

    /// What the member takes with it into `later`.
    pub(crate) fn overrun_on_leaving(&self, later: &Roster, entrance: &Entrance) -> Overrun {
        let Some(floor) = self.floor() else { return self.overrun.clone() };
        let roster = self.roster.number();
        let from_seq = seq_of(floor).max(self.snapshot().view.seq(self.me) + 1);
        let service = Service { roster, from_seq, signed: self.owner.uncovered_entries() };

        // The roster ended with this member's vote, and yet a quorum has told it of no bid (H11).
        let is_in_every_quorum = self.roster.quorum() == self.roster.voters().len();
        let has_voted_to_end = match entrance {
            Entrance::HandOver(it) if later.number() == roster + 1 => {
                it.certificate().votes.signers.contains(self.me)
            }
            _ => is_in_every_quorum && !is_restarted_since(later, roster),
        };
        let has_forgotten = has_voted_to_end && !self.is_wary() && self.closed_for().is_none();
        let found = self.overrun.found.or(has_forgotten.then_some(roster));
        Overrun { service: Some(service), found, uncompared: None }
    }

    /// Whether the snapshot is above `hand_over`, and that ends the member's roster. A correct voter
    /// would have signed both, and the hand-over last, so this shows even rounds that changed nothing.
    fn has_gone_past(&self, hand_over: &Certificate) -> bool {
        number_at(hand_over.ballot.round) == self.roster.number()
            && self.snapshot().height() > hand_over.height()
    }

    /// Compares the snapshot with a valid hand-over, whose values the member need not have.
    pub(crate) fn check_overrun_of(&mut self, hand_over: &Certificate) {
        if self.has_gone_past(hand_over) {
            self.note_overrun(self.roster.number());
        }
    }

    /// Compares the member's last view with its `entrance`, or else keeps it for [`Self::compare_with_end`].
    pub(crate) fn check_overrun_on(&mut self, entrance: &Entrance) {
        let mut ended = None;
        if let Entrance::HandOver(hand_over) = entrance {
            self.check_for_dropped_view(hand_over.contents().view());
            ended = Some(self.roster.number() - 1);
        }
        let last = self.kept.certified().filter(|it| {
            let number = number_at(it.round());
            Some(number) != ended && !is_restarted_since(&self.roster, number)
        });
        self.overrun.uncompared = last.map(|it| (it.height(), it.view.clone()));
    }

    /// The number of a roster that the member has left without seeing its hand-over.
    pub fn unseen_end(&self) -> Option<u32> {
        let Overrun { uncompared, found, .. } = &self.overrun;
        uncompared.as_ref().filter(|_| found.is_none()).map(|(height, _)| number_at(height.round))
    }

    /// Takes what is said to be that hand-over, and perhaps its view. It takes a pairing.
    pub fn compare_with_end(&mut self, hand_over: &Certificate, view: Option<&View>) {
        let Some((height, own)) = &self.overrun.uncompared else { return };
        let number = number_at(height.round);
        if !self.roster.earlier(number + 1).is_some_and(|next| hand_over.is_hand_over_to(&next)) {
            return;
        }
        let end = view.into_iter().chain([own]).find(|it| hand_over.ballot.is_for(it));
        if *height > hand_over.height() || end.is_some_and(|end| !end.carries_on(own)) {
            self.note_overrun(number);
        } else if end.is_some() {
            self.overrun.uncompared = None;
        }
    }

    /// H2: a hand-over, and so each later view, covers every view that its roster certified in time.
    pub(crate) fn check_for_dropped_view(&mut self, view: &View) {
        let dropped = self.kept.certified().filter(|old| !view.carries_on(&old.view));
        if let Some(number) = dropped.map(|old| number_at(old.round()))
            && number < self.roster.number()
            && !is_restarted_since(&self.roster, number)
        {
            self.note_overrun(number);
        }
    }

    /// Compares a certified view of this roster with what the member did under earlier ones.
    pub(crate) fn check_overrun_against(&mut self, view: &View) {
        self.check_for_dropped_view(view);
        let is_anothers = |Service { from_seq, signed, .. }: &Service| {
            let seq = view.seq(self.me);
            seq >= *from_seq && !signed.iter().any(|entry| entry.seq == seq && view.holds(entry))
        };
        if self.floor().is_none() && self.overrun.service.as_ref().is_some_and(is_anothers) {
            self.note_earlier_life();
        }
    }

    /// An earlier process with this key went further than the roster that this one has served under.
    pub(crate) fn note_earlier_life(&mut self) {
        if let Some(Service { roster, .. }) = self.overrun.service {
            self.note_overrun(roster);
        }
    }

    fn note_overrun(&mut self, roster: u32) {
        self.overrun.found.get_or_insert(roster);
        self.catch_up_after_all();
    }
}
