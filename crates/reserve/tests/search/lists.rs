//! What a site keeps on the list of wire version 8: through days of trading, when it is full, and after a thief.

use std::ops::Range;

use bytes::Bytes;
use stillframe_kernel::lattice::{Body, CLAIMS_BYTES_MAX};
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{Full, Granted, Kept, Refused};
use stillframe_reserve::{Amount, CLAIMS_A_PERIOD_MAX, Period, Refusal};

use crate::waves::Fleet;
use crate::world::Change::{Periods, Rekey};
use crate::world::Step::{self, Change, Crash, Steal};
use crate::world::{Call, Request};
use crate::{give_back, reserve};

const NOW: Period = 2_000_000;

fn market(periods: u16) -> Fleet {
    Fleet::new(3, Terms { periods, ..Terms::new("line", 1000, 600) })
}

fn without_id(period: Period, id: u32) -> Step {
    let request = Request::Reserve { amount: 200, is_repeatable: false };
    Step::Call(Call { site: 0, period, id, request })
}

/// Site 0 has sold 4 in more periods than it has room for. Gives those that it still lists.
fn full_market() -> (Fleet, Range<Period>) {
    let mut fleet = market(Terms::PERIODS_MAX);
    for (period, id) in (NOW..NOW + 200).flat_map(|period| (0..4).map(move |id| (period, id))) {
        assert_eq!(fleet.call(reserve(0, period, id, 1)), Granted);
    }
    let first = (NOW..).find(|it| fleet.free(*it) == 996).unwrap();
    assert!((NOW + 1..NOW + 100).contains(&first));
    (fleet, first..NOW + 200)
}

#[test]
fn today_and_tomorrow_stay_for_sale_through_a_week_of_bids_in_any_order() {
    for (seed, step) in [(1, 1), (2, 900_000)] {
        let (mut fleet, mut rng) = (market(Terms::PERIODS_DEFAULT), fastrand::Rng::with_seed(seed));
        let mut sold = [0; 8 * 96];
        for day in 0..7 {
            // Each period is bid for on the day before, and on its own day.
            let mut open = Vec::from_iter(day * 96..(day + 2) * 96);
            rng.shuffle(&mut open);
            let period = |at: usize| (NOW + at as u64) * step;
            for &at in &open {
                assert_eq!(fleet.call(reserve(0, period(at), day as u32, 200)), Granted);
                sold[at] += 200;
            }
            assert_eq!(fleet.call(reserve(0, rng.u64(1 << 60..), 0, 1)), Granted);
            for at in open {
                assert_eq!(fleet.free(period(at)), 1000 - sold[at], "day {day}, period {at}");
            }
        }
        assert_eq!(fleet.call(reserve(0, NOW * step, 9, 1)), Refused(Refusal::Dropped));
    }
}

#[test]
fn claims_that_are_refused_or_cancelled_push_nothing_off_a_full_list() {
    let (mut fleet, listed) = full_market();
    (listed.start..listed.end + 96).for_each(|it| _ = fleet.take(reserve(0, it, 9, 601)));
    fleet.finish();
    (listed.end..listed.end + 96).for_each(|it| _ = fleet.take(reserve(0, it, 9, 1)));
    fleet.take(Step::Cancel(0));
    fleet.finish();
    assert!(listed.into_iter().all(|it| fleet.free(it) == 996));
}

#[test]
fn a_period_that_is_set_aside_counts_in_full_and_its_calls_wait() {
    let (mut fleet, listed) = full_market();
    for period in listed.end..listed.end + 96 {
        fleet.take(reserve(1, period, 0, 600));
    }
    // Site 0 sees a later round, so its claims are the younger.
    for step in [Step::Age(1), reserve(0, listed.end - 1, 0, 1), Step::Look(0)] {
        fleet.take(step);
    }
    (listed.end..listed.end + 96).for_each(|it| _ = fleet.take(reserve(0, it, 0, 600)));
    let back = fleet.take(give_back(0, listed.start, 0, 0));
    fleet.wave();
    assert_eq!(fleet.free(listed.start), 400);
    fleet.finish();
    assert_eq!(fleet.world.calls[&back].1, Some(Kept(0)));
    assert!(listed.skip(1).all(|it| fleet.free(it) == 996));
}

