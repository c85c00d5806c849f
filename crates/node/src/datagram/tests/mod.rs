mod cost;
mod net;
mod paths;
mod sessions;

use std::net::Ipv6Addr;

use self::net::Net;
use super::wire::{MESSAGE_BYTES_MAX, PART_BYTES_MAX};

fn noise(length: usize) -> Vec<u8> {
    std::iter::repeat_with(|| fastrand::u8(..)).take(length).collect()
}

#[test]
fn messages_of_every_size_arrive_whole_and_once_however_their_parts_are_ordered_or_repeated() {
    let mut net = Net::settled(2);
    for length in [1, 100, PART_BYTES_MAX, PART_BYTES_MAX + 1, 16 << 10, MESSAGE_BYTES_MAX] {
        let mut messages = [noise(length), noise(length), noise(length)];
        messages.iter().for_each(|message| _ = net.send(0, 1, message));
        net.step();
        net.flying.extend(net.flying.clone());
        fastrand::shuffle(&mut net.flying);
        net.step();
        let mut got = net.got(1);
        got.sort();
        messages.sort();
        assert_eq!(got, messages);
    }
}

#[test]
fn both_ends_of_a_handshake_learn_its_round_trip_however_long_one_was_down() {
    let mut net = Net::new(2);
    net.ends[1].is_up = false;
    net.run(300);
    net.ends[1].is_up = true;
    net.run(1000);
    for end in &net.ends {
        assert_eq!(end.heard.round_trips[0].as_micros() / 1000, (2 * net::HOP).as_millis());
    }
}

#[test]
fn nothing_can_be_read_on_the_way_or_changed() {
    let mut net = Net::settled(2);
    net.send(0, 1, b"a secret of some length");
    net.step();
    let sent = net.flying.pop().unwrap();
    assert!(!sent.bytes.windows(6).any(|bytes| bytes == b"secret"));
    for at in 0..sent.bytes.len() {
        let (mut flipped, mut cut) = (sent.clone(), sent.clone());
        flipped.bytes[at] ^= 1;
        cut.bytes.truncate(at);
        net.flying.extend([flipped, cut]);
    }
    net.run(100);
    assert!(net.got(1).is_empty());
    net.flying.push(sent);
    net.step();
    assert_eq!(net.got(1), [b"a secret of some length"]);
}

#[test]
fn a_peers_unfinished_messages_displace_only_its_own() {
    let (mut net, long) = (Net::settled(3), noise(2 * PART_BYTES_MAX));
    net.send(0, 2, &long);
    net.step();
    let late = net.flying.pop().unwrap();
    let mut withheld = Vec::new();
    for _ in 0..20 {
        net.send(1, 2, &long);
        net.step();
        withheld.push(net.flying.pop().unwrap());
    }
    net.flying.extend([withheld.remove(0), late]);
    net.step();
    assert_eq!(net.ends[2].heard.messages, [(0, long)]);
}

#[test]
fn two_threads_send_by_one_session_at_once() {
    let mut net = Net::settled(2);
    let (now, long) = (net.now, noise(3000));
    std::thread::scope(|scope| {
        for mut sender in [(); 2].map(|()| net.ends[0].endpoint.sender()) {
            let long = &long;
            scope.spawn(move || {
                (0..10).for_each(|_| _ = sender.send(now, &[1], "test", long));
                sender.flush();
            });
        }
    });
    net.run(20);
    assert_eq!(net.got(1), vec![long; 20]);
}

#[test]
fn members_speak_over_ipv6() {
    let mut net = Net::at(Ipv6Addr::LOCALHOST.into(), 2);
    net.run(100);
    assert!(net.passes(0, 1) && net.passes(1, 0));
}
