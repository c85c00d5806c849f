//! How many bids a site has room for, and what it does when it has no more.

use std::ops::Range;

use stillframe_kernel::NodeId;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{self, Full, Granted, Kept, Refused};
use stillframe_reserve::{Amount, Keep, Period, Refusal, Tally};

use crate::waves::Fleet;
use crate::world::Change::Rekey;
use crate::world::Step::{Cancel, Change, Crash, Steal};
use crate::world::World;
use crate::{bid, cancel, give_back, keep, legs, reserve};

const NOW: Period = 2_000_000;
const DAY: Period = 96;
const LIMIT: Amount = 1_000_000;
const VOTER: NodeId = 0;
const HOME: NodeId = 3;

struct Market {
    fleet: Fleet,
    rng: fastrand::Rng,
    ids: u32,
}

impl Market {
    fn new() -> Self {
        let fleet = Fleet::of(World::with_a_home(Terms::new("line", LIMIT, LIMIT / 2)));
        Self { fleet, rng: fastrand::Rng::with_seed(15), ids: 0 }
    }

    /// A new bid with a different amount in each period of each line.
    fn bid(&mut self, site: NodeId, lines: u16, periods: Range<Period>) -> (u32, Outcome) {
        let mut draw = |_| Vec::from_iter(periods.clone().map(|_| self.rng.u64(128..10_000)));
        let amounts = Vec::from_iter((0..lines).map(&mut draw));
        let legs =
            Vec::from_iter((0..).zip(&amounts).map(|(pool, it)| (pool, periods.start, &it[..])));
        self.ids += 1;
        (self.ids, self.fleet.call(bid(site, self.ids, &legs)))
    }

    /// Every site counts for just what it has sold.
    fn assert_exact(&self, periods: Range<Period>) {
        let (world, periods) = (&self.fleet.world, Vec::from_iter(periods));
        let seen = world.view.seen();
        for tally in
            seen.roster.pools().all().iter().flat_map(|it| Tally::over(&seen, it, &periods))
        {
            assert_eq!(tally.taken(), world.sold_in(tally.place, |_| true), "{:?}", tally.place);
        }
    }
}

#[test]
fn a_site_holds_two_days_and_revises_them_all_day_for_a_week() {
    for (site, lines) in [(VOTER, 4), (HOME, 2)] {
        let mut market = Market::new();
        let mut last = None;
        for now in (NOW..NOW + 7 * DAY).step_by(24) {
            // The new bid comes first, so that the site is never without one.
            let (id, outcome) = market.bid(site, lines, now..now + 2 * DAY);
            assert_eq!(outcome, Granted, "{now}");
            if let Some(last) = last.replace(id) {
                let rest = Vec::from_iter((0..lines).map(|pool| (pool, now, &[0; 192][..])));
                let past = Keep { legs: legs(&rest), elsewhere: Amount::MAX };
                assert!(matches!(market.fleet.call(keep(site, last, past)), Kept(1..)));
            }
            market.assert_exact(now..now + 3 * DAY);
            market.fleet.take(Crash(site));
        }
    }
}

#[test]
fn a_full_list_refuses_a_bid_until_another_is_given_back() {
    for (site, lines, least) in [(VOTER, 4, 5), (HOME, 2, 2)] {
        let (mut market, open) = (Market::new(), NOW..NOW + 2 * DAY);
        let mut bids = std::iter::repeat_with(|| market.bid(site, lines, open.clone()));
        let (refused, outcome) = bids.find(|(_, outcome)| *outcome != Granted).unwrap();
        assert!(outcome == Full && refused > least, "{refused} {outcome:?}");
        let list = market.fleet.body(site);
        assert_eq!(market.bid(site, lines, open.clone()).1, Full);
        assert_eq!(market.fleet.body(site), list);
        market.assert_exact(open.clone());
        assert_eq!(market.fleet.call(cancel(site, 1)), Kept(0));
        assert_eq!(market.bid(site, lines, open.clone()).1, Granted);
        market.assert_exact(open);
    }
}

#[test]
fn a_day_that_is_dropped_counts_in_full_and_takes_no_new_bid() {
    let mut market = Market::new();
    let day = |day| NOW + day * DAY..NOW + (day + 1) * DAY;
    (0..8).for_each(|it| assert_eq!(market.bid(HOME, 2, day(it)).1, Granted));
    market.assert_exact(day(4).start..day(9).end);
    assert_eq!(market.fleet.free(NOW), LIMIT / 2);
    // These leave it room, so that only the dropped period can refuse the next.
    assert_eq!(market.fleet.call(cancel(HOME, 8)), Kept(0));
    assert_eq!(market.bid(HOME, 2, day(7).start..day(7).start + 24).1, Granted);
    assert_eq!(
        market.fleet.call(bid(HOME, 99, &[(0, NOW - 1, &[1, 1])])),
        Refused(Refusal::Dropped)
    );
}

