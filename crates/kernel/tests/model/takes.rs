//! Two and three processes with one light site's key, under wire version 9 (R23, R24, C1).
//!
//! Each runs the real kernel, whose owner is also a voter's. Entries are certified at any later time or
//! never, a round has any number of views, and gateways show a process whichever views they please.

mod copy;
mod search;

use stillframe_kernel::lattice::{Body, Equivocation, Published, annex_of, seq_of};

use self::copy::roster;
use self::search::{Left, Reached, State, Step};
use crate::hosts::{KEYS, LIGHT};

/// The numbers of the roster of version 8, of the first of version 9, and of the last.
const OLD: u32 = 1;
const NEW: u32 = 2;
const LAST: u32 = 3;

/// Copy 0 holds the slot and is about to claim. The others have had their first scans.
fn with_holder(copies: u8, values: u8, left: Left) -> State {
    let mut state = State::new(NEW, copies, values, left);
    while !state.copy(0).has_read {
        state.run(0, 1);
    }
    (1..copies).for_each(|who| state.must(Step::Show(who.into())));
    state
}

#[test]
fn a_second_copy_erases_no_grant_of_the_holder() {
    let left = Left { rounds: 9, takes: 1, writes: 3, ..Left::default() };
    assert_eq!(with_holder(2, 0, left).search().grants, 2);
}

#[test]
fn two_copies_that_begin_together_tie_and_one_goes_on() {
    let left = Left { rounds: 5, takes: 2, writes: 2, ..Left::default() };
    let reached = State::new(NEW, 2, 0, left).search();
    assert!(reached.tie && reached.grants > 0);
}

#[test]
fn three_copies_sign_no_seq_twice_and_never_all_stop() {
    let left = Left { rounds: 4, takes: 1, writes: 1, ..Left::default() };
    assert!(with_holder(3, 0, left).search().tie);
}

#[test]
fn a_holder_that_loses_its_disk_erases_no_grant() {
    let left = Left { rounds: 11, takes: 1, writes: 3, restarts: 1, changes: 0 };
    assert_eq!(with_holder(1, 1, left).search().grants, 2);
}

#[test]
fn two_copies_erase_no_grant_across_a_change_of_the_roster() {
    let left = Left { rounds: 4, takes: 1, writes: 1, restarts: 0, changes: 1 };
    assert!(with_holder(2, 0, left).search().grants > 0);
}

/// The last holder has stopped for copy 1's take, and a second hand-over brings its last entry.
#[test]
fn a_late_entry_of_the_last_holder_does_not_stop_the_next_under_a_later_roster() {
    use Step::{Change, Land, Round, Show, Sign};
    let mut state = with_holder(2, 0, Left { changes: 1, ..Left::PLENTY });
    let steps =
        [Round, Sign(1), Round, Sign(0), Land(0), Show(0), Change, Show(1), Land(0), Show(1)];
    steps.into_iter().for_each(|step| state.must(step));
    assert_eq!([0, 1].map(|who| state.copy(who).has_stopped), [true, false]);
    assert_eq!(state.top.claims(), 1);
}

#[test]
fn three_copies_erase_no_grant_on_walks_with_lost_disks_and_a_change() {
    let left = Left { restarts: 3, changes: 1, ..Left::PLENTY };
    let reached = State::new(NEW, 3, 2, left).walk(3000);
    assert!(matches!(reached, Reached { grants: 3.., tie: true, pointer: true }), "{reached:?}");
}

#[test]
fn grants_outlast_the_switch_and_the_way_back_on_walks() {
    let left = Left { restarts: 4, changes: 3, ..Left::PLENTY };
    let reached = State::new(OLD, 1, 2, left).walk(2000);
    assert!(matches!(reached, Reached { grants: 3.., pointer: true, .. }), "{reached:?}");
}

/// A seller that has been granted bit 1 and has saved a value since, under that roster.
fn seller(number: u32) -> State {
    let mut state = State::new(number, 1, 2, Left { restarts: 1, changes: 3, ..Left::PLENTY });
    while !state.copy(0).has_read {
        state.run(0, 1);
    }
    // Under version 8 the claim then goes with this value, and never to the annex.
    state.save_value(0);
    state.run(0, 8);
    assert!(state.copy(0).is_granted && state.copy(0).saved.len() == 3);
    state
}

