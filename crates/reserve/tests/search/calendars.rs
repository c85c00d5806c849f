//! Pools with a calendar and a horizon, in which any clock may be wrong and no doubt needs a word.

use stillframe_kernel::roster::Edit;
use stillframe_kernel::roster::pools::{Calendar, PoolEdit, Terms};
use stillframe_reserve::Outcome::{Full, Granted, Refused};
use stillframe_reserve::{Period, Refusal, Usage};

use crate::orders::search;
use crate::waves::Fleet;
use crate::world::Change::{Disaster, Limit, LimitIn, Open, Rating, Rekey, Retire};
use crate::world::Step::{Backup, Change, Clock, Steal};
use crate::world::{World, operator};
use crate::{LIMIT, RATING, bid, reserve, terms};

/// Periods 0 and 1 are open. A clock at 0 has those on sale, and one at 2 the next two.
fn start() -> World {
    World::with_calendar(terms(), 1, 1)
}

/// Both sites' clocks run ahead of the horizon, which may be raised at any moment.
#[test]
fn no_clock_sells_a_period_that_a_later_doubt_leaves_out() {
    let hidden = || Steal(0, Some("nothing".into()));
    let rival = [Clock(1, 2), bid(1, 1, &[(0, 2, &[6])])];
    for end in [[hidden(), Change(Rekey(0), None)], [hidden(), Change(Retire(0), None)]] {
        let own = [&[Clock(0, 1), bid(0, 1, &[(0, 1, &[1, 6])])][..], &end].concat();
        search(start(), &[&own, &rival, &[Change(Open(2), None)]], |_| Ok(()));
    }
    let own = [
        Backup,
        Clock(0, 2),
        reserve(0, 2, 0, 6),
        Change(Disaster, None),
        rival[0].clone(),
        rival[1].clone(),
    ];
    search(start(), &[&own, &[Change(Open(2), None)]], |_| Ok(()));
}

#[test]
fn each_doubt_ends_with_the_periods_that_were_open() {
    for (change, in_doubt, after) in
        [(Retire(2), 4, 10), (Disaster, 0, 10), (Limit(20), 10, 20), (Rating(5), 10, 10)]
    {
        let mut fleet = Fleet::of(start());
        [Change(change, None), Change(Open(9), None), Clock(0, 2)]
            .into_iter()
            .for_each(|it| _ = fleet.take(it));
        assert_eq!([fleet.free(1), fleet.free(2)], [in_doubt, after]);
        assert_eq!(fleet.call(reserve(0, 2, 0, 5)), Granted);
    }
}

#[test]
fn a_bid_needs_every_period_on_sale_but_a_repeat_does_not() {
    let mut fleet = Fleet::of(start());
    let both = || bid(0, 1, &[(0, 0, &[RATING; 2])]);
    assert_eq!(fleet.call(bid(0, 2, &[(0, 1, &[1, 1])])), Refused(Refusal::NotOpen));
    assert_eq!(fleet.call(both()), Granted);
    [Clock(0, 1), Clock(1, 1)].into_iter().for_each(|it| _ = fleet.take(it));
    assert_eq!(fleet.call(both()), Granted);
    assert_eq!(fleet.call(bid(1, 1, &[(0, 0, &[1, 1])])), Refused(Refusal::Over));
    assert_eq!(fleet.call(bid(1, 1, &[(0, 1, &[1, 1])])), Refused(Refusal::NotOpen));
    assert_eq!([1, 2].map(|it| fleet.free(it)), [LIMIT - RATING, LIMIT]);
}

#[test]
fn a_horizon_only_rises_and_takes_no_word() {
    let follows = |world: World, edits: Vec<Edit>| {
        let roster = &world.view.roster;
        roster.follow(&[roster.propose(edits).sign(&operator())]).ok()
    };
    let open = |until| Edit::Pool(PoolEdit::Open { pool: "line".into(), until });
    let word = Edit::Pool(PoolEdit::FreeFrom { pool: "line".into(), period: 9, since: 0 });
    for edit in [open(0), word, Edit::Version(8)] {
        assert!(follows(start(), vec![edit]).is_none());
    }
    let restart = Edit::Restart { view: Default::default(), weight: 0 };
    let restarted = follows(start(), vec![restart, open(9)]).unwrap();
    assert_eq!(restarted.pools().all()[0].doubts[0].free_from, Some(10));
}

#[test]
fn only_the_clock_takes_periods_off_a_full_list() {
    const DAY: Period = 96;
    let mut fleet = Fleet::of(World::with_calendar(Terms::new("line", 9000, 4000), 99_999, 99_999));
    let amounts = Vec::from_iter(1000..1000 + DAY);
    let day = |fleet: &mut Fleet, day: u32| {
        fleet.call(bid(0, day, &[(0, Period::from(day) * DAY, &amounts)]))
    };
    let refused = (0..).find(|it| day(&mut fleet, *it) != Granted).unwrap();
    assert_eq!(day(&mut fleet, refused), Full);
    let more = (0..).map(|id| fleet.call(reserve(0, 9000, 1000 + id, 1))).find(|it| *it != Granted);
    assert_eq!((more, fleet.free(0)), (Some(Full), 8000));
    fleet.take(Clock(0, 2 * DAY));
    assert_eq!(day(&mut fleet, refused), Granted);
    assert_eq!([0, 2 * DAY].map(|it| fleet.free(it)), [5000, 8000]);
}

#[test]
fn a_pools_use_covers_all_that_is_on_sale() {
    const FAR: Period = 3_000_000_000;
    let mut fleet = Fleet::of(World::with_calendar(Terms::new("line", 10, 6), u32::MAX, FAR + 9));
    assert_eq!(fleet.call(bid(0, 1, &[(0, FAR, &[6, 0, 5])])), Granted);
    assert_eq!(fleet.call(reserve(1, 7, 0, 2)), Granted);
    fleet.take(Change(LimitIn(FAR + 2, 4), None));
    let usage = |fleet: &Fleet| {
        let seen = fleet.world.view.seen();
        let Usage { sold, peak, blocked, oversold, .. } =
            Usage::of(&seen, &seen.roster.pools().all()[0], 5);
        (sold, peak, blocked, oversold)
    };
    assert_eq!(usage(&fleet), (13, 1.25, 0, 1));
    fleet.take(Change(Rekey(2), None));
    assert_eq!(usage(&fleet), (13, 1.25, FAR as usize + 5, 1));
}

/// Claims name periods by number, so with another length a time that is sold would be free again.
#[test]
fn a_calendar_keeps_its_length_but_may_sell_further_ahead() {
    let roster = start().view.roster.clone();
    let is_taken = |seconds, ahead| {
        let (pool, calendar) = ("line".into(), Calendar { seconds, ahead });
        let edits = vec![Edit::Pool(PoolEdit::Calendar { pool, calendar })];
        roster.follow(&[roster.propose(edits).sign(&operator())]).is_ok()
    };
    assert!(is_taken(1, 5) && !is_taken(2, 1));
}
