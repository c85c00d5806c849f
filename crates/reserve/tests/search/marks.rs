//! C2, C3: a grant is saved as granted before anybody hears of it, so the next process frees what is undecided.

use stillframe_kernel::lattice::Body;
use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{Granted, Kept, Refused};
use stillframe_reserve::Refusal::{Limit, Rating};
use stillframe_reserve::{Desk, Name, Request, Seen, Stage, Standing};

use crate::ledgers::Ledger;
use crate::orders::search;
use crate::selling::{as_0_5_0_lists_it, listed, market, take};
use crate::waves::Fleet;
use crate::world::Change::{self, Disaster, Periods, Version};
use crate::world::Step::{self, Backup, Cancel, Certify, Crash, Hear, Look, Sign, Surface};
use crate::world::World;
use crate::{bid, cancel, legs, reserve, terms};

const SAVE: [Step; 3] = [Sign(0), Certify(0), Hear(0)];

fn day() -> Step {
    bid(0, 1, &[(0, 5, &[600; 2])])
}

/// Site 0 has seen room for its bid, and has yet to save the mark. Returns the call's number too.
fn about_to_mark(mut fleet: Fleet) -> (Fleet, u64) {
    let call = fleet.take(day());
    take(&mut fleet, SAVE);
    (fleet, call)
}

fn with_no_calendar() -> Fleet {
    let mut fleet = Fleet::of(World::with_bids(3, Terms::new("line", 1000, 600)));
    (0..2).for_each(|site| assert_eq!(fleet.call(cancel(site, 99)), Kept(0)));
    fleet
}

#[test]
fn no_answer_or_list_tells_of_a_grant_before_its_mark_is_saved() {
    let (mut fleet, call) = about_to_mark(market());
    assert_eq!(fleet.world.calls[&call].1, None);
    assert!(matches!(listed(&fleet), Some((Standing::Unsure, ..))));
    take(&mut fleet, SAVE);
    assert_eq!(fleet.world.calls[&call].1, Some(Granted));
    let seen = fleet.world.view.seen();
    assert_eq!(seen.bid(0, Name::of_bid(0, "bid-1")).unwrap().stage, Stage::Granted);
}

#[test]
fn a_caller_that_leaves_while_the_mark_is_saved_has_its_grant_only_afterwards() {
    let (mut fleet, _) = about_to_mark(market());
    fleet.take(Cancel(0));
    assert!(matches!(listed(&fleet), Some((Standing::Unsure, ..))));
    take(&mut fleet, SAVE);
    assert!(matches!(listed(&fleet), Some((Standing::Granted, ..))));
}

#[test]
fn a_mark_that_nobody_waits_for_ends_on_a_view_that_lacks_its_pool() {
    let view = market().world.view;
    let show = |claims: &[u8], slots| {
        let mut seen = Seen::new(view.roster.clone(), view.seen().round).unwrap();
        for slot in 0..slots {
            seen.read(
                slot,
                1,
                Some(Body { claims: if slot == 0 { claims } else { &[] }, ..Body::default() }),
                None,
            );
        }
        seen
    };
    let (mut desk, call) =
        (Desk::open(0, &show(&[], 3)), Request::bid(0, "day", legs(&[(0, 5, &[600])])));
    let name = call.name;
    desk.handle_call(0, call);
    desk.advance(&show(&[], 3));
    let save = |desk: &mut Desk, slots| {
        let (edition, update) = desk.poll_write().unwrap();
        desk.handle_saved(edition);
        desk.advance(&show(&Body::of(&update).claims[size_of::<u32>()..], slots));
    };
    while desk.marking().next().is_none() {
        save(&mut desk, 3);
    }
    desk.cancel(0, name);
    save(&mut desk, 1);
    desk.nudge();
    assert_eq!(desk.poll_write(), None);
}

#[test]
fn the_next_process_frees_a_claim_that_a_crash_left_undecided() {
    let (mut fleet, _) = about_to_mark(market());
    fleet.take(Crash(0));
    assert_eq!((fleet.call(cancel(0, 2)), fleet.free(5)), (Kept(0), 1000));
    assert_eq!(fleet.call(day()), Granted);
}

