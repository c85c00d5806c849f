//! Latency and cost under a steady load. Computing takes simulated time only with `--work`.

use std::fmt::Write;
use std::time::Duration;

use comfy_table::{CellAlignment, Table, presets};
use humantime::parse_duration;
use stillframe_core::Tuning;
use stillframe_core::io::Standing;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_liars::{Choice, Liar, Plot, Told};

use crate::clients::Operation;
use crate::load::{Load, ValueKind};
use crate::meter::{Meter, Traffic};
use crate::network::{Cut, Geography};
use crate::processor::{Processor, Usage};
use crate::trace::Trace;
use crate::{Hints, Setup, Verdict, Violation, World, ms};

const CONTROL_STALLS_AFTER: Duration = Duration::from_millis(400);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Members
    #[arg(short, default_value_t = 100)]
    n: usize,
    #[arg(long, default_value_t = 4)]
    regions: usize,
    /// Between regions
    #[arg(long, default_value = "20ms", value_parser = parse_duration)]
    round_trip: Duration,
    /// Inside a region
    #[arg(long, default_value = "500us", value_parser = parse_duration)]
    round_trip_near: Duration,
    /// The most that is added at random to each message's delay
    #[arg(long, default_value = "0ms", value_parser = parse_duration)]
    jitter: Duration,
    /// The percentage of packets that TCP has to send again
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Each member's link, each way [default: no limit]
    #[arg(long)]
    link_mbit: Option<f64>,
    /// Member 1's link, each way, from the start of the warm-up
    #[arg(long)]
    slow_link_mbit: Option<f64>,
    /// Members, picked at random, whose own link adds 80 ms to a round trip, loses 0.5% of packets
    /// and carries 20 Mbit/s. Their waits are given apart from the others'
    #[arg(long, default_value_t = 0)]
    cellular: usize,
    /// Regions whose members add 60 ms and 1% loss to all that they send. Their waits are given apart
    #[arg(long, value_delimiter = ',', conflicts_with = "cellular")]
    slow_region: Vec<usize>,
    /// Before the measured span, a region other than the lead's cannot be heard for this long.
    /// Its waits are given apart
    #[arg(long, value_parser = parse_duration, conflicts_with_all = ["cellular", "slow_region"])]
    unheard_for: Option<Duration>,
    /// The mean time that a sync takes
    #[arg(long, default_value = "3ms", value_parser = parse_duration)]
    sync: Duration,
    /// Charge for cryptography, messages and new connections, at this many times their cost on an
    /// idle server's core, and give each node a spare thread on a second core
    #[arg(long, default_value_t = 0.0, value_name = "FACTOR")]
    work: f64,
    /// Nodes do their own chores, as they do on a machine with no core to spare
    #[arg(long, requires = "work")]
    no_spare_thread: bool,
    /// A second, at each member
    #[arg(long, default_value_t = 20.0)]
    updates: f64,
    /// A second, at each member
    #[arg(long, default_value_t = 5.0)]
    scans: f64,
    /// The size of each random value
    #[arg(long, default_value_t = 2048)]
    value_bytes: usize,
    /// Write slowly changing JSON instead of random bytes
    #[arg(long)]
    telemetry: bool,
    /// The budget that paces waves of values, in bytes a second [default: the node's]
    #[arg(long)]
    wave_budget: Option<u64>,
    /// Hops that a value takes [default: the node's]
    #[arg(long)]
    grid_levels: Option<usize>,
    /// Members, picked at random, that never start
    #[arg(long, default_value_t = 0)]
    dead: usize,
    /// Have members lie from the start of the warm-up: `mixed`, or lies' names joined by `+`
    #[arg(long, conflicts_with = "dead")]
    lie: Option<Choice>,
    /// How many lie [default: f]
    #[arg(long, requires = "lie")]
    liars: Option<usize>,
    /// Kill members this long into the measured span
    #[arg(long, value_parser = parse_duration)]
    kill_at: Option<Duration>,
    /// Which members to kill [default: the lead]
    #[arg(long, value_delimiter = ',', requires = "kill_at")]
    kill: Vec<usize>,
    /// They hang with their connections open instead of dying
    #[arg(long, requires = "kill_at")]
    hang: bool,
    /// Tell no node about its links
    #[arg(long)]
    no_hints: bool,
    /// Idle time before the load, in which the detours that members took to start up expire
    #[arg(long, default_value = "7s", value_parser = parse_duration)]
    settle: Duration,
    /// Time under load before the measured span
    #[arg(long, default_value = "1500ms", value_parser = parse_duration)]
    warm_up: Duration,
    /// The measured span
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    span: Duration,
    /// The load goes on for up to this long after the span, until the span's operations finish
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    drain: Duration,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Runs the load, and returns the report.
pub fn run(options: &Options, trace: Option<Trace>) -> Result<String, Violation> {
    let mut world = options.world();
    world.trace = trace;
    let (mut live, mut apart) = options.start(&mut world)?;
    let mut report = format!("all voting after {:.2?}\n", world.now());

    world.run_for(options.settle)?;
    world.clients.loads.fill(options.load());
    live.iter().for_each(|pid| world.begin_load(*pid));
    if let Some(mbit) = options.slow_link_mbit {
        world.set_link_rate(1, Some((mbit * 1e6) as u64));
    }
    let told = options.corrupt(&mut world);
    let liars = world.watch.dishonest.clone();
    live.retain(|pid| !liars.contains(world.processes[*pid].id));
    world.run_for(options.warm_up)?;
    if let Some(span) = options.unheard_for {
        let lead = world.status(live[0]).map_or(0, |status| usize::from(status.lead));
        apart = options.members_of((options.region_of(lead) + 1) % options.regions).collect();
        leave_unheard(&mut world, &apart, span)?;
    }
    world.meter = Meter::new(options.n);
    world.processes.iter_mut().for_each(|process| process.processor.usage = Usage::default());
    world.meter.live = live.iter().map(|pid| world.processes[*pid].id).collect();
    let round = |world: &World| live.iter().filter_map(|pid| Some(world.status(*pid)?.round)).max();
    let (first, first_round, start) = (world.clients.operations.len(), round(&world), world.now());
    let mut killed = Vec::new();
    if let Some(kill_at) = options.kill_at {
        world.run_for(kill_at)?;
        killed = options.strike(&mut world, live[0]);
        report += &format!("killed {killed:?} at {:.3?}\n", world.now());
    }
    world.run_for((start + options.span).saturating_sub(world.now()))?;
    let rounds = round(&world).unwrap_or(0) - first_round.unwrap_or(0);
    let (meter, last) = (world.meter.clone(), world.clients.operations.len());
    live.retain(|pid| !killed.contains(pid));
    let usage: Vec<_> = live.iter().map(|pid| world.processes[*pid].processor.usage).collect();
    let is_live = |op: &Operation| live.binary_search(&op.pid).is_ok();
    world.run_until(options.drain, |world| {
        let oldest = world.clients.pending().find(|(_, op)| is_live(op));
        oldest.is_none_or(|(request, _)| request as usize >= last)
    })?;

    let operations = world.clients.operations[first..last].iter();
    let operations: Vec<_> = operations.filter(|op| is_live(op)).collect();
    if !liars.is_empty() {
        let (count, lead) = (told.count(), world.status(live[0]).map(|status| status.lead));
        let lead = if lead.is_some_and(|lead| liars.contains(lead)) { "a liar" } else { "correct" };
        let liars = Vec::from_iter(liars.iter());
        report += &format!("{count} lies were told by {liars:?}, and the last lead was {lead}\n");
    }
    let (slow, operations): (Vec<_>, Vec<_>) =
        operations.into_iter().partition(|op| apart.contains(&op.pid));
    if !apart.is_empty() {
        let lead = world.status(live[0]).map(|status| usize::from(status.lead));
        let (parts, waits) = (parts_played(&apart, &meter, lead), latencies(&slow, &[], options.n));
        let name = if options.unheard_for.is_some() { "unheard" } else { "cellular" };
        let _ = writeln!(report, "{name} members: {parts}\n{waits}\n");
    }
    let seconds = options.span.as_secs_f64();
    let messages: u64 = meter.traffic.values().flatten().map(|node| node.messages_out).sum();
    let _ = write!(
        report,
        "{:.1} rounds a second, {:.1} messages an operation\n\n{}\n\n{}\n",
        rounds as f64 / seconds,
        messages as f64 / (last - first) as f64,
        latencies(&operations, &meter.ages, options.n),
        costs(&meter, &live, seconds),
    );
    if options.work > 0.0 {
        let _ = write!(report, "\n{}\n", processors(&usage, seconds));
    }
    Ok(report)
}

