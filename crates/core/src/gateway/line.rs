//! The order in which guests' polls have their turns.
//!
//! In a line that is served from its old end, every poll is late once the line is long, and its guest has asked
//! elsewhere or given up. So the newest goes first, and those that are served at all are served in time. A guest that
//! asks without pause would always be the newest, so that holds only for those that have had no turn of late.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use stillframe_kernel::DATE_HOLDS_FOR;

use crate::{NodeId, Time};

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Place {
    AskedAt(Reverse<Time>),
    ServedAt(Time),
}

/// The turns of the last [`DATE_HOLDS_FOR`]. They count by guest, since a new connection is cheap.
#[derive(Default)]
pub(super) struct PollLine {
    last: BTreeMap<NodeId, Time>,
    turns: VecDeque<(Time, NodeId)>,
}

impl PollLine {
    pub fn place(&self, now: Time, guest: NodeId, asked_at: Time) -> Place {
        let served_at = self.last.get(&guest).filter(|at| now < **at + DATE_HOLDS_FOR);
        served_at.map_or(Place::AskedAt(Reverse(asked_at)), |at| Place::ServedAt(*at))
    }

    /// R17: a poll that has waited for seconds may date no view, and its guest must then send another. So that
    /// turn does not count, or a long line would serve only polls that are too old.
    pub fn note_turn(&mut self, now: Time, guest: NodeId, asked_at: Time) {
        if now >= asked_at + DATE_HOLDS_FOR / 2 {
            return;
        }
        while let Some((at, old)) = self.turns.pop_front_if(|it| now >= it.0 + DATE_HOLDS_FOR) {
            (self.last.get(&old) == Some(&at)).then(|| self.last.remove(&old));
        }
        self.last.insert(guest, now);
        self.turns.push_back((now, guest));
    }
}

#[test]
fn the_newest_poll_goes_first_unless_its_guest_has_just_had_a_turn() {
    let (mut line, second) = (PollLine::default(), Time::from_secs);
    for (at, guest) in [(0, 0), (1, 1), (3, 2), (4, 3), (5, 4)] {
        line.note_turn(second(at), guest, second(at.min(2)));
    }
    let mut guests = [3, 2, 0, 1, 4];
    guests.sort_by_key(|guest| line.place(second(6), *guest, second(u64::from(*guest) + 2)));
    assert_eq!(guests, [4, 1, 0, 2, 3]);
    line.note_turn(second(9), 0, second(9));
    assert_eq!((line.last.len(), line.turns.len()), (1, 1));
}
