//! A ledger that is shown only some views, while a site fills its list and forgets.

use std::collections::{BTreeMap, BTreeSet};

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::Granted;
use stillframe_reserve::ledger::{Account, Key, Miss, changed, missed};
use stillframe_reserve::{Amount, Keep, Period, Seen};

use crate::waves::Fleet;
use crate::world::Step::{self, Crash};
use crate::world::World;
use crate::{bid, give_back, keep, reserve};

const NOW: Period = 2_000_000;

#[derive(Default)]
struct Ledger {
    last: Option<Seen>,
    is_away: bool,
    accounts: BTreeMap<Key, Account>,
    misses: Vec<Miss>,
}

impl Ledger {
    fn look(&mut self, fleet: &Fleet) {
        let seen = fleet.world.view.seen();
        for key in changed(self.last.as_ref(), &seen) {
            self.accounts.entry(key).or_default().observe(key, &seen, 0, true);
        }
        self.misses.extend(missed(self.last.as_ref(), &seen, std::mem::take(&mut self.is_away)));
        self.last = Some(seen);
    }

    /// What was claimed and kept, unless it says that it may be wrong.
    fn amounts(&self, slot: NodeId, period: Period) -> Option<[Amount; 2]> {
        let account = self.accounts.get(&Key { pool: 0, period, slot });
        let balance = account.map(Account::balance).unwrap_or_default();
        let covers = |it: &Miss| (it.pool, it.slot) == (0, slot) && it.periods.contains(&period);
        let is_whole = !balance.is_partial && !self.misses.iter().any(covers);
        is_whole.then_some([balance.claimed(), balance.kept])
    }
}

/// Each sale claims 4 of `length` periods, and keeps 0 or 1. Gives the share of the periods that are whole.
fn trade(world: World, site: NodeId, length: usize, absences: &[u32], seed: u64) -> f64 {
    let (mut fleet, mut rng) = (Fleet::of(world), fastrand::Rng::with_seed(seed));
    let (mut ledger, mut books) = (Ledger::default(), BTreeMap::<Period, [Amount; 2]>::new());
    let away = BTreeSet::from_iter(absences.chunks(2).flat_map(|it| it[0]..it[1]));
    for id in 0..900 {
        let (from, kept) = (NOW + Period::from(id) * length as Period / 2, rng.u64(..4) / 3);
        let steps: [Step; 2] = match length {
            1 => [reserve(site, from, id, 4), give_back(site, from, id, kept)],
            _ => [
                bid(site, id, &[(0, from, &vec![4; length])]),
                keep(site, id, Keep::everywhere(kept)),
            ],
        };
        for (at, step) in steps.into_iter().enumerate() {
            assert!(fleet.call(step) == Granted || at == 1);
            ledger.is_away |= away.contains(&id);
            (!away.contains(&id)).then(|| ledger.look(&fleet));
        }
        for period in from..from + length as Period {
            let [claimed, all_kept] = books.entry(period).or_default();
            (*claimed, *all_kept) = (*claimed + 4, *all_kept + kept);
        }
        (rng.u8(..40) == 0).then(|| fleet.take(Crash(site)));
    }
    let whole =
        books.iter().filter_map(|(period, own)| Some((ledger.amounts(site, *period)?, own)));
    whole.map(|(told, own)| assert_eq!(told, *own)).count() as f64 / books.len() as f64
}

#[test]
fn a_ledger_is_the_sellers_own_but_where_it_says_that_it_has_missed_something() {
    let terms = || Terms::new("line", 1000, 600);
    let home =
        |length, absences: &[u32]| trade(World::with_a_home(terms()), 3, length, absences, 1);
    for length in [1, 8] {
        assert_eq!([home(length, &[]), home(length, &[400, 402])], [1.0; 2]);
        let share = home(length, &[500, 850]);
        assert!((0.05..0.9).contains(&share), "{share}");
    }
}

#[test]
fn so_is_one_of_wire_version_8_after_a_gap() {
    let voter = |absences| trade(World::new(3, Terms::new("line", 1000, 600)), 0, 1, absences, 2);
    assert_eq!(voter(&[]), 1.0);
    assert!(voter(&[300, 850]) < 0.5);
}
