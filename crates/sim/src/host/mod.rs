//! A machine whose work takes time: a few nodes, their clients and a tunnel, on shared cores.
//!
//! Each step of a message or a request is a task for one thread, and what it does is seen only
//! once that thread has had a core for long enough. Hosts touch nothing outside themselves, so
//! the world runs them side by side, a grain at a time, and then carries out their effects.

mod cores;
mod costs;
mod inbox;
#[cfg(test)]
mod tests;
mod turns;
mod world;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::message::Lane;
use stillframe_core::{NodeId, Output, Time};

use self::cores::Cores;
pub(crate) use self::cores::ThreadTime;
use self::turns::Tenant;
use crate::process::{Input, Parcel, Pid, Process};

const PAUSE_MIN_MS: f64 = 1.0;
/// No machine pauses more often than the worst of a hundred.
const RAREST_MACHINE: f64 = 0.01;

/// The machines that nodes run on.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// Each runs this many members, in the order of their ids.
    pub nodes: usize,
    pub cores: usize,
    /// The least and the most by which a machine multiplies every cost.
    pub slowness: (f64, f64),
    /// The size of a packet, if all traffic between machines passes a tunnel that uses their cores.
    pub tunnel_packet_bytes: Option<usize>,
    /// How often a machine stands still: at any time, and for each second in which it uses all its
    /// cores. Virtual machines that share a server lose their cores most when all want them.
    pub pauses_per_second: [f64; 2],
    pub pause_max: Duration,
    /// How much the machines differ in that. The worst in `k` pauses about `k` to this power times as often.
    pub pause_skew: f64,
    /// The driver's priority, where other threads have 0. The lower, the more urgent.
    pub driver_nice: i8,
}

/// What a thread is for. Each node has one of each, but a machine's nodes share the last three.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Driver,
    Reader,
    Http,
    Disk,
    Clients,
    TunnelOut,
    TunnelIn,
}

impl Role {
    pub const ALL: [Self; 7] = [
        Self::Driver,
        Self::Reader,
        Self::Http,
        Self::Disk,
        Self::Clients,
        Self::TunnelOut,
        Self::TunnelIn,
    ];

    pub fn is_shared(self) -> bool {
        matches!(self, Self::Clients | Self::TunnelOut | Self::TunnelIn)
    }

    fn thread(self, node: usize) -> usize {
        self as usize + if self.is_shared() { 0 } else { node * Self::ALL.len() }
    }
}

/// What a node and its machine have done so far.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// By role.
    pub threads: [ThreadTime; Role::ALL.len()],
    /// The time that the driver spent in long turns, waits included.
    pub long_turns: Duration,
    pub pairings: u64,
    pub handshakes: u64,
}

/// One connection a lane serves both ways.
pub(crate) type Connection = (NodeId, Lane);

/// What a node does to the world.
enum Effect {
    /// The node has queued a message.
    Sent(Vec<NodeId>, Arc<Parcel>),
    /// One copy of it leaves the machine.
    Leaves(NodeId, Arc<Parcel>),
    Dials(Connection),
    Accepts(Connection),
    Output(Output),
}

/// What happens when a task is done.
enum Then {
    Nothing,
    /// Another thread takes over.
    Pass(Role, Duration, Box<Then>),
    Take(Input),
    TurnBegins(Role),
    TurnEnds(Role),
    Wake(Role),
    Emit(Effect),
}

impl Then {
    fn after(self, role: Role, cost: Duration) -> Self {
        Self::Pass(role, cost, Box::new(self))
    }
}

pub(crate) struct Host {
    hardware: Hardware,
    pids: Range<Pid>,
    /// Each task is for one node, counted from this machine's first.
    cores: Cores<(usize, Then)>,
    tenants: Vec<Tenant>,
    effects: Vec<(usize, Effect)>,
    /// When each kind of pause is next due, by its own clock.
    pauses_at: [Time; 2],
    rng: Rng,
}

