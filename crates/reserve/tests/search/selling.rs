//! C10, C11: what a site may sell, and what its give-backs do, after restarts and disasters and at a full list.

use stillframe_kernel::NodeId;
use stillframe_kernel::lattice::Body;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{Full, Granted, Kept, NeedsNewerVersion, OtherAmount, Refused};
use stillframe_reserve::Refusal::{Dropped, GivenBack, Over, Unsure};
use stillframe_reserve::{Amount, Desk, Keep, Name, Period, Request as Asked, Seen, Standing};

use crate::waves::Fleet;
use crate::world::Change::{Disaster, Version};
use crate::world::Step::{self, Backup, Cancel, Certify, Change, Clock, Crash, Sign};
use crate::world::{Call, Request, World};
use crate::{bid, cancel, give_back, keep, legs, reserve};

/// A period lasts a second, and the clocks are at 0.
pub fn market() -> Fleet {
    let mut fleet = Fleet::of(World::with_calendar(Terms::new("line", 1000, 600), 99_999, 99_999));
    (0..3).for_each(|site| assert_eq!(fleet.call(cancel(site, 99)), Kept(0)));
    fleet
}

pub fn take(fleet: &mut Fleet, steps: impl IntoIterator<Item = Step>) {
    steps.into_iter().for_each(|it| _ = fleet.take(it));
}

/// Site 0 has its undecided bid 1 from a process that may have answered before it saved the mark.
pub fn as_0_5_0_lists_it(fleet: &mut Fleet) {
    let mut body = fleet.body(0).unwrap().to_vec();
    let age = body.windows(8).position(|it| it == b"\x01\0\x05bid-1").unwrap();
    body[age] = 0;
    std::sync::Arc::make_mut(&mut fleet.world.view).slots[0].1 = Some(body.into());
}

fn close(site: NodeId, id: u32, from: Period, sold: &[Amount]) -> Step {
    keep(site, id, Keep { legs: legs(&[(0, from, sold)]), elsewhere: Amount::MAX })
}

fn keep_reserved(id: u32, most: Amount) -> Step {
    let request = Request::KeepReserved(Keep::everywhere(most));
    Step::Call(Call { site: 0, period: 0, id, request })
}

/// What the list of site 0 says of its bid 1: its standing, its first period and its amounts.
pub fn listed(fleet: &Fleet) -> Option<(Standing, Period, Vec<Amount>)> {
    let own = fleet.world.holdings(0).into_iter().find(|it| it.name == Name::of_bid(0, "bid-1"))?;
    Some((own.standing, own.legs[0].from, own.legs[0].amounts.clone()))
}

/// Fills the site's list with bids far ahead, until not even the shortest fits. Their ids begin at `first`.
pub fn fill(fleet: &mut Fleet, site: NodeId, first: u32) {
    let (uneven, mut id) = (Vec::from_iter((0..512).map(|it| 200 + it % 2)), first);
    for length in [512, 32, 1] {
        loop {
            id += 1;
            let from = 10_000 + Period::from(id % 100) * 600;
            match fleet.call(bid(site, id, &[(0, from, &uneven[..length])])) {
                Granted => {}
                outcome => break assert_eq!(outcome, Full),
            }
        }
    }
}

#[test]
fn an_id_that_comes_back_with_other_periods_is_reused_although_a_part_was_given_back() {
    let mut fleet = market();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600; 2])])), Granted);
    assert_eq!(fleet.call(close(0, 1, 6, &[450])), Kept(1050));
    assert_eq!(fleet.call(bid(0, 1, &[(0, 50, &[600; 2])])), OtherAmount(1200));
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600; 2])])), Refused(GivenBack));
}

#[test]
fn what_was_kept_is_not_for_sale_after_a_disaster() {
    let (mut fleet, day) = (market(), || bid(0, 1, &[(0, 5, &[600; 2])]));
    assert_eq!([fleet.call(day()), fleet.call(close(0, 1, 5, &[450]))], [Granted, Kept(1050)]);
    fleet.take(Backup);
    assert_eq!(fleet.call(close(0, 1, 6, &[0])), Kept(450));
    assert_eq!(fleet.call(bid(1, 1, &[(0, 6, &[600])])), Granted);
    fleet.take(Change(Disaster, None));
    assert_eq!(fleet.call(day()), Refused(GivenBack));
    assert_eq!(listed(&fleet), Some((Standing::Unsure, 5, vec![450, 600])));
}

