//! What a guest can dial: a voter's gateway, a voter's feeder, or a follower's feeder.

use stillframe_core::message::guest::ToGateway;
use stillframe_core::roster::SigningKey;
use stillframe_core::{Feeder, Gateway, GatewayOutput, SeatId, Time};

use super::Visitor;
use crate::World;
use crate::process::Pid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Port {
    Gateway(Pid),
    Feeder(Pid),
    /// That of the visitor at this place.
    Follower(usize),
}

/// The process behind a port.
pub(super) struct Host {
    pub is_up: bool,
    pub is_paused: bool,
    pub life: u32,
    /// Its own clock's reading.
    pub now: Time,
}

impl Port {
    pub fn voter(self) -> Option<Pid> {
        if let Self::Gateway(pid) | Self::Feeder(pid) = self { Some(pid) } else { None }
    }

    pub fn host(self, world: &World, visitors: &[Visitor]) -> Host {
        match self {
            Self::Gateway(pid) | Self::Feeder(pid) => {
                let process = &world.processes[pid];
                let now = process.clock.read(world.now);
                Host { is_up: process.is_up(), is_paused: process.paused, life: process.life, now }
            }
            Self::Follower(at) => {
                let Visitor { paused_until, life, .. } = visitors[at];
                Host { is_up: true, is_paused: world.now < paused_until, life, now: world.now }
            }
        }
    }
}

pub(super) enum Server {
    Gateway(Box<Gateway>),
    Feeder(Box<Feeder>),
}

impl Server {
    pub fn handle_seat(&mut self, now: Time, seat: SeatId, key: SigningKey) {
        match self {
            Self::Gateway(it) => it.handle_seat(now, seat, key),
            Self::Feeder(it) => it.handle_seat(seat, key),
        }
    }

    pub fn handle_message(&mut self, now: Time, seat: SeatId, message: ToGateway, bytes: usize) {
        match self {
            Self::Gateway(it) => it.handle_message(seat, message, bytes),
            Self::Feeder(it) => it.handle_message(now, seat, message),
        }
    }

    pub fn handle_closed(&mut self, seat: SeatId) {
        match self {
            Self::Gateway(it) => it.handle_closed(seat),
            Self::Feeder(it) => it.handle_closed(seat),
        }
    }

    /// Gives it a turn, and has all that it sends leave at once.
    pub fn turn(&mut self, now: Time) -> Vec<GatewayOutput> {
        match self {
            Self::Gateway(it) => {
                it.advance(now);
                let outputs = Vec::from_iter(std::iter::from_fn(|| it.poll_output()));
                for output in &outputs {
                    if let GatewayOutput::Send { seat, bytes, .. } = *output {
                        it.handle_sent(now, seat, bytes);
                    }
                }
                outputs
            }
            Self::Feeder(it) => {
                it.advance(now);
                std::iter::from_fn(|| it.poll_output()).collect()
            }
        }
    }
}
