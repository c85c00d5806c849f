//! A second opinion on small histories, from the Porcupine linearizability checker.
//!
//! It searches for an order of the operations that a plain array of registers could have produced.
//! It knows nothing of seqs, rounds or chains, so it shares no reasoning with [`check`](crate::check).

use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};

use crate::{Assumptions, History, Node, Outcome, Time, Value, ViewId};

#[derive(Clone)]
struct Registers;

#[derive(Clone, Debug)]
enum Step {
    Write(usize, Value),
    /// Each slot that is checked, with its value, or `None` for what it held at first.
    Read(Vec<(usize, Option<Value>)>),
}

impl Model for Registers {
    type State = Vec<Option<Value>>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        Vec::new()
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        let mut next = state.clone();
        match *step {
            Step::Write(slot, value) => {
                next.resize(next.len().max(slot + 1), None);
                next[slot] = Some(value);
                (true, next)
            }
            Step::Read(ref seen) => {
                let holds =
                    |&(slot, value): &(usize, _)| state.get(slot).copied().flatten() == value;
                (seen.iter().all(holds), next)
            }
        }
    }
}

/// Whether the correct owners' slots are linearizable, or `None` if the search ran out of time.
/// It takes time exponential in the number of operations in flight.
pub fn porcupine(history: &History, assumptions: &Assumptions, limit: Duration) -> Option<bool> {
    let correct = |node: Node| !assumptions.faulty.contains(&node);
    let slack = if history.machines.len() > 1 { assumptions.clock_error } else { 0 };
    // Doubled, so that an operation which begins as another ends overlaps it.
    let operation = |start: Time, end: Option<Time>, op: Step| Operation::<Registers> {
        client_id: None,
        call_time: 2 * start as i64,
        return_time: end.map_or(i64::MAX, |end| 2 * (end + slack) as i64 + 1),
        op,
        metadata: None,
    };
    let written: std::collections::HashSet<(Node, Value)> =
        history.updates().map(|update| (update.node, update.value)).collect();
    let read = |view: ViewId| {
        let is_listed = |slot: &Node| history.chosen(view).is_none_or(|it| it.contains(slot));
        let slots = history.owners.iter().filter(|slot| correct(**slot) && is_listed(slot));
        let value = |&slot: &Node| {
            let value_in = |view: ViewId| history.cell(view, slot).filter(|c| c.seq > 0);
            let inherited = |value| {
                !written.contains(&(slot, value))
                    && history
                        .inherited
                        .iter()
                        .any(|&v| value_in(v).is_some_and(|c| c.value == value))
            };
            (slot as usize, value_in(view).map(|cell| cell.value).filter(|v| !inherited(*v)))
        };
        Step::Read(slots.map(value).collect())
    };

    let updates = (history.updates())
        .filter(|update| correct(update.node) && update.outcome != Outcome::Refused)
        .map(|update| {
            let write = Step::Write(update.node as usize, update.value);
            operation(update.start, update.seq().map(|_| update.end), write)
        });
    let scans = (history.scans().filter(|scan| correct(scan.node)))
        .filter_map(|scan| Some(operation(scan.start, Some(scan.end), read(scan.seen?.view))));
    match check_operations_timeout(&updates.chain(scans).collect::<Vec<_>>(), limit) {
        CheckResult::Ok => Some(true),
        CheckResult::Illegal => Some(false),
        CheckResult::Unknown => None,
    }
}
