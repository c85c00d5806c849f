//! Scans of chosen slots. Each must be part of some view in the one chain, but that view may have been
//! returned nowhere, so such a scan has no known rank.
//!
//! A scan comes after each version that it shows, and before the next version of that slot. A chain
//! that suits all scans exists exactly if those demands form no cycle. The promises about rounds and
//! about real time each add demands of their own.

use std::collections::BTreeMap;

use super::chain::Chain;
use super::graph::{Edge, Point, cycle};
use super::order::{Operation, classify};
use super::{Assumptions, Kind, Verdict};
use crate::history::{Cell, History, Node, Scan, Seen, Seq, Time, Value};

const OPERATIONS_SHOWN_MAX: usize = 8;

/// For each slot, the value at each seq that any scan has shown.
pub(super) type Shown = Vec<BTreeMap<Seq, Value>>;

/// Adds what the parts among `scans` show to what the chain does. They must agree (P3).
pub(super) fn gather<'a>(
    history: &History,
    scans: impl Iterator<Item = &'a Scan>,
    chain: &Chain,
    verdict: &mut Verdict,
) -> Option<Shown> {
    let steps = |slot| chain.steps(slot).iter().map(|(cell, _)| (cell.seq, cell.value)).collect();
    let mut shown: Shown = (0..history.slots).map(steps).collect();
    for (scan, seen) in scans.filter_map(|scan| Some((scan, scan.seen?))) {
        let Some(chosen) = history.chosen(seen.view) else { continue };
        let is_sound =
            |(slot, cell): (Node, Cell)| slot < history.slots && (cell.seq > 0 || cell.value == 0);
        if !chosen.is_sorted_by(|a, b| a < b) || !history.listed(seen.view).all(is_sound) {
            verdict
                .add(Kind::Malformed, || format!("{scan} has a stray slot, or a value at seq 0"));
            return None;
        }
        for (slot, Cell { seq, value }) in history.listed(seen.view).filter(|it| it.1.seq > 0) {
            let other = *shown[slot as usize].entry(seq).or_insert(value);
            if other != value {
                let example = || format!("slot {slot}: {scan} has {value} at {seq}, not {other}");
                verdict.add(Kind::TwoValues, example);
            }
        }
    }
    Some(shown)
}

pub(super) fn check(
    history: &History,
    assumptions: &Assumptions,
    (chain, shown): (&Chain, &Shown),
    verdict: &mut Verdict,
) {
    if history.views.iter().all(|view| view.chosen.is_none()) {
        return;
    }
    let mut graph = Graph::of(history, assumptions, chain, shown);
    if let Some(ring) = graph.ring(Vec::new()) {
        return verdict.add(Kind::Incomparable, || describe(&ring));
    }
    let all = Vec::from_iter(graph.machines.iter().flatten().copied());
    let round_of = |event: &Event| match event.operation {
        Operation::Scan(scan) => scan.seen.map(|seen| (seen.round, seen.round)),
        Operation::Update(_) => None,
    };
    let by_round = graph.sequence(&all, round_of);
    if let Some(ring) = graph.ring(by_round) {
        verdict.add(Kind::RoundOrder, || describe(&ring));
    }

    let span = |event: &Event, slack: Time| match event.operation {
        Operation::Scan(scan) => Some((scan.start, scan.end.saturating_add(slack))),
        Operation::Update(update) => Some((update.start, update.end.saturating_add(slack))),
    };
    let mut by_time = graph.sequence(&all, |event| span(event, assumptions.clock_error));
    for own in std::mem::take(&mut graph.machines) {
        by_time.extend(graph.sequence(&own, |event| span(event, 0)));
    }
    if let Some(ring) = graph.ring(by_time) {
        let ended = ring.iter().position(|(_, has_ended)| *has_ended).unwrap_or(0);
        verdict.add(classify(ring[ended].0, ring[(ended + 1) % ring.len()].0), || describe(&ring));
    }
}

/// An operation, and whether a point stands for its end.
type Label<'a> = (Operation<'a>, bool);

fn describe(ring: &[Label]) -> String {
    let mut names = Vec::from_iter(ring.iter().map(|(operation, _)| operation.to_string()));
    names.dedup();
    names.truncate(OPERATIONS_SHOWN_MAX);
    format!("no order suits these: {}", names.join("; "))
}

#[derive(Clone, Copy)]
struct Event<'a> {
    operation: Operation<'a>,
    /// The earliest point at which it is seen.
    first: Point,
    /// What must have happened by its end. An update whose outcome is unknown never ends.
    last: Option<Point>,
}

#[derive(Default)]
struct Graph<'a> {
    /// One for each point.
    labels: Vec<Option<Label<'a>>>,
    /// What the scans' contents demand.
    edges: Vec<Edge>,
    /// For each slot, the point at which it reaches each seq that was shown or acknowledged.
    versions: Vec<BTreeMap<Seq, Point>>,
    machines: Vec<Vec<Event<'a>>>,
}

