//! Agreement and restarts (R6 to R8, R10 to R12), over two sealed entries.
//!
//! There are no messages or proposers: a voter may at any moment be asked for any vote, and a vote
//! counts for ever. So every delay, loss and lying proposer is covered. The one fault may move: a
//! member loses its disk and catches up, and then another does, or turns liar for good.

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, Set, members_of, search, sets_of};

/// Which of the two entries a view holds, one bit each.
type View = u8;
type Round = u8;

const ROUNDS: Round = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    #[default]
    Voting,
    /// Its disk was lost. It has learnt r, or not yet.
    Blank(Option<Round>),
    /// Its disk was rolled back unnoticed, and it votes from it (R12).
    Mustered(Option<Round>),
    Liar,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    standing: Standing,
    lock: View,
    round: Round,
    /// A bit for each ballot that it has ever signed.
    signed: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since members are interchangeable.
    voters: [Voter; MEMBERS],
    disks_lost: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Vote(usize, Round, View),
    Become(usize, Standing),
    Learn(usize, Set),
    Rejoin(usize, Round, View),
}

#[derive(Clone, Copy)]
struct Rules {
    quorum: u32,
    /// A restarted member votes again from round r plus this.
    margin: Round,
    /// Whether a vote in one round rules out later votes in lower ones.
    rounds_rise: bool,
    /// Whether an old disk that was voted from (R12) stops counting among the f on catching up.
    /// Without this it is one more way to lie, and needs no moves of its own.
    old_disks_recover: bool,
    ballots_max: u32,
    disks_lost_max: u8,
}

const RULES: Rules = Rules {
    quorum: 3,
    margin: 2,
    rounds_rise: true,
    old_disks_recover: false,
    ballots_max: 4,
    disks_lost_max: 1,
};

fn bit(round: Round, view: View) -> u16 {
    1 << ((round - 1) * 4 + view)
}

fn ballots() -> impl Iterator<Item = (Round, View)> + Clone {
    (1..=ROUNDS).flat_map(|round| (0..4).map(move |view| (round, view)))
}

fn covers(high: View, low: View) -> bool {
    high & low == low
}

impl Rules {
    /// A liar signs everything.
    fn certified(&self, state: &State) -> Vec<(Round, View)> {
        let is_certified = |&(round, view): &(Round, View)| {
            let signs =
                |v: &&Voter| v.standing == Standing::Liar || v.signed & bit(round, view) != 0;
            state.voters.iter().filter(signs).count() as u32 >= self.quorum
        };
        ballots().filter(is_certified).collect()
    }

    /// The quorums that may answer a scan or a restarted member (R10).
    fn answering(&self, state: &State) -> impl Iterator<Item = Set> {
        let may_answer =
            |member: usize| !matches!(state.voters[member].standing, Standing::Blank(_));
        sets_of(self.quorum).filter(move |set| members_of(*set).all(may_answer))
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
        let certified = self.certified(state);
        let current = certified.last().map_or(0, |(round, _)| *round) + 1;
        let used = state.voters.iter().fold(0, |used, voter| used | voter.signed);
        for (me, voter) in state.voters.iter().enumerate() {
            if matches!(voter.standing, Voting | Mustered(_)) {
                let lowest = if self.rounds_rise { voter.round } else { 0 };
                let allowed = ballots().filter(|&(round, view)| {
                    (lowest..=current).contains(&round)
                        && covers(view, voter.lock)
                        && (used | bit(round, view)).count_ones() <= self.ballots_max
                });
                actions.extend(allowed.map(|(round, view)| Action::Vote(me, round, view)));
            }
            match voter.standing {
                Blank(None) | Mustered(None) => {
                    actions.extend(self.answering(state).map(|set| Action::Learn(me, set)));
                }
                Blank(Some(r)) | Mustered(Some(r)) => {
                    let late = certified.iter().filter(|(round, _)| *round >= r + self.margin);
                    actions.extend(late.map(|&(round, view)| Action::Rejoin(me, round, view)));
                }
                Voting if state.voters.iter().all(|voter| voter.standing == Voting) => {
                    actions.push(Action::Become(me, Liar));
                    if state.disks_lost < self.disks_lost_max {
                        actions.push(Action::Become(me, Blank(None)));
                        actions.extend(
                            self.old_disks_recover.then_some(Action::Become(me, Mustered(None))),
                        );
                    }
                }
                Voting | Liar => {}
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Vote(me, round, view) => {
                let voter = &mut state.voters[me];
                (voter.lock, voter.round) = (view, voter.round.max(round));
                voter.signed |= bit(round, view);
            }
            Action::Become(me, standing) => {
                let signed = if standing == Standing::Liar { 0 } else { state.voters[me].signed };
                state.voters[me] = Voter { standing, signed, ..Voter::default() };
                state.disks_lost += u8::from(standing != Standing::Liar);
            }
            // The least r that either way of learning it can give.
            Action::Learn(me, set) => {
                let r = members_of(set).map(|member| before.voters[member].round).max();
                if let Standing::Blank(learnt) | Standing::Mustered(learnt) =
                    &mut state.voters[me].standing
                {
                    *learnt = r;
                }
            }
            Action::Rejoin(me, round, view) => {
                let voter = &mut state.voters[me];
                voter.standing = Standing::Voting;
                (voter.lock, voter.round) = (voter.lock | view, voter.round.max(round));
            }
        }
        state.voters.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("certificates form a chain", |rules: &Self, state: &State| {
                rules.certified(state).is_sorted_by(|low, high| covers(high.1, low.1))
            }),
            Property::always(
                "any quorum's locks cover all that is certified",
                |rules: &Self, state: &State| {
                    let highest =
                        rules.certified(state).iter().fold(0, |join, (_, view)| join | view);
                    let join = |set| {
                        members_of(set).fold(0, |join, member| join | state.voters[member].lock)
                    };
                    rules.answering(state).all(|set| covers(join(set), highest))
                },
            ),
            Property::sometimes(
                "one member catches up and another lies",
                |rules: &Self, state: &State| {
                    state.disks_lost > 0
                        && state.voters.iter().any(|voter| voter.standing == Standing::Liar)
                        && rules.certified(state).contains(&(ROUNDS, 0b11))
                },
            ),
        ]
    }
}

#[test]
fn the_rules_hold() {
    search(RULES).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn the_rules_hold_with_more_ballots_and_lost_disks() {
    search(Rules { ballots_max: 6, disks_lost_max: 2, ..RULES }).assert_properties();
}

fn assert_breaks(rules: Rules) {
    let discoveries = search(rules).discoveries();
    assert!(discoveries.keys().any(|property| property.contains("certifi")));
}

#[test]
fn a_smaller_quorum_breaks_them() {
    assert_breaks(Rules { quorum: 2, ..RULES });
}

#[test]
fn voting_again_at_r_plus_1_breaks_them() {
    assert_breaks(Rules { margin: 1, ..RULES });
}

#[test]
fn voting_in_a_lower_round_breaks_them() {
    assert_breaks(Rules { rounds_rise: false, ..RULES });
}

/// The certificate that ends its catching up may rest on its own forgetful vote. A member that
/// turns liar afterwards can then complete a ballot that it voted for before.
#[test]
fn an_old_disk_that_was_voted_from_still_counts_against_a_later_liar() {
    assert_breaks(Rules { old_disks_recover: true, ..RULES });
}
