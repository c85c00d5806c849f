//! Followers, light sites and observers in a simulated cluster: their links, their clients and their faults.
//!
//! They and the voters' gateways take a turn every [`TICK`]. A link keeps order, as TCP does.

mod hostile;
mod line;
mod plans;
mod promises;
mod servers;
mod visitor;

use std::array::from_fn;
use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::lattice::Height;
use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::{GatewayOutput, LinkId, NodeId, SeatId, Site, Time, Tuning};
use stillframe_liars::guests::{Connection, LyingGateway};

pub use self::line::Line;
pub use self::plans::Crowd;
use self::servers::{Port, Server};
use self::visitor::Request;
pub use self::visitor::{Visitor, Wish};
use crate::chaos::RECOVERY_MAX;
use crate::load::Values;
use crate::process::Pid;
use crate::{Violation, World, ms};

const TICK: Duration = ms(2);

/// One connection, with what is on its way in each direction.
struct Wire {
    visitor: usize,
    /// A hostile guest's further connections have none. Only a follower reads those, under its own name for each.
    link: Option<LinkId>,
    connection: Option<Connection>,
    port: Port,
    one_way: Duration,
    /// The life of the process that has taken it.
    life: Option<u32>,
    up: VecDeque<(Time, ToGateway)>,
    /// What has yet to reach the visitor's own line, and what has. `None` is the end of the connection.
    coming: VecDeque<(Time, Option<ToGuest>)>,
    down: VecDeque<(Time, Option<ToGuest>)>,
}

pub struct Guests {
    pub crowd: Crowd,
    pub visitors: Vec<Visitor>,
    /// How many messages lying gateways have changed or kept back.
    pub lies_told: usize,
    /// How many scans have got a view that had no certificate yet (F1), and the highest such view.
    pub confirmed: (usize, Height),
    servers: BTreeMap<Port, (Server, Option<LyingGateway>)>,
    uplinks: BTreeMap<Pid, Line>,
    values: Values,
    wires: BTreeMap<SeatId, Wire>,
    last_seat: SeatId,
    tick_at: Time,
    rng: Rng,
}

impl Guests {
    pub(crate) fn open_gateway(&mut self, pid: Pid, site: &Site, lies: bool) {
        let lie = self.rng.choice(&self.crowd.gateway_lies).filter(|_| lies).copied();
        let liar = || lie.map(|lie| LyingGateway::new(lie, site.roster().clone()));
        let gateway = site.gateway(Waker::noop().clone()).with_poll_gap(self.crowd.poll_gap);
        let gateway = Server::Gateway(gateway.into());
        self.servers.insert(Port::Gateway(pid), (gateway, liar()));
        if self.crowd.followers + self.crowd.observers > 0 {
            let feeder = site.feeder(Waker::noop().clone(), from_fn(|_| self.rng.u8(..)));
            let feeder = Server::Feeder(feeder.into());
            self.servers.insert(Port::Feeder(pid), (feeder, liar()));
        }
    }

    /// The visitor's process has started. A dishonest follower lies to those that it feeds.
    fn open_feeder(&mut self, at: usize, tuning: &Tuning) {
        let visitor = &mut self.visitors[at];
        if let Some(feeder) = visitor.machine.feeder(tuning, Waker::noop().clone()) {
            let liar = visitor.feed_lie.map(|lie| LyingGateway::new(lie, visitor.roster.clone()));
            self.servers.insert(Port::Follower(at), (Server::Feeder(feeder.into()), liar));
        }
    }

    /// Starts a second process with that visitor's key.
    pub fn add_copy_of(&mut self, visitor: usize) {
        let Visitor { roster, id, .. } = &self.visitors[visitor];
        let copy = Visitor::new(roster.clone(), *id, None, &mut self.rng);
        self.visitors.push(copy);
    }

    /// What the voter has sent to guests, in messages and in bytes.
    pub fn sent_by(&self, pid: Pid) -> (usize, usize) {
        self.uplinks.get(&pid).map(|it| it.carried).unwrap_or_default()
    }

