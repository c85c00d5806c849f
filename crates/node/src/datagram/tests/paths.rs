use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::Waker;
use std::time::Instant;

use socket2::SockRef;
use stillframe_core::NodeId;

use super::net::{End, HOP, Net, socket};
use crate::datagram::Endpoint;

/// Sends from 0 to 1 at every step. Returns for how many the path was silent.
fn stream(net: &mut Net, ms: u64) -> u64 {
    let step = |_| (net.send(0, 1, b"stream"), net.step()).0;
    (0..ms / 10).map(step).map(u64::from).sum()
}

#[test]
fn a_path_cut_either_way_is_silent_after_about_a_second_and_works_as_soon_as_it_heals() {
    for cut in [0, 1] {
        let mut net = Net::settled(2);
        net.loses = Box::new(move |datagram| datagram.from == cut);
        for turn in 0..3000 {
            net.send(1, 0, b"back");
            let is_silent = stream(&mut net, 10) > 0;
            assert!(if is_silent { turn > 80 } else { turn < 130 }, "at step {turn}");
        }
        net.loses = Box::new(|_| false);
        assert!(net.passes(0, 1));
        stream(&mut net, 30);
        assert_eq!(stream(&mut net, 1000), 0);
        assert!(net.ends[0].metrics.handshakes.get() <= 2);
    }
}

#[test]
fn a_path_that_loses_a_tenth_is_never_silent() {
    let (mut net, mut random) = (Net::settled(2), fastrand::Rng::with_seed(1));
    net.loses = Box::new(move |_| random.u8(..10) == 0);
    assert_eq!(stream(&mut net, 60_000), 0);
}

#[test]
fn questions_and_answers_need_no_other_datagram_however_rare() {
    let mut net = Net::settled(2);
    for _ in 0..10 {
        assert!(net.passes(0, 1) && net.passes(1, 0));
        net.run(5000);
    }
    assert_eq!(net.log.len(), 20);
}

#[test]
fn dead_members_are_called_rarely_and_only_while_there_is_something_to_say() {
    for has_met in [false, true] {
        let mut net = if has_met { Net::settled(2) } else { Net::new(2) };
        net.ends[1].is_up = false;
        assert!(stream(&mut net, 60_000) > 5800);
        assert!(net.log.len() < 30 + if has_met { 6000 } else { 0 });
        net.run(10_000);
        net.log.clear();
        net.run(60_000);
        assert!(net.log.is_empty());
        net.restart(1, |_| {});
        net.run(50);
        assert_eq!(stream(&mut net, 100), 0);
    }
}

#[test]
fn a_member_behind_a_router_is_reached_where_it_last_spoke_from_and_keeps_that_open() {
    let mut net = Net::new(2);
    net.hide(1);
    net.run(100);
    assert!(net.passes(0, 1));
    net.hide(1);
    assert!(net.passes(1, 0) && net.passes(0, 1));
    net.log.clear();
    net.run(100_000);
    assert!((4..=5).contains(&net.log.iter().filter(|datagram| datagram.from == 1).count()));

    net.restart(0, |_| {});
    net.send(1, 0, b"to its last process");
    net.run(60);
    assert!(net.passes(0, 1) && net.passes(1, 0));
}

#[test]
fn a_copy_that_arrives_first_from_elsewhere_diverts_a_path_only_briefly() {
    let mut net = Net::settled(2);
    net.send(1, 0, b"copied");
    net.step();
    let (copy, stranger) = (net.flying[0].bytes.clone(), net.stranger());
    net.deliver(&stranger, 0, &copy);
    assert_eq!(stream(&mut net, 1000), 0);
    assert!(net.passes(0, 1));
}

#[test]
fn each_address_of_a_name_is_tried() {
    let mut net = Net::new(2);
    let dead = net.stranger().local_addr().unwrap();
    for id in [0, 1] {
        let addresses = vec![dead, net.listed[1 - id]];
        net.ends[id].endpoint.set_addresses(1 - id as NodeId, addresses);
    }
    net.run(400);
    assert!(net.passes(0, 1) && net.passes(1, 0));
}

#[test]
fn a_path_that_loses_much_but_answers_takes_detours_at_both_ends_until_it_has_mended() {
    for losing in [0, 1] {
        let (mut net, mut random) = (Net::settled(2), fastrand::Rng::with_seed(1));
        net.loses = Box::new(move |datagram| datagram.from == losing && random.u8(..10) < 4);
        let both = |net: &mut Net| [net.send(1, 0, b"back"), stream(net, 10) > 0];
        (0..100).for_each(|_| _ = both(&mut net));
        assert!((0..1000).all(|_| both(&mut net) == [true; 2]));
        net.loses = Box::new(|_| false);
        (0..3200).for_each(|_| _ = both(&mut net));
        assert!((0..100).all(|_| both(&mut net) == [false; 2]));
    }
}

#[test]
fn a_path_that_loses_only_its_rare_large_datagrams_takes_detours_until_they_pass() {
    let mut net = Net::settled(2);
    let second = |net: &mut Net| (net.send(0, 1, &[0; 1000]), stream(net, 1000)).1;
    assert!((0..5).all(|_| second(&mut net) == 0));
    assert_eq!(net.log.iter().filter(|datagram| datagram.bytes.len() > 548).count(), 5);
    net.loses = Box::new(|datagram| datagram.bytes.len() > 548);
    (0..3).for_each(|_| _ = second(&mut net));
    assert!((0..40).all(|_| second(&mut net) == 100) && net.send(1, 0, b"back"));
    net.loses = Box::new(|_| false);
    (0..5).for_each(|_| _ = second(&mut net));
    assert_eq!(second(&mut net), 0);
    assert!(net.got(1).iter().all(|message| [6, 1000].contains(&message.len())));
}

