//! The end of a roster (H1, H2), over one sealed entry and two rival successors.
//!
//! As in `votes`, a voter may at any moment be asked for any vote, a vote counts for ever, and the
//! one fault may move. It may close for either successor, so nothing here rests on `choices` (H5).

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, Set, members_of, search, sets_of};

type Round = u8;
/// 0 for an ordinary ballot or an open voter, and otherwise one of the two successors.
type Successor = u8;
/// The view is whether it holds the entry.
type Ballot = (Round, bool, Successor);

const ROUNDS: Round = 3;
const BALLOTS_MAX: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Voting,
    /// Its disk was lost. It has learnt r, or not yet.
    Blank(Option<Round>),
    Liar,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    standing: Standing,
    lock: bool,
    round: Round,
    closed: Successor,
    /// A bit for each ballot that it has ever signed.
    signed: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since members are interchangeable.
    voters: [Voter; MEMBERS],
    has_lost_a_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A vote for a successor closes the voter.
    Vote(usize, Ballot),
    Become(usize, Standing),
    Learn(usize, Set),
    Rejoin(usize, Ballot),
    Restart(usize),
}

#[derive(Clone, Copy)]
struct Rules {
    closed_voters_answer: bool,
    closing_is_on_disk: bool,
    /// Whether a vote for a hand-over obeys the same rule on rounds as any other.
    hand_overs_have_rounds: bool,
}

const RULES: Rules =
    Rules { closed_voters_answer: false, closing_is_on_disk: true, hand_overs_have_rounds: true };

fn ballots() -> impl Iterator<Item = Ballot> {
    let of_round = |round| (0..6).map(move |at| (round, at / 3 == 1, at % 3));
    (1..=ROUNDS).flat_map(of_round)
}

fn bit((round, view, successor): Ballot) -> u32 {
    1 << ((round - 1) * 6 + u8::from(view) * 3 + successor)
}

/// The ordinary certificates and the hand-overs. A liar signs everything.
fn certified(state: &State) -> (Vec<Ballot>, Vec<Ballot>) {
    let has_quorum = |ballot: &Ballot| {
        let signs = |v: &&Voter| v.standing == Standing::Liar || v.signed & bit(*ballot) != 0;
        state.voters.iter().filter(signs).count() >= 3
    };
    ballots().filter(has_quorum).partition(|(.., successor)| *successor == 0)
}

impl Rules {
    /// The quorums that may answer a scan or a restarted member.
    fn answering(&self, state: &State) -> impl Iterator<Item = Set> {
        let answers = |member: usize| {
            let Voter { standing, closed, .. } = state.voters[member];
            !matches!(standing, Standing::Blank(_)) && (closed == 0 || self.closed_voters_answer)
        };
        sets_of(3).filter(move |set| members_of(*set).all(answers))
    }

    fn may_vote(&self, voter: &Voter, (round, view, successor): Ballot, current: Round) -> bool {
        (round >= voter.round || (successor > 0 && !self.hand_overs_have_rounds))
            && round <= current
            && view >= voter.lock
            && [0, successor].contains(&voter.closed)
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Standing::*;
        let (ordinary, _) = certified(state);
        let current = ordinary.last().map_or(0, |(round, ..)| *round) + 1;
        let used = state.voters.iter().fold(0, |used, voter| used | voter.signed);
        for (me, voter) in state.voters.iter().enumerate() {
            match voter.standing {
                Voting => {
                    let allowed = ballots().filter(|ballot| {
                        self.may_vote(voter, *ballot, current)
                            && (used | bit(*ballot)).count_ones() <= BALLOTS_MAX
                    });
                    actions.extend(allowed.map(|ballot| Action::Vote(me, ballot)));
                    actions.extend((!self.closing_is_on_disk).then_some(Action::Restart(me)));
                    if state.voters.iter().all(|voter| voter.standing == Voting) {
                        actions.push(Action::Become(me, Liar));
                        let wipe = Action::Become(me, Blank(None));
                        actions.extend((!state.has_lost_a_disk).then_some(wipe));
                    }
                }
                Blank(None) => {
                    actions.extend(self.answering(state).map(|set| Action::Learn(me, set)));
                }
                Blank(Some(r)) => {
                    let late = ordinary.iter().filter(|(round, ..)| *round >= r + 2);
                    actions.extend(late.map(|ballot| Action::Rejoin(me, *ballot)));
                }
                Liar => {}
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Vote(me, ballot @ (round, view, successor)) => {
                let voter = &mut state.voters[me];
                (voter.lock, voter.round, voter.closed) = (view, voter.round.max(round), successor);
                voter.signed |= bit(ballot);
            }
            Action::Become(me, standing) => {
                let signed = if standing == Standing::Liar { 0 } else { state.voters[me].signed };
                state.voters[me] = Voter { standing, signed, ..Voter::default() };
                state.has_lost_a_disk |= standing != Standing::Liar;
            }
            Action::Learn(me, set) => {
                let r = members_of(set).map(|member| before.voters[member].round).max();
                state.voters[me].standing = Standing::Blank(r);
            }
            Action::Rejoin(me, (round, view, _)) => {
                let voter = &mut state.voters[me];
                (voter.standing, voter.lock, voter.round) = (Standing::Voting, view, round);
            }
            Action::Restart(me) => state.voters[me].closed = 0,
        }
        state.voters.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COVERS, |_, state| {
                let (ordinary, hand_overs) = certified(state);
                hand_overs.iter().all(|last| ordinary.iter().all(|earlier| last.1 >= earlier.1))
            }),
            Property::always(SILENT, |rules: &Self, state| {
                certified(state).1.is_empty() || rules.answering(state).next().is_none()
            }),
            Property::always("only one successor gets a hand-over", |_, state| {
                certified(state).1.windows(2).all(|pair| pair[0].2 == pair[1].2)
            }),
            Property::sometimes(
                "a hand-over follows a lost disk and a liar",
                |_, state: &State| {
                    state.has_lost_a_disk
                        && state.voters.iter().any(|voter| voter.standing == Standing::Liar)
                        && !certified(state).1.is_empty()
                },
            ),
        ]
    }
}

const COVERS: &str = "a hand-over covers every ordinary view";
const SILENT: &str = "after a hand-over no quorum answers";

#[test]
fn the_rules_hold() {
    search(RULES).assert_properties();
}

fn assert_breaks(rules: Rules) {
    let discoveries = search(rules).discoveries();
    assert!(discoveries.contains_key(COVERS) || discoveries.contains_key(SILENT));
}

#[test]
fn answers_from_closed_voters_break_them() {
    assert_breaks(Rules { closed_voters_answer: true, ..RULES });
}

#[test]
fn closing_only_in_memory_breaks_them() {
    assert_breaks(Rules { closing_is_on_disk: false, ..RULES });
}

/// A member votes for a hand-over, loses its disk and catches up, open. Its old vote can then be
/// completed by a late liar and a slow member.
#[test]
fn hand_overs_without_rounds_break_them() {
    assert_breaks(Rules { hand_overs_have_rounds: false, ..RULES });
}