impl Options {
    fn world(&self) -> World {
        let (regions, round_trip_near) = (self.regions, self.round_trip_near);
        let mut tuning = Tuning { grid_levels: self.grid_levels, ..Tuning::default() };
        tuning.wave_bytes_per_second = self.wave_budget.unwrap_or(tuning.wave_bytes_per_second);
        tuning.has_spare_thread = self.work > 0.0 && !self.no_spare_thread;
        let mut world = World::new(Setup {
            members: self.n,
            spare: 0,
            geography: Geography { regions, round_trip_near, round_trip_far: self.round_trip },
            tuning,
            disk_latency: self.sync,
            grain: Duration::from_micros(250),
            measuring: true,
            seed: self.seed,
        });
        world.network.noise.jitter = self.jitter;
        world.network.noise.packet_loss = self.loss / 100.0;
        world.transport.hints = if self.no_hints { Hints::Absent } else { Hints::Right };
        for pid in 0..self.n {
            world.processes[pid].processor = Processor::new(self.work);
            world.set_link_rate(pid, self.link_mbit.map(|mbit| (mbit * 1e6) as u64));
        }
        world
    }

    /// Returns the live members, once all of them vote, and the cellular ones.
    fn start(&self, world: &mut World) -> Result<(Vec<usize>, Vec<usize>), Violation> {
        let mut live: Vec<_> = (0..self.n).collect();
        world.rng.shuffle(&mut live);
        let mut cellular: Vec<_> = live.iter().copied().take(self.cellular).collect();
        for &pid in &cellular {
            world.network.lag[pid] = ms(40);
            world.network.packet_loss[pid] = 0.005;
            world.set_link_rate(pid, Some(20_000_000));
        }
        for pid in self.slow_region.iter().flat_map(|region| self.members_of(*region)) {
            world.network.uplink[pid] = (ms(60), 0.01);
            cellular.push(pid);
        }
        live.truncate(self.n.saturating_sub(self.dead));
        live.sort_unstable();
        live.iter().for_each(|pid| world.start(*pid));
        while !live
            .iter()
            .all(|pid| world.status(*pid).is_some_and(|s| s.standing == Standing::Voting))
        {
            world.run_for(ms(50))?;
            if world.now() > ms(30_000) {
                return Err(world.stall("not every live member is voting"));
            }
        }
        Ok((live, cellular))
    }

