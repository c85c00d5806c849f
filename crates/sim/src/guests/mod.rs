//! Light sites and observers in a simulated cluster: their links, their clients and their faults.
//!
//! They and the voters' gateways take a turn every [`TICK`]. A link keeps order, as TCP does.

mod plans;
mod promises;
mod visitor;

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use fastrand::Rng;
use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::{Gateway, GatewayOutput, LinkId, NodeId, SeatId, Site, Time};
use stillframe_liars::guests::LyingGateway;

pub use self::plans::Crowd;
use self::visitor::Request;
pub use self::visitor::{Visitor, Wish};
use crate::chaos::RECOVERY_MAX;
use crate::process::Pid;
use crate::{Violation, World, ms};

const TICK: Duration = ms(2);

/// One connection, with what is on its way in each direction.
struct Wire {
    visitor: usize,
    /// A hostile guest's further connections have none, and it reads nothing from them.
    link: Option<LinkId>,
    voter: Pid,
    /// The life of the voter's process that has taken it.
    life: Option<u32>,
    up: VecDeque<(Time, ToGateway)>,
    /// `None` is the end of the connection.
    down: VecDeque<(Time, Option<ToGuest>)>,
}

pub struct Guests {
    pub crowd: Crowd,
    pub visitors: Vec<Visitor>,
    /// How many messages lying gateways have changed or kept back.
    pub lies_told: usize,
    gateways: BTreeMap<Pid, (Gateway, Option<LyingGateway>)>,
    wires: BTreeMap<SeatId, Wire>,
    last_seat: SeatId,
    tick_at: Time,
    rng: Rng,
}

impl Guests {
    pub(crate) fn open_gateway(&mut self, pid: Pid, site: &Site, lies: bool) {
        let lie = self.rng.choice(&self.crowd.gateway_lies).filter(|_| lies);
        let gateway = site.gateway(Waker::noop().clone());
        self.gateways.insert(pid, (gateway, lie.copied().map(LyingGateway::new)));
    }

    /// Starts a second process with that visitor's key.
    pub fn add_copy_of(&mut self, visitor: usize) {
        let Visitor { roster, id, .. } = &self.visitors[visitor];
        let copy = Visitor::new(roster.clone(), *id, None, &mut self.rng);
        self.visitors.push(copy);
    }

    fn connect(&mut self, visitor: usize, link: Option<LinkId>, voter: NodeId) -> SeatId {
        let (life, up, down) = Default::default();
        self.last_seat += 1;
        self.wires
            .insert(self.last_seat, Wire { visitor, link, voter: voter.into(), life, up, down });
        self.last_seat
    }

    fn disconnect(&mut self, is_it: impl Fn(&Wire) -> bool) {
        for (seat, wire) in self.wires.extract_if(.., |_, wire| is_it(wire)) {
            self.gateways.entry(wire.voter).and_modify(|(gateway, _)| gateway.handle_closed(seat));
        }
    }

    fn deliver_to_gateways(&mut self, world: &World) {
        for (seat, wire) in &mut self.wires {
            let (process, visitor) =
                (&world.processes[wire.voter], &mut self.visitors[wire.visitor]);
            if self.crowd.hidden.contains(process.id) {
                continue;
            }
            let is_alive = process.is_up() && wire.life.is_none_or(|life| life == process.life);
            let Some((gateway, liar)) = self.gateways.get_mut(&wire.voter).filter(|_| is_alive)
            else {
                // A machine that has lost power says nothing until it is back.
                if process.is_up() && wire.up.pop_front().is_some() {
                    wire.down.push_back((world.now + visitor.one_way, None));
                }
                continue;
            };
            let is_due = |(at, _): &mut (Time, _)| *at <= world.now && !process.paused;
            while let Some((_, message)) = wire.up.pop_front_if(is_due) {
                if wire.life.replace(process.life).is_none() {
                    gateway.handle_seat(process.clock.read(world.now), *seat, visitor.key());
                    wire.link.inspect(|link| visitor.machine.handle_opened(*link));
                    visitor.has_news = true;
                }
                let bytes = length_of(&message);
                let heard = match liar {
                    Some(liar) => liar.hear(visitor.id, message),
                    None => Some(message),
                };
                self.lies_told += usize::from(heard.is_none());
                heard.into_iter().for_each(|it| gateway.handle_message(*seat, it, bytes));
            }
        }
    }

    fn turn_gateways(&mut self, world: &mut World) {
        for (pid, (gateway, liar)) in &mut self.gateways {
            let process = &world.processes[*pid];
            if !process.is_up() || process.paused {
                continue;
            }
            let now = process.clock.read(world.now);
            gateway.advance(now);
            while let Some(output) = gateway.poll_output() {
                let (seat, message) = match output {
                    GatewayOutput::WakeReader | GatewayOutput::WakeSite => {
                        world.wake(*pid, world.now);
                        continue;
                    }
                    GatewayOutput::Send { seat, message, bytes } => {
                        gateway.handle_sent(now, seat, bytes);
                        (seat, Some(message))
                    }
                    GatewayOutput::Close(seat) => (seat, None),
                };
                let Some(wire) = self.wires.get_mut(&seat) else { continue };
                let visitor = &self.visitors[wire.visitor];
                let at = world.now + visitor.one_way;
                match (&mut *liar, message) {
                    (Some(liar), Some(truth)) => {
                        let told = liar.tell(visitor.id, truth.clone());
                        self.lies_told += usize::from(told != [truth] || !liar.delay().is_zero());
                        wire.down.extend(told.into_iter().map(|it| (at + liar.delay(), Some(it))));
                    }
                    (_, message) => wire.down.push_back((at, message)),
                }
            }
        }
    }

    fn deliver_to_visitors(&mut self, now: Time) {
        for wire in self.wires.values_mut() {
            let visitor = &mut self.visitors[wire.visitor];
            let is_awake = now >= visitor.paused_until;
            while let Some((_, message)) = wire.down.pop_front_if(|(at, _)| *at <= now && is_awake)
            {
                wire.link
                    .into_iter()
                    .zip([message])
                    .for_each(|(link, it)| visitor.hear(now, link, it));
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
        guests.deliver_to_visitors(self.now);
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
