//! The tables that `measure` prints.

use std::collections::BTreeSet;
use std::time::Duration;

use comfy_table::{CellAlignment, Table, presets};
use stillframe_core::stages::Stage;
use stillframe_core::{NodeId, Time};

use crate::clients::Operation;
use crate::effort::Effort;
use crate::guests::{Guests, Wish};
use crate::host::{Role, Usage};
use crate::meter::{Meter, Traffic};
use crate::process::Pid;

pub(crate) fn table(header: &[&str]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    table
        .column_iter_mut()
        .skip(1)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}

pub(super) fn quantile(samples: &mut [f64], share: f64) -> f64 {
    samples.sort_by(f64::total_cmp);
    let rank = (samples.len() as f64 * share).ceil() as usize;
    samples.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// In seconds. An operation that never finished counts as infinitely slow.
pub(super) fn wait(op: &Operation) -> f64 {
    op.answer.as_ref().map_or(f64::INFINITY, |answer| (answer.at - op.start).as_secs_f64())
}

/// The longest time within `span` in which no such operation finished anywhere.
pub(super) fn longest_silence<'a>(
    operations: impl Iterator<Item = &'a Operation>,
    span: std::ops::Range<Time>,
) -> Duration {
    let ends = operations.filter_map(|op| Some(op.answer.as_ref()?.at));
    let mut ends =
        Vec::from_iter(ends.filter(|at| span.contains(at)).chain([span.start, span.end]));
    ends.sort_unstable();
    ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

pub(super) fn latencies(operations: &[&Operation], ages: &[Duration], members: usize) -> Table {
    let mut table = table(&["ms", "count", "p50", "p90", "p99", "max", "worst node's p99"]);
    let mut add = |name: &str, mut by_node: Vec<Vec<f64>>| {
        let mut all = by_node.concat();
        let worst = by_node.iter_mut().map(|waits| quantile(waits, 0.99)).fold(f64::NAN, f64::max);
        let figures = [0.5, 0.9, 0.99, 1.0].map(|share| quantile(&mut all, share));
        let figures = figures.into_iter().chain([worst]).map(|wait| format!("{:.1}", wait * 1e3));
        table.add_row([name.into(), all.len().to_string()].into_iter().chain(figures));
    };
    for (name, is_update) in [("scan", false), ("update", true)] {
        let mut by_node = vec![Vec::new(); members];
        for op in operations.iter().filter(|op| op.value.is_some() == is_update) {
            by_node[op.pid].push(wait(op));
        }
        add(name, by_node);
    }
    if !ages.is_empty() {
        add("oldest slot's age", vec![ages.iter().map(Duration::as_secs_f64).collect()]);
    }
    table
}

/// The waits of the guests' requests that were answered within `span`.
pub(super) fn light_latencies(guests: &Guests, span: std::ops::Range<Time>) -> Table {
    let mut table = table(&["ms", "count", "p50", "p90", "p99", "max"]);
    for (name, wish) in [("scan", Wish::Scan), ("update", Wish::Update)] {
        let all = guests.visitors.iter().flat_map(|visitor| &visitor.waits);
        let timed = all.filter(|(kind, at, wait)| *kind == wish && span.contains(&(*at + *wait)));
        let mut waits = Vec::from_iter(timed.map(|(.., wait)| wait.as_secs_f64() * 1e3));
        let figures = [0.5, 0.9, 0.99, 1.0].map(|it| format!("{:.1}", quantile(&mut waits, it)));
        table.add_row([name.into(), waits.len().to_string()].into_iter().chain(figures));
    }
    table
}

/// The stages that a node's metrics have, under the same names.
pub(super) fn stages(meter: &Meter, pids: &[Pid]) -> String {
    fn own<'a, T>(all: &'a [(NodeId, T)], pids: &[Pid]) -> Vec<&'a T> {
        all.iter().filter(|(id, _)| pids.contains(&(*id as usize))).map(|(_, it)| it).collect()
    }
    let (rounds, scans) = (own(&meter.rounds, pids), own(&meter.scans, pids));
    let mut table = table(&["stage in a node, ms", "count", "mean", "p50", "p99"]);
    let mut add = |name: &str, times: &mut dyn Iterator<Item = Duration>| {
        let mut all = Vec::from_iter(times.map(|time| time.as_secs_f64() * 1e3));
        let mean = all.iter().sum::<f64>() / all.len() as f64;
        let figures = [mean, quantile(&mut all, 0.5), quantile(&mut all, 0.99)];
        let figures = figures.map(|figure| format!("{figure:.1}"));
        if !all.is_empty() {
            table.add_row([name.into(), all.len().to_string()].into_iter().chain(figures));
        }
    };
    add("scan_queued", &mut scans.iter().map(|scan| scan.queued));
    add("scan_poll", &mut scans.iter().map(|scan| scan.polling));
    add("scan_view", &mut scans.iter().map(|scan| scan.awaiting_view));
    for (stage, name, _) in Stage::ALL {
        let all = rounds.iter().flat_map(|round| &round.took);
        add(&format!("round_{name}"), &mut all.filter(|it| it.0 == stage).map(|it| it.1));
    }
    let due = rounds.iter().filter(|round| round.made_it.is_some()).count().max(1);
    let left_out = rounds.iter().filter(|round| round.made_it == Some(false)).count();
    let percent = left_out as f64 * 100.0 / due as f64;
    format!("{table}\nentries that missed their round: {percent:.1}%")
}

