//! Pools with no horizon, in which the commands take the operator's word only beyond all that can be on sale.

use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{Granted, Refused};
use stillframe_reserve::{Period, Refusal, objection};

use crate::waves::Fleet;
use crate::world::Change::{self, Disaster, Open, Rating, Rekey, Retire, Settle};
use crate::world::Step::{self, Backup, Steal};
use crate::world::World;
use crate::{LIMIT, RATING, reserve, terms};

const NOW: Period = 2_000_000;
const PERIODS: u16 = 5;
/// It is the last that is on sale.
const LAST: Period = NOW + PERIODS as Period - 1;

fn market() -> Fleet {
    Fleet::of(World::with_bids(3, Terms { periods: PERIODS, ..terms() }))
}

/// The fleet after that change, unless `submit` refuses it.
fn submitted(fleet: &Fleet, change: Change, free_from: Option<Period>) -> Option<Fleet> {
    let mut next = Fleet::of(fleet.world.clone());
    next.take(Step::Change(change, free_from));
    let pool = &next.world.view.roster.pools().all()[0];
    objection(&fleet.world.view.seen(), pool, 0).is_none().then_some(next)
}

#[test]
fn no_word_that_is_taken_frees_a_sale_that_was_erased() {
    let robbed = Steal(0, Some("no claims".into()));
    for (loss, change) in [
        (vec![robbed.clone()], Rekey(0)),
        (vec![robbed], Retire(0)),
        (vec![Steal(0, None)], Rating(1)),
        (vec![Step::Change(Disaster, None)], Settle),
    ] {
        for (other, sold) in (NOW..=LAST).flat_map(|it| (NOW..=LAST).map(move |sold| (it, sold))) {
            let mut fleet = market();
            assert_eq!(fleet.call(reserve(1, other, 0, 1)), Granted);
            fleet.take(Backup);
            assert_eq!(fleet.call(reserve(0, sold, 0, RATING)), Granted);
            loss.iter().for_each(|step| _ = fleet.take(step.clone()));
            let words = [0].into_iter().chain(NOW - 1..=other + Period::from(PERIODS));
            let taken = Vec::from_iter(words.filter_map(|it| submitted(&fleet, change, Some(it))));
            assert!(taken.iter().all(|it| it.free(sold) <= LIMIT - RATING), "sold power is free");
            assert!(!taken.is_empty(), "no word will do");
        }
    }
}

#[test]
fn a_word_that_only_a_thiefs_list_bears_out_is_not_taken() {
    let mut fleet = market();
    assert_eq!(fleet.call(reserve(0, 7, 0, 1)), Granted);
    let early = fleet.body(0);
    assert_eq!(fleet.call(reserve(0, NOW, 0, RATING)), Granted);
    fleet.take(Steal(0, early));
    assert!(submitted(&fleet, Rekey(0), Some(NOW)).is_none());
}

#[test]
fn idle_sites_hide_no_other_sites_sale() {
    let mut fleet = Fleet::of(World::with_bids(7, terms()));
    (2..7).for_each(|site| assert_eq!(fleet.call(reserve(site, 7, 0, 1)), Granted));
    assert_eq!(fleet.call(reserve(1, NOW, 0, 1)), Granted);
    for (period, is_taken) in [(NOW, false), (NOW + 199, false), (NOW + 200, true)] {
        assert_eq!(submitted(&fleet, Rekey(0), Some(period)).is_some(), is_taken);
        assert_eq!(submitted(&fleet, Open(period - 1), None).is_some(), is_taken);
    }
}

#[test]
fn a_thiefs_wild_claim_holds_up_no_word_on_its_key() {
    let mut fleet = market();
    assert_eq!(fleet.call(reserve(1, NOW, 0, 1)), Granted);
    assert_eq!(fleet.call(reserve(0, 1 << 60, 0, 1)), Granted);
    assert!(submitted(&fleet, Rekey(0), Some(LAST + 1)).is_some());
}

#[test]
fn an_old_pool_gets_a_horizon_beyond_its_sales_and_then_needs_no_word() {
    let mut fleet = market();
    assert_eq!(fleet.call(reserve(1, NOW, 0, 1)), Granted);
    assert!(submitted(&fleet, Open(LAST - 1), None).is_none());
    fleet.take(Step::Change(Rekey(2), None));
    let mut fleet = submitted(&fleet, Open(LAST), None).unwrap();
    assert_eq!(fleet.call(reserve(0, LAST + 1, 1, 1)), Refused(Refusal::NotOpen));
    assert_eq!(fleet.call(reserve(0, LAST, 0, 4)), Granted);
    fleet.take(Steal(0, Some("no claims".into())));
    for change in [Rekey(0), Open(LAST + 9)] {
        fleet = submitted(&fleet, change, None).unwrap();
    }
    assert_eq!([LAST, LAST + 1].map(|it| fleet.free(it)), [0, LIMIT]);
}