#[test]
fn the_list_offers_nothing_that_is_being_given_back() {
    let mut fleet = market();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600; 2])])), Granted);
    assert_eq!(listed(&fleet), Some((Standing::Granted, 5, vec![600; 2])));
    take(&mut fleet, [close(0, 1, 6, &[100]), Cancel(0)]);
    assert_eq!(listed(&fleet), Some((Standing::Kept, 5, vec![600, 100])));
}

#[test]
fn the_list_offers_nothing_of_a_bid_that_is_cancelled_before_its_grant() {
    let mut fleet = market();
    take(&mut fleet, [bid(0, 1, &[(0, 5, &[600; 2])]), Sign(0), Certify(0), close(0, 1, 5, &[0])]);
    assert_eq!(listed(&fleet), None);
}

#[test]
fn what_stays_of_an_unsure_bid_is_sold_only_once_a_repeat_has_found_room_for_it() {
    let (mut fleet, day) = (market(), || bid(0, 1, &[(0, 5, &[600; 2])]));
    // The site was told nothing, and the view that would have refused it never came.
    fleet.take(day());
    take(&mut fleet, [bid(1, 1, &[(0, 6, &[600])]), Sign(1), Certify(1), Step::Hear(1)]);
    take(&mut fleet, [Sign(0), Certify(0), Crash(0)]);
    as_0_5_0_lists_it(&mut fleet);
    assert_eq!(fleet.call(close(0, 1, 5, &[450])), Kept(1050));
    assert!(fleet.world.remainder.is_unsure);
    assert_eq!(fleet.call(day()), Refused(GivenBack));
    assert_eq!(listed(&fleet), Some((Standing::Unsure, 5, vec![450, 600])));
    assert_eq!(
        [fleet.call(close(0, 1, 6, &[400])), fleet.call(day())],
        [Kept(850), Refused(GivenBack)]
    );
    assert_eq!(listed(&fleet), Some((Standing::Kept, 5, vec![450, 400])));
    fleet.take(Crash(0));
    assert_eq!(listed(&fleet), Some((Standing::Unsure, 5, vec![450, 400])));
}

/// Site 1 has dropped period 5, and counts there for 600.
fn after_a_neighbour_has_dropped_a_period(fleet: &mut Fleet) {
    fleet.take(Clock(1, 10));
    fill(fleet, 1, 100);
    assert_eq!(fleet.free(5), 0);
}

#[test]
fn a_neighbours_dropped_past_spoils_no_grant() {
    let (mut fleet, day) = (market(), || bid(0, 1, &[(0, 5, &[500; 20])]));
    assert_eq!([fleet.call(day()), fleet.call(bid(1, 1, &[(0, 5, &[100])]))], [Granted; 2]);
    after_a_neighbour_has_dropped_a_period(&mut fleet);
    // The mark outlasts a process that has only written.
    take(&mut fleet, [Crash(0), cancel(0, 98)]);
    fleet.finish();
    take(&mut fleet, [Crash(0), Clock(0, 10)]);
    assert_eq!(fleet.call(day()), Granted);
}

#[test]
fn a_clock_that_calls_a_period_over_grants_nothing_there() {
    let (mut fleet, day) = (market(), || bid(0, 1, &[(0, 5, &[600; 20])]));
    fleet.take(day());
    take(&mut fleet, [bid(1, 1, &[(0, 5, &[600])]), Sign(1), Certify(1), Step::Hear(1)]);
    take(&mut fleet, [Sign(0), Certify(0), Crash(0)]);
    as_0_5_0_lists_it(&mut fleet);
    assert_eq!(fleet.call(day()), Refused(Unsure));
    fleet.take(Clock(0, 10));
    assert_eq!(fleet.call(day()), Refused(Over));
    assert_eq!(listed(&fleet), Some((Standing::Kept, 6, vec![600; 19])));
}