#[test]
fn a_bid_for_a_month_loses_its_past_and_holds_up_no_daily_one() {
    let mut market = Market::new();
    assert_eq!(market.fleet.call(bid(HOME, 99, &[(0, NOW, &[1; 30 * DAY as usize])])), Granted);
    for today in (NOW..NOW + 20 * DAY).step_by(DAY as usize) {
        assert_eq!(market.bid(HOME, 2, today + DAY..today + 2 * DAY).1, Granted);
        market.assert_exact(today..NOW + 30 * DAY);
    }
    assert_eq!(market.fleet.free(NOW), LIMIT / 2);
}

/// The losers and the cancelled ones may take the ids of the lowest periods, but no amount.
#[test]
fn reservations_that_are_not_granted_block_no_period_of_a_full_list() {
    let (mut market, sold) = (Market::new(), NOW..NOW + 110);
    for (period, id) in sold.clone().flat_map(|period| (0..4).map(move |id| (period, id))) {
        assert_eq!(market.fleet.call(reserve(HOME, period, period as u32 * 4 + id, 1)), Granted);
    }
    for period in sold.end..sold.end + 40 {
        [VOTER, 1, HOME]
            .into_iter()
            .for_each(|site| _ = market.fleet.take(reserve(site, period, 0, LIMIT / 2)));
    }
    market.fleet.finish();
    (sold.end..sold.end + 40).for_each(|it| _ = market.fleet.take(reserve(HOME, it + 40, 9, 1)));
    market.fleet.take(Cancel(HOME));
    market.fleet.finish();
    market.assert_exact(sold.start..sold.end + 80);
}

#[test]
fn one_bid_with_a_slip_in_its_period_drops_nothing_of_a_full_list() {
    let (mut market, open) = (Market::new(), NOW..NOW + 2 * DAY);
    (0..2).for_each(|_| assert_eq!(market.bid(HOME, 2, open.clone()).1, Granted));
    for from in [NOW + 1000, 10 * NOW] {
        assert_eq!(market.bid(HOME, 2, from..from + 2 * DAY).1, Full);
        // Nor does it if another site has made the same slip.
        assert_eq!(market.bid(VOTER, 2, from..from + 2 * DAY).1, Granted);
        assert_eq!(market.bid(HOME, 2, from..from + 2 * DAY).1, Full);
    }
    market.assert_exact(open);
}

#[test]
fn far_bids_that_are_granted_drop_nothing_of_a_full_list_however_many_follow() {
    for (has_rival, far) in [(false, NOW + 1000), (false, 10 * NOW), (true, NOW + 1000)] {
        let (mut market, open) = (Market::new(), NOW..NOW + 2 * DAY);
        has_rival.then(|| market.bid(VOTER, 2, open.clone()));
        assert_eq!(market.bid(HOME, 2, open.clone()).1, Granted);
        let day = |at| market.bid(HOME, 2, far + at * DAY..far + (at + 1) * DAY).1;
        let answers = Vec::from_iter((0..9).map(day));
        assert_eq!([answers[0], answers[3]], [Granted, Full]);
        market.assert_exact(open);
    }
}

#[test]
fn a_site_sells_on_for_weeks_although_the_only_other_seller_has_stopped() {
    let mut market = Market::new();
    assert_eq!(market.bid(VOTER, 2, NOW..NOW + DAY).1, Granted);
    for today in (NOW..NOW + 20 * DAY).step_by(DAY as usize) {
        assert_eq!(market.bid(HOME, 2, today + DAY..today + 2 * DAY).1, Granted);
        market.assert_exact(today..today + 2 * DAY);
    }
}

#[test]
fn a_site_that_was_away_drops_its_past_once_the_market_has_left_it() {
    let (mut market, later) = (Market::new(), NOW + 20 * DAY..NOW + 22 * DAY);
    assert_eq!(market.bid(HOME, 2, NOW..NOW + 2 * DAY).1, Granted);
    assert_eq!(market.bid(HOME, 2, later.clone()).1, Granted);
    assert_eq!(market.bid(HOME, 2, later.clone()).1, Full);
    assert_eq!(market.bid(VOTER, 2, later.clone()).1, Granted);
    assert_eq!(market.bid(HOME, 2, later.clone()).1, Granted);
    market.assert_exact(later);
}