pub(super) fn efforts(nodes: &[Effort], rounds: u64) -> Table {
    let mut table = table(&["processor, ms a round, for", "mean node", "median", "busiest"]);
    let mut add = |name: &str, time: &dyn Fn(&Effort) -> Duration| {
        let each = nodes.iter().map(|node| time(node).as_secs_f64() * 1e3 / rounds as f64);
        let mut each = Vec::from_iter(each);
        let mean = each.iter().sum::<f64>() / each.len() as f64;
        let figures = [mean, quantile(&mut each, 0.5), quantile(&mut each, 1.0)];
        table.add_row([name.into()].into_iter().chain(figures.map(|it| format!("{it:.2}"))));
    };
    for cause in BTreeSet::from_iter(nodes.iter().flat_map(|node| node.keys())) {
        add(cause, &|node| node.get(cause).copied().unwrap_or_default());
    }
    add("everything", &|node| node.values().sum());
    table
}

/// Each node's usage is given as at the start and at the end.
pub(super) fn processors(usage: &[(Usage, Usage)], seconds: f64) -> Table {
    let mut table = table(&["work, a second", "median", "busiest"]);
    let mut add = |name: &str, amount: &dyn Fn(&Usage) -> f64| {
        let rates = usage.iter().map(|(start, end)| (amount(end) - amount(start)) / seconds);
        let mut rates = Vec::from_iter(rates);
        let figures = [0.5, 1.0].map(|share| format!("{:.1}", quantile(&mut rates, share)));
        table.add_row([name.into()].into_iter().chain(figures));
    };
    let ran = |node: &Usage, role: Role| node.threads[role as usize].ran * 1e3;
    let own = Role::ALL.into_iter().filter(|role| !role.is_shared());
    add("ms of processor, a node", &|node| own.clone().map(|role| ran(node, role)).sum());
    for role in Role::ALL {
        let whose = if role.is_shared() { "machine's" } else { "node's" };
        add(&format!("ms in a {whose} {role:?} thread"), &|node| ran(node, role));
    }
    for role in [Role::Driver, Role::Reader] {
        let name = format!("ms that the {role:?} waits for a core");
        add(&name, &|node| node.threads[role as usize].waited * 1e3);
    }
    add("ms in Driver turns of over 2 ms", &|node| node.long_turns.as_secs_f64() * 1e3);
    add("pairings", &|node| node.pairings as f64);
    add("new connections", &|node| node.handshakes as f64);
    table
}

pub(super) fn costs(meter: &Meter, live: &[usize], seconds: f64) -> Table {
    let header = [
        "a second: median / busiest",
        "messages out",
        "messages in",
        "KB out",
        "KB in",
        "packets in",
    ];
    let mut table = table(&header);
    let cell = |unit: f64, count: &dyn Fn(usize) -> u64| {
        let mut rates: Vec<_> =
            live.iter().map(|pid| count(*pid) as f64 / seconds / unit).collect();
        format!("{:.1} / {:7.1}", quantile(&mut rates, 0.5), quantile(&mut rates, 1.0))
    };
    let row = |name: &str, kinds: &[&Vec<Traffic>]| {
        let column = |unit, field: fn(&Traffic) -> u64| {
            cell(unit, &|pid| kinds.iter().map(|nodes| field(&nodes[pid])).sum())
        };
        [
            name.into(),
            column(1.0, |node| node.messages_out),
            column(1.0, |node| node.messages_in),
            column(1e3, |node| node.bytes_out),
            column(1e3, |node| node.bytes_in),
            column(1.0, |node| node.packets_in),
        ]
    };
    table.add_rows(meter.traffic.iter().map(|(kind, nodes)| row(kind, &[nodes])));
    table.add_row(row("all messages", &Vec::from_iter(meter.traffic.values())));
    let (writes, bytes) =
        (cell(1.0, &|pid| meter.disks[pid].0), cell(1e3, &|pid| meter.disks[pid].1));
    table.add_row(["disk writes", &writes, "", &bytes]);
    table
}
