//! Tells a value that is older than this process from one that another may have saved since it began (R24).

use std::time::Duration;

use crate::crypto::Digest;
use crate::lattice::{Entry, Round, Seq, View, seq_of, take_of};
use crate::roster::number_at;
use crate::{NodeId, Time};

/// With no note, a process that is no older than this takes what its slot holds for older still.
const YOUNG_FOR: Duration = Duration::from_secs(3);

/// What a folder keeps of its slot for its next process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotNote {
    /// The seq of the newest value that a process has signed or seen. Whichever process that was, no value up to
    /// there is from a later call.
    pub known: Seq,
    /// The last take that was signed in this very folder. Its process has ended, so its values are old too, even
    /// those that `known` lacks after a crash.
    pub take: Option<Seq>,
    /// That take's digest, since it may never have landed, and a spare's can have its seq. Release 0.5.0 noted none.
    pub digest: Option<Digest>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Heritage {
    note: SlotNote,
    /// The note's take as it was at the start, and whether the highest view shows that.
    inherited: Option<Seq>,
    digest: Option<Digest>,
    is_inherited_shown: bool,
    /// The note's value as it was at the start, until the floor is known.
    found: Option<Seq>,
    /// That of the highest view so far, and the seq of the slot's value there.
    round: Round,
    value: Seq,
    /// Whether a value above the note counts as another's. With no note, that begins once the process has caught
    /// up, or is no longer young.
    is_wary: bool,
    young_until: Option<Time>,
}

impl Heritage {
    pub fn new(found: Option<SlotNote>, now: Time) -> Self {
        let note = found.unwrap_or_default();
        let young_until = Some(now + YOUNG_FOR);
        Self {
            note,
            inherited: note.take,
            digest: note.digest,
            found: Some(note.known),
            is_wary: found.is_some(),
            young_until,
            ..Self::default()
        }
    }

    pub fn note(&self) -> Option<SlotNote> {
        self.is_wary.then_some(self.note)
    }

    pub fn note_own_take(&mut self, take: Entry) {
        (self.note.take, self.note.digest) = (Some(take.seq), Some(take.digest));
    }

    pub fn note_value(&mut self, seq: Seq) {
        self.note.known = self.note.known.max(seq);
    }

    /// The first fresh view is two rounds below the `floor`, and a take that it lacks lets nobody write below that.
    /// Says whether the note has hidden a value that may be from a later call.
    pub fn note_floor(&mut self, floor: Option<Round>) -> bool {
        let Some(floor) = floor.filter(|floor| self.round + 2 >= *floor) else { return false };
        self.is_wary = true;
        let inherited = self.inherited.take();
        // The fleet has been set back behind the note, whose seqs it will use again.
        let is_ahead = |seq| seq >= seq_of(floor) && number_at(seq) == number_at(seq_of(floor));
        if self.found.take().is_some_and(is_ahead) {
            self.note = SlotNote { known: self.value, ..SlotNote::default() };
            return self.value > 0;
        }
        if inherited.is_some() && self.is_inherited_shown {
            self.note_value(seq_of(floor) - 1);
        }
        false
    }

    /// Takes in a view of `round`, and says whether it brings a value that may be from a later call.
    pub fn note_view(&mut self, now: Time, view: &View, round: Round, slot: NodeId) -> bool {
        let [value, take] = [slot, take_of(slot)].map(|cell| view.version(cell).seq);
        let is_inherited = self.inherited == Some(take)
            && self.digest.is_none_or(|it| it == view.version(take_of(slot)).digest);
        if round >= self.round {
            (self.round, self.value, self.is_inherited_shown) = (round, value, is_inherited);
        }
        self.is_wary |= self.young_until.is_some_and(|it| now > it);
        let is_new = value > self.note.known;
        self.note_value(value);
        is_new && self.is_wary && !is_inherited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The take of the folder's last process, and the last of its values that reached the note.
    const LAGGING: SlotNote = SlotNote { known: 30, take: Some(21), digest: None };

    /// Whether that view, which has these seqs in the slot's take and value, overtakes the updates that wait.
    fn overtakes(heritage: &mut Heritage, seconds: u64, round: Round, seqs: [Seq; 2]) -> bool {
        let mut view = View::empty(1);
        for (slot, seq) in [take_of(0), 0].into_iter().zip(seqs).filter(|it| it.1 > 0) {
            view.join(&Entry { slot, seq, digest: Digest::of(b"value") });
        }
        heritage.note_view(Time::from_secs(seconds), &view, round, 0)
    }

    #[test]
    fn a_value_above_the_note_is_old_only_under_the_folders_own_take() {
        let is_new = |seqs| overtakes(&mut Heritage::new(Some(LAGGING), Time::ZERO), 0, 50, seqs);
        // The rest are under an earlier take, a later one, one that has written nothing, and a roster's end.
        let views = [[21, 40], [35, 30], [11, 40], [35, 40], [45, 40], [0, 40]];
        assert_eq!(views.map(is_new), [false, false, true, true, true, true]);
    }

    #[test]
    fn a_spares_take_with_the_seq_of_the_folders_own_hides_no_value() {
        let is_new = |take: &[u8]| {
            let note = SlotNote { digest: Some(Digest::of(take)), ..LAGGING };
            overtakes(&mut Heritage::new(Some(note), Time::ZERO), 0, 50, [21, 40])
        };
        assert_eq!([b"value", b"other"].map(|it| is_new(it)), [false, true]);
    }

    #[test]
    fn a_take_of_this_process_hides_no_value_from_the_floor_on() {
        let is_new = |value| {
            let mut heritage = Heritage::new(Some(LAGGING), Time::ZERO);
            assert!(!overtakes(&mut heritage, 0, 50, [21, 40]));
            heritage.note_floor(Some(52));
            overtakes(&mut heritage, 0, 60, [seq_of(55) + 1, value])
        };
        assert_eq!([seq_of(51), seq_of(52)].map(is_new), [false, true]);
    }

    #[test]
    fn a_note_that_is_ahead_of_the_fleet_hides_no_value() {
        let found = |(known, value)| {
            let mut heritage =
                Heritage::new(Some(SlotNote { known, ..SlotNote::default() }), Time::ZERO);
            assert!(!overtakes(&mut heritage, 0, 50, [21, value]));
            (heritage.note_floor(Some(52)), heritage.note().unwrap().known)
        };
        let notes = [(seq_of(51), 40), (seq_of(52), 40), (seq_of(52), 0)];
        assert_eq!(notes.map(found), [(false, seq_of(51)), (true, 40), (false, 0)]);
    }

    #[test]
    fn with_no_note_only_a_young_process_takes_its_first_value_for_old() {
        let is_new = |(seconds, value)| {
            overtakes(&mut Heritage::new(None, Time::ZERO), seconds, 50, [21, value])
        };
        assert_eq!([(1, 40), (60, 40), (60, 0)].map(is_new), [false, true, false]);
    }
}