/// So many are dropped that their spans are joined.
#[test]
fn periods_between_those_that_were_set_aside_are_open_again() {
    let (mut fleet, sold) = (market(Terms::PERIODS_MAX), (NOW..NOW + 400).step_by(2));
    for (period, id) in sold.flat_map(|period| (0..4).map(move |id| (period, id))) {
        assert_eq!(fleet.call(reserve(0, period, id, 1)), Granted);
    }
    let free = |fleet: &Fleet| Vec::from_iter((NOW..NOW + 500).map(|it| fleet.free(it)));
    let before = free(&fleet);
    (NOW + 400..NOW + 496).for_each(|it| _ = fleet.take(reserve(0, it, 9, 1)));
    fleet.take(Step::Cancel(0));
    fleet.finish();
    assert_eq!(free(&fleet), before);
}

#[test]
fn claims_that_lose_to_rivals_push_nothing_off_a_full_list() {
    let (mut fleet, listed) = full_market();
    for period in listed.end..listed.end + 40 {
        // The site has yet to see the rival's grant.
        for step in [reserve(1, period, 0, 600), Step::Sign(1), Step::Certify(1), Step::Hear(1)] {
            fleet.take(step);
        }
        let own = fleet.take(reserve(0, period, 0, 600));
        fleet.finish();
        assert_eq!(fleet.world.calls[&own].1, Some(Refused(Refusal::Limit)));
    }
    assert!(listed.clone().all(|it| fleet.free(it) == 996));
    assert_eq!(fleet.call(give_back(0, listed.start, 0, 0)), Kept(0));
}

#[test]
fn a_slip_to_a_low_period_drops_none_that_other_sites_are_selling() {
    let (mut fleet, listed) = full_market();
    assert_eq!(fleet.call(reserve(1, listed.end, 0, 1)), Granted);
    (0..20).for_each(|period| _ = fleet.call(reserve(0, period, 0, 1)));
    assert!(listed.into_iter().all(|it| fleet.free(it) == 996));
}

#[test]
fn a_full_list_drops_no_later_period_for_an_earlier_one() {
    let (mut fleet, listed) = full_market();
    let answers = Vec::from_iter((4..14).map(|id| fleet.call(reserve(0, listed.start, id, 1))));
    assert_eq!(answers.last(), Some(&Full));
    assert!(listed.clone().skip(1).all(|it| fleet.free(it) == 996));
    assert_eq!(fleet.call(reserve(0, listed.end, 0, 1)), Granted);
}

#[test]
fn wild_periods_that_fill_a_list_make_way_for_open_ones() {
    for step in [1, 900_000] {
        let (mut fleet, mut rng) = (market(Terms::PERIODS_MAX), fastrand::Rng::with_seed(3));
        (0..500).for_each(|_| _ = fleet.call(reserve(0, rng.u64(1 << 60..), 0, 1)));
        let mut open = (NOW..NOW + 192).map(|it| it * step);
        open.clone().for_each(|it| assert_eq!(fleet.call(reserve(0, it, 0, 1)), Granted));
        assert!(open.all(|it| fleet.free(it) == 999));
    }
}

#[test]
fn claims_stay_within_their_size_when_fewer_periods_are_listed() {
    let (mut fleet, period) =
        (Fleet::new(3, Terms::new("line", 1 << 20, 1 << 20)), |at| (NOW + u64::from(at)) * 900_000);
    (0..96 * 8).for_each(|at| assert_eq!(fleet.call(without_id(period(at / 8), at)), Granted));
    fleet.take(Change(Periods(80), None));
    (96..99).for_each(|at| assert_eq!(fleet.call(without_id(period(at), 0)), Granted));
}

#[test]
fn a_claim_is_not_merged_while_it_is_given_back() {
    let (mut fleet, most) =
        (Fleet::new(3, Terms::new("line", 1 << 20, 1 << 20)), CLAIMS_A_PERIOD_MAX as u32);
    (0..most).for_each(|id| assert_eq!(fleet.call(without_id(1, id)), Granted));
    let back = fleet.take(give_back(0, 1, 0, 0));
    assert_eq!(fleet.call(without_id(1, most)), Granted);
    assert_eq!(fleet.world.calls[&back].1, Some(Kept(0)));
    // This one keeps all, and so stays the oldest.
    let back = fleet.take(give_back(0, 1, 2, 200));
    assert_eq!(fleet.call(without_id(1, most + 1)), Granted);
    assert_eq!(fleet.world.calls[&back].1, Some(Kept(200)));
}

/// A book as a thief would encode it, with a sum of 1 in each of the periods.
fn book(pool: u16, periods: impl IntoIterator<Item = Period>) -> Vec<u8> {
    let pages = Vec::from_iter(periods.into_iter().map(|period| (period, 1 as Amount, 0_u8)));
    postcard::to_allocvec(&(pool, pages, 0_u8)).unwrap()
}

