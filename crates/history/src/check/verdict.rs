//! What the checker found.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Node, Outcome, Scan, Time, Update};

const EXAMPLES_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Kind {
    #[error("P1: a scan missed an update that had been acknowledged")]
    LostUpdate,
    #[error("P2: two scans are not comparable")]
    Incomparable,
    #[error("P2: a scan is older than one that ended before it began")]
    StaleScan,
    #[error("P2: a scan shows an update that had not begun")]
    FutureUpdate,
    #[error("P2: a scan shows an update, but not one that was acknowledged before it began")]
    UpdatesReordered,
    #[error("P3: one slot and seq has two values")]
    TwoValues,
    #[error("P3: a slot holds a value that its owner was never given")]
    Forged,
    #[error("P3: a correct owner's slot is void")]
    Void,
    #[error("P4: a node's scan went backward")]
    Backward,
    #[error("P5: an operation failed at a correct node")]
    Unfinished,
    #[error("an update that was refused took effect")]
    RefusedTookEffect,
    #[error("a node's updates took effect out of their order of arrival")]
    ArrivalOrder,
    #[error("an update was called superseded, but no newer one took its place")]
    NotSuperseded,
    #[error("a higher round shows an older view")]
    RoundOrder,
    #[error("an answer is malformed")]
    Malformed,
    #[error("the history cannot be checked, since two updates of one slot carry the same value")]
    Ambiguous,
}

/// Every violation of one kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Violation {
    pub count: u64,
    /// The first few, with the operations involved.
    pub examples: Vec<String>,
}

/// Its `Display` is the whole report, for people.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub violations: BTreeMap<Kind, Violation>,
    /// Operations at correct nodes.
    pub operations: u64,
    /// Those of them that failed, with an excuse.
    pub excused: u64,
    /// Distinct whole views that correct nodes returned.
    pub views: usize,
    /// Correct owners whose updates are not in the history, so that nothing vouches for the
    /// values in their slots.
    pub unrecorded_slots: Vec<Node>,
    pub machines: usize,
    pub clock_error: Time,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// What this check could not have caught.
    pub fn unchecked(&self) -> Vec<String> {
        let mut gaps = Vec::new();
        if self.machines > 1 {
            gaps.push(format!(
                "the order of two operations on different machines, when one began within {} ms \
                 of the other's end by their clocks",
                self.clock_error as f64 / 1e3
            ));
        }
        if !self.unrecorded_slots.is_empty() {
            gaps.push(format!(
                "whether {} slots hold what their owners were given: their updates are not here",
                self.unrecorded_slots.len()
            ));
        }
        if self.excused > 0 {
            gaps.push(format!("P5 for {} failed operations that were excused", self.excused));
        }
        gaps
    }

    pub(super) fn add(&mut self, kind: Kind, example: impl FnOnce() -> String) {
        let violation = self.violations.entry(kind).or_default();
        violation.count += 1;
        if violation.examples.len() < EXAMPLES_MAX {
            violation.examples.push(example());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, violation) in &self.violations {
            writeln!(f, "{kind} ({} times)", violation.count)?;
            for example in &violation.examples {
                writeln!(f, "    {example}")?;
            }
        }
        for gap in self.unchecked() {
            writeln!(f, "not checked: {gap}")?;
        }
        let result = if self.passed() { "passes" } else { "FAILS" };
        write!(f, "history {result}: {} operations, {} distinct views", self.operations, self.views)
    }
}

impl fmt::Display for Update {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, start, end, value, .. } = self;
        write!(f, "update at node {node} [{start}, {end}] of value {value}, ")?;
        match self.outcome {
            Outcome::Saved { seq, superseded: false } => write!(f, "saved at seq {seq}"),
            Outcome::Saved { seq, superseded: true } => write!(f, "superseded at seq {seq}"),
            Outcome::Refused => write!(f, "refused"),
            Outcome::Unknown => write!(f, "outcome unknown"),
        }
    }
}

impl fmt::Display for Scan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "scan at node {} [{}, {}]", self.node, self.start, self.end)?;
        self.seen.map_or(Ok(()), |seen| write!(f, " of round {}", seen.round))
    }
}