#[test]
fn a_list_that_short_bids_have_filled_takes_more_once_they_are_past() {
    let mut market = Market::new();
    let mut short = |id, period| market.fleet.call(bid(HOME, id, &[(0, period, &[7])]));
    let refused = (0..).find(|id| short(*id, NOW + Period::from(*id % 50)) != Granted).unwrap();
    assert_eq!([short(refused, NOW + 60), short(refused, NOW + 300)], [Full, Granted]);
    market.assert_exact(NOW..NOW + 301);
}

#[test]
fn a_bid_for_a_wild_period_pushes_out_only_what_was_given_back() {
    let (mut market, open) = (Market::new(), NOW..NOW + DAY);
    assert_eq!(market.bid(HOME, 2, open.clone()).1, Granted);
    for _ in 0..200 {
        let (id, outcome) = market.bid(HOME, 2, 10 * NOW..10 * NOW + DAY);
        assert_eq!([outcome, market.fleet.call(cancel(HOME, id))], [Granted, Kept(0)]);
    }
    market.assert_exact(open);
}

#[test]
fn a_home_reserves_two_days_one_by_one_and_gives_a_part_back() {
    let mut market = Market::new();
    for id in 0..8 {
        (NOW..NOW + 2 * DAY).for_each(|it| _ = market.fleet.take(reserve(HOME, it, id, 600)));
        assert!(market.fleet.finish() <= 3);
        let kept = if id == 7 { 250 } else { 0 };
        (NOW..NOW + 2 * DAY).for_each(|it| _ = market.fleet.take(give_back(HOME, it, id, kept)));
        market.fleet.finish();
    }
    assert!((NOW..NOW + 2 * DAY).all(|it| market.fleet.free(it) == LIMIT - 250));
}

/// No list holds so many ids, and no node can tell that the lowest periods are over.
#[test]
fn a_home_that_reserves_each_next_period_many_times_is_never_refused_and_blocks_none() {
    for step in [1, 900] {
        let (mut market, periods) = (Market::new(), (NOW..NOW + 3 * DAY).map(|it| it * step));
        for period in periods.clone() {
            for id in (0..4).map(|it| u32::MAX - 4 * (period / step) as u32 - it) {
                assert_eq!(market.fleet.call(reserve(HOME, period, id, 200)), Granted);
            }
        }
        assert!(periods.clone().skip(96).all(|it| market.fleet.free(it) == LIMIT - 800));
        let merged = (NOW + DAY) * step;
        assert_eq!(market.fleet.call(reserve(HOME, merged, 0, 1)), Refused(Refusal::Dropped));
        assert_eq!(market.fleet.call(bid(HOME, 1, &[(0, merged, &[1])])), Granted);
    }
}

#[test]
fn a_new_key_has_its_room_whatever_bids_a_thief_left() {
    for from in [0, NOW - 200, NOW + 5000] {
        let mut thief = Market::new();
        for id in 100..104 {
            assert_eq!(
                thief.fleet.call(bid(HOME, id, &[(id as u16 % 4, from, &[1; 200])])),
                Granted
            );
        }
        while thief.bid(HOME, 1, from..from + 20).1 == Granted {}
        let mut market = Market { ids: 200, ..Market::new() };
        let left = thief.fleet.body(HOME);
        market.fleet.take(Steal(VOTER, left));
        market.fleet.take(Change(Rekey(VOTER), Some(NOW)));
        (0..9).for_each(|_| assert_eq!(market.bid(VOTER, 1, NOW..NOW + 400).1, Granted));
        let fleet = &market.fleet;
        assert!(
            (NOW..NOW + 400).all(|it| fleet.free(it) == LIMIT - fleet.world.sold(it, |_| true))
        );
    }
}

/// Otherwise a bid of 4,096 periods among 60,000 sites would take 13 GB.
#[test]
fn a_tally_has_a_row_only_for_a_site_that_counts_for_something() {
    let mut market = Market::new();
    assert_eq!(market.bid(VOTER, 1, NOW..NOW + 1).1, Granted);
    let seen = market.fleet.world.view.seen();
    let tallies = Tally::over(&seen, &seen.roster.pools().all()[0], &[NOW, NOW + 1]);
    assert_eq!(Vec::from_iter(tallies.iter().map(|it| it.counts.len())), [1, 0]);
    assert_eq!([VOTER, HOME].map(|site| tallies[1].available(site)), [LIMIT / 2; 2]);
}
