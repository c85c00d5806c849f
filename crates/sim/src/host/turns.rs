//! A node's threads, as `stillframe-node` has them.
//!
//! The core does a whole turn at the moment that its thread gets a core. The turn's outputs then
//! wait until that thread has worked off the cost.
//!
//! The reader takes scans and the messages of its lane. A liar has none, and its driver takes all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stillframe_core::crypto::Work;
use stillframe_core::message::Lane;
use stillframe_core::{NodeId, Output, Time};

use super::inbox::Inbox;
use super::{Connection, Effect, Host, Role, Then, Usage, costs};
use crate::ms;
use crate::network::is_datagram;
use crate::process::{Input, Parcel, Process};

const LONG_TURN: Duration = ms(2);

/// A thread that takes turns.
#[derive(Default)]
struct Worker {
    inbox: Inbox,
    /// From when it is woken until its turn ends.
    is_awake: bool,
    turn_began: Time,
    has_news: bool,
    timer: Time,
}

/// One node of a machine.
#[derive(Default)]
pub(super) struct Tenant {
    /// The driver and the reader.
    workers: [Worker; 2],
    has_reader: bool,
    open: BTreeSet<Connection>,
    /// The messages that wait for each connection that it has dialled.
    dialled: BTreeMap<Connection, Vec<Arc<Parcel>>>,
    pub usage: Usage,
}

impl Host {
    fn worker(&mut self, node: usize, role: Role) -> &mut Worker {
        &mut self.tenants[node].workers[role as usize]
    }

    fn role_for(&self, node: usize, lane: Lane) -> Role {
        if lane == Lane::Read && self.tenants[node].has_reader {
            Role::Reader
        } else {
            Role::Driver
        }
    }

    pub(super) fn take(&mut self, node: usize, input: Input) {
        let role = match &input {
            Input::Message(parcel) => self.role_for(node, parcel.lane),
            Input::Scan(_) => self.role_for(node, Lane::Read),
            _ => Role::Driver,
        };
        self.worker(node, role).inbox.push(input);
    }

    pub(super) fn take_handshake(&mut self, node: usize, connection: Connection) {
        self.worker(node, Role::Driver).inbox.handshakes.push_back(connection);
    }

    /// Has the node's sleeping threads ask for a core, if they have cause.
    pub(super) fn wake(&mut self, node: usize, process: &Process, now: Time) {
        if !process.is_up() || process.paused {
            return;
        }
        self.tenants[node].has_reader = process.reader.is_some();
        for role in [Role::Driver, Role::Reader] {
            let worker = self.worker(node, role);
            let is_due = worker.timer <= now;
            if !worker.is_awake && (is_due || worker.has_news || !worker.inbox.is_empty()) {
                worker.is_awake = true;
                self.push(node, role, costs::TURN, Then::TurnBegins(role));
            }
        }
    }

    pub(super) fn begin_turn(&mut self, node: usize, role: Role, process: &mut Process) {
        let now = self.cores.now();
        let worker = self.worker(node, role);
        (worker.turn_began, worker.has_news) = (now, false);
        let sizes = worker.inbox.take(&mut process.inbox);
        let handshakes = worker.inbox.take_handshakes();
        let reading = costs::MESSAGE.of_pieces(sizes.len(), sizes.iter().sum());
        let mut timer = now;
        let working = self.cost(node, || match role {
            Role::Reader => timer = process.turn_reader(now),
            _ => {
                process.handle_inbox(now);
                process.advance(now);
                // A wait on sockets is given in whole milliseconds.
                let wait = process.deadline(now).saturating_sub(now + Duration::from_micros(1));
                timer = now + ms(wait.as_micros().div_ceil(1000) as u64);
            }
        });
        self.worker(node, role).timer = timer;
        self.push(node, role, reading + working, Then::Nothing);
        handshakes.into_iter().for_each(|connection| self.shake_hands(node, connection));

        let mut outputs = std::mem::take(&mut process.outbox);
        outputs.sort_by_key(|output| match output {
            Output::Send { message, .. } => 1 + u8::from(message.lane() == Lane::Bulk),
            _ => 0,
        });
        outputs.into_iter().for_each(|output| self.give_out(node, role, process, output));
        self.push(node, role, Duration::ZERO, Then::TurnEnds(role));
    }