/// Site 0 has sold periods 5 to 104, and has dropped those before 49.
fn with_a_dropped_past() -> (Fleet, Step) {
    let (mut fleet, amounts) = (market(), Vec::from_iter(200..300));
    let day = bid(0, 1, &[(0, 5, &amounts)]);
    assert_eq!(fleet.call(day.clone()), Granted);
    fleet.take(Clock(0, 50));
    fill(&mut fleet, 0, 100);
    assert_eq!(listed(&fleet), Some((Standing::Granted, 49, Vec::from_iter(244..300))));
    (fleet, day)
}

#[test]
fn a_repeat_of_a_bid_that_has_lost_its_past_is_granted() {
    let (mut fleet, day) = with_a_dropped_past();
    take(&mut fleet, [Crash(0), Clock(0, 50)]);
    assert_eq!(fleet.call(day), Granted);
}

#[test]
fn a_repeat_is_granted_no_other_amount_in_a_dropped_period() {
    let terms = Terms { periods: 5, ..Terms::new("line", 1000, 600) };
    let mut fleet = Fleet::of(World::with_bids(3, terms));
    let amounts = Vec::from_iter((0..2000).map(|it| 200 + it % 2));
    let days = |first| bid(0, 1, &[(0, 0, &[first]), (0, 1, &amounts)]);
    assert_eq!(fleet.call(days(200)), Granted);
    assert_eq!(fleet.call(bid(0, 2, &[(0, 1990, &amounts)])), Granted);
    assert_eq!(fleet.free(0), 400);
    assert!(matches!(fleet.call(days(600)), OtherAmount(_)));
    assert_eq!(fleet.call(days(200)), Granted);
    fleet.take(Crash(0));
    assert!(matches!(fleet.call(days(600)), OtherAmount(_)));
    assert_eq!(fleet.call(days(200)), Granted);
}

#[test]
fn a_fast_clock_lets_no_repeat_raise_a_dropped_period() {
    let (mut fleet, _) = with_a_dropped_past();
    take(&mut fleet, [Crash(0), Clock(0, 50)]);
    let raised = bid(0, 1, &[(0, 5, &[600]), (0, 6, &Vec::from_iter(201..300))]);
    assert!(matches!(fleet.call(raised), OtherAmount(_)));
}

#[test]
fn a_bid_that_lost_its_past_with_no_fingerprint_is_kept_and_not_granted() {
    let (mut fleet, day) = with_a_dropped_past();
    // The fingerprint is another bid's once the first byte of its tag has changed.
    let mut body = fleet.body(0).unwrap().to_vec();
    let pool = body.windows(3).rposition(|it| it == b"\x80\x40\x01").unwrap();
    body[pool + 3] ^= 1;
    std::sync::Arc::make_mut(&mut fleet.world.view).slots[0].1 = Some(body.into());
    take(&mut fleet, [Crash(0), Clock(0, 50)]);
    assert_eq!(fleet.call(day), Refused(Dropped));
    assert_eq!(listed(&fleet), Some((Standing::Kept, 49, Vec::from_iter(244..300))));
}

/// Site 1 is granted period 5 on a give-back of site 0, whose next process hides that and has a fast clock.
fn after_a_hidden_give_back() -> (Fleet, Step) {
    let (mut fleet, day) = (market(), bid(0, 1, &[(0, 5, &[600; 20])]));
    assert_eq!(fleet.call(day.clone()), Granted);
    take(&mut fleet, [cancel(0, 1), Sign(0), Crash(0), Clock(0, 10), cancel(0, 2), Sign(0)]);
    take(&mut fleet, [Step::Surface(0), bid(1, 1, &[(0, 5, &[600])])]);
    (0..2).for_each(|_| take(&mut fleet, [Sign(1), Certify(1), Step::Hear(1)]));
    fleet.finish();
    assert_eq!(fleet.world.sold(5, |site| site == 1), 600);
    (fleet, day)
}

#[test]
fn a_mark_excuses_no_rivals_listed_claim_in_a_period_that_a_clock_calls_over() {
    let (mut fleet, day) = after_a_hidden_give_back();
    assert_eq!(fleet.call(day), Refused(Over));
    assert_eq!(listed(&fleet), Some((Standing::Kept, 6, vec![600; 19])));
}