    fn region_of(&self, pid: usize) -> usize {
        pid * self.regions / self.n
    }

    fn members_of(&self, region: usize) -> impl Iterator<Item = usize> {
        (0..self.n).filter(move |pid| self.region_of(*pid) == region)
    }

    fn load(&self) -> Load {
        Load {
            updates_per_second: self.updates,
            scans_per_second: self.scans,
            values: if self.telemetry {
                ValueKind::Telemetry
            } else {
                ValueKind::Random(self.value_bytes)
            },
            impatience: 0.0,
        }
    }

    fn corrupt(&self, world: &mut World) -> Told {
        let told = Told::default();
        let Some(choice) = &self.lie else { return told };
        let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
        let count = self.liars.unwrap_or(roster.faults());
        let plot = Plot::new(roster, tuning, choice, count, self.seed);
        for &id in plot.cast.keys() {
            let keys = world.keys[usize::from(id)].clone();
            world.turn_liar(id.into(), |node| {
                Box::new(Liar::new(node, id, keys, &plot, told.clone()))
            });
        }
        told
    }

    fn strike(&self, world: &mut World, witness: usize) -> Vec<usize> {
        let lead = world.status(witness).map(|status| usize::from(status.lead));
        let victims = if self.kill.is_empty() { Vec::from_iter(lead) } else { self.kill.clone() };
        for &pid in &victims {
            world.meter.live.remove(world.processes[pid].id);
            if self.hang { world.set_paused(pid, true) } else { world.crash(pid) }
        }
        victims
    }
}

