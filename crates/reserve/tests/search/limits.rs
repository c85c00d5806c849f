//! C9: each period's limit after random histories, beside what release 0.5.0 reads from them.

use std::ops::RangeInclusive;

use stillframe_kernel::Roster;
use stillframe_kernel::roster::Edit;
use stillframe_kernel::roster::pools::{Cause, Pool, PoolEdit, Terms};
use stillframe_reserve::{Amount, Period};

use crate::world::operator;

const PERIODS: Period = 8;

/// A range as 0.5.0 keeps it, with the pool's limit and the number of its doubts at the signing.
type OldRange = (RangeInclusive<Period>, Amount, Amount, usize);

struct History {
    roster: Roster,
    old_ranges: Vec<OldRange>,
}

impl History {
    fn new(limit: Amount) -> Self {
        let edits = vec![Terms::new("line", limit, 1000).into(), Edit::Version(9)];
        let roster = Roster::stand_in(3, 1).0.founded(edits, &operator()).unwrap();
        Self { roster, old_ranges: Vec::new() }
    }

    fn pool(&self) -> &Pool {
        &self.roster.pools().all()[0]
    }

    /// Ranges come first in a change.
    fn sign(&mut self, edits: Vec<PoolEdit>) {
        for edit in &edits {
            if let &PoolEdit::Limit { from, until, limit, .. } = edit {
                let pool = self.pool();
                self.old_ranges.push((from..=until, limit, pool.terms.limit, pool.doubts.len()));
            }
        }
        let change = self.roster.propose(edits.into_iter().map(Edit::Pool).collect());
        self.roster = self.roster.follow(&[change.sign(&operator())]).unwrap();
    }

    fn range(&mut self, from: Period, until: Period, limit: Amount) {
        self.sign(vec![PoolEdit::Limit { pool: "line".into(), from, until, limit }]);
    }

    /// As `roster pool --limit` signs it, in this release or in 0.5.0.
    fn set(&mut self, limit: Amount, from: Option<Period>, is_old: bool) {
        let (pool, next) = (self.pool(), self.roster.number() + 1);
        let terms = Terms { limit, ..pool.terms.clone() };
        let edits = if is_old { vec![PoolEdit::Set(terms)] } else { pool.setting(terms) };
        let word =
            from.filter(|_| pool.open_until.is_none()).map(|it| pool.settling(it, next, next));
        self.sign([edits, word.unwrap_or_default()].concat());
    }

    fn cast_a_doubt(&mut self) {
        let terms = self.pool().terms.clone();
        self.sign(vec![PoolEdit::Set(Terms { rating: terms.rating - 1, ..terms })]);
    }

    fn settle(&mut self, period: Period) {
        self.sign(self.pool().settling(period, 0, self.roster.number() + 1));
    }

    fn bring_forward(&mut self, period: Period) {
        let is_raise = |cause: &Cause| matches!(cause, Cause::Limit(_));
        let first = self.pool().doubts.iter().find(|it| it.is_on(period) && is_raise(&it.cause));
        if let Some(since) = first.map(|it| it.roster) {
            self.sign(vec![PoolEdit::FreeFrom { pool: "line".into(), period, since }]);
        }
    }

    fn limits(&self) -> Vec<Amount> {
        (0..PERIODS).map(|it| self.pool().limit_in(it)).collect()
    }

    /// The rule of 0.5.0.
    fn old_limits(&self) -> Vec<Amount> {
        let limit_in = |period| {
            let range = self.old_ranges.iter().rfind(|it| it.0.contains(&period));
            let doubts = self.pool().doubts.iter().skip(range.map_or(0, |it| it.3));
            let earlier = doubts.filter(|it| it.is_on(period)).filter_map(|it| match it.cause {
                Cause::Limit(earlier) => Some(earlier),
                _ => None,
            });
            let usual = earlier.fold(self.pool().terms.limit, Amount::min);
            range.map_or(usual, |it| if usual < it.2 { it.1.min(usual) } else { it.1 })
        };
        (0..PERIODS).map(limit_in).collect()
    }
}