/// `journal/what-a-site-may-sell.md` says why this is expected to fail.
#[test]
#[should_panic(expected = "is oversold")]
fn known_issue_two_fast_clocks_and_a_forgotten_give_back_oversell() {
    let (mut fleet, day) = after_a_hidden_give_back();
    fleet.take(Clock(1, 10));
    fill(&mut fleet, 1, 100);
    fleet.call(day);
}

#[test]
fn a_light_site_grants_nothing_new_under_wire_version_8() {
    let mut fleet = Fleet::of(World::with_a_home(Terms::new("line", 1000, 600)));
    assert_eq!(fleet.call(reserve(3, 1, 1, 100)), Granted);
    let undecided = fleet.take(reserve(3, 1, 2, 100));
    take(&mut fleet, [Sign(3), Certify(3), Change(Version(8), None)]);
    assert_eq!(fleet.call(reserve(3, 1, 3, 100)), NeedsNewerVersion);
    assert_eq!((fleet.world.calls[&undecided].1, fleet.free(1)), (Some(NeedsNewerVersion), 900));
    fleet.take(Crash(3));
    let calls = [reserve(3, 1, 1, 100), give_back(3, 1, 1, 40), reserve(0, 1, 1, 600)];
    assert_eq!(calls.map(|it| fleet.call(it)), [Granted, Kept(40), Granted]);
}

#[test]
fn the_way_back_forgets_no_id_that_was_given_back() {
    let (mut fleet, day) = (Fleet::of(World::with_bids(3, Terms::new("line", 1000, 600))), || {
        bid(0, 1, &[(0, 5, &[600])])
    });
    assert_eq!(
        [day(), cancel(0, 1), keep_reserved(2, 0)].map(|it| fleet.call(it)),
        [Granted, Kept(0), Kept(0)]
    );
    for version in [8, 9] {
        fleet.take(Change(Version(version), None));
        assert_eq!(fleet.call(reserve(0, 9, version.into(), 1)), Granted);
    }
    assert_eq!([day(), reserve(0, 5, 2, 1)].map(|it| fleet.call(it)), [Refused(GivenBack); 2]);
}

#[test]
fn nor_does_the_switch_to_wire_version_9_whose_list_is_longer() {
    let mut fleet = Fleet::new(3, Terms::new("line", 1000, 600));
    let call =
        |request| Step::Call(Call { site: 0, period: 0, id: 0, request: Request::Any(request) });
    let names = Vec::from_iter((0..300).map(|it| ((0, it % 40), format!("{it:032x}"))));
    let claim = |(place, id): &(_, String)| call(Asked::reserve(0, *place, id, 5, true));
    names.iter().for_each(|it| assert_eq!(fleet.call(claim(it)), Granted));
    for (place, id) in names.iter().step_by(2) {
        fleet.call(call(Asked::give_back(0, Some(*place), id, Keep::default())));
    }
    fleet.take(Change(Version(9), None));
    names.iter().step_by(2).for_each(|it| assert!(matches!(fleet.call(claim(it)), Refused(_))));
}

#[test]
fn a_grant_keeps_its_past_through_a_crash_just_after_its_answer() {
    let mut fleet = market();
    let call = fleet.take(bid(0, 1, &[(0, 5, &[600; 4])]));
    while fleet.world.calls[&call].1.is_none() {
        fleet.wave();
    }
    assert_eq!(fleet.world.calls[&call].1, Some(Granted));
    take(&mut fleet, [Crash(0), Clock(0, 7)]);
    assert_eq!(fleet.call(cancel(0, 1)), Kept(1200), "its past is given back");
}

#[test]
fn a_repeat_of_a_bid_that_a_crash_left_undecided_is_refused_only_once_that_counts_no_more() {
    let (mut fleet, day) = (market(), || bid(0, 1, &[(0, 5, &[600; 4])]));
    take(&mut fleet, [day(), Sign(0), Certify(0), Crash(0), Clock(0, 7)]);
    let call = fleet.take(day());
    while fleet.world.calls[&call].1.is_none() {
        fleet.wave();
    }
    assert_eq!((fleet.world.calls[&call].1, fleet.free(8)), (Some(Refused(Over)), 1000));
}

