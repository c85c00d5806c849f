//! An acknowledgment or a view, a restored disk, and a liar that comes only after that disk has caught up (R17).
//!
//! Member 0 has just signed an entry. Each member votes for it, or in a later round without it.
//! A vote counts for ever, whether or not its voter remembers it. At no time is more than one member faulty.

use stateright::{Checker, Model, Property};

use crate::{MEMBERS, search};

/// Members, one bit each.
type Set = u8;
const QUORUMS: [Set; 4] = [0b0111, 0b1011, 0b1101, 0b1110];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    Restored(usize),
    Mustered(usize),
    /// It has started again, and catches up with no muster.
    Restarted(usize),
    /// With the ticks since it caught up.
    Settling(usize, u8),
    Liar(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The votes that exist for the entry, and later ones without it.
    with: Set,
    without: Set,
    /// Those whose lock has the entry.
    bound: Set,
    fault: Option<Fault>,
    /// Ticks since the entry was signed.
    age: u8,
    /// Ticks since the last poll for which the entry's certificate is fresh.
    polled: Option<u8>,
    is_held: bool,
    /// A client has had its view: in an acknowledgment, a scan or a watch.
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Tick,
    VoteWith(usize),
    VoteWithout(usize),
    Restore(usize),
    Muster(Set),
    Restart,
    CatchUp,
    Lie(usize),
    ShowCertificate,
    Scan(Set),
}

/// In ticks of true time.
#[derive(Clone, Copy)]
struct Rules {
    overdue_after: u8,
    poll_holds_for: u8,
    ready_after: u8,
    every_start_waits: bool,
}

const RULES: Rules =
    Rules { overdue_after: 4, poll_holds_for: 4, ready_after: 5, every_start_waits: true };
const AGE_MAX: u8 = 8;

impl State {
    fn liar(&self) -> Set {
        if let Some(Fault::Liar(id)) = self.fault { 1 << id } else { 0 }
    }

    fn is_certified(&self, votes: Set) -> bool {
        (votes | self.liar()).count_ones() >= 3
    }

    fn may_vote(&self, id: usize) -> bool {
        !matches!(self.fault, Some(Fault::Restored(it) | Fault::Restarted(it)) if it == id)
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Restart, CatchUp, ShowCertificate]);
        actions.extend(QUORUMS.into_iter().flat_map(|it| [Muster(it), Scan(it)]));
        actions.extend((0..MEMBERS).flat_map(|id| [VoteWith(id), VoteWithout(id)]));
        actions.extend((1..MEMBERS).flat_map(|id| [Restore(id), Lie(id)]));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut it = *before;
        match (action, it.fault) {
            (Action::Tick, _) => {
                it.age = AGE_MAX.min(it.age + 1);
                it.polled = it.polled.map(|ticks| AGE_MAX.min(ticks + 1));
                if let Some(Fault::Settling(id, ticks)) = it.fault {
                    it.fault =
                        (ticks + 1 < self.ready_after).then_some(Fault::Settling(id, ticks + 1));
                }
            }
            (Action::VoteWith(id), _) if it.may_vote(id) && it.without >> id & 1 == 0 => {
                (it.with, it.bound) = (it.with | 1 << id, it.bound | 1 << id);
            }
            (Action::VoteWithout(id), _) if it.may_vote(id) && it.bound >> id & 1 == 0 => {
                it.without |= 1 << id;
            }
            // R11 has it learn of a later round, so only the vote for the entry is forgotten.
            (Action::Restore(id), None) => {
                (it.fault, it.bound) = (Some(Fault::Restored(id)), it.bound & !(1 << id));
            }
            (Action::Muster(from), Some(Fault::Restored(id))) if from >> id & 1 == 1 => {
                it.bound |= Set::from(it.bound & from != 0) << id;
                it.fault = Some(Fault::Mustered(id));
            }
            (Action::Restart, Some(Fault::Mustered(id) | Fault::Settling(id, _))) => {
                it.fault = Some(Fault::Restarted(id));
            }
            (Action::CatchUp, Some(fault @ (Fault::Mustered(id) | Fault::Restarted(id)))) => {
                // It has a later certificate, with the entry or without it.
                let is_bound = it.is_certified(it.bound);
                (is_bound || it.is_certified(it.without)).then_some(())?;
                let waits = self.every_start_waits || fault == Fault::Mustered(id);
                it.fault = waits.then_some(Fault::Settling(id, 0));
                it.bound |= Set::from(is_bound) << id;
            }
            (Action::Lie(id), None) => it.fault = Some(Fault::Liar(id)),
            (Action::ShowCertificate, _) if !it.is_held && it.is_certified(it.with) => {
                let is_dated = it.polled.is_some_and(|ticks| ticks <= self.poll_holds_for);
                (it.is_held, it.is_acknowledged) = (true, is_dated || it.age <= self.overdue_after);
            }
            // A later vote makes the scan wait for a later view.
            (Action::Scan(from), _) if from & it.without & !it.liar() == 0 => {
                (0..MEMBERS).all(|id| it.may_vote(id) || from >> id & 1 == 0).then_some(())?;
                (it.polled, it.is_acknowledged) = (Some(0), it.is_held);
            }
            _ => return None,
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, it: &State| {
                !(it.is_acknowledged && it.is_certified(it.without))
            }),
            Property::sometimes("the owner holds a certificate that is lost", |_, it: &State| {
                it.is_held && it.is_certified(it.without)
            }),
            Property::sometimes("a scan confirms", |rules: &Self, it: &State| {
                it.is_acknowledged && it.age > rules.overdue_after && it.fault.is_some()
            }),
        ]
    }
}

const KEPT: &str = "an acknowledged update is in every later view";

#[test]
fn the_rules_hold() {
    search(RULES).assert_properties();
}

#[test]
fn an_owner_that_never_confirms_breaks_them() {
    assert!(search(Rules { overdue_after: AGE_MAX, ..RULES }).discoveries().contains_key(KEPT));
}

#[test]
fn so_does_a_clock_that_lets_a_member_be_ready_before_the_entry_is_overdue() {
    assert!(search(Rules { ready_after: 4, ..RULES }).discoveries().contains_key(KEPT));
}

#[test]
fn so_does_a_poll_that_dates_a_certificate_for_too_long() {
    assert!(search(Rules { poll_holds_for: 5, ..RULES }).discoveries().contains_key(KEPT));
}

#[test]
fn so_does_a_second_start_that_ends_the_wait() {
    assert!(search(Rules { every_start_waits: false, ..RULES }).discoveries().contains_key(KEPT));
}
