//! Old disks of the first roster, whose folders list a later one (H6).
//!
//! Four founders have grown to `members`, by changes that may or may not have come into force.

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, search};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Open,
    Closed,
    Entered,
    /// It had gone further, but its disk says that it is open. A liar says the same.
    Old,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The founders, and then the new sites.
    stages: Vec<Stage>,
    has_hand_over: bool,
    has_certificate: bool,
    /// A bit for each member that a doubting founder has heard to be open, and short of entering.
    heard_open: u16,
    heard_short: u16,
    /// Whether the later roster had a certificate when that founder started, if it has.
    is_late: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Become(usize, Stage),
    Start,
    Hear(usize),
}

#[derive(Clone, Copy)]
struct Rules {
    members: usize,
    /// Whether the founder allows for the later roster's f, and not only for its own.
    allows_for_later_faults: bool,
    /// Whether it allows for members that a quorum can do without.
    allows_for_laggards: bool,
    /// Whether it counts what was said before it started.
    counts_stale_words: bool,
}

const RULES: Rules = Rules {
    members: 7,
    allows_for_later_faults: true,
    allows_for_laggards: true,
    counts_stale_words: false,
};

impl Rules {
    fn faults(&self) -> usize {
        (self.members - 1) / 3
    }

    fn quorum(&self) -> usize {
        (self.members + self.faults()) / 2 + 1
    }

    fn votes(&self, state: &State) -> bool {
        let faults = if self.allows_for_later_faults { self.faults() } else { 1 };
        let exceeds = |heard: u16, spare: usize| {
            heard.count_ones() as usize > faults + spare * usize::from(self.allows_for_laggards)
        };
        state.is_late.is_some()
            && (exceeds(state.heard_open, 1)
                || exceeds(state.heard_short, self.members - self.quorum()))
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            stages: vec![Stage::Open; self.members],
            has_hand_over: false,
            has_certificate: false,
            heard_open: 0,
            heard_short: 0,
            is_late: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let old = state.stages.iter().filter(|stage| **stage == Stage::Old).count();
        for (me, stage) in state.stages.iter().enumerate() {
            let next = match stage {
                Stage::Open if me < MEMBERS && !state.has_hand_over => Some(Stage::Closed),
                Stage::Open | Stage::Closed if state.has_hand_over => Some(Stage::Entered),
                Stage::Entered if state.has_certificate && old < self.faults() => Some(Stage::Old),
                _ => None,
            };
            actions.extend(next.map(|next| Action::Become(me, next)));
            if state.is_late.is_some() || self.counts_stale_words {
                actions.push(Action::Hear(me));
            }
        }
        actions.extend(state.is_late.is_none().then_some(Action::Start));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Become(me, stage) => state.stages[me] = stage,
            Action::Start => state.is_late = Some(state.has_certificate),
            Action::Hear(who) => {
                let is_open =
                    who < MEMBERS && matches!(state.stages[who], Stage::Open | Stage::Old);
                state.heard_open |= u16::from(is_open) << who;
                state.heard_short |= u16::from(state.stages[who] != Stage::Entered) << who;
            }
        }
        let count = |stage| state.stages.iter().filter(|it| **it == stage).count();
        state.has_hand_over |= count(Stage::Closed) >= 3;
        state.has_certificate |= count(Stage::Entered) >= self.quorum();
        // A founder that started in time is an ordinary member of its roster.
        (state.is_late != Some(false) || !state.has_hand_over).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ENDED, |rules: &Self, state: &State| {
                state.is_late != Some(true) || !rules.votes(state)
            }),
            Property::sometimes(
                "it votes in the middle of a change",
                |rules: &Self, state: &State| {
                    rules.votes(state) && state.stages.contains(&Stage::Closed)
                },
            ),
            Property::sometimes("the founders alone let it vote", |rules: &Self, state: &State| {
                rules.votes(state) && state.heard_short < 1 << MEMBERS
            }),
        ]
    }
}

const ENDED: &str = "no node votes under a roster that had ended when it started";

#[test]
fn the_rules_hold() {
    (5..=7).for_each(|members| search(Rules { members, ..RULES }).assert_properties());
}

#[test]
fn allowing_only_for_the_old_rosters_faults_breaks_them() {
    search(Rules { allows_for_later_faults: false, ..RULES }).assert_any_discovery(ENDED);
}

#[test]
fn forgetting_members_that_missed_the_change_breaks_them() {
    search(Rules { allows_for_laggards: false, ..RULES }).assert_any_discovery(ENDED);
}

#[test]
fn counting_words_from_before_the_start_breaks_them() {
    search(Rules { counts_stale_words: true, ..RULES }).assert_any_discovery(ENDED);
}
