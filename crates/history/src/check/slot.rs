//! One correct owner's slot against its updates: every value is one that it was given, values
//! follow the order of arrival, and acknowledgments tell the truth.
//!
//! All of one owner's updates are timed on one clock, so nothing here allows for clock error.

use std::collections::btree_map::{BTreeMap, Entry};
use std::collections::{HashMap, HashSet};

use super::chain::Chain;
use super::order::Placed;
use super::parts::Shown;
use super::{Kind, Verdict};
use crate::history::{Cell, History, Node, Outcome, Seq, Time, Update, Value};

/// What is known about one seq of the slot.
#[derive(Default)]
struct Known<'a> {
    value: Option<Value>,
    /// The updates that were acknowledged as superseded at this seq.
    superseded: Vec<&'a Update>,
}

/// Returns the updates that have a place in the chain.
pub(super) fn check<'a>(
    history: &History,
    slot: Node,
    updates: &[&'a Update],
    (chain, shown): (&Chain, &Shown),
    verdict: &mut Verdict,
) -> Vec<Placed<'a>> {
    let mut by_value: HashMap<Value, &Update> = HashMap::with_capacity(updates.len());
    for &update in updates {
        if let Some(other) = by_value.insert(update.value, update) {
            verdict.add(Kind::Ambiguous, || format!("{update}; {other}"));
            return Vec::new();
        }
    }
    let inherited: HashSet<Value> = (history.inherited.iter())
        .filter_map(|&view| history.cell(view, slot))
        .filter_map(|cell| (cell.seq > 0).then_some(cell.value))
        .collect();

    let known = gather(updates, &shown[slot as usize], verdict);
    check_values(slot, &known, &by_value, &inherited, verdict);
    check_acknowledgments(updates, verdict);

    let mut first_shown = HashMap::new();
    for (cell, rank) in chain.steps(slot) {
        first_shown.entry(cell.value).or_insert(*rank);
    }
    (updates.iter())
        .filter_map(|update| {
            let covered = update.seq().map(|seq| chain.first_covering(slot, seq));
            Placed::update(update, first_shown.get(&update.value).copied(), covered)
        })
        .collect()
}

/// Collects what views and acknowledgments say about each seq. They must agree (P3).
fn gather<'a>(
    updates: &[&'a Update],
    shown: &BTreeMap<Seq, Value>,
    verdict: &mut Verdict,
) -> BTreeMap<Seq, Known<'a>> {
    let mut known: BTreeMap<Seq, Known> = (shown.iter())
        .map(|(seq, value)| (*seq, Known { value: Some(*value), superseded: Vec::new() }))
        .collect();
    for &update in updates {
        let Outcome::Saved { seq, superseded } = update.outcome else { continue };
        let at = match known.entry(seq) {
            Entry::Vacant(_) if seq == 0 => {
                verdict.add(Kind::Malformed, || update.to_string());
                continue;
            }
            entry => entry.or_default(),
        };
        if superseded {
            at.superseded.push(update);
        } else if let Some(other) = at.value.replace(update.value).filter(|v| *v != update.value) {
            at.value = Some(other);
            verdict.add(Kind::TwoValues, || format!("{update}, where value {other} is also seen"));
        }
    }
    known
}

/// Walks up the seqs. Each value must come from an update that is no older than any before it.
fn check_values(
    slot: Node,
    known: &BTreeMap<Seq, Known>,
    by_value: &HashMap<Value, &Update>,
    inherited: &HashSet<Value>,
    verdict: &mut Verdict,
) {
    let mut shown: Option<&Update> = None;
    // Values that something newer has taken the place of.
    let mut replaced: HashSet<Value> = HashSet::new();
    // Of the updates that have taken effect so far, the one that began last.
    let mut newest: Option<&Update> = None;
    for (&seq, at) in known {
        for &update in &at.superseded {
            replaced.insert(update.value);
            newest = newest.into_iter().chain([update]).max_by_key(|update| update.start);
        }
        let Some(value) = at.value else { continue };
        let Some(&update) = by_value.get(&value) else {
            let example = || format!("slot {slot} has value {value} at seq {seq}");
            if value == Cell::VOID {
                // One that was there before the run may be an earlier key's.
                if newest.is_some() || !inherited.contains(&value) {
                    verdict.add(Kind::Void, || format!("slot {slot} at seq {seq}"));
                }
            } else if !inherited.contains(&value) {
                verdict.add(Kind::Forged, example);
            } else if let Some(newest) = newest {
                verdict.add(Kind::ArrivalOrder, || format!("{}, after {newest}", example()));
            }
            continue;
        };
        if update.outcome == Outcome::Refused {
            verdict.add(Kind::RefusedTookEffect, || format!("{update}, is at seq {seq}"));
        }
        if let Some(old) = shown.replace(update).filter(|old| old.value != value) {
            replaced.insert(old.value);
        }
        let is_newer = |old: &&Update| {
            old.value != value && update.start <= old.end && arrived_by(update) >= old.start
        };
        if let Some(old) = at.superseded.iter().find(|old| !is_newer(old)) {
            verdict.add(Kind::NotSuperseded, || format!("{old}, where one finds {update}"));
        } else if replaced.contains(&value) {
            verdict.add(Kind::ArrivalOrder, || format!("{update}, comes back at seq {seq}"));
        } else if let Some(newest) = newest.filter(|newest| arrived_by(update) < newest.start) {
            verdict.add(Kind::ArrivalOrder, || format!("{update}, is at {seq}, after {newest}"));
        }
        newest = newest.into_iter().chain([update]).max_by_key(|update| update.start);
    }
}

/// Checks what needs no scan: seqs rise, and a superseded update has a possible successor.
fn check_acknowledgments(updates: &[&Update], verdict: &mut Verdict) {
    let mut by_start: Vec<&Update> =
        updates.iter().copied().filter(|update| update.outcome != Outcome::Refused).collect();
    by_start.sort_unstable_by_key(|update| update.start);
    let mut by_end: Vec<&Update> = by_start.iter().copied().filter(|u| u.seq().is_some()).collect();
    by_end.sort_unstable_by_key(|update| update.end);

    let mut ended = by_end.iter().copied().peekable();
    let mut highest: Option<&Update> = None;
    for update in by_start.iter().filter(|update| update.seq().is_some()) {
        while let Some(earlier) = ended.next_if(|earlier| earlier.end < update.start) {
            highest = highest.into_iter().chain([earlier]).max_by_key(|update| update.seq());
        }
        if let Some(earlier) = highest.filter(|earlier| earlier.seq() >= update.seq()) {
            verdict.add(Kind::ArrivalOrder, || format!("{update}, follows {earlier}"));
        }
    }

    let mut begun = by_start.iter().copied().peekable();
    // The two that may have arrived last, since an update cannot be its own successor.
    let mut latest: Vec<&Update> = Vec::with_capacity(3);
    for update in by_end {
        while let Some(next) = begun.next_if(|next| next.start <= update.end) {
            latest.push(next);
            latest.sort_unstable_by_key(|update| std::cmp::Reverse(arrived_by(update)));
            latest.truncate(2);
        }
        let succeeds =
            |next: &&Update| next.value != update.value && arrived_by(next) >= update.start;
        if matches!(update.outcome, Outcome::Saved { superseded: true, .. })
            && !latest.iter().any(succeeds)
        {
            verdict.add(Kind::NotSuperseded, || format!("{update}, with no other in flight"));
        }
    }
}

fn arrived_by(update: &Update) -> Time {
    update.arrived_by.or(update.seq().map(|_| update.end)).unwrap_or(Time::MAX)
}
