//! The last writer keeps its slot across a change of the roster, with no take (R23).

use stillframe_kernel::lattice::take_of;

use super::search::{Left, State, Step};
use super::{LAST, NEW, with_holder};
use crate::hosts::LIGHT;

const BEFORE_RESTART: u32 = 5;
const CHANGES: Left = Left { changes: 2, restarts: 1, ..Left::PLENTY };

fn has_take(state: &State) -> bool {
    state.top.view.version(take_of(LIGHT)).seq > 0
}

/// Copy 0 has been granted its bit, and has saved a value. Any other copy has yet to see a view.
fn with_writer(number: u32, copies: u8) -> State {
    let mut state = State::new(number, copies, 1, CHANGES);
    state.run(0, 8);
    assert!(state.copy(0).is_granted && state.copy(0).saved.len() == 1);
    state
}

/// One round takes it to its floor, and the next has its value.
#[test]
fn the_last_writer_writes_at_its_floor_with_no_take() {
    let mut state = with_writer(NEW, 1);
    state.must(Step::Change);
    state.save_value(0);
    state.run(0, 2);
    assert_eq!((state.copy(0).saved.len(), has_take(&state)), (2, false));
}

#[test]
fn a_copy_that_takes_a_kept_slot_erases_no_grant() {
    let mut state = with_holder(2, 0, Left { rounds: 6, takes: 1, writes: 2, ..CHANGES });
    state.must(Step::Change);
    (state.left.changes, state.left.restarts) = (0, 0);
    let reached = state.search();
    assert!(reached.kept && reached.grants > 0 && !reached.tie, "{reached:?}");
}

/// Each has written in its turn. Copy 0 hears of that only under the next roster, and then gets a further value.
#[test]
fn a_displaced_voter_does_not_keep_the_slot() {
    let mut state = with_writer(NEW, 2);
    state.make_voter(0);
    state.run(1, 8);
    [Step::Change, Step::Show(0)].into_iter().for_each(|step| state.must(step));
    assert_eq!((state.copy(0).overtaken, state.copy(0).has_stopped), (1, false));
    [0, 1].into_iter().for_each(|who| state.save_value(who));
    state.left = Left { rounds: 5, takes: 1, writes: 2, ..Left::default() };
    assert!(state.search().kept);
}

/// The change may come at any point of the second copy's take and first write.
#[test]
fn at_most_one_copy_keeps_the_slot_whenever_the_roster_changes() {
    let mut state = with_writer(NEW, 2);
    state.make_voter(0);
    state.save_value(0);
    state.run(1, 2);
    state.left = Left { rounds: 4, takes: 1, writes: 1, restarts: 0, changes: 1 };
    assert!(state.search().kept);
}

#[test]
fn a_process_that_has_restarted_or_written_under_version_8_takes_its_slot() {
    let mut restarted = with_writer(NEW, 1);
    restarted.must(Step::Change);
    restarted.must(Step::Restart(0, true));
    let mut back = with_writer(LAST, 1);
    back.must(Step::Change);
    back.run(0, 6);
    back.must(Step::Change);
    back.save_value(0);
    for mut state in [restarted, back] {
        state.run(0, 8);
        assert!(has_take(&state));
    }
}

/// The restart's view may lack what another copy has written since.
#[test]
fn nobody_keeps_a_slot_across_a_restart_of_the_fleet() {
    let mut state = with_writer(BEFORE_RESTART, 1);
    state.must(Step::Change);
    state.save_value(0);
    state.run(0, 8);
    assert_eq!((state.copy(0).saved.len(), has_take(&state)), (2, true));
}

/// Copy 1 has seen the new roster, and so has its folder's note. Then one copy restarts with a value waiting,
/// and copy 0's value lands: before the first view of the new process, or after it.
#[test]
fn an_early_value_gives_way_to_that_of_a_kept_slot_only_if_that_is_from_another_folder() {
    use Step::{Land, Restart, Round, Show, Sign};
    let is_dropped = |who, has_looked: bool| {
        let mut state = with_writer(NEW, 2);
        state.must(Step::Change);
        state.save_value(0);
        [Show(0), Show(1), Round, Show(1), Sign(0), Round, Restart(who, true)]
            .into_iter()
            .chain(has_looked.then_some(Show(who)))
            .chain([Land(0), Show(who)])
            .for_each(|step| state.must(step));
        state.copy(who).overtaken > 0
    };
    for has_looked in [false, true] {
        assert_eq!([0, 1].map(|who| is_dropped(who, has_looked)), [false, true]);
    }
}
