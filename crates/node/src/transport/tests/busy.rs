//! A transport whose process, or whose peer's, is short of processor time.

use std::time::{Duration, Instant};

use socket2::{SockFilter, SockRef};
use stillframe_core::NodeId;
use stillframe_core::message::Lane::Bulk;

use super::{End, connected, ends, run_until};
use crate::transport::link::LinkId;
use crate::transport::receive::{BEGINNINGS_MIN, OPENINGS_MAX};
use crate::transport::stream::UNACKNOWLEDGED_MAX;

fn segment_bytes(end: &End, peer: NodeId) -> Option<u32> {
    end.transport.links[LinkId { peer, lane: Bulk }].segment_bytes
}

/// Has `from` send to the other end, which takes no turn, until the kernel gives the connection up.
fn send_until_timed_out(ends: &mut [End], from: usize) {
    let to = 1 - from as NodeId;
    let (_, connection) = ends[from].transport.connections.iter().next().unwrap();
    let limit = Some(Duration::from_secs(1));
    SockRef::from(&connection.stream.socket).set_tcp_user_timeout(limit).unwrap();
    (0..8).for_each(|_| ends[from].send(to, Bulk, &[0; 1 << 19]));
    run_until(&mut ends[from..=from], |ends| ends[0].heard.links.contains(&(to, false)));
}

#[test]
fn packets_shrink_if_they_are_lost_and_not_if_the_peer_only_stops_reading() {
    for are_lost in [false, true] {
        let mut ends = connected(2, Bulk);
        if are_lost {
            let (_, deaf) = ends[0].transport.connections.iter().next().unwrap();
            let lose_all = [SockFilter::new(0x06, 0, 0, 0)];
            SockRef::from(&deaf.stream.socket).attach_filter(&lose_all).unwrap();
        }
        send_until_timed_out(&mut ends, 1);
        assert_eq!(segment_bytes(&ends[1], 0).is_some(), are_lost);
    }
}

#[test]
fn a_node_that_is_asked_to_dial_again_shrinks_no_packets_if_it_had_only_stopped_reading() {
    for have_arrived in [false, true] {
        let mut ends = connected(2, Bulk);
        if have_arrived {
            send_until_timed_out(&mut ends, 0);
        }
        let transport = &mut ends[1].transport;
        transport.connections[0].began = transport.now - UNACKNOWLEDGED_MAX;
        transport.call_back(0, Bulk);
        assert_eq!(segment_bytes(&ends[1], 0).is_none(), have_arrived);
    }
}

#[test]
fn few_dials_begin_while_earlier_ones_wait_for_their_next_step() {
    let mut ends = ends(61);
    (1..61).for_each(|peer| ends[0].send(peer, Bulk, b"hi"));
    ends[0].transport.flush();
    assert_eq!(ends[0].transport.connections.len(), OPENINGS_MAX);
    ends[0].transport.wait(Instant::now()).unwrap();
    assert_eq!(ends[0].transport.connections.len(), OPENINGS_MAX + BEGINNINGS_MIN);

    // The first forty never answer, and must not hold the rest back.
    let _mute = Vec::from_iter(ends.drain(1..41));
    run_until(&mut ends, |ends| ends[1..].iter().all(|end| end.has(0, b"hi")));
    assert_eq!(ends[0].transport.connections.len(), 60);
}

#[test]
fn accepted_handshakes_that_have_begun_finish_before_the_rest_begin() {
    let mut ends = ends(31);
    ends[1..].iter_mut().for_each(|end| end.send(0, Bulk, b"hi"));
    for _ in 0..2 {
        ends.iter_mut().rev().for_each(End::turn);
    }
    assert_eq!(ends[0].heard.frames.len(), 0);
    ends.iter_mut().rev().for_each(End::turn);
    assert_eq!(ends[0].heard.frames.len(), OPENINGS_MAX);
}

#[test]
fn a_dial_does_not_time_out_while_its_answer_waits_to_be_read() {
    let mut ends = ends(2);
    ends[0].send(1, Bulk, b"hi");
    ends[0].turn();
    run_until(&mut ends[1..], |ends| {
        ends[0].transport.connections.iter().any(|it| it.1.heard.is_some())
    });
    let transport = &mut ends[0].transport;
    transport.connections[0].began -= Duration::from_secs(11);
    transport.upkeep_at = transport.now;
    run_until(&mut ends, |ends| ends[1].has(0, b"hi"));
    assert!(!ends[0].heard.links.contains(&(1, false)));
}
