//! Times a question between stand-ins for nodes, which do nothing else.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::message::Read;
use stillframe_core::{Machine, Message, Node, NodeId, Output, RequestId, Site, Status, Time};

use super::Hardware;
use crate::network::Geography;
use crate::process::Input;
use crate::{Setup, World, ms};

const ROUND_TRIP: Duration = ms(20);
/// Hashing this takes 9 ms.
const HEAVY_BYTES: usize = 20_000_000;

/// A scan sends member 2 the message, which it returns. News of a sync makes it work.
struct Echo(NodeId, VecDeque<Output>, Message);

impl Machine for Echo {
    fn handle_message(&mut self, _: Time, from: NodeId, message: Message) {
        if self.0 == 2 {
            self.1.push_back(Output::Send { to: vec![from], message });
        }
    }
    fn handle_scan(&mut self, _: Time, _: RequestId) {
        self.1.push_back(Output::Send { to: vec![2], message: self.2.clone() });
    }
    fn handle_synced(&mut self, _: Time, _: u64) {
        Digest::of(&vec![0; HEAVY_BYTES]);
    }
    fn poll_output(&mut self) -> Option<Output> {
        self.1.pop_front()
    }
    fn deadline(&self) -> Time {
        Time::MAX
    }
    fn handle_link(&mut self, _: Time, _: NodeId, _: bool) {}
    fn handle_update(&mut self, _: Time, _: RequestId, _: Bytes) {}
    fn handle_cancel(&mut self, _: RequestId) {}
    fn advance(&mut self, _: Time) {}
    fn status(&self, _: Time) -> Status {
        unreachable!("no test asks")
    }
}

const HARDWARE: Hardware = Hardware {
    nodes: 2,
    cores: 2,
    slowness: (1.0, 1.0),
    tunnel_packet_bytes: Some(1500),
    pauses_per_second: [0.0; 2],
    pause_max: Duration::ZERO,
    pause_skew: 0.0,
    driver_nice: 0,
};

const DATAGRAM: Message = Message::Skipping;
const BULK: Message = Message::Subscribe { on: true };
const POLL: Message = Message::Read(Read::Ping(0));

/// Members 0 and 1 share a machine, and so do 2 and 3.
fn world(hardware: Hardware, message: Message) -> World {
    let geography = Geography { round_trip_near: ROUND_TRIP, ..Geography::default() };
    let grain = Duration::from_micros(50);
    let mut world = World::new(Setup { geography, grain, measuring: true, ..Setup::new(4) });
    world.put_on_hosts(hardware);
    for id in 0..4 {
        let message = message.clone();
        world.corrupt(id, Box::new(move |_| Box::new(Echo(id, VecDeque::new(), message.clone()))));
    }
    world.start_all();
    world
}

/// Member 2 has a real reader, which answers pings, beside its stand-in for a driver.
fn with_reader(hardware: Hardware) -> World {
    let mut world = world(hardware, POLL);
    let (keys, tuning) = (world.keys[2].clone(), world.setup.tuning.clone());
    let records = vec![Node::first_record()];
    let mut site = Site::new(world.roster.clone(), 2, keys, tuning, records, [0; 32], Time::ZERO);
    world.processes[2].reader = Some(site.take_reader());
    world
}

/// The whole milliseconds, beyond a round trip, until member 0 has its message back. The `busy`
/// begin their work a millisecond before the message arrives.
fn delay(world: &mut World, answer: &str, busy: &[usize]) -> u128 {
    let heard = |world: &World| {
        let answers = world.meter.traffic.iter().filter(|(kind, _)| answer == *kind);
        answers.map(|(_, at)| at[0].messages_in).sum()
    };
    let (start, before): (_, u64) = (world.now(), heard(world));
    world.scan(0);
    world.run_for(ROUND_TRIP / 2 - ms(1)).unwrap();
    busy.iter().for_each(|pid| world.feed(*pid, Input::Synced(0)));
    assert!(world.run_until(ms(1000), |world| heard(world) > before).unwrap());
    let took = world.now() - start;
    world.run_for(ms(100)).unwrap();
    (took - ROUND_TRIP).as_millis()
}

#[test]
fn only_a_first_message_waits_for_a_handshake_and_its_answer_does_not() {
    let mut world = world(HARDWARE, BULK);
    assert_eq!([(); 2].map(|()| delay(&mut world, "Subscribe", &[])), [41, 0]);
    assert_eq!([0, 1, 2].map(|pid| world.usage(pid).handshakes), [1, 0, 1]);
}

#[test]
fn a_datagram_needs_no_connection_and_stays_lost() {
    let mut world = world(HARDWARE, DATAGRAM);
    assert_eq!((delay(&mut world, "Skipping", &[]), world.usage(0).handshakes), (0, 0));
    let answers = |message: Message, kind: &str| {
        let mut world = self::world(HARDWARE, message);
        world.network.noise.packet_loss = 0.3;
        (0..100).for_each(|_| _ = world.scan(0));
        world.run_for(ms(1000)).unwrap();
        world.meter.traffic[kind][0].messages_in
    };
    assert_eq!(answers(BULK, "Subscribe"), 100);
    assert!((35..65).contains(&answers(DATAGRAM, "Skipping")));
}

#[test]
fn a_message_waits_behind_its_drivers_turn_unless_it_is_for_the_reader() {
    assert_eq!(delay(&mut world(HARDWARE, DATAGRAM), "Skipping", &[2]), 8);
    assert_eq!(delay(&mut world(HARDWARE, POLL), "Ping", &[2]), 8);
    assert_eq!(delay(&mut with_reader(HARDWARE), "Pong", &[2]), 0);
}

#[test]
fn a_reader_waits_for_a_core_unless_the_drivers_yield() {
    let delay = |hardware, busy| delay(&mut with_reader(hardware), "Pong", busy);
    assert_eq!(delay(HARDWARE, &[3]), 0);
    assert!(delay(HARDWARE, &[2, 3]) >= 2);
    assert_eq!(delay(Hardware { driver_nice: 10, ..HARDWARE }, &[2, 3]), 0);
}