#[test]
fn the_claims_of_version_8_go_to_the_annex_before_a_value_leaves_them_out() {
    let mut state = seller(OLD);
    assert_eq!(state.top.snapshot().claims_cell(LIGHT), LIGHT);
    state.must(Step::Change);
    state.save_value(0);
    state.run(0, 8);
    let snapshot = state.top.snapshot();
    assert_eq!(state.copy(0).saved.len(), 4);
    assert_eq!((snapshot.claims_cell(LIGHT), state.top.claims()), (annex_of(LIGHT), 1));
    assert!(Body::of(snapshot.body(LIGHT)).points_to_annex());
}

/// A release of version 8 reads the newer of the slot and its annex.
#[test]
fn a_seller_saves_its_claims_again_by_itself_once_the_fleet_has_gone_back() {
    let mut state = seller(LAST);
    let as_version_8_reads = |state: &State| {
        let snapshot = state.top.snapshot();
        Body::of(snapshot.body(snapshot.view.newest_cell(LIGHT))).claims.to_vec()
    };
    state.must(Step::Change);
    assert_eq!(as_version_8_reads(&state), [0xff; 2]);
    state.run(0, 6);
    assert_eq!(as_version_8_reads(&state), [1]);
    let seq = state.top.view.seq(LIGHT);
    state.run(0, 6);
    assert_eq!((state.top.view.seq(LIGHT), state.copy(0).saved.len()), (seq, 3));
}

#[test]
fn values_and_claims_that_wait_together_take_turns() {
    let mut state = State::new(NEW, 1, 1, Left::PLENTY);
    state.run(0, 5);
    assert_eq!((state.copy(0).is_granted, state.copy(0).saved.len()), (true, 0));
    state.run(0, 1);
    assert_eq!((state.copy(0).is_granted, state.copy(0).saved.len()), (true, 1));
}

/// Copy 0 restarts with a value waiting, and sees nothing until copy 1 may have saved its own.
#[test]
fn an_early_value_gives_way_only_to_one_from_another_folder() {
    let is_dropped = |(has_standby, has_disk)| {
        let mut state = State::new(NEW, 2, 1, Left { restarts: 1, ..Left::PLENTY });
        state.run(0, 8);
        state.must(Step::Restart(0, has_disk));
        state.run(1, if has_standby { 11 } else { 0 });
        state.run(0, 11);
        assert_eq!(state.copy(0).saved.is_empty(), state.copy(0).overtaken > 0);
        state.copy(0).saved.is_empty()
    };
    assert_eq!([(true, true), (false, true), (false, false)].map(is_dropped), [true, false, false]);
}

/// Copy 0 has written under version 9. The fleet goes to version 8, one copy writes, and the fleet comes back.
#[test]
fn an_early_value_gives_way_to_one_of_version_8_only_if_that_is_from_another_folder() {
    let is_dropped = |writer| {
        let mut state = State::new(LAST, 2, 1, Left { restarts: 1, changes: 2, ..Left::PLENTY });
        state.run(0, 8);
        state.must(Step::Change);
        state.save_value(writer);
        state.run(writer, 8);
        state.must(Step::Change);
        state.must(Step::Restart(0, true));
        state.run(0, 8);
        state.copy(0).overtaken > 0
    };
    assert_eq!([0, 1].map(is_dropped), [false, true]);
}

#[test]
fn only_a_take_has_an_odd_seq_and_two_at_one_seq_convict_nobody() {
    let takes = [1, 2].map(|life| Body::take(stillframe_kernel::crypto::Digest([life; 32])));
    let convicts = |number, seq, bodies: &[bytes::Bytes; 2]| {
        let sign = |body| Published::sign(roster(number), &KEYS, LIGHT, seq, body).signed_entry();
        let [first, second] = bodies.clone().map(sign);
        Equivocation(first, second).is_valid(roster(number))
    };
    let even = seq_of(roster(NEW).first_round() + 1);
    assert!(!convicts(NEW, even + 1, &takes) && convicts(NEW, even, &takes));
    assert!(convicts(OLD, even + 1, &takes));
    let allows = |number, body: &[u8]| roster(number).allows(LIGHT, even + 1, body);
    assert!(allows(NEW, &takes[0]) && !allows(OLD, &takes[0]));
    assert!(!allows(NEW, b"value") && !allows(NEW, &Body::barrier()));
}