/// Cuts off what `pids` send to the rest, for `span`. With no acknowledgments, TCP soon stalls the way
/// in too: bulk at once, and small messages later.
pub fn leave_unheard(world: &mut World, pids: &[usize], span: Duration) -> Result<(), Violation> {
    let inside: Members = pids.iter().map(|pid| world.processes[*pid].id).collect();
    let outside: Members =
        world.roster.voters().iter().filter(|id| !inside.contains(*id)).collect();
    world.cut(Cut { from: inside.clone(), to: outside.clone(), holds: false });
    let unheard = inside.clone();
    world.filter(move |parcel, to| {
        let is_inward = unheard.contains(to) && !unheard.contains(parcel.from);
        if is_inward && parcel.lane == Lane::Bulk { Verdict::Drop } else { Verdict::Pass }
    });
    world.run_for(span.min(CONTROL_STALLS_AFTER))?;
    world.cut(Cut { from: outside, to: inside, holds: false });
    world.run_for(span.saturating_sub(CONTROL_STALLS_AFTER))?;
    world.network.cuts.clear();
    world.filter(|_, _| Verdict::Pass);
    Ok(())
}

fn parts_played(pids: &[usize], meter: &Meter, lead: Option<usize>) -> String {
    let shares = meter.traffic.get("Share");
    let heads = pids.iter().filter(|pid| shares.is_some_and(|nodes| nodes[**pid].messages_in > 0));
    let also = if lead.is_some_and(|lead| pids.contains(&lead)) { "also" } else { "not" };
    format!("{} heads, and {also} the last lead", heads.count())
}

fn table(header: &[&str]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    table
        .column_iter_mut()
        .skip(1)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}

fn quantile(samples: &mut [f64], share: f64) -> f64 {
    samples.sort_by(f64::total_cmp);
    let rank = (samples.len() as f64 * share).ceil() as usize;
    samples.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// An operation that never finished counts as infinitely slow.
fn latencies(operations: &[&Operation], ages: &[Duration], members: usize) -> Table {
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
            let wait = op.answer.as_ref().map(|answer| (answer.at - op.start).as_secs_f64());
            by_node[op.pid].push(wait.unwrap_or(f64::INFINITY));
        }
        add(name, by_node);
    }
    add("oldest slot's age", vec![ages.iter().map(Duration::as_secs_f64).collect()]);
    table
}

fn processors(usage: &[Usage], seconds: f64) -> Table {
    let mut table = table(&["work", "median", "busiest"]);
    let mut add = |name: &str, digits: usize, amount: fn(&Usage) -> f64| {
        let mut rates: Vec<_> = usage.iter().map(|node| amount(node) / seconds).collect();
        let figures = [0.5, 1.0].map(|share| format!("{:.digits$}", quantile(&mut rates, share)));
        table.add_row([name.into()].into_iter().chain(figures));
    };
    add("cores", 3, |node| (node.driver + node.spare).as_secs_f64());
    add("cores, less the spare thread", 3, |node| node.driver.as_secs_f64());
    add("pairings a second", 1, |node| node.pairings as f64);
    add("new connections a second", 1, |node| node.handshakes as f64);
    table
}

fn costs(meter: &Meter, live: &[usize], seconds: f64) -> Table {
    let header = ["a second: median / busiest", "messages out", "messages in", "KB out", "KB in"];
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
        ]
    };
    table.add_rows(meter.traffic.iter().map(|(kind, nodes)| row(kind, &[nodes])));
    table.add_row(row("all messages", &Vec::from_iter(meter.traffic.values())));
    let (writes, bytes) =
        (cell(1.0, &|pid| meter.disks[pid].0), cell(1e3, &|pid| meter.disks[pid].1));
    table.add_row(["disk writes", &writes, "", &bytes]);
    table
}
