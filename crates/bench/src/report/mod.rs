//! A run's figures and its verdict. The structures here are the JSON report.

mod age;
mod stages;
mod steal;
mod text;
mod timeline;
mod usage;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;
use stillframe_client::wire::Kind;
use stillframe_history::{Assumptions, Excuse, Node, Time};

pub(crate) use waits::Waits;

use crate::args::ReportArgs;
use crate::guests::GuestLoad;
use crate::recording::{Operation, Recording, Sample, Timings};
use crate::workload::Workload;
use stages::Stages;
use steal::Stolen;
use timeline::{Stall, Timeline};
use usage::Usage;
use waits::Pooled;

const ERRORS_MAX: usize = 3;

#[derive(Debug, Serialize)]
pub(crate) struct Report {
    /// The size of the cluster.
    pub nodes: u32,
    pub machines: usize,
    pub workload: Workload,
    pub guest_load: GuestLoad,
    /// When the warm-up ended, in Unix time. Seconds in this report count from then.
    pub zero_unix_s: f64,
    pub measured_s: f64,
    /// The live nodes that are in no group.
    #[serde(flatten)]
    pub figures: Figures,
    pub groups: BTreeMap<String, Figures>,
    /// The nodes that are in no group, without those of the tenth of the machines that had most steal.
    pub least_stolen: Option<Figures>,
    pub steal: Option<Stolen>,
    /// All live nodes together, if there are groups.
    pub pooled: Option<Figures>,
    /// Of all live nodes.
    pub timeline: Timeline,
    pub scan_stalls: Vec<Stall>,
    pub update_stalls: Vec<Stall>,
    /// The longest time in which no scan succeeded at any node, or no update did.
    pub longest_gap_ms: f64,
    /// How late operations were sent. It is part of every wait.
    pub generator_lag: Option<Waits>,
    /// On the machine where the load cost most.
    pub generator_cores: f64,
    pub errors: Vec<String>,
    pub check: Check,
}

#[derive(Debug, Serialize)]
pub(crate) struct Figures {
    pub sites: usize,
    /// Of the operations that were due in the warm-up, which count in no other figure.
    pub failed_in_warm_up: usize,
    pub scan: Option<Pooled>,
    pub acknowledgment: Option<Pooled>,
    pub update_then_scan: Option<Pooled>,
    pub oldest_slot_age: Option<Pooled>,
    pub usage: Option<Usage>,
    pub stages: Option<Stages>,
}

#[derive(Debug, Serialize)]
pub(crate) struct Check {
    pub passed: bool,
    pub verdict: String,
}

/// The part of a recording that the figures are taken from.
struct Measured<'a> {
    timings: &'a Timings,
    /// Counted from the start of the run.
    window: Range<Time>,
    samples: Vec<&'a Sample>,
    ages: Vec<(Node, Option<u32>)>,
}

impl Report {
    pub fn new(recording: &Recording, args: &ReportArgs) -> Self {
        let Recording { timings, history } = recording;
        let workload = &timings.workload;
        let measured = Measured::new(recording, args);
        let zero = workload.measured(0).start;

        let live = || timings.nodes.iter().copied().filter(|node| args.is_live(*node));
        let mut groups: BTreeMap<String, BTreeSet<Node>> = BTreeMap::new();
        let of_kind = |kind| live().filter(move |node| timings.guests.kind(*node) == kind);
        let sites = of_kind(Kind::Voter).chain(of_kind(Kind::Follower));
        groups.insert("hot".into(), sites.filter(|it| workload.is_hot(*it)).collect());
        if args.group.is_empty() {
            groups.insert("followers".into(), of_kind(Kind::Follower).collect());
        }
        groups.insert("light".into(), of_kind(Kind::Light).collect());
        groups.insert("observers".into(), of_kind(Kind::Observer).collect());
        for group in &args.group {
            let members = live().filter(|node| group.nodes.0.contains(node));
            groups.entry(group.name.clone()).or_default().extend(members);
        }
        groups.retain(|_, nodes| !nodes.is_empty());
        let rest = live().filter(|node| groups.values().all(|group| !group.contains(node)));
        let rest = BTreeSet::from_iter(rest);
        // Named groups, such as kinds of link, cut across roles. So the rest has both roles, and each is shown too.
        if of_kind(Kind::Follower).any(|node| rest.contains(&node)) {
            for (name, kind) in [("voters", Kind::Voter), ("followers", Kind::Follower)] {
                groups.entry(name.into()).or_insert(&rest & &of_kind(kind).collect());
            }
        }
        let steal = Stolen::of(&timings.steal);
        let most_stolen = steal.as_ref().map(|it| &it.nodes).filter(|nodes| !nodes.is_empty());

        let samples = |scans: bool| {
            let all = measured.samples.iter().copied();
            all.filter(move |sample| (sample.operation == Operation::Scan) == scans)
        };
        let stalls = |scans| timeline::stalls(samples(scans), zero);
        let gap = |scans| timeline::longest_gap_ms(samples(scans));
        let verdict = stillframe_history::check(history, &assumptions(timings, args));
        Self {
            nodes: history.slots(),
            machines: timings.generator_cores.len(),
            workload: workload.clone(),
            guest_load: timings.guests.load.clone(),
            zero_unix_s: (timings.start + zero) as f64 / 1e6,
            measured_s: measured.seconds(),
            figures: measured.figures(&rest),
            least_stolen: most_stolen.map(|nodes| measured.figures(&(&rest - nodes))),
            steal,
            pooled: (!groups.is_empty()).then(|| measured.figures(&live().collect())),
            groups: groups.iter().map(|(name, n)| (name.clone(), measured.figures(n))).collect(),
            timeline: Timeline::of(&measured.samples, zero),
            scan_stalls: stalls(true),
            update_stalls: stalls(false),
            longest_gap_ms: gap(true).max(gap(false)),
            generator_lag: Waits::of(measured.samples.iter().map(|sample| Some(sample.lag))),
            generator_cores: timings.generator_cores.iter().copied().fold(0.0, f64::max),
            errors: (timings.errors.iter().filter(|(node, _)| args.is_live(*node)))
                .take(ERRORS_MAX)
                .map(|(node, error)| format!("node {node}: {error}"))
                .collect(),
            check: Check { passed: verdict.passed(), verdict: verdict.to_string() },
        }
    }
}