#[test]
fn so_is_one_of_a_bid_whose_caller_has_hung_up() {
    let (mut fleet, day) = (market(), || bid(0, 1, &[(0, 5, &[600; 4])]));
    take(&mut fleet, [day(), Sign(0), Certify(0), Cancel(0), Clock(0, 7)]);
    let call = fleet.take(day());
    while fleet.world.calls[&call].1.is_none() {
        fleet.wave();
    }
    assert_eq!((fleet.world.calls[&call].1, fleet.free(8)), (Some(Refused(Over)), 1000));
}

#[test]
fn a_bid_that_was_never_granted_keeps_no_past() {
    let mut fleet = market();
    take(&mut fleet, [bid(0, 1, &[(0, 5, &[600; 4])]), Sign(0), Certify(0), Crash(0), Clock(0, 7)]);
    as_0_5_0_lists_it(&mut fleet);
    assert_eq!(fleet.call(cancel(0, 1)), Kept(0));
}

#[test]
fn a_give_back_tells_nothing_of_periods_that_are_no_longer_listed() {
    let (mut fleet, _) = with_a_dropped_past();
    assert_eq!(fleet.call(cancel(0, 1)), Kept(244));
    let rest = &fleet.world.remainder;
    assert_eq!((rest.legs[0].from, rest.is_partial, rest.is_provable), (49, true, true));
    fleet.take(Clock(0, 500));
    fill(&mut fleet, 0, 200);
    assert_eq!(fleet.call(cancel(0, 1)), Kept(0));
    let rest = &fleet.world.remainder;
    assert_eq!((rest.legs.len(), rest.is_partial, rest.is_provable), (0, true, false));
}

#[test]
fn no_give_back_rewrites_a_period_that_is_over() {
    let mut fleet = market();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[400; 4])])), Granted);
    fleet.take(Clock(0, 7));
    assert_eq!(fleet.call(keep(0, 1, Keep::everywhere(100))), Kept(1000));
    // A caller may name the period that has just ended.
    assert_eq!(fleet.call(close(0, 1, 5, &[0, 0])), Kept(600));
    assert_eq!(fleet.world.remainder.legs[0].amounts, [400, 0, 100, 100]);
}

#[test]
fn a_give_back_by_id_cancels_a_reservation_that_waits_or_is_yet_to_come() {
    let mut fleet = market();
    let waiting = fleet.take(reserve(0, 5, 1, 600));
    assert_eq!(fleet.call(keep_reserved(1, 100)), Kept(0));
    assert_eq!(fleet.world.calls[&waiting].1, Some(Refused(GivenBack)));
    assert_eq!(fleet.call(keep_reserved(2, 0)), Kept(0));
    assert_eq!(
        [fleet.call(reserve(0, 5, 2, 600)), fleet.call(reserve(0, 5, 3, 1))],
        [Refused(GivenBack), Granted]
    );
    assert_eq!(fleet.free(5), 999);
}

#[test]
fn closing_a_period_cancels_no_reservation_for_another() {
    let mut fleet = market();
    let close = |id| {
        let keep = Keep { legs: legs(&[(0, 5, &[100])]), elsewhere: Amount::MAX };
        Step::Call(Call { site: 0, period: 0, id, request: Request::KeepReserved(keep) })
    };
    assert_eq!(fleet.call(reserve(0, 5, 1, 600)), Granted);
    let waiting = fleet.take(reserve(0, 6, 1, 600));
    assert_eq!(fleet.call(close(1)), Kept(100));
    assert_eq!(fleet.world.calls[&waiting].1, Some(Granted));
    assert_eq!([fleet.call(close(2)), fleet.call(reserve(0, 7, 2, 600))], [Kept(0), Granted]);
    let whole = [close(3), keep_reserved(3, 0), reserve(0, 8, 3, 600)].map(|it| fleet.call(it));
    assert_eq!(whole, [Kept(0), Kept(0), Refused(GivenBack)]);
}