#[test]
fn a_cut_caps_a_range_that_is_older_than_a_rise() {
    for is_old in [false, true] {
        let mut history = History::new(0);
        history.range(0, 3, 1000);
        history.set(1000, Some(6), is_old);
        history.set(300, None, is_old);
        assert_eq!(history.limits(), [300, 300, 300, 300, 0, 0, 300, 300]);
        assert_eq!(history.old_limits() == history.limits(), !is_old);
        history.set(1000, Some(2), is_old);
        assert_eq!(history.limits(), [300, 300, 1000, 1000, 0, 0, 1000, 1000]);
    }
}

#[test]
fn a_cut_caps_a_range_until_the_limit_is_back_and_no_longer() {
    // Each has a limit, the period from which it holds, and what the range then has.
    for steps in [
        &[(2000, 0, 1800), (0, 0, 0), (1000, 0, 1000), (1700, 5, 1000), (1500, 0, 1000)][..],
        &[(0, 0, 0), (2000, 5, 0), (1500, 0, 0)],
    ] {
        let mut history = History::new(1000);
        history.range(0, 0, 1800);
        for &(limit, from, wanted) in steps {
            history.set(limit, Some(from), false);
            assert_eq!([history.limits()[0], history.old_limits()[0]], [wanted; 2], "{limit}");
        }
        history.bring_forward(0);
        assert_eq!(history.limits()[0], 1500);
        history.set(2000, Some(0), false);
        assert_eq!(history.limits()[0], 1800);
    }
}

#[test]
fn settling_leaves_a_range_its_limit() {
    let mut history = History::new(1000);
    history.cast_a_doubt();
    history.set(2000, Some(6), false);
    history.range(3, 4, 1800);
    history.settle(2);
    assert_eq!(history.limits(), [1000, 1000, 1000, 1800, 1800, 1000, 2000, 2000]);
}

#[test]
fn each_limit_is_what_the_operator_last_said() {
    for seed in 0..1500 {
        let (mut rng, is_old) = (fastrand::Rng::with_seed(seed), seed % 2 == 0);
        let mut history = History::new(rng.u64(..6));
        // For each period, the cuts that have come since its range.
        let mut cuts = vec![Vec::new(); PERIODS as usize];
        for _ in 0..14 {
            let (before, usual) = (history.limits(), history.pool().terms.limit);
            let (period, limit) = (rng.u64(..PERIODS), rng.u64(..6));
            let (mut wanted, takes_words) = (before.clone(), history.pool().open_until.is_none());
            let mut may_rise = false;
            match rng.u8(..20) {
                0..4 => {
                    let until = rng.u64(period..PERIODS);
                    history.range(period, until, limit);
                    wanted[period as usize..=until as usize].fill(limit);
                    cuts[period as usize..=until as usize].fill(Vec::new());
                }
                4..12 if limit < usual => {
                    history.set(limit, None, is_old);
                    wanted.iter_mut().for_each(|it| *it = limit.min(*it));
                    cuts.iter_mut().for_each(|it| it.push(limit));
                    let holds = history.old_limits().iter().all(|it| *it <= limit);
                    assert!(is_old || holds, "seed {seed}: a node of 0.5.0 misses the cut");
                }
                4..12 => (_, may_rise) = (history.set(limit, Some(period), is_old), true),
                12..14 => history.cast_a_doubt(),
                14..17 if takes_words => history.settle(period),
                17..19 if takes_words => (_, may_rise) = (history.bring_forward(period), true),
                19 if takes_words => {
                    history.sign(vec![PoolEdit::Open { pool: "line".into(), until: period }]);
                }
                _ => {}
            }
            let (limits, old) = (history.limits(), history.old_limits());
            for at in 0..PERIODS as usize {
                let (limit, context) = (limits[at], format!("seed {seed}, period {at}"));
                let has_risen = may_rise && (at as Period >= period || !takes_words);
                assert!(limit == wanted[at] || has_risen && limit > wanted[at], "{context}");
                // A receipt of 0.5.0 stays valid, unless it was given past a cut.
                assert!(limit >= old[at] || cuts[at].contains(&limit), "{context}");
                let has_range = history.old_ranges.iter().any(|it| it.0.contains(&(at as Period)));
                assert!(limit == old[at] || has_range, "{context}");
                assert!(is_old || old[at] <= limit, "{context}: a node of 0.5.0 sells more");
            }
        }
    }
}
