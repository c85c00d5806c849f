//! Latency and cost under a steady load. Computing takes simulated time only with `--work`.

mod followers;
mod options;
mod report;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use stillframe_core::io::Standing;
use stillframe_core::members::Members;
use stillframe_core::message::Lane;
use stillframe_core::{NodeId, Time, Tuning};
use stillframe_liars::{Kind, Liar, Plot};

pub use self::options::Options;
pub(crate) use self::report::table;
use self::report::{
    costs, efforts, latencies, light_latencies, longest_silence, processors, stages,
};
use self::timeline::{Sample, timeline};
use crate::clients::Operation;
use crate::effort::{Effort, with_real_keys};
use crate::guests::Crowd;
use crate::host::Hardware;
use crate::load::{Load, ValueKind};
use crate::meter::Meter;
use crate::network::{Cut, Geography};
use crate::process::Pid;
use crate::trace::Trace;
use crate::{Hints, Setup, Verdict, Violation, World, ms};

const CONTROL_STALLS_AFTER: Duration = Duration::from_millis(400);

/// A kind of slow link: what it adds each way, its loss of packets, and its Mbit/s.
type Link = (Duration, f64, f64);
const CELLULAR: Link = (ms(40), 0.005, 20.0);
const THIN: Link = (ms(75), 0.01, 3.0);
/// What each adds with `--slow-uplinks`.
const UPLINK_DELAYS: [Duration; 2] = [ms(60), ms(150)];