#[test]
fn a_give_back_does_not_call_a_bid_cancelled_that_a_disaster_may_have_lost() {
    let mut fleet = market();
    fleet.take(Backup);
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600])])), Granted);
    take(&mut fleet, [Change(Disaster, None), bid(0, 1, &[(0, 5, &[600])])]);
    assert_eq!(fleet.call(keep(0, 1, Keep::everywhere(400))), Kept(0));
    assert!(fleet.world.remainder.is_partial && !fleet.world.remainder.is_provable);
}

#[test]
fn a_give_back_shows_nothing_of_a_reservation_that_is_being_withdrawn() {
    let mut fleet = market();
    take(&mut fleet, [reserve(0, 5, 1, 600), Sign(0), Certify(0), Cancel(0)]);
    assert_eq!(fleet.call(keep_reserved(1, 100)), Kept(0));
    assert_eq!(fleet.world.remainder.legs, []);
}

#[test]
fn a_give_back_of_many_reservations_at_a_full_list_has_all_of_its_effect() {
    let mut fleet = market();
    (5..100).chain([1000]).for_each(|period| _ = fleet.take(reserve(0, period, 1, 600)));
    fleet.finish();
    fill(&mut fleet, 0, 100);
    fleet.take(Clock(0, 200));
    assert!(matches!(fleet.call(keep_reserved(1, 200)), Kept(_)));
    assert_eq!(fleet.free(1000), 800);
}

#[test]
fn a_repeat_whose_period_was_dropped_is_not_refused_as_a_new_claim() {
    let (mut fleet, claims) = (market(), || [reserve(0, 5, 1, 100), bid(0, 2, &[(0, 5, &[100])])]);
    assert_eq!(claims().map(|it| fleet.call(it)), [Granted; 2]);
    fleet.take(Clock(0, 10));
    fill(&mut fleet, 0, 100);
    take(&mut fleet, [Crash(0), Clock(0, 10)]);
    assert_eq!(claims().map(|it| fleet.call(it)), [Refused(Dropped); 2]);
    assert_eq!(fleet.call(reserve(0, 7, 3, 1)), Refused(Over));
}

#[test]
fn a_full_list_has_room_to_cancel_any_id() {
    let (mut fleet, id) = (market(), "é".repeat(200));
    fill(&mut fleet, 0, 100);
    let cancel = Asked::give_back(0, None, &id, Keep::default());
    let named =
        |request| Step::Call(Call { site: 0, period: 0, id: 0, request: Request::Any(request) });
    assert_eq!([fleet.call(named(cancel.clone())), fleet.call(named(cancel))], [Kept(0); 2]);
    fleet.take(Crash(0));
    assert_eq!(fleet.call(named(Asked::bid(0, &id, legs(&[(0, 5, &[1])])))), Refused(GivenBack));
}

#[test]
fn a_full_list_forgets_no_id_that_a_late_call_may_have() {
    let (mut fleet, late) = (market(), |id| bid(0, id, &[(0, 5, &[1])]));
    assert_eq!([late(1), reserve(0, 5, 3, 1)].map(|it| fleet.call(it)), [Granted; 2]);
    assert_eq!(
        [cancel(0, 1), cancel(0, 2), keep_reserved(3, 0)].map(|it| fleet.call(it)),
        [Kept(0); 3]
    );
    fill(&mut fleet, 0, 100);
    assert!(fleet.world.view.seen().bid(0, Name::of_bid(0, "bid-2")).is_none());
    assert!(matches!(fleet.call(cancel(0, 101)), Kept(0)));
    let repeats = [late(1), late(2), reserve(0, 5, 3, 1)];
    assert_eq!(repeats.map(|it| fleet.call(it)), [Refused(GivenBack); 3]);
    assert_eq!(fleet.call(bid(0, 1, &[(0, 50, &[1])])), Granted);
}

