//! Where a site has forgotten bids, so that a ledger can tell that it has missed some (C6).

use serde::{Deserialize, Serialize};

use crate::{Legs, Period};

pub(crate) const LAPSES_MAX: usize = 6;
/// Periods that are no further apart may be of one calendar, however low they are.
const NEAR_PERIODS: Period = 8192;

/// Stands for some legs of bids that have left the list after they were decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lapse {
    /// None of them was made or given back in a later turn.
    pub turn: u64,
    /// None of them names a period outside these, in any pool.
    pub first: Period,
    pub last: Period,
}

impl Lapse {
    /// Whether the two may be of one calendar. A lapse names no pool, but calendars count from 1970, so the
    /// present periods of two are as far apart as their lengths.
    fn is_near(&self, other: &Self) -> bool {
        let (end, start) = (self.last.min(other.last), self.first.max(other.first));
        start.saturating_sub(end) <= NEAR_PERIODS.max(end / 10)
    }

    fn widen(&mut self, other: Self) {
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
    }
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
        let turn = turn.max(self.turns_read);
        let mut new =
            Vec::from_iter(legs.iter().map(|it| Lapse { turn, first: it.from, last: it.last() }));
        new.sort_by_key(|it| it.first);
        new.dedup_by(|next, lapse| lapse.is_near(next).then(|| lapse.widen(*next)).is_some());
        for lapse in new {
            self.lapses.insert(self.lapses.partition_point(|it| it.turn <= turn), lapse);
            while self.join(|cost, count| cost == 0 || count > LAPSES_MAX) {}
        }
    }

    /// Makes one lapse of two, which frees some bytes, and says whether it could.
    pub fn shorten(&mut self) -> bool {
        self.join(|_, _| true)
    }

    /// Joins the two that cost least, if that `is_due` by their cost and the number of lapses. So older ones
    /// stand for ever more turns, and a short absence puts few periods in doubt.
    fn join(&mut self, is_due: impl Fn(u128, usize) -> bool) -> bool {
        let pair = |at| match self.before(at) {
            Some(older) => (self.cost(older, at), older, at),
            // One lapse for two calendars has all periods between them.
            None => (u128::MAX, at - 1, at),
        };
        let least = (1..self.lapses.len()).map(pair).min();
        let Some((_, older, at)) = least.filter(|it| is_due(it.0, self.lapses.len())) else {
            return false;
        };
        let older = self.lapses.remove(older);
        self.lapses[at - 1].widen(older);
        true
    }

    /// The last lapse before that one which may be of its calendar.
    fn before(&self, at: usize) -> Option<usize> {
        self.lapses[..at].iter().rposition(|it| it.is_near(&self.lapses[at]))
    }

    /// Of joining those two lapses: the turns that they span, beside their age.
    fn cost(&self, older_at: usize, newer_at: usize) -> u128 {
        let (older, newer) = (self.lapses[older_at], self.lapses[newer_at]);
        if older.turn == newer.turn || newer.first <= older.first && older.last <= newer.last {
            return 0;
        }
        let start = self.before(older_at).map_or(0, |it| self.lapses[it].turn);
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

#[test]
fn lapses_in_three_calendars_cover_all_that_was_forgotten_and_nothing_between_them() {
    let (mut forgotten, starts) = (Forgotten::default(), [20_000, 500_000, 2_000_000]);
    for turn in 1..=1000 {
        let leg = |(pool, start)| crate::Leg { pool, from: start + turn, amounts: vec![1] };
        forgotten.turns = turn;
        forgotten.add(turn, &Legs::new((0..).zip(starts).map(leg).collect()).unwrap());
        assert!(forgotten.lapses.len() <= LAPSES_MAX);
        assert!(forgotten.lapses.iter().all(|it| it.last - it.first < turn));
    }
    for (turn, start) in (1..=1000).flat_map(|turn| starts.map(|start| (turn, start))) {
        assert!(forgotten.since(turn - 1).any(|it| (it.0..=it.1).contains(&(start + turn))));
    }
}
