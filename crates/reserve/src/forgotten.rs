//! Where a site has forgotten bids, so that a ledger can tell that it has missed some (C6).

use serde::{Deserialize, Serialize};

use crate::{Legs, Period};

pub(crate) const LAPSES_MAX: usize = 6;

/// Stands for some bids that have left the list after they were decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lapse {
    /// None of them was made or given back in a later turn.
    pub turn: u64,
    /// None of them names a period outside these, in any pool.
    pub first: Period,
    pub last: Period,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Forgotten {
    /// The turn of the last bid that the site made or gave back.
    pub turns: u64,
    /// The same when the list was read. It does not say when each of its bids had its turn.
    pub turns_read: u64,
    /// In rising order of their turns.
    pub lapses: Vec<Lapse>,
}

impl Forgotten {
    pub fn add(&mut self, turn: u64, legs: &Legs) {
        let Some((first, last)) = legs.extent() else { return };
        let turn = turn.max(self.turns_read);
        self.lapses
            .insert(self.lapses.partition_point(|it| it.turn <= turn), Lapse { turn, first, last });
        while self.join(|cost, count| cost == 0 || count > LAPSES_MAX) {}
    }

    /// Makes one lapse of two, which frees some bytes, and says whether it could.
    pub fn shorten(&mut self) -> bool {
        self.join(|_, _| true)
    }

    /// Joins the two that cost least, if that `is_due` by their cost and the number of lapses. So older ones
    /// stand for ever more turns, and a short absence puts few periods in doubt.
    fn join(&mut self, is_due: impl Fn(u128, usize) -> bool) -> bool {
        let least = (1..self.lapses.len()).map(|at| (self.cost(at), at)).min();
        let Some((_, at)) = least.filter(|it| is_due(it.0, self.lapses.len())) else {
            return false;
        };
        let older = self.lapses.remove(at - 1);
        let newer = &mut self.lapses[at - 1];
        (newer.first, newer.last) = (newer.first.min(older.first), newer.last.max(older.last));
        true
    }

    /// Of joining that lapse and the one before it: the turns that they span, beside their age.
    fn cost(&self, at: usize) -> u128 {
        let (older, newer) = (self.lapses[at - 1], self.lapses[at]);
        if older.turn == newer.turn || newer.first <= older.first && older.last <= newer.last {
            return 0;
        }
        let start = at.checked_sub(2).map_or(0, |it| self.lapses[it].turn);
        let age = u128::from(self.turns.saturating_sub(newer.turn)) + 1;
        (u128::from(newer.turn.saturating_sub(start)) << 32) / age + 1
    }

    /// The periods in which it has forgotten a bid that had its turn after `turn`.
    pub fn since(&self, turn: u64) -> impl Iterator<Item = (Period, Period)> {
        self.lapses.iter().filter(move |it| it.turn > turn).map(|it| (it.first, it.last))
    }
}

#[test]
fn few_lapses_cover_all_that_was_forgotten_since_any_turn_and_little_else() {
    let mut forgotten = Forgotten::default();
    for turn in 1..=5000 {
        forgotten.turns = turn;
        forgotten.add(turn, &Legs::one((0, turn), 1));
        assert!(forgotten.lapses.len() <= LAPSES_MAX && forgotten.since(turn).next().is_none());
    }
    for absence in 1..5000 {
        let ranges = Vec::from_iter(forgotten.since(5000 - absence));
        assert!(ranges.windows(2).all(|it| it[0].1 + 1 == it[1].0));
        let (first, last) = (ranges[0].0, ranges[ranges.len() - 1].1);
        assert!(
            last == 5000 && (absence..=40 * absence).contains(&(last - first + 1)),
            "{absence}"
        );
    }
}
