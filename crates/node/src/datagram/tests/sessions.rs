use std::sync::Arc;

use stillframe_core::Roster;

use super::net::{Datagram, Net};
use super::noise;
use crate::datagram::wire::{Header, Kind};
use crate::testing::keys;

fn handshakes(net: &Net, id: usize) -> u64 {
    net.ends[id].metrics.handshakes.get()
}

#[test]
fn all_pairs_meet_unasked_and_then_fall_quiet() {
    let mut net = Net::new(20);
    net.run(1000);
    for id in 0..20 {
        let met = net.ends[id].heard.meetings.iter().map(|(peer, _)| *peer);
        assert_eq!(std::collections::BTreeSet::from_iter(met).len(), 19);
        assert!(handshakes(&net, id) < 30, "most handshakes crossed");
    }
    net.log.clear();
    net.run(60_000);
    assert!(net.log.is_empty());
}

#[test]
fn members_that_start_together_with_a_message_for_all_shake_hands_about_once_a_pair() {
    let (mut net, all) = (Net::new(40), Vec::from_iter(0..40));
    net.ends.iter_mut().for_each(|end| _ = end.sender.send(net.now, &all, "test", b"all"));
    net.run(200);
    for id in 0..40 {
        assert_eq!(net.got(id).len(), 39);
        assert!(handshakes(&net, id) < 50);
    }
}

#[test]
fn a_message_waits_for_its_session_which_goes_first() {
    let mut net = Net::new(40);
    assert!(!net.send(0, 20, b"early"));
    net.run(40);
    assert_eq!(net.got(20), [b"early"]);
}

#[test]
fn handshakes_that_cross_lose_no_message_whichever_datagram_is_late() {
    for late in 0..8 {
        let (mut net, mut seen) = (Net::new(2), 0);
        let mut delayed = Vec::new();
        for turn in 0..30 {
            net.send(0, 1, &[turn]);
            net.send(1, 0, &[turn]);
            net.step();
            delayed.extend(net.flying.extract_if(.., |_| (seen == late, seen += 1).0));
            if turn == 15 {
                net.flying.append(&mut delayed);
            }
        }
        net.run(100);
        assert_eq!((net.got(0).len(), net.got(1).len()), (30, 30), "datagram {late} was late");
    }
}

#[test]
fn a_restarted_member_has_a_session_one_round_trip_after_either_end_sends() {
    for (from, to) in [(0, 30), (30, 0)] {
        let mut net = Net::settled(40);
        net.restart(0, |_| {});
        net.send(from, to, b"first");
        // A hop for that datagram, and the round trip.
        net.run(if from == 0 { 30 } else { 40 });
        assert!(net.ends[0].heard.meetings.iter().any(|(peer, _)| *peer == 30));
        assert!(net.passes(0, 30) && net.passes(30, 0));
    }
}

#[test]
fn a_member_restarts_again_and_again_with_its_clock_ever_further_back() {
    let mut net = Net::settled(2);
    for _ in 0..20 {
        let began = net.ends[0].endpoint.local.began;
        net.restart(0, |_| {});
        net.ends[0].endpoint.local.began = began - net.now * 2;
        net.run(50);
        assert!(net.passes(0, 1) && net.passes(1, 0));
    }
}

#[test]
fn replays_of_all_that_was_ever_sent_break_nothing_and_deliver_nothing() {
    let mut net = Net::new(2);
    for id in [0, 1, 0, 1, 0] {
        net.restart(id, |_| {});
        net.send(1 - id, id, b"stray");
        net.run(200);
        assert!(net.passes(0, 1) && net.passes(1, 0));
    }
    let (tape, stranger) = (net.log.clone(), net.stranger());
    let replay = |net: &mut Net| {
        for Datagram { to, bytes, .. } in &tape {
            net.deliver(&stranger, *to, bytes);
        }
        net.flying.extend(tape.clone());
        net.step();
    };
    for _ in 0..50 {
        replay(&mut net);
        assert!(net.got(0).is_empty() && net.got(1).is_empty());
        assert!(net.passes(0, 1) && net.passes(1, 0));
    }
    net.restart(0, |_| {});
    (0..4).for_each(|_| replay(&mut net));
    assert!(net.passes(0, 1) && net.passes(1, 0));
}

#[test]
fn an_unproven_address_never_gets_more_than_it_sent() {
    let mut net = Net::new(2);
    net.ends[1].heard.says = noise(500);
    net.run(1000);
    assert!(net.passes(0, 1) && net.passes(1, 0));
    let (tape, stranger) = (net.log.clone(), net.stranger());
    let mut answered = 0;
    for Datagram { to, bytes, .. } in tape {
        for length in [bytes.len(), 30, 15] {
            net.restart(to, |_| {});
            net.ends[to].heard.says = noise(100);
            net.log.clear();
            net.deliver(&stranger, to, &bytes[..length]);
            net.run(1000);
            let back = net.log.iter().filter(|datagram| datagram.to == usize::MAX);
            let back = back.map(|datagram| datagram.bytes.len()).sum::<usize>();
            assert!(back <= length);
            answered += back;
        }
    }
    assert!(answered > 0);
}

#[test]
fn strangers_cost_no_handshake_and_a_flooding_member_leaves_others_theirs() {
    let mut net = Net::settled(3);
    let (stranger, before) = (net.stranger(), handshakes(&net, 0));
    for index in 0..500 {
        let header = Header { kind: Kind::Hello, from: 2, index, number: u64::MAX };
        net.deliver(&stranger, 0, &[&header.encode()[..], &noise(100)].concat());
    }
    assert_eq!(handshakes(&net, 0), before);
    for turn in 0..100 {
        net.restart(1, |_| {});
        if turn == 95 {
            net.restart(2, |_| {});
        }
        net.step();
    }
    assert!(handshakes(&net, 0) - before < 60);
    assert!(net.passes(2, 0) && net.passes(0, 2));
}

#[test]
fn another_key_cluster_or_roster_gets_no_session() {
    for case in 0..3 {
        let mut net = Net::new(2);
        net.restart(1, |config| {
            let mut listing = config.roster.listing().clone();
            match case {
                0 => config.keys = keys(9),
                1 => listing.cluster = [2; 16],
                _ => {}
            }
            config.roster = Arc::new(Roster::new(listing, None).unwrap());
        });
        if case == 2 {
            net.ends[1].heard.says = b"another roster".into();
        }
        net.run(2000);
        assert!(net.ends.iter().all(|end| end.heard.meetings.is_empty()));
        assert!(net.send(0, 1, b"by TCP") && net.send(1, 0, b"by TCP"));
    }
}

#[test]
fn a_key_that_the_roster_replaces_is_cut_off() {
    let mut net = Net::settled(2);
    let mut listing = net.ends[0].config.roster.listing().clone();
    listing.members[1].keys = keys(9).public();
    net.ends[0].endpoint.set_roster(&Roster::new(listing, None).unwrap());
    assert!(!net.passes(1, 0) && !net.passes(0, 1));
}

#[test]
fn a_greeting_that_has_ceased_to_hold_is_never_passed_on() {
    let mut net = Net::new(2);
    net.loses = Box::new(|datagram| datagram.from == 1 && datagram.kind() == Kind::Hello);
    (net.ends[0].heard.says, net.ends[1].heard.says) = (b"old".into(), b"any".into());
    net.step();
    net.ends[0].heard.says = b"new".into();
    net.run(100);
    assert_eq!(net.ends[1].heard.meetings, [(0, b"new".into())]);
}