    fn connect(
        &mut self,
        world: &World,
        visitor: usize,
        link: Option<LinkId>,
        to: NodeId,
    ) -> SeatId {
        let Visitor { roster, id, machine, one_way, .. } = &self.visitors[visitor];
        let (port, further) = match self.visitors.iter().position(|it| it.id == to) {
            Some(at) => (Port::Follower(at), self.visitors[at].one_way),
            None if machine.is_fed() => (Port::Feeder(to as usize), Duration::ZERO),
            None => (Port::Gateway(to as usize), Duration::ZERO),
        };
        let region = |id: NodeId| match roster.location(id) {
            Some(location) => &location.region,
            None => &roster.listing().members[id as usize].region,
        };
        let is_far = roster.is_follower(*id) && region(*id) != region(to);
        let one_way = *one_way + further + world.setup.geography.round_trip_far * is_far.into() / 2;
        let (life, up, coming, down, connection) = Default::default();
        self.last_seat += 1;
        self.wires.insert(
            self.last_seat,
            Wire { visitor, link, connection, port, one_way, life, up, coming, down },
        );
        self.last_seat
    }

    fn disconnect(&mut self, is_it: impl Fn(&Wire) -> bool) {
        for (seat, wire) in self.wires.extract_if(.., |_, wire| is_it(wire)) {
            self.servers.entry(wire.port).and_modify(|(server, _)| server.handle_closed(seat));
        }
    }

    fn deliver_to_gateways(&mut self, world: &World) {
        for (seat, wire) in self.wires.iter_mut().filter(|(_, it)| !it.up.is_empty()) {
            let host = wire.port.host(world, &self.visitors);
            let callee = match wire.port {
                Port::Follower(at) => self.visitors[at].id,
                Port::Gateway(pid) | Port::Feeder(pid) => world.processes[pid].id,
            };
            if self.crowd.hidden.contains(callee) {
                continue;
            }
            let visitor = &mut self.visitors[wire.visitor];
            let is_alive = host.is_up && wire.life.is_none_or(|life| life == host.life);
            let Some((server, liar)) = self.servers.get_mut(&wire.port).filter(|_| is_alive) else {
                // A machine that has lost power says nothing until it is back.
                if host.is_up && wire.up.pop_front().is_some() {
                    wire.coming.push_back((world.now + wire.one_way, None));
                }
                continue;
            };
            let is_due = |(at, _): &mut (Time, _)| *at <= world.now && !host.is_paused;
            while let Some((_, message)) = wire.up.pop_front_if(is_due) {
                if wire.life.replace(host.life).is_none() {
                    server.handle_seat(host.now, *seat, visitor.key());
                    wire.link.inspect(|link| visitor.machine.handle_opened(*link));
                    visitor.has_news = true;
                }
                let bytes = length_of(&message);
                let heard = match liar {
                    Some(liar) => liar.hear(world.now, visitor.id, message),
                    None => vec![message],
                };
                self.lies_told += usize::from(heard.is_empty());
                heard.into_iter().for_each(|it| server.handle_message(host.now, *seat, it, bytes));
            }
        }
    }

    fn turn_gateways(&mut self, world: &mut World) {
        for (port, (server, liar)) in &mut self.servers {
            let host = port.host(world, &self.visitors);
            if !host.is_up || host.is_paused {
                continue;
            }
            for output in server.turn(host.now) {
                let (seat, message) = match output {
                    GatewayOutput::WakeReader | GatewayOutput::WakeSite => {
                        port.voter().inspect(|pid| world.wake(*pid, world.now));
                        continue;
                    }
                    GatewayOutput::Send { seat, message, .. } => (seat, Some(message)),
                    GatewayOutput::Close(seat) => (seat, None),
                };
                let Some(wire) = self.wires.get_mut(&seat) else { continue };
                let bytes = message.as_ref().map_or(0, length_of);
                let uplink = match *port {
                    Port::Follower(at) => &mut self.visitors[at].uplink,
                    Port::Gateway(pid) | Port::Feeder(pid) => {
                        self.uplinks.entry(pid).or_insert(self.crowd.voters_line)
                    }
                };
                let at = uplink.send(world.now, bytes) + wire.one_way;
                let visitor = &self.visitors[wire.visitor];
                match (&mut *liar, message) {
                    (Some(liar), Some(truth)) => {
                        let told = liar.tell(world.now, visitor.id, truth.clone());
                        self.lies_told += usize::from(told != [(Duration::ZERO, truth)]);
                        wire.coming
                            .extend(told.into_iter().map(|(delay, it)| (at + delay, Some(it))));
                    }
                    (_, message) => wire.coming.push_back((at, message)),
                }
            }
        }
    }

