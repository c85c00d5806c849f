//! Checks a history against the promises, in O(operations · log + distinct views · slots).
//!
//! 1. [`chain`] sorts the views that scans returned. They must form one rising chain.
//! 2. [`slot`] follows each correct owner's slot along that chain, and matches it with the
//!    owner's updates.
//! 3. Every operation now has a place in the chain. [`order`] checks that one which ended before
//!    another began has no later place.
//! 4. Scans of chosen slots have no such place. If there are any, [`parts`] looks for an order of all.

mod chain;
mod graph;
mod order;
mod parts;
mod slot;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub use verdict::{Kind, Verdict, Violation};

use crate::history::{History, Node, Scan, Time, Update};
use chain::Chain;
use order::Placed;

/// What the checker is told about the run. The default is the strictest: no liars, one clock,
/// and every operation must succeed.
#[derive(Clone, Debug, Default)]
pub struct Assumptions {
    /// Nodes that may lie. What their clients were told is ignored, and their slots may hold any
    /// value, but only one a seq. A node that merely crashes or restarts does not belong here.
    pub faulty: BTreeSet<Node>,
    /// The most by which two machines' clocks differ.
    pub clock_error: Time,
    /// When and where operations may fail without breaking P5.
    pub excuses: Vec<Excuse>,
}

/// An operation at one of `nodes` that overlaps `during` may fail.
#[derive(Clone, Debug)]
pub struct Excuse {
    /// `None` means every node.
    pub nodes: Option<BTreeSet<Node>>,
    pub during: Range<Time>,
}

impl Excuse {
    /// Leaves P5 unchecked.
    pub const ALWAYS: Self = Self { nodes: None, during: 0..Time::MAX };

    fn covers(&self, node: Node, start: Time, end: Time) -> bool {
        self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node))
            && start < self.during.end
            && end >= self.during.start
    }
}

pub fn check(history: &History, assumptions: &Assumptions) -> Verdict {
    let correct = |node: Node| !assumptions.faulty.contains(&node);
    let mut verdict = Verdict {
        unrecorded_slots: (0..history.slots)
            .filter(|slot| correct(*slot) && !history.owners.contains(slot))
            .collect(),
        machines: history.machines.len(),
        clock_error: assumptions.clock_error,
        ..Verdict::default()
    };
    check_finished(history, assumptions, &mut verdict);

    let scans = || history.scans().filter(|scan| correct(scan.node));
    let Some(chain) = Chain::build(history, scans(), &mut verdict) else { return verdict };
    let Some(shown) = parts::gather(history, scans(), &chain, &mut verdict) else { return verdict };
    let is_whole = |scan: &&Scan| scan.seen.is_some_and(|seen| history.chosen(seen.view).is_none());

    let placed: Vec<Vec<Placed>> = (history.machines.iter())
        .map(|machine| {
            let scans = machine.scans.iter().filter(|scan| correct(scan.node));
            scans.filter(is_whole).filter_map(|scan| Placed::scan(scan, &chain)).collect()
        })
        .collect();
    let placed = place_updates(history, assumptions, (&chain, &shown), placed, &mut verdict);
    order::check(placed, assumptions.clock_error, &mut verdict);
    parts::check(history, assumptions, (&chain, &shown), &mut verdict);
    verdict
}

/// Checks each correct owner's slot, and adds its updates to their machine's placed operations.
fn place_updates<'a>(
    history: &'a History,
    assumptions: &Assumptions,
    seen: (&Chain, &parts::Shown),
    mut placed: Vec<Vec<Placed<'a>>>,
    verdict: &mut Verdict,
) -> Vec<Vec<Placed<'a>>> {
    let mut owners: BTreeMap<Node, (usize, Vec<&Update>)> =
        history.owners.difference(&assumptions.faulty).map(|&n| (n, (0, Vec::new()))).collect();
    for (index, machine) in history.machines.iter().enumerate() {
        for update in &machine.updates {
            if let Some((machine, updates)) = owners.get_mut(&update.node) {
                *machine = index;
                updates.push(update);
            }
        }
    }
    for (slot, (machine, updates)) in owners {
        placed[machine].extend(slot::check(history, slot, &updates, seen, verdict));
    }
    placed
}

/// P5.
fn check_finished(history: &History, assumptions: &Assumptions, verdict: &mut Verdict) {
    let updates = history.updates().map(|u| ("update", u.node, u.start, u.end, u.seq().is_some()));
    let scans = history.scans().map(|s| ("scan", s.node, s.start, s.end, s.seen.is_some()));
    for (what, node, start, end, succeeded) in updates.chain(scans) {
        if assumptions.faulty.contains(&node) {
            continue;
        }
        verdict.operations += 1;
        if succeeded {
            continue;
        }
        if assumptions.excuses.iter().any(|excuse| excuse.covers(node, start, end)) {
            verdict.excused += 1;
        } else {
            verdict.add(Kind::Unfinished, || format!("{what} at node {node} [{start}, {end}]"));
        }
    }
}
