//! The choice of a successor (H5), among three rivals.
//!
//! One member is a liar, and signs everything. The others may be shown any bid that exists at any
//! moment, sign at once all that it allows, and their pledges count for ever.

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, search};

/// Bids in order: the level times [`RIVALS`], plus the successor.
type Rank = u8;

const RIVALS: Rank = 3;
const LEVELS: Rank = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    best: Option<Rank>,
    outbid: Option<Rank>,
    /// A bit for each rank.
    backed: u32,
    committed: u32,
}

/// Sorted, since the correct members are interchangeable.
type State = [Voter; MEMBERS - 1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Show(usize, Rank),
    Restart(usize),
}

#[derive(Clone, Copy)]
struct Rules {
    bids_need_backing: bool,
    rivals_bar_commitments: bool,
    bids_are_on_disk: bool,
}

const RULES: Rules =
    Rules { bids_need_backing: true, rivals_bar_commitments: true, bids_are_on_disk: true };

/// The ranks that `needed` correct members have signed.
fn signed_by(needed: usize, state: &State, bits: fn(&Voter) -> u32) -> impl Iterator<Item = Rank> {
    (0..32)
        .filter(move |rank| state.iter().filter(|it| bits(it) >> rank & 1 == 1).count() >= needed)
}

impl Rules {
    fn show(&self, voter: &mut Voter, bid: Rank) {
        if voter.best >= Some(bid) {
            return;
        }
        let rival = voter.best.replace(bid).filter(|last| last % RIVALS != bid % RIVALS);
        voter.outbid = rival.or(voter.outbid).filter(|_| self.rivals_bar_commitments);
        for rank in (bid % RIVALS..=bid).step_by(RIVALS.into()) {
            voter.backed |= 1 << rank;
            voter.committed |= u32::from(voter.outbid < rank.checked_sub(RIVALS)) << rank;
        }
    }

    /// Whether the correct members decide with no help, once they share their best bid and climb twice.
    fn ends_in_peace(&self, mut state: State) -> bool {
        let mut bid = state.iter().flat_map(|voter| voter.best).max().unwrap_or(0);
        for _ in 0..3 {
            state.iter_mut().for_each(|voter| self.show(voter, bid));
            if !signed_by(3, &state, |it| it.backed).any(|rank| rank == bid) {
                return false;
            }
            bid += RIVALS;
        }
        signed_by(3, &state, |it| it.committed).next().is_some()
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let backed: Vec<_> = signed_by(2, state, |it| it.backed).collect();
        let exists = |bid: &Rank| {
            !self.bids_need_backing || bid.checked_sub(RIVALS).is_none_or(|it| backed.contains(&it))
        };
        for me in 0..state.len() {
            actions.extend((0..RIVALS * LEVELS).filter(exists).map(|bid| Action::Show(me, bid)));
            actions.extend((!self.bids_are_on_disk).then_some(Action::Restart(me)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Show(me, bid) => self.show(&mut state[me], bid),
            Action::Restart(me) => (state[me].best, state[me].outbid) = (None, None),
        }
        state.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE, |_, state| {
                let chosen: Vec<_> = signed_by(2, state, |it| it.committed).collect();
                chosen.iter().all(|rank| rank % RIVALS == chosen[0] % RIVALS)
            }),
            Property::always("a decision stays in reach", |rules: &Self, state| {
                rules.ends_in_peace(*state)
            }),
            Property::sometimes("an outbid change is chosen", |_, state: &State| {
                state.iter().all(|voter| voter.backed >> (RIVALS - 1) & 1 == 1)
                    && signed_by(2, state, |it| it.committed).any(|rank| rank % RIVALS == 0)
            }),
        ]
    }
}

const ONE: &str = "only one successor is chosen";

#[test]
fn the_rules_hold() {
    search(RULES).assert_properties();
}

fn assert_breaks(rules: Rules) {
    assert!(search(rules).discoveries().contains_key(ONE));
}

#[test]
fn bids_without_backing_break_them() {
    assert_breaks(Rules { bids_need_backing: false, ..RULES });
}

#[test]
fn commitments_that_ignore_rivals_break_them() {
    assert_breaks(Rules { rivals_bar_commitments: false, ..RULES });
}

#[test]
fn bids_only_in_memory_break_them() {
    assert_breaks(Rules { bids_are_on_disk: false, ..RULES });
}