fn entry(books: &[Vec<u8>]) -> Bytes {
    let claims = [postcard::to_allocvec(&books.len()).unwrap(), books.concat()].concat();
    Body { claims: &claims, ..Body::default() }.encode()
}

fn rob(fleet: &mut Fleet, left: Bytes, free_from: Period) {
    fleet.take(Steal(0, Some(left)));
    fleet.take(Change(Rekey(0), Some(free_from)));
}

#[test]
fn a_new_key_gives_back_a_claim_that_a_thief_has_padded_to_the_limit() {
    let mut fleet = market(100);
    assert_eq!(fleet.call(reserve(0, 7, 0, 100)), Granted);
    let own = Body::of(&fleet.body(0).unwrap()).claims[1..].to_vec();
    let sizes = (0..4).flat_map(|first| (2000..2200).map(move |last| first..last));
    let mut padded = sizes.map(|periods| entry(&[own.clone(), book(1, periods)]));
    rob(&mut fleet, padded.find(|it| Body::of(it).claims.len() == CLAIMS_BYTES_MAX).unwrap(), 100);
    assert_eq!(fleet.call(give_back(0, 7, 0, 0)), Kept(0));
}

#[test]
fn a_thief_neither_fills_a_new_keys_room_nor_closes_its_future() {
    let powers = (2..17).map(|it| NOW * 5_u64.pow(it));
    let trap = [NOW - 1, NOW + 999_999].into_iter().chain(powers).chain(0..99);
    let sizes = (0..4).flat_map(|first| (2000..2200).map(move |last| first..last));
    let mut padded = sizes.map(|periods| entry(&[book(0, periods)]));
    for left in [
        entry(&Vec::from_iter((0..511).map(|it| book(2000 + it, [1 << 63])))),
        entry(&[book(0, trap.clone())]),
        entry(&[book(0, trap.chain((0..1200).map(|it| NOW + 1_000_000 + 2 * it)))]),
        padded.find(|it| Body::of(it).claims.len() == CLAIMS_BYTES_MAX).unwrap(),
    ] {
        let mut fleet = market(100);
        rob(&mut fleet, left, NOW);
        // A call under a later roster begins with a write of the claims as they are.
        fleet.call(give_back(0, NOW, 0, 0));
        fleet.take(Change(Periods(Terms::PERIODS_DEFAULT), None));
        for period in NOW..NOW + 300 {
            (0..4).for_each(|id| assert_eq!(fleet.call(reserve(0, period, id, 1)), Granted));
            fleet.take(Crash(0));
        }
        assert!((NOW + 200..NOW + 300).all(|it| fleet.free(it) == 996));
        assert_eq!([NOW + 500, NOW + 1_000_001].map(|it| fleet.free(it)), [1000; 2]);
    }
}

#[test]
fn a_new_key_makes_a_thiefs_list_fit_before_it_writes() {
    let mut fleet = market(100);
    assert_eq!(fleet.call(reserve(0, 7, 0, 100)), Granted);
    let own = Body::of(&fleet.body(0).unwrap()).claims.to_vec();
    // The thief puts more pages behind the site's one page.
    let padded = |periods: Range<Period>| {
        let head = postcard::to_allocvec(&(0_u16, periods.clone().count() + 1)).unwrap();
        let pages = periods.flat_map(|it| postcard::to_allocvec(&(it, 1_u8, 0_u8)).unwrap());
        entry(&[[head, own[3..own.len() - 1].to_vec(), pages.collect(), vec![0]].concat()])
    };
    let mut lists = (8..12).flat_map(|first| (2000..2200).map(move |last| first..last)).map(padded);
    rob(&mut fleet, lists.find(|it| Body::of(it).claims.len() == CLAIMS_BYTES_MAX).unwrap(), NOW);
    fleet.call(give_back(0, 7, 0, 0));
    assert_eq!(fleet.call(reserve(0, NOW, 0, 1)), Granted);
}

#[test]
fn the_future_stays_open_although_a_site_lists_only_wild_periods() {
    let (mut fleet, wild) = (market(1), |at: Period| (1 << 60) + 10 * at);
    let between = (0..15).rev().map(|at| wild(at) + 5);
    for period in [NOW - 1].into_iter().chain((0..16).map(wild)).chain(between).chain([1, 2, NOW]) {
        assert_eq!(fleet.call(reserve(0, period, 0, 1)), Granted, "period {period}");
    }
}

