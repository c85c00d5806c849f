//! Real time against the chain (P1, P2, P4): an operation that ended before another began has no
//! later place.

use std::collections::HashSet;
use std::fmt;

use super::chain::{Chain, Rank};
use super::{Kind, Verdict};
use crate::history::{Scan, Time, Update};

/// A scan of the view of rank r is at 2r + 1. An update that this view is the first to reflect is
/// at 2r.
type Place = usize;

#[derive(Clone, Copy)]
pub(super) enum Operation<'a> {
    Update(&'a Update),
    Scan(&'a Scan),
}

#[derive(Clone, Copy)]
pub(super) struct Placed<'a> {
    operation: Operation<'a>,
    start: Time,
    /// The earliest place at which the operation is seen.
    earliest: Place,
    /// When it ended, and the place that everything after it must have reached. An update whose
    /// outcome is unknown never ends.
    done: Option<(Time, Place)>,
}

impl<'a> Placed<'a> {
    pub fn scan(scan: &'a Scan, chain: &Chain) -> Option<Self> {
        let place = 2 * chain.rank(scan.seen?.view) + 1;
        let done = Some((scan.end, place));
        Some(Self { operation: Operation::Scan(scan), start: scan.start, earliest: place, done })
    }

    /// `shown` is the first view with the update's value, and `covered` is the first that reaches
    /// its acknowledged seq. They differ if the value was skipped or signed again.
    pub fn update(update: &'a Update, shown: Option<Rank>, covered: Option<Rank>) -> Option<Self> {
        Some(Self {
            operation: Operation::Update(update),
            start: update.start,
            earliest: 2 * shown.into_iter().chain(covered).min()?,
            done: covered.map(|rank| (update.end, 2 * rank)),
        })
    }
}

/// Checks each machine's operations exactly, then all of them with `clock_error` to spare.
pub(super) fn check(machines: Vec<Vec<Placed>>, clock_error: Time, verdict: &mut Verdict) {
    let mut reported = HashSet::new();
    let mut report = |before: Operation, after: Operation| {
        if reported.insert(after.address()) {
            verdict.add(classify(before, after), || format!("{after}, follows {before}"));
        }
    };
    for operations in &machines {
        sweep(operations.iter(), 0, &mut report);
    }
    if machines.len() > 1 {
        sweep(machines.iter().flatten(), clock_error, &mut report);
    }
}

fn sweep<'a, 'b: 'a>(
    operations: impl Iterator<Item = &'a Placed<'b>>,
    slack: Time,
    report: &mut impl FnMut(Operation, Operation),
) {
    let mut by_start: Vec<&Placed> = operations.collect();
    by_start.sort_unstable_by_key(|placed| placed.start);
    let mut by_end: Vec<((Time, Place), Operation)> =
        by_start.iter().filter_map(|placed| Some((placed.done?, placed.operation))).collect();
    by_end.sort_unstable_by_key(|(done, _)| *done);

    let mut ended = by_end.into_iter().peekable();
    let mut furthest: Option<(Place, Operation)> = None;
    let mut furthest_update = furthest;
    for placed in by_start {
        while let Some(((_, place), operation)) =
            ended.next_if(|((end, _), _)| end.saturating_add(slack) < placed.start)
        {
            let is_passed = |(reached, _)| reached < place;
            if furthest.is_none_or(is_passed) {
                furthest = Some((place, operation));
            }
            if matches!(operation, Operation::Update(_)) && furthest_update.is_none_or(is_passed) {
                furthest_update = Some((place, operation));
            }
        }
        // A scan that misses both an update and a further scan is reported for the update, which is graver.
        let lost = furthest_update.filter(|_| matches!(placed.operation, Operation::Scan(_)));
        let missed = lost.into_iter().chain(furthest).find(|(it, _)| *it > placed.earliest);
        if let Some((_, before)) = missed {
            report(before, placed.operation);
        }
    }
}

pub(super) fn classify(before: Operation, after: Operation) -> Kind {
    match (before, after) {
        (Operation::Update(_), Operation::Scan(_)) => Kind::LostUpdate,
        (Operation::Update(_), Operation::Update(_)) => Kind::UpdatesReordered,
        (Operation::Scan(_), Operation::Update(_)) => Kind::FutureUpdate,
        (Operation::Scan(a), Operation::Scan(b)) if a.node == b.node => Kind::Backward,
        (Operation::Scan(_), Operation::Scan(_)) => Kind::StaleScan,
    }
}

impl Operation<'_> {
    fn address(self) -> usize {
        match self {
            Self::Update(update) => std::ptr::from_ref(update).addr(),
            Self::Scan(scan) => std::ptr::from_ref(scan).addr(),
        }
    }
}

impl fmt::Display for Operation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Update(update) => update.fmt(f),
            Self::Scan(scan) => scan.fmt(f),
        }
    }
}
