//! The liars of the feed: who they are, and a hostile follower's further connections.

use std::collections::BTreeMap;

use stillframe_core::message::guest::{ToGateway, ToGuest};
use stillframe_core::{SeatId, Time};
use stillframe_liars::guests::{Connection, FeedCast, HostileFollower, LyingGateway};

use super::{Guests, Port, length_of};
use crate::World;

pub(super) struct Hostile {
    pub liar: HostileFollower,
    seats: BTreeMap<Connection, SeatId>,
}

impl Hostile {
    pub fn hear(&mut self, connection: Connection, message: Option<ToGuest>) {
        message.is_none().then(|| self.seats.remove(&connection));
        (self.liar.reads() || message.is_none()).then(|| self.liar.hear(connection, message));
    }
}

impl World {
    /// From now on they lie. A voter among them stops when it next starts, unless it is corrupt.
    pub fn turn_feed_liars(&mut self, cast: &FeedCast) {
        let guests = self.guests.as_mut().expect("followers have been admitted");
        for (id, lie) in &cast.feeders {
            let at = guests.visitors.iter().position(|it| it.id == *id);
            at.inspect(|at| guests.visitors[*at].feed_lie = Some(*lie));
            let port = at.map_or(Port::Feeder((*id) as usize), Port::Follower);
            let liar = Some(LyingGateway::new(*lie, self.roster.clone()));
            guests.servers.entry(port).and_modify(|server| server.1 = liar);
        }
        for visitor in &mut guests.visitors {
            let Some(lie) = cast.hostile.get(&visitor.id) else { continue };
            let liar = HostileFollower::new(*lie, visitor.id, visitor.keys.clone());
            visitor.hostile = Some(Hostile { liar, seats: BTreeMap::new() });
            self.watch.dishonest_guests.insert(visitor.id);
        }
    }
}

impl Guests {
    pub(super) fn turn_hostile(&mut self, world: &World, at: usize) {
        let Some(mut hostile) = self.visitors[at].hostile.take() else { return };
        let gone = hostile.seats.iter().filter(|(_, seat)| !self.wires.contains_key(seat));
        Vec::from_iter(gone.map(|it| *it.0)).into_iter().for_each(|it| hostile.hear(it, None));
        for (connection, message) in
            hostile.liar.turn(world.now, self.visitors[at].machine.roster())
        {
            let dial = || self.connect(world, at, None, connection.0);
            let seat = hostile.seats.entry(connection).or_insert_with(dial);
            let (wire, message) = (self.wires.get_mut(seat), ToGateway::Feed(message));
            let wire = wire.expect("those that are gone have been forgotten");
            let left_at: Time = self.visitors[at].uplink.send(world.now, length_of(&message));
            wire.connection = Some(connection);
            wire.up.push_back((left_at + wire.one_way, message));
            self.lies_told += 1;
        }
        self.visitors[at].hostile = Some(hostile);
    }
}