impl<'a> Graph<'a> {
    fn of(history: &'a History, assumptions: &Assumptions, chain: &Chain, shown: &Shown) -> Self {
        let correct = |node: Node| !assumptions.faulty.contains(&node);
        // The scans of the whole view of rank r lie between the points 2r and 2r + 1.
        let mut graph = Self { labels: vec![None; 2 * chain.len()], ..Self::default() };
        graph.edges.extend((1..2 * chain.len()).map(|point| (point - 1, point)));

        let mut seqs = Vec::from_iter(shown.iter().map(|own| Vec::from_iter(own.keys().copied())));
        for update in history.updates().filter(|update| correct(update.node)) {
            seqs[update.node as usize].extend(update.seq().filter(|seq| *seq > 0));
        }
        (0..).zip(seqs).for_each(|(slot, seqs)| graph.add_slot(slot, seqs, chain));

        let first_seqs = |own: &BTreeMap<_, _>| own.iter().rev().map(|it| (*it.1, *it.0)).collect();
        let first_seqs: Vec<BTreeMap<Value, Seq>> = shown.iter().map(first_seqs).collect();
        for machine in &history.machines {
            let updates = machine.updates.iter().filter(|update| correct(update.node));
            let mut events = Vec::from_iter(updates.filter_map(|update| {
                let point = |seq| graph.versions[update.node as usize].get(&seq).copied();
                let shown = first_seqs[update.node as usize].get(&update.value).copied();
                let first = point(shown.into_iter().chain(update.seq()).min()?)?;
                let last = update.seq().and_then(point);
                Some(Event { operation: Operation::Update(update), first, last })
            }));
            for scan in machine.scans.iter().filter(|scan| correct(scan.node)) {
                events.extend(scan.seen.map(|seen| graph.add_scan(history, chain, scan, seen)));
            }
            graph.machines.push(events);
        }
        graph
    }

    fn point(&mut self, label: Option<Label<'a>>) -> Point {
        self.labels.push(label);
        self.labels.len() - 1
    }

    fn add_slot(&mut self, slot: Node, mut seqs: Vec<Seq>, chain: &Chain) {
        seqs.sort_unstable();
        seqs.dedup();
        let mut versions = BTreeMap::new();
        for seq in seqs {
            let (point, rank) = (self.point(None), chain.first_covering(slot, seq));
            self.edges.extend(versions.last_key_value().map(|(_, before)| (*before, point)));
            self.edges.extend((rank > 0).then(|| (2 * rank - 1, point)));
            self.edges.extend((rank < chain.len()).then_some((point, 2 * rank)));
            versions.insert(seq, point);
        }
        self.versions.push(versions);
    }

    fn add_scan(
        &mut self,
        history: &History,
        chain: &Chain,
        scan: &'a Scan,
        seen: Seen,
    ) -> Event<'a> {
        let operation = Operation::Scan(scan);
        let point = self.point(Some((operation, false)));
        if history.chosen(seen.view).is_none() {
            let rank = chain.rank(seen.view);
            self.edges.extend([(2 * rank, point), (point, 2 * rank + 1)]);
        } else {
            for (slot, Cell { seq, .. }) in history.listed(seen.view) {
                let versions = &self.versions[slot as usize];
                let next = versions.range(seq..).find(|(later, _)| **later > seq);
                self.edges.extend(versions.get(&seq).map(|shown| (*shown, point)));
                self.edges.extend(next.map(|(_, next)| (point, *next)));
            }
        }
        Event { operation, first: point, last: Some(point) }
    }

    /// The demands that an event whose `span` ends before another's begins comes first. They run
    /// through a line of points, one for each end, so that there are only a few for each event.
    fn sequence(
        &mut self,
        events: &[Event<'a>],
        span: impl Fn(&Event) -> Option<(u64, u64)>,
    ) -> Vec<Edge> {
        let ends = events.iter().filter_map(|it| Some((span(it)?.1, it.last?, it.operation)));
        let mut ends = Vec::from_iter(ends);
        ends.sort_unstable_by_key(|(end, ..)| *end);
        let (mut edges, mut line) = (Vec::new(), Vec::<(u64, Point)>::new());
        for (end, last, operation) in ends {
            let (exit, point) = (self.point(Some((operation, true))), self.point(None));
            edges.extend([(last, exit), (exit, point)]);
            edges.extend(line.last().map(|(_, before)| (*before, point)));
            line.push((end, point));
        }
        for event in events {
            let ended = span(event).map_or(0, |(start, _)| line.partition_point(|it| it.0 < start));
            if let Some(&(_, point)) = line[..ended].last() {
                let entry = self.point(Some((event.operation, false)));
                edges.extend([(point, entry), (entry, event.first)]);
            }
        }
        edges
    }

    /// The operations on a cycle, if there is one with these further demands.
    fn ring(&self, mut edges: Vec<Edge>) -> Option<Vec<Label<'a>>> {
        edges.extend(&self.edges);
        Some(cycle(&mut edges)?.into_iter().filter_map(|point| self.labels[point]).collect())
    }
}