/// Members whose waits are given apart, and the name for them.
type Group = (&'static str, Vec<Pid>);

type Cast = BTreeMap<NodeId, Kind>;

/// Runs the load, and returns the report.
pub fn run(options: &Options, trace: Option<Trace>) -> Result<String, Violation> {
    run_with_waits(options, trace).map(|(report, _)| report)
}

/// The same, with the wait of each call in the measured span.
pub(crate) fn run_with_waits(
    options: &Options,
    trace: Option<Trace>,
) -> Result<(String, Vec<Duration>), Violation> {
    let mut world = options.world();
    world.trace = trace;
    let (mut live, mut groups) = options.start(&mut world)?;
    let mut report = format!("all voting after {:.2?}\n", world.now());
    let cast = options.warm_up(&mut world, &mut live, &mut groups)?;

    world.meter = Meter::new(options.n);
    world.meter.live = live.iter().map(|pid| world.processes[*pid].id).collect();
    world.processes.iter_mut().for_each(|it| it.effort = options.real_work.then(Effort::new));
    let (first, span) = (world.clients.operations.len(), world.now()..world.now() + options.span);
    let mut samples = vec![Sample::take(&world, &live)];
    let (mut killed, sent_before) = (Vec::new(), followers::sent(&world));
    if let Some(kill_at) = options.kill_at {
        options.run_to(span.start + kill_at, &mut world, &live, &mut samples)?;
        killed = options.strike(&mut world, live[0]);
        report += &format!("killed {killed:?} at {:.3?}\n", world.now());
    }
    options.run_to(span.end, &mut world, &live, &mut samples)?;
    let (meter, last) = (world.meter.clone(), world.clients.operations.len());
    let sent = followers::sent(&world);
    live.retain(|pid| !killed.contains(pid));
    let spent = Vec::from_iter(live.iter().flat_map(|pid| world.processes[*pid].effort.take()));
    let is_live = |op: &&Operation| live.binary_search(&op.pid).is_ok();
    world.run_until(options.drain, |world| {
        let oldest = world.clients.pending().find(|(_, op)| is_live(op));
        oldest.is_none_or(|(request, _)| request as usize >= last)
            && followers::are_served(world, span.end)
    })?;

    let mut operations =
        Vec::from_iter(world.clients.operations[first..last].iter().filter(is_live));
    let waits = operations.iter().map(|it| it.wait()).collect();
    if !cast.is_empty() {
        let kinds = BTreeSet::from_iter(cast.values().map(|kind| kind.name));
        let (count, liars) = (world.told.count(), cast.len());
        report += &format!("{count} lies were told by {liars} liars: {kinds:?}\n");
    }
    let mut ungrouped = live.clone();
    for (name, pids) in groups.iter().filter(|(_, pids)| !pids.is_empty()) {
        let apart = Vec::from_iter(operations.extract_if(.., |op| pids.contains(&op.pid)));
        let (waits, stages) = (latencies(&apart, &[], options.n), stages(&meter, pids));
        let _ = writeln!(report, "{name} members\n{waits}\n\n{stages}\n");
        ungrouped.retain(|pid| !pids.contains(pid));
    }
    if let Some(guests) = world.guests.as_ref().filter(|_| options.followers > 0) {
        report += &followers::report(guests, span.clone(), [sent_before, sent]);
    } else if let Some(guests) = &world.guests {
        let _ = writeln!(report, "light sites\n{}\n", light_latencies(guests, span.clone()));
    }
    let (seconds, start, end) =
        (options.span.as_secs_f64(), &samples[0], &samples[samples.len() - 1]);
    let messages: u64 = meter.traffic.values().flatten().map(|node| node.messages_out).sum();
    let [no_scan, no_update] = [false, true].map(|is_update| {
        let all = world.clients.operations.iter().filter(is_live);
        longest_silence(all.filter(|op| op.value.is_some() == is_update), span.clone()).as_millis()
    });
    let _ = write!(
        report,
        "{:.1} rounds a second, {:.1} messages an operation\n\
         at most {no_scan} ms with no scan anywhere, and {no_update} with no update\n\n{}\n\n{}\n\n{}\n",
        end.round.saturating_sub(start.round) as f64 / seconds,
        messages as f64 / (last - first) as f64,
        latencies(&operations, &meter.ages, options.n),
        stages(&meter, &ungrouped),
        costs(&meter, &live, seconds),
    );
    if options.real_work {
        let _ = write!(report, "\n{}\n", efforts(&spent, end.round.saturating_sub(start.round)));
    }
    if options.work > 0.0 {
        let usage = Vec::from_iter(live.iter().map(|pid| (start.usage[*pid], end.usage[*pid])));
        let _ = write!(report, "\n{}\n", processors(&usage, seconds));
    }
    if options.timeline.is_some() {
        let _ = write!(report, "\n{}\n", timeline(&samples, &operations, &live));
    }
    Ok((report, waits))
}

impl Options {
    fn world(&self) -> World {
        let (regions, round_trip_near) = (self.regions, self.round_trip_near);
        let mut tuning = Tuning::default();
        tuning.wave_bytes_per_second = self.wave_budget.unwrap_or(tuning.wave_bytes_per_second);
        tuning.feed_bytes_per_second = self.feed_budget.unwrap_or(tuning.feed_bytes_per_second);
        tuning.poll_gap = self.poll_gap.unwrap_or(tuning.poll_gap);
        tuning.poll_block = self.poll_block.unwrap_or(tuning.poll_block);
        tuning.cutter_rounds = self.cutter_rounds.unwrap_or(tuning.cutter_rounds);
        let mut world = World::new(Setup {
            wire_version: self.wire_version,
            members: self.n,
            spare: 0,
            geography: Geography { regions, round_trip_near, round_trip_far: self.round_trip },
            tuning,
            disk_latency: self.sync,
            grain: Duration::from_micros(if self.work > 0.0 { 500 } else { 250 }),
            measuring: true,
            seed: self.seed,
        });
        if self.real_work {
            let (roster, keys) = with_real_keys(&world.roster);
            (world.roster, world.keys) = (roster.with_commons().into(), keys);
            world.processes.iter_mut().for_each(|process| process.listed = world.roster.clone());
        }
        if self.light > 0 {
            let crowd = Crowd { light: self.light, adjacent: Some(20), ..Crowd::default() };
            world.admit_guests(Crowd { per_second: 0.2, value_bytes: 256, ..crowd });
            let visitors = world.guests.iter_mut().flat_map(|guests| &mut guests.visitors);
            visitors.for_each(|visitor| visitor.one_way = self.round_trip / 2);
        }
        (self.followers > 0).then(|| self.admit_followers(&mut world));
        world.processes.iter_mut().for_each(|process| process.disk.forgetful = !self.blackout);
        world.clients.timeout = self.timeout;
        world.network.noise.jitter = self.jitter;
        world.network.noise.packet_loss = self.loss / 100.0;
        world.transport.hints = if self.no_hints { Hints::Absent } else { Hints::Right };
        if self.work > 0.0 {
            world.put_on_hosts(self.hardware());
            world.network.members_an_uplink = self.nodes_a_machine.get();
        }
        (0..self.n).for_each(|pid| self.set_link(&mut world, pid, self.link_mbit));
        world
    }

    fn hardware(&self) -> Hardware {
        let spread = self.work_spread.sqrt();
        Hardware {
            nodes: self.nodes_a_machine.get(),
            cores: self.cores.get(),
            slowness: (self.work / spread, self.work * spread),
            tunnel_packet_bytes: self.tunnel_mtu.map(Into::into),
            pauses_per_second: [self.pauses, self.busy_pauses],
            pause_max: self.pause_max,
            pause_skew: self.pause_skew,
            driver_nice: self.driver_nice,
        }
    }

    /// Gives `pid`'s machine `mbit` for each of its members.
    fn set_link(&self, world: &mut World, pid: Pid, mbit: Option<f64>) {
        let (machine, nodes) = (world.machine_of(pid), world.nodes_a_machine() as f64);
        world.set_link_rate(machine, mbit.map(|mbit| (mbit * nodes * 1e6) as u64));
        let queue = (self.round_trip + 2 * world.network.lag[pid]).mul_f64(self.link_queue);
        let process = &mut world.processes[machine];
        (process.uplink.queue, process.downlink.queue) = (queue, queue);
    }

    /// Slows the links of whole machines, taken in the order of their first members in `order`.
    fn slow_down(&self, world: &mut World, order: &[Pid]) -> Vec<Group> {
        let nodes = world.nodes_a_machine();
        let mut machines = order.iter().filter(|pid| *pid % nodes == 0);
        let kinds = [("cellular", self.cellular, CELLULAR), ("thin", self.thin, THIN)];
        let mut groups = [0, 1].map(|kind| {
            let (name, portion, (lag, loss, mbit)) = kinds[kind];
            let count = portion.of(self.n) * usize::from(self.followers == 0);
            let picked = machines.by_ref().take(count.div_ceil(nodes));
            let pids = Vec::from_iter(picked.flat_map(|first| *first..self.n.min(first + nodes)));
            for &pid in &pids {
                if self.slow_uplinks {
                    world.network.uplink[pid] = (UPLINK_DELAYS[kind], loss);
                } else {
                    (world.network.lag[pid], world.network.packet_loss[pid]) = (lag, loss);
                }
                self.set_link(world, pid, Some(mbit));
            }
            (name, pids)
        });
        for pid in self.slow_region.iter().flat_map(|region| self.members_of(*region)) {
            world.network.uplink[pid] = (ms(60), 0.01);
            groups[0].1.push(pid);
        }
        groups.into()
    }

    /// Returns the live members, once all of them vote, and those on slow links.
    fn start(&self, world: &mut World) -> Result<(Vec<Pid>, Vec<Group>), Violation> {
        let mut live: Vec<_> = (0..self.n).collect();
        world.rng.shuffle(&mut live);
        let mut order = live.clone();
        if self.side_by_side {
            order.sort_by_key(|pid| (self.n - pid * self.regions % self.n, *pid));
        }
        let groups = self.slow_down(world, &order);
        self.side_by_side.then(|| live.sort_unstable());
        live.truncate(self.n.saturating_sub(self.dead));
        live.sort_unstable();
        world.scale_work(1.0 / self.start_speedup);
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
        world.scale_work(self.start_speedup);
        Ok((live, groups))
    }

    /// Runs up to the measured span, and takes the liars out of `live`. Returns who tells which lie.
    fn warm_up(
        &self,
        world: &mut World,
        live: &mut Vec<Pid>,
        groups: &mut Vec<Group>,
    ) -> Result<Cast, Violation> {
        if self.taken {
            world.take_slots(live)?;
        }
        world.run_for(self.settle)?;
        world.clients.loads = self.loads(self.surge);
        live.iter().for_each(|pid| world.begin_load(*pid));
        self.load_followers(world);
        if self.slow_link_mbit.is_some() {
            self.set_link(world, 1, self.slow_link_mbit);
        }
        let starved =
            self.starved.iter().flat_map(|pid| world.scale_work_of(*pid, self.starved_by));
        groups.push(("starved", starved.collect()));
        let honest_for = if self.lie_late { self.warm_up } else { Duration::ZERO };
        let cast = self.corrupt(world, honest_for);
        live.retain(|pid| !world.watch.dishonest.contains(world.processes[*pid].id));
        if self.lie_late {
            world.run_for(honest_for)?;
        }
        self.corrupt_feeds(world, &cast);
        if self.part_time > 0 {
            (!self.side_by_side).then(|| world.rng.shuffle(live));
            for pid in live.split_off(live.len().saturating_sub(self.part_time)) {
                world.set_part_time(pid, self.part_time_period.max(ms(10)));
            }
            live.sort_unstable();
        }
        world.run_for(self.warm_up - honest_for)?;
        world.clients.loads = self.loads(1.0);
        if self.blackout {
            live.iter().for_each(|pid| world.crash(*pid));
            world.reboot_hosts();
            world.run_for(ms(1000))?;
            live.iter().for_each(|pid| world.start(*pid));
        }
        if let Some(span) = self.unheard_for {
            let pids = Vec::from_iter(self.members_of(1 % self.regions));
            leave_unheard(world, &pids, span)?;
            groups.push(("unheard", pids));
        }
        Ok(cast)
    }

    /// Takes a sample after each step of the timeline, and one at `end`.
    fn run_to(
        &self,
        end: Time,
        world: &mut World,
        live: &[Pid],
        samples: &mut Vec<Sample>,
    ) -> Result<(), Violation> {
        while world.now() < end {
            let step = self.timeline.map_or(Duration::MAX, |step| step.max(ms(1)));
            world.run_for(step.min(end - world.now()))?;
            samples.push(Sample::take(world, live));
        }
        Ok(())
    }

    fn region_of(&self, pid: usize) -> usize {
        pid * self.regions / self.n
    }

    fn members_of(&self, region: usize) -> impl Iterator<Item = usize> {
        (0..self.n).filter(move |pid| self.region_of(*pid) == region)
    }

    fn loads(&self, factor: f64) -> Vec<Load> {
        let busy = self.busy.of(self.n);
        let is_busy = |pid: usize| (pid + 1) * busy / self.n > pid * busy / self.n;
        let load = |pid| Load {
            updates_per_second: self.updates * factor / if is_busy(pid) { 1.0 } else { 20.0 },
            scans_per_second: self.scans * factor,
            values: if self.telemetry {
                ValueKind::Telemetry
            } else {
                ValueKind::Random(self.value_bytes)
            },
            impatience: 0.0,
        };
        (0..self.n).map(load).collect()
    }

    fn corrupt(&self, world: &mut World, honest_for: Duration) -> Cast {
        let Some(choice) = &self.lie else { return Cast::new() };
        let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
        let count = self.liars.unwrap_or(roster.faults());
        let plot = Plot { honest_for, ..Plot::new(roster, tuning, choice, count, self.seed) };
        for &id in plot.cast.keys() {
            let (keys, told) = (world.keys[id as usize].clone(), world.told.clone());
            world.turn_liar(id as usize, |node| Box::new(Liar::new(node, id, keys, &plot, told)));
        }
        plot.cast
    }

    fn strike(&self, world: &mut World, witness: usize) -> Vec<usize> {
        let lead = world.status(witness).map(|status| status.lead as usize);
        let victims = match self.kill_region {
            Some(region) => self.members_of(region).collect(),
            None if self.kill.is_empty() => Vec::from_iter(lead),
            None => self.kill.clone(),
        };
        for &pid in &victims {
            world.meter.live.remove(world.processes[pid].id);
            if self.hang { world.set_paused(pid, true) } else { world.crash(pid) }
        }
        victims
    }
}

/// Cuts off what `pids` send to the rest, for `span`. With no acknowledgments, TCP soon stalls the way
/// in too. Datagrams stop later, as they do behind a firewall that sees no answers.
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
