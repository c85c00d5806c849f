//! C3: a grant's mark outlasts any number of processes.

use stillframe_kernel::roster::pools::Terms;
use stillframe_reserve::Outcome::{Granted, Kept, NeedsNewerVersion, Refused};
use stillframe_reserve::Refusal::GivenBack;
use stillframe_reserve::{Keep, Standing};

use crate::ledgers::Ledger;
use crate::selling::{fill, market, take};
use crate::waves::Fleet;
use crate::world::Change::Version;
use crate::world::Step::{self, Certify, Change, Clock, Crash, Hear, Sign, Surface};
use crate::world::{Call, Request, World};
use crate::{bid, cancel, give_back, reserve};

/// Site 0 restarts, and writes its list.
fn restart(fleet: &mut Fleet, id: u32) {
    fleet.take(Crash(0));
    assert_eq!(fleet.call(reserve(0, 90, id, 1)), Granted);
}

fn give_back_all(id: u32) -> Step {
    Step::Call(Call { site: 0, period: 0, id, request: Request::KeepReserved(Keep::default()) })
}

#[test]
fn a_reservation_keeps_its_past_through_restarts() {
    let mut fleet = market();
    assert_eq!([5, 50].map(|period| fleet.call(reserve(0, period, 1, 600))), [Granted; 2]);
    (2..5).for_each(|id| restart(&mut fleet, id));
    fleet.take(Clock(0, 10));
    assert_eq!(fleet.call(give_back_all(1)), Kept(600));
    assert!(!fleet.world.remainder.is_unsure);
}

#[test]
fn what_was_kept_under_wire_version_8_keeps_its_past() {
    let mut old = Fleet::new(3, Terms::new("line", 1000, 600));
    assert_eq!(old.call(reserve(0, 5, 1, 600)), Granted);
    assert_eq!(old.call(give_back(0, 5, 1, 250)), Kept(250));
    // The pool has its calendar only under version 9.
    let mut fleet = market();
    std::sync::Arc::make_mut(&mut fleet.world.view).slots[0].1 = old.body(0);
    (2..4).for_each(|id| restart(&mut fleet, id));
    fleet.take(Clock(0, 10));
    assert_eq!(fleet.call(give_back_all(1)), Kept(250));
}

#[test]
fn a_ledger_that_first_looks_after_restarts_has_each_grant_as_kept() {
    let under_version_8 = || Fleet::new(3, Terms::new("line", 1000, 600));
    let sale = || reserve(0, 5, 1, 300);
    for (mut fleet, sale) in
        [(market(), bid(0, 1, &[(0, 5, &[300])])), (market(), sale()), (under_version_8(), sale())]
    {
        assert_eq!(fleet.call(sale), Granted);
        (2..4).for_each(|id| restart(&mut fleet, id));
        let mut ledger = Ledger::default();
        ledger.look(&fleet);
        assert_eq!((ledger.balance(0, 5).kept, ledger.balance(0, 5).undecided), (300, 0));
        ledger.check_proofs(5..6);
    }
}

#[test]
fn a_ledger_counts_a_grant_once_although_the_next_process_has_hidden_its_give_back() {
    let (mut fleet, mut ledger) = (market(), Ledger::default());
    assert_eq!(fleet.call(bid(0, 1, &[(0, 5, &[600])])), Granted);
    ledger.look(&fleet);
    take(&mut fleet, [cancel(0, 1), Sign(0), Crash(0), cancel(0, 2), Sign(0)]);
    for step in [Surface(0), Certify(0), Hear(0), Sign(0), Certify(0), Hear(0)] {
        fleet.take(step);
        ledger.look(&fleet);
    }
    let balance = ledger.balance(0, 5);
    assert_eq!((fleet.free(5), balance.claimed(), balance.is_partial), (400, 600, true));
    ledger.check_proofs(5..6);
}

#[test]
fn a_light_site_sells_its_grants_and_what_it_kept_after_restarts_under_wire_version_8() {
    let mut fleet = Fleet::of(World::with_a_home(Terms::new("line", 1000, 600)));
    assert_eq!([1, 2].map(|period| fleet.call(reserve(3, period, 1, 100))), [Granted; 2]);
    assert_eq!(fleet.call(give_back(3, 1, 1, 40)), Kept(40));
    fleet.take(Change(Version(8), None));
    for _ in 0..2 {
        assert_eq!(fleet.call(give_back(3, 1, 1, 40)), Kept(40));
        fleet.take(Crash(3));
    }
    let repeats = [1, 2].map(|period| fleet.call(reserve(3, period, 1, 100)));
    assert_eq!(repeats, [Refused(GivenBack), Granted]);
    let standings = Vec::from_iter(fleet.world.holdings(3).into_iter().map(|it| it.standing));
    assert_eq!(standings, [Standing::Kept, Standing::Granted]);
}

#[test]
fn a_give_back_gets_a_light_site_no_new_grant_under_wire_version_8() {
    let mut fleet = Fleet::of(World::with_a_home(Terms::new("line", 1000, 600)));
    assert_eq!(fleet.call(reserve(3, 2, 1, 1)), Granted);
    let claim = || reserve(3, 1, 2, 100);
    take(&mut fleet, [claim(), Sign(3), Certify(3), Crash(3), Change(Version(8), None)]);
    assert_eq!(fleet.call(give_back(3, 1, 2, 40)), Kept(40));
    assert_eq!(fleet.call(claim()), NeedsNewerVersion);
}

#[test]
fn a_bid_whose_zeros_were_dropped_first_is_still_known_after_a_restart() {
    let mut fleet = market();
    let amounts = Vec::from_iter((0..500).map(|it| 130 + it % 2));
    let sun = || bid(0, 2, &[(0, 5, &[&[0; 200], &amounts[..]].concat())]);
    assert_eq!([fleet.call(bid(0, 1, &[(0, 5, &amounts)])), fleet.call(sun())], [Granted; 2]);
    for (now, id) in [(150, 100), (400, 200)] {
        fleet.take(Clock(0, now));
        fill(&mut fleet, 0, id);
        assert_eq!(fleet.free(now - 10), 400, "the period is dropped");
    }
    take(&mut fleet, [Crash(0), Clock(0, 400)]);
    assert_eq!(fleet.call(sun()), Granted);
}
