//! The beginning of a roster (H3, H4).
//!
//! The old roster acknowledged one entry, and made two hand-overs: one with that entry and one with
//! a second as well. Either may be shown to anyone at any time. A third entry is the new roster's.

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, Set, members_of, search, sets_of};

/// A bit for each entry.
type View = u8;

const ACKNOWLEDGED: View = 0b001;
const HAND_OVERS: [View; 2] = [0b001, 0b011];
const NEW_ENTRY: View = 0b100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    /// Still in the old roster, where it has finished R11.
    Staying,
    /// Its disk was lost, and its roster file is the old one.
    Wiped,
    /// In the new roster with a sound disk, and waiting for a muster (R12).
    Waiting,
    Voting,
    Liar,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    standing: Standing,
    lock: View,
    /// A bit for each view that it has ever voted for.
    signed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Become(usize, Standing, View),
    Vote(usize),
}

#[derive(Clone, Copy)]
struct Rules {
    /// Members with a new key. They start with a sound disk and an empty lock.
    newcomers: usize,
    /// Whether a member may enter on a hand-over without taking its entries into its lock.
    enters_empty: bool,
    wiped_members_skip_r11: bool,
}

const RULES: Rules = Rules { newcomers: 1, enters_empty: false, wiped_members_skip_r11: false };

type State = [Voter; MEMBERS];

fn certified(state: &State) -> Vec<View> {
    let has_quorum = |view: &View| {
        let signs = |v: &&Voter| v.standing == Standing::Liar || v.signed & 1 << view != 0;
        state.iter().filter(signs).count() >= 3
    };
    (0..8).filter(has_quorum).collect()
}

fn musters(state: &State, set: Set, view: View) -> bool {
    members_of(set).map(|member| state[member]).all(|voter| match voter.standing {
        Standing::Waiting | Standing::Voting => voter.lock == view,
        standing => standing == Standing::Liar,
    })
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let standing = |me| if me < self.newcomers { Standing::Waiting } else { Standing::Staying };
        vec![std::array::from_fn(|me| Voter { standing: standing(me), lock: 0, signed: 0 })]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Standing::*;
        let has_certificate = !certified(state).is_empty();
        for (me, &Voter { standing, lock, .. }) in state.iter().enumerate() {
            let mut may_become = |standing, lock| actions.push(Action::Become(me, standing, lock));
            if state.iter().all(|voter| !matches!(voter.standing, Wiped | Liar)) {
                may_become(Liar, 0);
                may_become(Wiped, 0);
            }
            if standing == Staying || (standing == Wiped && self.wiped_members_skip_r11) {
                for view in HAND_OVERS {
                    may_become(Voting, if self.enters_empty { 0 } else { view });
                }
            }
            if standing == Staying {
                // After a restart it starts as any sound disk does.
                HAND_OVERS.into_iter().for_each(|view| may_become(Waiting, view));
                has_certificate.then(|| may_become(Waiting, 0));
            }
            if matches!(standing, Waiting | Voting) {
                let seals = HAND_OVERS.into_iter().chain(has_certificate.then_some(NEW_ENTRY));
                seals.for_each(|seal| may_become(standing, lock | seal));
                if sets_of(3).any(|set| musters(state, set, lock)) {
                    may_become(Voting, lock);
                }
            }
            actions.extend((standing == Voting).then_some(Action::Vote(me)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Become(me, standing, lock) => state[me] = Voter { standing, lock, ..state[me] },
            Action::Vote(me) => state[me].signed |= 1 << state[me].lock,
        }
        state.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state| {
                certified(state).iter().all(|view| view & ACKNOWLEDGED != 0)
            }),
            Property::always(CHAIN, |_, state| {
                certified(state).is_sorted_by(|low, high| high & low == *low)
            }),
            Property::sometimes("the second hand-over surfaces after a new entry", |_, state| {
                certified(state).ends_with(&[0b101, 0b111])
            }),
        ]
    }
}

const KEPT: &str = "every certificate shows what the old roster acknowledged";
const CHAIN: &str = "certificates form a chain";

#[test]
fn the_rules_hold() {
    search(RULES).assert_properties();
}

#[test]
fn entering_without_the_entries_breaks_them() {
    search(Rules { enters_empty: true, ..RULES }).assert_any_discovery(KEPT);
}

#[test]
fn too_few_staying_members_break_them() {
    search(Rules { newcomers: 2, ..RULES }).assert_any_discovery(KEPT);
}

#[test]
fn a_hand_over_replayed_to_a_wiped_member_breaks_them() {
    search(Rules { wiped_members_skip_r11: true, ..RULES }).assert_any_discovery(CHAIN);
}