#[test]
fn a_full_line_gets_no_copies_of_small_messages_however_many_it_loses() {
    let (mut net, mut random) = (Net::settled(2), fastrand::Rng::with_seed(1));
    net.loses = Box::new(move |datagram| datagram.from == 0 && random.u8(..10) < 4);
    let silence = net.ends[0].endpoint.silence();
    silence.set_crowded(1, true, true);
    let both = |net: &mut Net| (net.send(1, 0, b"back"), stream(net, 10)).1;
    assert!((0..1000).all(|_| both(&mut net) == 0));
    silence.set_crowded(1, false, false);
    assert!((0..100).any(|_| both(&mut net) == 1));
}

#[test]
fn a_full_line_still_gets_copies_of_what_it_never_carries() {
    for (bytes, carried) in [(1000, 548), (10, 0)] {
        let mut net = Net::settled(2);
        net.ends[0].endpoint.silence().set_crowded(1, true, false);
        net.loses = Box::new(move |datagram| {
            (carried > 0 || datagram.from == 0) && datagram.bytes.len() > carried
        });
        let mut turn = |_| {
            net.send(1, 0, b"back");
            (net.send(0, 1, &vec![0; bytes]), stream(&mut net, 500)).0
        };
        assert!(!(0..6).any(&mut turn) && (0..50).any(&mut turn));
    }
}

/// The peer's datagrams tell a line that is only full from one that passes none.
#[test]
fn a_full_line_soon_gets_copies_only_if_nothing_at_all_comes_by_it() {
    for is_total in [false, true] {
        let mut net = Net::settled(2);
        net.ends[0].endpoint.silence().set_crowded(1, true, true);
        net.loses = Box::new(move |datagram| is_total || datagram.from == 0);
        let turn = |_| (net.send(1, 0, b"back"), stream(&mut net, 100)).1 > 0;
        assert_eq!((0..20).any(turn), is_total);
    }
}

/// Linux gives loopback all of 127.0.0.0/8, and would answer from 127.0.0.1.
#[test]
fn a_host_with_several_addresses_answers_from_the_one_that_was_asked() {
    for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
        let mut net = Net::new(2);
        let end = &mut net.ends[0];
        let (waker, metrics) = (Waker::noop().clone(), end.metrics.clone());
        end.endpoint = Endpoint::new(&end.config, socket(any), waker, metrics).unwrap();
        end.sender = end.endpoint.sender();
        let asked = SocketAddr::from(([127, 0, 0, 2], end.address().port()));
        net.ends[1].endpoint.set_addresses(0, vec![asked]);
        // Like a NAT, it now takes nothing from any other address.
        net.ends[1].endpoint.socket.connect(asked).unwrap();
        let began = Instant::now();
        while net.ends[1].heard.messages.is_empty() {
            assert!(began.elapsed().as_secs() < 30, "no answer came from {asked}");
            net.now += HOP;
            net.send(0, 1, b"answer");
            for End { endpoint, sender, heard, .. } in &mut net.ends {
                endpoint.receive(net.now, heard);
                endpoint.advance(net.now, heard);
                sender.flush();
                endpoint.flush();
            }
        }
    }
}

#[test]
fn a_member_whose_datagrams_a_flood_drowns_is_told_to_take_a_detour() {
    let mut net = Net::settled(2);
    let (flooder, address) = (net.stranger(), net.ends[1].address());
    SockRef::from(&*net.ends[1].endpoint.socket).set_recv_buffer_size(0).unwrap();
    let takes_detour = (0..400).any(|turn| {
        let takes_detour = net.send(0, 1, b"drowned");
        net.step();
        if turn % 2 == 0 {
            let front = net.ends[0].front.try_clone().unwrap();
            (0..100).for_each(|_| _ = flooder.send_to(&[0; 100], address));
            net.flying.retain(|it| it.from != 0 || front.send_to(&it.bytes, address).is_err());
            let End { endpoint, heard, .. } = &mut net.ends[1];
            while endpoint.receive(net.now, heard) {}
        }
        takes_detour
    });
    assert!(takes_detour && !net.ends[0].endpoint.silence().is_total(1));
}

#[test]
fn a_new_address_is_reported_but_no_new_port_and_no_swinging_between_two_addresses() {
    let mut net = Net::settled(2);
    let speak_from = |net: &mut Net, host: u8| {
        net.ends[0].front = super::net::socket([127, 0, 0, host].into());
        assert!(net.passes(0, 1));
        std::mem::take(&mut net.ends[1].heard.moves)
    };
    assert_eq!(speak_from(&mut net, 1), []);
    assert_eq!(speak_from(&mut net, 2), [(0, [127, 0, 0, 1].into())]);
    for host in [1, 2].repeat(4) {
        net.run(1000);
        assert_eq!(speak_from(&mut net, host), []);
    }
    net.run(5000);
    assert_eq!(speak_from(&mut net, 3), [(0, [127, 0, 0, 2].into())]);
}

#[test]
fn one_loss_keeps_bundles_off_a_path_for_half_a_minute_and_an_overtaken_datagram_does_not() {
    for is_lost in [false, true] {
        let mut net = Net::settled(2);
        let is_clean = |net: &Net| net.ends[0].endpoint.sender().is_clean(1);
        assert!(is_clean(&net));
        (0..2).for_each(|_| _ = net.send(0, 1, b"one of two"));
        net.step();
        net.flying.reverse();
        net.flying.truncate(2 - usize::from(is_lost));
        stream(&mut net, 1000);
        assert_eq!(is_clean(&net), !is_lost);
        stream(&mut net, 28_000);
        assert_eq!(is_clean(&net), !is_lost);
        stream(&mut net, 2000);
        assert!(is_clean(&net));
    }
}