    pub(super) fn end_turn(&mut self, node: usize, role: Role) {
        let took = self.cores.now().saturating_sub(self.worker(node, role).turn_began);
        self.worker(node, role).is_awake = false;
        if role == Role::Driver && took > LONG_TURN {
            self.tenants[node].usage.long_turns += took;
        }
    }

    fn cost(&mut self, node: usize, task: impl FnOnce()) -> Duration {
        let work = Work::of(task);
        self.tenants[node].usage.pairings += work.pairings;
        costs::of_work(work)
    }

    fn give_out(&mut self, node: usize, role: Role, process: &Process, output: Output) {
        let emit = |output| Then::Emit(Effect::Output(output));
        let answer = |bytes, output| {
            let read = emit(output).after(Role::Clients, costs::ASKING.of(bytes));
            read.after(Role::Http, costs::SERVING.of(bytes))
        };
        let (role, then) = match output {
            Output::Send { to, message } => {
                let (me, bytes) = (process.id, message.encode().len());
                let parcel = Arc::new(Parcel::new(me, message, bytes));
                let is_peer = |to: &&NodeId| **to != me && (**to as usize) < process.links.len();
                to.iter().filter(is_peer).for_each(|to| self.send(node, *to, &parcel));
                return self.effects.push((node, Effect::Sent(to, parcel)));
            }
            Output::Wake if role == Role::Reader => (role, Then::Wake(Role::Driver)),
            Output::Wake => (role, Then::Wake(Role::Reader)),
            Output::Write(ref write) => {
                let cost = costs::WRITE.of(write.record.len());
                (Role::Driver, emit(output).after(Role::Disk, cost))
            }
            Output::Scanned { ref snapshot, .. } => {
                (role, answer(snapshot.values.iter().map(|value| value.len()).sum(), output))
            }
            Output::Updated { .. } => (Role::Driver, answer(0, output)),
            _ => (Role::Driver, emit(output)),
        };
        self.push(node, role, Duration::ZERO, then);
    }

    fn send(&mut self, node: usize, to: NodeId, parcel: &Arc<Parcel>) {
        let (connection, role) = ((to, parcel.lane), self.role_for(node, parcel.lane));
        let tenant = &mut self.tenants[node];
        if is_datagram(parcel.lane, parcel.bytes) || tenant.open.contains(&connection) {
            let leaves = Then::Emit(Effect::Leaves(to, parcel.clone()));
            let then = self.tunnel(Role::TunnelOut, to, parcel.bytes, leaves);
            return self.push(node, role, costs::MESSAGE.of(parcel.bytes), then);
        }
        let waiting = tenant.dialled.entry(connection).or_default();
        waiting.push(parcel.clone());
        if waiting.len() == 1 {
            self.push_handshake(node, connection, costs::MESSAGE.of(0), Effect::Dials(connection));
        }
    }

    /// The peer has dialled, or has answered.
    fn shake_hands(&mut self, node: usize, connection: Connection) {
        let tenant = &mut self.tenants[node];
        tenant.open.insert(connection);
        tenant.usage.handshakes += 1;
        let Some(waiting) = tenant.dialled.remove(&connection) else {
            let accepts = Effect::Accepts(connection);
            return self.push_handshake(node, connection, costs::HANDSHAKE, accepts);
        };
        self.push(node, Role::Driver, costs::HANDSHAKE, Then::Nothing);
        waiting.iter().for_each(|parcel| self.send(node, connection.0, parcel));
    }

    fn push_handshake(&mut self, node: usize, to: Connection, cost: Duration, effect: Effect) {
        let then = self.tunnel(Role::TunnelOut, to.0, costs::HANDSHAKE_BYTES, Then::Emit(effect));
        self.push(node, Role::Driver, cost, then);
    }

    pub(super) fn rouse(&mut self, node: usize, role: Role) {
        self.worker(node, role).has_news = true;
    }
}