impl Host {
    fn new(mut hardware: Hardware, pids: Range<Pid>, mut rng: Rng) -> Self {
        let nices = pids.clone().flat_map(|_| Role::ALL).map(|role| match role {
            Role::Driver => hardware.driver_nice,
            _ => 0,
        });
        let slowness = crate::any_magnitude(&mut rng, hardware.slowness.0, hardware.slowness.1);
        if hardware.pause_skew > 0.0 {
            let factor = rng.f64().max(RAREST_MACHINE).powf(-hardware.pause_skew);
            hardware.pauses_per_second = hardware.pauses_per_second.map(|rate| rate * factor);
        }
        Self {
            cores: Cores::new(hardware.cores, slowness, nices),
            tenants: pids.clone().map(|_| Tenant::default()).collect(),
            effects: Vec::new(),
            pauses_at: hardware.pauses_per_second.map(|rate| crate::any_gap(&mut rng, rate)),
            hardware,
            pids,
            rng,
        }
    }

    fn usage(&self, node: usize) -> Usage {
        let threads = Role::ALL.map(|role| self.cores.time(role.thread(node)));
        Usage { threads, ..self.tenants[node].usage }
    }

    fn push(&mut self, node: usize, role: Role, cost: Duration, then: Then) {
        self.cores.push(role.thread(node), cost, (node, then));
    }

    /// `then`, once a message to or from `peer` has passed the tunnel, if it has to.
    fn tunnel(&self, role: Role, peer: NodeId, bytes: usize, then: Then) -> Then {
        match self.hardware.tunnel_packet_bytes.filter(|_| !self.pids.contains(&(peer as usize))) {
            Some(most) => then.after(role, costs::TUNNEL.of_pieces(bytes.div_ceil(most), bytes)),
            None => then,
        }
    }

    /// Starts an input on its way to a node.
    fn admit(&mut self, node: usize, input: Input) {
        let request = |bytes, input| {
            let served = Then::Take(input).after(Role::Http, costs::SERVING.of(bytes));
            served.after(Role::Clients, costs::ASKING.of(bytes))
        };
        let way = match &input {
            Input::Message(parcel) => {
                self.tunnel(Role::TunnelIn, parcel.from, parcel.bytes, Then::Take(input))
            }
            Input::Update(_, value) => request(value.len(), input),
            Input::Scan(_) | Input::Cancel(_) => request(0, input),
            Input::Link(..) | Input::Synced(_) => Then::Take(input),
        };
        match way {
            Then::Pass(role, cost, then) => self.push(node, role, cost, *then),
            Then::Take(input) => self.take(node, input),
            _ => unreachable!("every way ends in the node's taking the input"),
        }
    }

    /// Starts a grain, and says whether there is anything to do in it.
    fn begin_grain(&mut self, now: Time, processes: &[Process]) -> bool {
        self.cores.skip_to(now);
        for (kind, clock) in [now, self.cores.time_full()].into_iter().enumerate() {
            if self.pauses_at[kind] <= clock {
                let most = self.hardware.pause_max.as_secs_f64() * 1e3;
                self.cores.skip_to(now + crate::any_ms(&mut self.rng, PAUSE_MIN_MS, most));
                let gap = crate::any_gap(&mut self.rng, self.hardware.pauses_per_second[kind]);
                self.pauses_at[kind] = clock.saturating_add(gap);
            }
        }
        processes.iter().enumerate().for_each(|(node, process)| self.wake(node, process, now));
        !self.cores.is_idle()
    }

    fn run(&mut self, end: Time, processes: &mut [Process]) {
        while let Some((node, then)) = self.cores.next_done(end) {
            let process = &mut processes[node];
            match then {
                Then::Nothing => continue,
                Then::Pass(role, cost, then) => self.push(node, role, cost, *then),
                Then::Take(input) => self.take(node, input),
                Then::TurnBegins(role) => self.begin_turn(node, role, process),
                Then::TurnEnds(role) => self.end_turn(node, role),
                Then::Wake(role) => self.rouse(node, role),
                Then::Emit(effect) => self.effects.push((node, effect)),
            }
            self.wake(node, process, self.cores.now());
        }
    }
}
