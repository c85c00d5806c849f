use super::net::Net;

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
        net.ends[id].endpoint.set_addresses(1 - id as u16, addresses);
    }
    net.run(400);
    assert!(net.passes(0, 1) && net.passes(1, 0));
}