#[test]
fn an_undecided_claim_stays_if_it_may_have_been_sold() {
    let losses: [fn(&mut Fleet); 3] = [
        as_0_5_0_lists_it,
        |fleet| _ = fleet.take(Step::Change(Version(8), None)),
        |fleet| {
            fleet.take(Backup);
            fleet.finish();
            fleet.take(Step::Change(Disaster, Some(0)));
        },
    ];
    for lose_the_mark in losses {
        let (mut fleet, _) = about_to_mark(with_no_calendar());
        lose_the_mark(&mut fleet);
        fleet.take(Crash(0));
        assert_eq!((fleet.call(reserve(0, 9, 2, 1)), fleet.free(5)), (Granted, 400));
    }
}

#[test]
fn a_crash_at_any_point_frees_no_grant() {
    let own = [reserve(0, 1, 0, 6), Crash(0), reserve(0, 2, 1, 1)];
    search(World::with_bids(3, terms()), &[&own, &[reserve(1, 1, 0, 6)]], |_| Ok(()));
}

#[test]
fn a_mark_that_a_new_roster_overtakes_is_judged_again() {
    let (mut fleet, call) = about_to_mark(with_no_calendar());
    fleet.take(Step::Change(Change::Rating(500), Some(0)));
    fleet.finish();
    assert_eq!((fleet.world.calls[&call].1, fleet.free(5)), (Some(Refused(Rating)), 1000));
}

#[test]
fn a_saved_mark_that_a_new_roster_leaves_no_room_for_is_withdrawn_before_its_refusal() {
    let ((mut fleet, call), mut ledger) = (about_to_mark(with_no_calendar()), Ledger::default());
    // The proof of this sale shows the mark too.
    fleet.take(bid(1, 1, &[(0, 8, &[100])]));
    (0..2).for_each(|_| take(&mut fleet, [Sign(1), Certify(1), Hear(1)]));
    take(&mut fleet, [Sign(0), Certify(0), Step::Change(Change::Rating(500), Some(0)), Look(0)]);
    while fleet.world.calls[&call].1.is_none() {
        ledger.look(&fleet);
        fleet.wave();
    }
    assert_eq!((fleet.world.calls[&call].1, fleet.free(5)), (Some(Refused(Rating)), 1000));
    ledger.look(&fleet);
    assert_eq!(ledger.amounts(0, 5), Some([0, 0]));
    ledger.check_proofs(0..10);
}

#[test]
fn a_mark_is_judged_again_after_a_standby_may_have_withdrawn_its_claim() {
    let (mut fleet, call) = about_to_mark(with_no_calendar());
    let (asked, change) = (fleet.world.view.slots[0].clone(), Step::Change(Periods(100), None));
    fleet.take(change);
    // The standby's withdrawal lands late, and the site's first write under the new roster hides it.
    let show =
        |fleet: &mut Fleet, it| std::sync::Arc::make_mut(&mut fleet.world.view).slots[0] = it;
    show(&mut fleet, (asked.0, Some("nothing".into())));
    let rival = fleet.take(bid(1, 1, &[(0, 5, &[600])]));
    while fleet.world.calls[&rival].1.is_none() {
        let step = fleet.world.due(1).unwrap_or(Look(1));
        fleet.take(step);
    }
    show(&mut fleet, asked);
    fleet.finish();
    assert_eq!(
        [rival, call].map(|it| fleet.world.calls[&it].1),
        [Granted, Refused(Limit)].map(Some)
    );
}

#[test]
fn a_ledger_drops_a_dead_processes_mark_that_the_next_has_hidden() {
    let (mut fleet, mut ledger) = (about_to_mark(market()).0, Ledger::default());
    take(&mut fleet, [Sign(0), Crash(0), cancel(0, 2), Sign(0)]);
    for step in [Surface(0), Certify(0), Hear(0)].into_iter().chain(SAVE) {
        fleet.take(step);
        ledger.look(&fleet);
    }
    assert_eq!((fleet.free(5), ledger.amounts(0, 5)), (1000, Some([0, 0])));
    ledger.check_proofs(0..10);
}