#[test]
fn periods_that_are_written_as_dates_leave_from_the_past() {
    let mut fleet = market(Terms::PERIODS_DEFAULT);
    let period = |at: Period| 202_701_080_000 + at / 96 * 10_000 + at % 96 / 4 * 100 + at % 4 * 15;
    for at in (0..144).chain(192..240).chain(144..192) {
        (0..3).for_each(|id| assert_eq!(fleet.call(reserve(0, period(at), id, 1)), Granted));
    }
    assert!((144..240).all(|at| fleet.free(period(at)) == 997));
}

#[test]
fn a_claim_that_finds_no_room_holds_up_no_other_period() {
    let (mut fleet, most) = (market(100), CLAIMS_A_PERIOD_MAX as u32);
    (0..most).for_each(|id| assert_eq!(fleet.call(reserve(0, 1, id, 1)), Granted));
    fleet.take(reserve(1, 2, 0, 600));
    fleet.wave();
    fleet.take(Step::Die(1));
    let calls = [reserve(0, 2, 0, 600), reserve(0, 1, most, 1), reserve(0, 3, 0, 1)];
    let [.., other] = calls.map(|it| fleet.take(it));
    (0..2).for_each(|_| fleet.wave());
    assert_eq!(fleet.world.calls[&other].1, Some(Granted));
}

#[test]
fn a_new_key_that_makes_room_frees_nothing_that_the_last_one_sold() {
    let (mut fleet, listed) = full_market();
    fleet.take(Change(Rekey(0), Some(0)));
    for (period, id) in (NOW - 50..NOW).flat_map(|period| (0..9).map(move |id| (period, id))) {
        assert_eq!(fleet.call(reserve(0, period, id, 1)), Granted);
    }
    (9..400).for_each(|id| assert_eq!(fleet.call(reserve(0, NOW - 1, id, 1)), Granted));
    assert!(listed.into_iter().all(|it| fleet.free(it) <= 996));
}

#[test]
fn later_periods_that_were_given_back_make_way_for_an_earlier_one() {
    let (mut fleet, listed) = full_market();
    for (period, id) in listed.flat_map(|period| (0..4).map(move |id| (period, id))) {
        assert_eq!(fleet.call(give_back(0, period, id, 0)), Kept(0));
    }
    (0..20).for_each(|id| assert_eq!(fleet.call(reserve(0, NOW - 1, id, 1)), Granted));
}

#[test]
fn a_grant_makes_no_room_for_claims_that_are_being_refused() {
    let dropped = |refused: u64| {
        let (mut fleet, listed) = full_market();
        fleet.take(reserve(0, listed.end - 1, 9, 1));
        (0..refused).for_each(|it| _ = fleet.take(reserve(0, listed.end + it, 9, 601)));
        fleet.finish();
        listed.filter(|it| fleet.free(*it) == 400).count()
    };
    assert_eq!(dropped(96), dropped(0));
}

#[test]
fn a_full_list_takes_a_days_bids_in_one_write() {
    let (mut fleet, listed) = full_market();
    let mut day = listed.end..listed.end + 96;
    day.clone().for_each(|it| _ = fleet.take(reserve(0, it, 0, 1)));
    fleet.wave();
    assert!(day.all(|it| fleet.free(it) == 999));
    assert_eq!(fleet.finish(), 1, "their marks");
}

#[test]
fn bursts_that_are_cut_short_at_a_full_list_free_no_sale() {
    let ((mut fleet, listed), mut rng) = (full_market(), fastrand::Rng::with_seed(4));
    let periods = listed.start..listed.end + 100;
    for id in 10..50 {
        for _ in 0..rng.u8(..60) {
            fleet.take(reserve(rng.u32(..2), rng.u64(periods.clone()), id, rng.u64(1..600)));
        }
        (0..rng.u8(..3)).for_each(|_| fleet.wave());
        let fault = rng.choice([Step::Cancel(0), Crash(0), Step::Surface(0)]);
        fleet.world.due(0).into_iter().chain(fault).for_each(|step| _ = fleet.take(step));
        assert!(periods.clone().all(|it| fleet.free(it) + fleet.world.sold(it, |_| true) <= 1000));
    }
}

/// The list is longer than a new grant would leave it, as is one that 0.4.0 has filled.
#[test]
fn a_repeat_after_a_restart_drops_no_period() {
    let (mut fleet, mut sold) = (market(20), NOW..NOW + 20);
    sold.clone().for_each(|it| assert_eq!(fleet.call(reserve(0, it, 0, 1)), Granted));
    fleet.take(Change(Periods(10), None));
    fleet.take(Crash(0));
    assert_eq!(fleet.call(reserve(0, NOW + 19, 0, 1)), Granted);
    assert!(sold.all(|it| fleet.free(it) == 999));
}