    fn deliver_to_visitors(&mut self, world: &World) {
        let now = world.now;
        for wire in self.wires.values_mut() {
            let visitor = &mut self.visitors[wire.visitor];
            while let Some((at, message)) = wire.coming.pop_front_if(|(at, _)| *at <= now) {
                let bytes = message.as_ref().map_or(0, length_of);
                let repair = visitor.downlink.repair(&mut self.rng, bytes, wire.one_way * 2);
                wire.down.push_back((visitor.downlink.carry(at, bytes) + repair, message));
            }
            let is_awake = now >= visitor.paused_until;
            while let Some((_, message)) = wire.down.pop_front_if(|(at, message)| {
                *at <= now
                    && is_awake
                    && !message.as_ref().is_some_and(|it| visitor.machine.must_wait(it))
            }) {
                world.note(&[visitor.id], "recv", format_args!("<- {:?} {message:?}", wire.link));
                match (wire.link, wire.connection, &mut visitor.hostile) {
                    (Some(link), ..) => visitor.hear(now, link, message),
                    (_, Some(connection), Some(hostile)) => hostile.hear(connection, message),
                    _ => {}
                }
            }
        }
    }
}

fn length_of(message: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(message).expect("counting bytes cannot fail")
}

impl World {
    /// Gives the guests and their gateways a turn, if one is due.
    pub(crate) fn tick_guests(&mut self) {
        let Some(mut guests) = self.guests.take_if(|it| it.tick_at <= self.now) else { return };
        guests.tick_at = self.now + TICK;
        self.visit(guests.tick_at);
        guests.deliver_to_gateways(self);
        guests.turn_gateways(self);
        guests.deliver_to_visitors(self);
        (0..guests.visitors.len()).for_each(|at| guests.turn_visitor(self, at));
        self.guests = Some(guests);
    }

    /// Ends the guests' faults, asks each correct one for all that it can do, and waits for the answers.
    pub fn serve_guests(&mut self) -> Result<(), Violation> {
        let visitors = self.guests.iter_mut().flat_map(|it| &mut it.visitors);
        visitors.for_each(|it| it.wishes.extend(Wish::ALL));
        self.await_guests(|_, _| true)
    }

    /// The same, with no further request. No view need follow then, so a watch is owed none that was given already.
    pub fn drain_guests(&mut self) -> Result<(), Violation> {
        self.await_guests(|visitor, it| it.wish != Wish::Watch || it.floor > visitor.shown)
    }

    fn await_guests(&mut self, is_owed: fn(&Visitor, &Request) -> bool) -> Result<(), Violation> {
        let Some(guests) = &mut self.guests else { return Ok(()) };
        guests.crowd.faults_per_second = 0.0;
        let asked_by = guests.visitors.iter().map(|it| it.paused_until).fold(self.now, Time::max);
        let asked_by = asked_by + TICK + self.setup.grain;
        loop {
            self.run_for(ms(50))?;
            let mut visitors = self.guests.iter().flat_map(|it| &it.visitors);
            match visitors.find_map(|it| it.first_owed(asked_by, is_owed)) {
                None if self.now > asked_by => return Ok(()),
                Some(what) if self.now > asked_by + RECOVERY_MAX => return Err(self.stall(&what)),
                _ => {}
            }
        }
    }
}
