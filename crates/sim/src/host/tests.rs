//! Times a question between stand-ins for nodes, which do nothing else.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::crypto::Digest;
use stillframe_core::message::Lane;
use stillframe_core::{Machine, Message, NodeId, Output, RequestId, Status, Time};

use super::Hardware;
use crate::network::Geography;
use crate::process::Input;
use crate::{Setup, World, ms};

const ROUND_TRIP: Duration = ms(20);
/// Hashing this takes 9 ms.
const HEAVY_BYTES: usize = 20_000_000;

/// A scan sends member 2 a small message, which it returns. News of a sync makes it work.
struct Echo(NodeId, VecDeque<Output>);

impl Machine for Echo {
    fn handle_message(&mut self, _: Time, from: NodeId, message: Message) {
        if self.0 == 2 {
            self.1.push_back(Output::Send { to: vec![from], message });
        }
    }
    fn handle_scan(&mut self, _: Time, _: RequestId) {
        self.1.push_back(Output::Send { to: vec![2], message: Message::Beat });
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
    reader_lane: None,
    driver_nice: 0,
};

/// Members 0 and 1 share a machine, and so do 2 and 3.
fn world(hardware: Hardware) -> World {
    let geography = Geography { round_trip_near: ROUND_TRIP, ..Geography::default() };
    let grain = Duration::from_micros(50);
    let mut world = World::new(Setup { geography, grain, measuring: true, ..Setup::new(4) });
    world.put_on_hosts(hardware);
    for id in 0..4 {
        world.corrupt(id, Box::new(move |_| Box::new(Echo(id, VecDeque::new()))));
    }
    world.start_all();
    world
}

/// The whole milliseconds, beyond a round trip, until member 0 has its message back. The `busy`
/// begin their work a millisecond before the message arrives.
fn delay(world: &mut World, busy: &[usize]) -> u128 {
    let heard = |world: &World| world.meter.traffic.values().map(|at| at[0].messages_in).sum();
    let (start, before): (_, u64) = (world.now(), heard(world));
    world.scan(0);
    world.run_for(ROUND_TRIP / 2 - ms(1)).unwrap();
    busy.iter().for_each(|pid| world.feed(*pid, Input::Synced(0)));
    assert!(world.run_until(ms(1000), |world| heard(world) > before).unwrap());
    let took = world.now() - start;
    world.run_for(ms(100)).unwrap();
    (took - ROUND_TRIP).as_millis()
}

fn delay_when_connected(hardware: Hardware, busy: &[usize]) -> u128 {
    let mut world = world(hardware);
    delay(&mut world, &[]);
    delay(&mut world, busy)
}

#[test]
fn only_a_first_message_waits_for_a_handshake_and_its_answer_does_not() {
    let mut world = world(HARDWARE);
    assert_eq!([delay(&mut world, &[]), delay(&mut world, &[])], [41, 0]);
    assert_eq!([0, 1, 2].map(|pid| world.usage(pid).handshakes), [1, 0, 1]);
}

#[test]
fn a_message_waits_behind_its_drivers_turn_unless_its_lane_has_a_thread() {
    assert_eq!(delay_when_connected(HARDWARE, &[2]), 8);
    let reader_lane = Some(Message::Beat.lane());
    assert_eq!(delay_when_connected(Hardware { reader_lane, ..HARDWARE }, &[2]), 0);
    let reader_lane = Some(Lane::Bulk);
    assert_eq!(delay_when_connected(Hardware { reader_lane, ..HARDWARE }, &[2]), 8);
}

#[test]
fn a_reader_waits_for_a_core_unless_the_drivers_yield() {
    let hardware = Hardware { reader_lane: Some(Lane::Control), ..HARDWARE };
    assert_eq!(delay_when_connected(hardware, &[3]), 0);
    assert!(delay_when_connected(hardware, &[2, 3]) >= 2);
    assert_eq!(delay_when_connected(Hardware { driver_nice: 10, ..hardware }, &[2, 3]), 0);
}
