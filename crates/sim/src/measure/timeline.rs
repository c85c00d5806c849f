//! The measured span step by step, which shows when a stall began and what nodes did in it.

use std::collections::BTreeMap;

use comfy_table::{CellAlignment, Table};
use stillframe_core::lattice::Round;
use stillframe_core::{NodeId, Time};

use super::report::{quantile, table, wait};
use crate::World;
use crate::clients::Operation;
use crate::host::{Role, Usage};
use crate::process::Pid;

const KINDS_SHOWN: usize = 5;

/// The state of the correct members at one moment. Counts are since the start.
pub(super) struct Sample {
    pub at: Time,
    pub round: Round,
    pub usage: Vec<Usage>,
    /// The one that most follow.
    lead: NodeId,
    messages: BTreeMap<String, u64>,
}

impl Sample {
    pub fn take(world: &World, live: &[Pid]) -> Self {
        let (mut followers, mut round) = (BTreeMap::<_, usize>::new(), 0);
        for status in live.iter().filter_map(|pid| world.status(*pid)) {
            *followers.entry(status.lead).or_default() += 1;
            round = round.max(status.round);
        }
        let messages = world.meter.traffic.iter().map(|(kind, nodes)| {
            (kind.clone(), live.iter().map(|pid| nodes[*pid].messages_out).sum())
        });
        Self {
            at: world.now(),
            round,
            usage: (0..world.setup.members).map(|pid| world.usage(pid)).collect(),
            lead: followers.into_iter().max_by_key(|(_, count)| *count).unwrap_or_default().0,
            messages: messages.collect(),
        }
    }
}

/// Waits are those of the operations that began in the step.
pub(super) fn timeline(samples: &[Sample], operations: &[&Operation], live: &[Pid]) -> Table {
    let mut table = table(&[
        "from",
        "round",
        "lead",
        "scan p50 / p99",
        "update p50 / p99",
        "driver awake, %: median / most",
        "handshakes",
        "messages most sent by correct members",
    ]);
    for (start, end) in samples.iter().zip(&samples[1..]) {
        let waits = |is_update| {
            let began = operations.iter().filter(|op| (start.at..end.at).contains(&op.start));
            let began = began.filter(|op| op.value.is_some() == is_update);
            let mut waits = Vec::from_iter(began.map(|op| wait(op) * 1e3));
            format!("{:.0} / {:4.0}", quantile(&mut waits, 0.5), quantile(&mut waits, 0.99))
        };
        let growth = |amount: fn(&Usage) -> f64| {
            live.iter().map(move |pid| amount(&end.usage[*pid]) - amount(&start.usage[*pid]))
        };
        let awake = growth(|node| {
            let driver = node.threads[Role::Driver as usize];
            driver.ran + driver.waited
        });
        let seconds = (end.at - start.at).as_secs_f64();
        let mut awake = Vec::from_iter(awake.map(|time| 100.0 * time / seconds));
        table.add_row([
            format!("{:.2}", start.at.as_secs_f64()),
            end.round.to_string(),
            end.lead.to_string(),
            waits(false),
            waits(true),
            format!("{:.0} / {:3.0}", quantile(&mut awake, 0.5), quantile(&mut awake, 1.0)),
            growth(|node| node.handshakes as f64).sum::<f64>().to_string(),
            most_sent(start, end),
        ]);
    }
    table.column_iter_mut().last().expect("it has some").set_cell_alignment(CellAlignment::Left);
    table
}

fn most_sent(start: &Sample, end: &Sample) -> String {
    let before = |kind| start.messages.get(kind).copied().unwrap_or(0);
    let mut counts = Vec::from_iter(end.messages.iter().map(|(kind, n)| (n - before(kind), kind)));
    counts.sort_unstable();
    let most = counts.iter().rev().take(KINDS_SHOWN);
    Vec::from_iter(most.map(|(count, kind)| format!("{kind} {count}"))).join(", ")
}
