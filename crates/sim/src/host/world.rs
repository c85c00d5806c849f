//! Joins the hosts to the rest of the world.

use std::ops::Range;

use rayon::prelude::*;

use super::{Connection, Effect, Hardware, Host, Usage};
use crate::process::{Input, Pid};
use crate::world::{Event, World};

impl World {
    /// Puts the members on machines, so that work takes time. Call it before any starts, and only
    /// when measuring: hosts show no message to the checks, and know of no twin, nor of a restart
    /// but by [`World::reboot_hosts`].
    pub(crate) fn put_on_hosts(&mut self, hardware: Hardware) {
        let members = self.setup.members;
        for first in (0..members).step_by(hardware.nodes) {
            let pids = first..members.min(first + hardware.nodes);
            self.hosts.push(Host::new(hardware, pids, self.rng.fork()));
        }
        self.visit(self.now);
    }

    /// Forgets all connections and work. Every member must be down.
    pub(crate) fn reboot_hosts(&mut self) {
        if let Some(host) = std::mem::take(&mut self.hosts).first() {
            self.put_on_hosts(host.hardware);
        }
    }

    /// Makes every cost `factor` times as large.
    pub(crate) fn scale_work(&mut self, factor: f64) {
        self.hosts.iter_mut().for_each(|host| host.cores.slowness *= factor);
    }

    /// The same for `pid`'s machine alone. Returns the members on it.
    pub(crate) fn scale_work_of(&mut self, pid: Pid, factor: f64) -> Range<Pid> {
        let nodes = self.nodes_a_machine();
        let Some(host) = self.hosts.get_mut(pid / nodes) else { return 0..0 };
        host.cores.slowness *= factor;
        host.pids.clone()
    }

    pub(crate) fn nodes_a_machine(&self) -> usize {
        self.hosts.first().map_or(1, |host| host.hardware.nodes)
    }

    /// The first process on `pid`'s machine, whose link they all use.
    pub(crate) fn machine_of(&self, pid: Pid) -> Pid {
        pid - pid % self.nodes_a_machine()
    }

    pub(crate) fn usage(&self, pid: Pid) -> Usage {
        let nodes = self.nodes_a_machine();
        self.hosts.get(pid / nodes).map(|host| host.usage(pid % nodes)).unwrap_or_default()
    }

    fn host(&mut self, pid: Pid) -> (&mut Host, usize) {
        let nodes = self.nodes_a_machine();
        let host = &mut self.hosts[pid / nodes];
        host.cores.skip_to(self.now);
        (host, pid % nodes)
    }

    pub(crate) fn admit(&mut self, pid: Pid, input: Input) {
        let (host, node) = self.host(pid);
        host.admit(node, input);
    }

    pub(crate) fn admit_handshake(&mut self, pid: Pid, connection: Connection) {
        let (host, node) = self.host(pid);
        host.take_handshake(node, connection);
    }

    /// Runs the grain that begins now. Its effects count as of its start, which makes up for
    /// arrivals being put off to a grain's end.
    pub(crate) fn run_hosts(&mut self) {
        let (now, end, nodes) = (self.now, self.now + self.setup.grain, self.nodes_a_machine());
        let hosts = self.hosts.iter_mut().zip(self.processes.chunks_mut(nodes));
        let busy =
            hosts.filter_map(|(host, own)| host.begin_grain(now, own).then_some((host, own)));
        let busy = Vec::from_iter(busy).into_par_iter().with_min_len(2);
        busy.for_each(|(host, processes)| host.run(end, processes));
        for host in 0..self.hosts.len() {
            for (node, effect) in std::mem::take(&mut self.hosts[host].effects) {
                if self.processes[host * nodes + node].is_up() {
                    self.take_effect(host * nodes + node, effect);
                }
            }
        }
        self.visit(end);
    }

    fn take_effect(&mut self, pid: Pid, effect: Effect) {
        let id = self.processes[pid].id;
        match effect {
            Effect::Sent(to, parcel) => self.record_sent(pid, &to, &parcel),
            Effect::Leaves(to, parcel) => self.carry(pid, to, &parcel),
            // TCP takes a round trip, and then TLS takes one.
            Effect::Dials((peer, lane)) if self.processes[peer as usize].is_up() => {
                let takes = self.network.round_trip(id, peer) + self.network.one_way(id, peer);
                self.schedule(self.now + takes, peer as usize, Event::Handshake((id, lane)));
            }
            // What waits for the connection then goes the way of any message to a dead member.
            Effect::Dials(connection) => self.admit_handshake(pid, connection),
            Effect::Accepts((peer, lane)) => {
                let at = self.now + self.network.one_way(id, peer);
                self.schedule(at, peer as usize, Event::Handshake((id, lane)));
            }
            Effect::Output(output) => {
                self.carry_out(pid, output);
                self.sync(pid);
            }
        }
    }
}
