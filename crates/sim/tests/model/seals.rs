//! Sealing (R4, R11), for one slot whose owner lies and vouches for everything.
//!
//! The owner offers two values at every seq. The correct members remember what they vouched for
//! only in memory, and any of them may restart any number of times.

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, search};

const SEQS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voucher {
    /// It vouches only for seqs from this one on.
    floor: usize,
    /// For each seq, a bit for each value: those it remembers, and all that it ever vouched for.
    remembered: [u8; SEQS],
    vouched: [u8; SEQS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since members are interchangeable.
    correct: [Voucher; MEMBERS - 1],
    /// The highest round with a certificate.
    certified: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Certify,
    Vouch {
        member: usize,
        seq: usize,
        value: u8,
    },
    /// Learns the least r that R11 allows.
    Restart(usize),
    Forget {
        member: usize,
        seq: usize,
    },
}

#[derive(Clone, Copy)]
struct Rules {
    /// A restarted member vouches again from seq r plus this.
    margin: usize,
    /// Whether a voter refuses seqs above its current round.
    seqs_bounded: bool,
    forgetting_raises_floor: bool,
}

const RULES: Rules = Rules { margin: 2, seqs_bounded: true, forgetting_raises_floor: true };

fn is_sealed(state: &State, seq: usize, value: u8) -> bool {
    state.correct.iter().filter(|member| member.vouched[seq] & value != 0).count() + 1 >= 3
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.certified + 2 < SEQS).then_some(Action::Certify));
        let highest = if self.seqs_bounded { state.certified + 1 } else { SEQS - 1 };
        for (member, voucher) in state.correct.iter().enumerate() {
            actions.push(Action::Restart(member));
            for seq in voucher.floor.max(1)..=highest {
                actions.extend(match voucher.remembered[seq] {
                    0 => [1, 2].map(|value| Action::Vouch { member, seq, value }).to_vec(),
                    _ => vec![Action::Forget { member, seq }],
                });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Certify => state.certified += 1,
            Action::Vouch { member, seq, value } => {
                state.correct[member].remembered[seq] = value;
                state.correct[member].vouched[seq] |= value;
            }
            Action::Restart(member) => {
                state.correct[member].remembered = [0; SEQS];
                state.correct[member].floor = state.certified + self.margin;
            }
            Action::Forget { member, seq } => {
                state.correct[member].remembered[seq] = 0;
                if self.forgetting_raises_floor {
                    state.correct[member].floor = seq + 1;
                }
            }
        }
        state.correct.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no two seals conflict", |_, state| {
                (1..SEQS).all(|seq| !(is_sealed(state, seq, 1) && is_sealed(state, seq, 2)))
            }),
            Property::sometimes("the last seq is sealed", |_, state| is_sealed(state, SEQS - 1, 1)),
        ]
    }
}

#[test]
fn the_rules_hold() {
    search(RULES).assert_properties();
}

#[test]
fn each_weakened_rule_lets_seals_conflict() {
    for rules in [
        Rules { margin: 1, ..RULES },
        Rules { seqs_bounded: false, ..RULES },
        Rules { forgetting_raises_floor: false, ..RULES },
    ] {
        search(rules).assert_any_discovery("no two seals conflict");
    }
}