#[test]
fn a_new_process_that_has_the_folder_forgets_no_id_that_a_full_list_has() {
    let (mut fleet, late) = (market(), |id| bid(0, id, &[(0, 5, &[1])]));
    assert_eq!(fleet.call(late(1)), Granted);
    (1..20).for_each(|id| assert_eq!(fleet.call(cancel(0, id)), Kept(0)));
    fill(&mut fleet, 0, 100);
    assert_eq!(fleet.call(cancel(0, 101)), Kept(0));
    assert!(fleet.world.view.seen().bid(0, Name::of_bid(0, "bid-2")).is_none());
    for _ in 0..2 {
        fleet.take(Step::Restart(0));
        assert_eq!([late(1), late(2)].map(|it| fleet.call(it)), [Refused(GivenBack); 2]);
    }
    assert_eq!(fleet.call(bid(0, 1, &[(0, 50, &[1])])), Granted);
}

/// `journal/bugs/full-list-forgets-ids.md` says why this is expected to fail.
#[test]
#[should_panic(expected = "it was forgotten")]
fn known_issue_a_site_with_no_folder_grants_a_cancelled_bid_that_a_full_list_has_forgotten() {
    let mut fleet = market();
    (1..20).for_each(|id| assert_eq!(fleet.call(cancel(0, id)), Kept(0)));
    fill(&mut fleet, 0, 100);
    assert_eq!(fleet.call(cancel(0, 101)), Kept(0));
    fleet.take(Crash(0));
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[1])])), Refused(GivenBack), "it was forgotten");
}

/// `journal/bugs/full-list-forgets.md` says why this is expected to fail.
#[test]
#[should_panic(expected = "it was merged")]
fn known_issue_a_full_list_merges_a_reservation_for_an_open_period() {
    let mut fleet = Fleet::of(World::with_a_home(Terms::new("line", 1000, 600)));
    for id in 0..400 {
        assert_eq!(fleet.call(reserve(3, Period::from(id / 10), id, 1)), Granted);
    }
    assert_eq!(fleet.call(give_back(3, 0, 0, 0)), Kept(0), "it was merged");
}

#[test]
fn a_reservation_that_was_given_back_is_not_granted_again_once_its_period_has_left() {
    let terms = || Terms { periods: 5, ..Terms::new("line", 1000, 600) };
    for world in [World::new(3, terms()), World::with_bids(3, terms())] {
        let mut fleet = Fleet::of(world);
        assert_eq!(
            [reserve(0, 12, 1, 50), give_back(0, 12, 1, 0)].map(|it| fleet.call(it)),
            [Granted, Kept(0)]
        );
        (13..19).for_each(|period| assert_eq!(fleet.call(reserve(0, period, 1, 50)), Granted));
        fleet.take(Crash(0));
        assert_eq!(fleet.call(reserve(0, 12, 1, 50)), Refused(Dropped));
    }
}

#[test]
fn a_long_bid_gives_up_its_own_past_for_its_give_backs() {
    let mut fleet = market();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 0, &[400; 4000])])), Granted);
    fill(&mut fleet, 0, 100);
    for now in (0..1000).step_by(20) {
        fleet.take(Clock(0, now));
        assert!(
            matches!(fleet.call(close(0, 1, now, &Vec::from_iter(200..220))), Kept(_)),
            "{now}"
        );
    }
}

#[test]
fn a_full_list_takes_no_site_that_its_view_lacks_for_one_that_has_sold_all() {
    let mut fleet = market();
    fill(&mut fleet, 0, 100);
    let (roster, (seq, body)) = (&fleet.world.view.roster, &fleet.world.view.slots[0]);
    let mut part = Seen::new(roster.clone(), fleet.world.view.seen().round).unwrap();
    part.read(0, *seq, body.as_deref().map(Body::of), None);
    let mut desk = Desk::open(0, &part);
    desk.handle_call(0, Asked::bid(0, "a long id", legs(&[(0, 5, &[1])])));
    desk.advance(&part);
    let (edition, _) = desk.poll_write().unwrap();
    desk.handle_saved(edition);
    desk.advance(&part);
    assert_eq!(desk.poll_answer().map(|it| it.outcome), Some(Full));
}

#[test]
fn a_give_back_waits_for_no_later_one() {
    let mut fleet = market();
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600])])), Granted);
    let first = fleet.take(close(0, 1, 5, &[500]));
    take(&mut fleet, [Sign(0), close(0, 1, 5, &[400]), Certify(0), Step::Hear(0)]);
    assert_eq!(fleet.world.calls[&first].1, Some(Kept(500)));
}