impl<'a> Measured<'a> {
    fn new(recording: &'a Recording, args: &ReportArgs) -> Self {
        let timings = &recording.timings;
        let workload = &timings.workload;
        let mut window = args.window.map_or(workload.measured(0), |span| workload.times(0, span));
        window.end = window.end.min(timings.end.saturating_sub(timings.start)).max(window.start);
        let on_the_clock = timings.start + window.start..timings.start + window.end;
        let is_restarting = |sample: &Sample| {
            let restarts = args.restart.iter().filter(|it| it.nodes.0.contains(&sample.node));
            let end =
                sample.due + sample.wait.map_or(Time::from(workload.timeout_ms) * 1000, Time::from);
            restarts
                .map(|it| workload.times(0, it.span))
                .any(|it| sample.due < it.end && end >= it.start)
        };
        Self {
            timings,
            samples: (timings.samples.iter())
                .filter(|sample| window.contains(&sample.due) && args.is_live(sample.node))
                .filter(|sample| !is_restarting(sample))
                .collect(),
            ages: age::ages(recording, |node| args.is_live(node), &on_the_clock),
            window,
        }
    }

    fn seconds(&self) -> f64 {
        (self.window.end - self.window.start) as f64 / 1e6
    }

    fn figures(&self, nodes: &BTreeSet<Node>) -> Figures {
        let samples = || self.samples.iter().filter(|sample| nodes.contains(&sample.node));
        let waits = |operation: Operation| {
            Pooled::of(samples().filter(|s| s.operation == operation).map(|s| (s.node, s.wait)))
        };
        let succeeded = samples().filter(|sample| sample.wait.is_some()).count();
        let readings = (self.timings.readings.iter())
            .filter(|reading| nodes.contains(&reading.node) && self.window.contains(&reading.due));
        let stages = (self.timings.stages.iter())
            .filter(|reading| nodes.contains(&reading.node) && self.window.contains(&reading.due));
        let warm_up = 0..self.timings.workload.measured(0).start;
        let failed = self.timings.samples.iter().filter(|sample| sample.wait.is_none());
        Figures {
            sites: nodes.len(),
            failed_in_warm_up: failed
                .filter(|sample| warm_up.contains(&sample.due) && nodes.contains(&sample.node))
                .count(),
            scan: waits(Operation::Scan),
            acknowledgment: waits(Operation::Update),
            update_then_scan: waits(Operation::UpdateThenScan),
            oldest_slot_age: Pooled::of(self.ages.iter().copied().filter(|a| nodes.contains(&a.0))),
            usage: Usage::of(readings, succeeded as f64 / self.seconds() / nodes.len() as f64),
            stages: Stages::of(stages),
        }
    }
}

pub(crate) fn assumptions(timings: &Timings, args: &ReportArgs) -> Assumptions {
    let down =
        args.down.iter().map(|down| Excuse { nodes: Some(down.0.clone()), ..Excuse::ALWAYS });
    let outages = (args.outage.iter())
        .map(|span| Excuse { nodes: None, during: timings.workload.times(timings.start, *span) });
    let restarts = args.restart.iter().map(|it| Excuse {
        nodes: Some(it.nodes.0.clone()),
        during: timings.workload.times(timings.start, it.span),
    });
    Assumptions {
        faulty: args.faulty.clone().unwrap_or_default().0,
        clock_error: Time::from(args.clock_error_ms) * 1000,
        excuses: down
            .chain(outages)
            .chain(restarts)
            .chain(args.allow_failures.then_some(Excuse::ALWAYS))
            .collect(),
    }
}
