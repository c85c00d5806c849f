//! A voter that has left the rounds returns once it can or must. Times are simulated.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::message::{Lane, Read};
use stillframe_core::{Message, NodeId};
use stillframe_liars::{Liar, Plot};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::{Setup, Verdict, World, ms};

fn load(updates_per_second: f64) -> Load {
    let values = ValueKind::Random(2048);
    Load { updates_per_second, scans_per_second: 1.0, values, impatience: 0.0 }
}

/// A busy fleet, whose `thin` members have left the rounds.
fn fleet(setup: Setup, thin: &[usize]) -> World {
    let mut world = World::new(setup);
    world.clients.loads.fill(load(5.0));
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    thin.iter().for_each(|pid| world.set_link_rate(*pid, Some(200_000)));
    world.run_for(ms(20_000)).unwrap();
    assert!(thin.iter().all(|pid| !votes_within(&mut world, *pid, ms(1000))), "one has stayed");
    world
}

fn votes_within(world: &mut World, pid: usize, limit: Duration) -> bool {
    sends_within(world, pid, |it| matches!(it, Message::Share(_)), limit)
}

fn sends_within(
    world: &mut World,
    pid: usize,
    is_it: fn(&Message) -> bool,
    limit: Duration,
) -> bool {
    let has_sent = Rc::new(Cell::new(false));
    let seen = has_sent.clone();
    world.filter(move |parcel, _| {
        seen.set(seen.get() || parcel.from as usize == pid && is_it(parcel.message.bare()));
        Verdict::Pass
    });
    world.run_until(limit, |_| has_sent.get()).unwrap()
}

fn cut_off(world: &mut World, id: NodeId, span: Duration) {
    let is_cut = Rc::new(Cell::new(true));
    let is_lost = is_cut.clone();
    world.filter(move |parcel, to| match is_lost.get() && [parcel.from, to].contains(&id) {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    world.run_for(span).unwrap();
    is_cut.set(false);
}

#[test]
fn scans_finish_although_its_word_that_it_is_back_was_lost() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = fleet(Setup { seed, ..Setup::new(10) }, &[9]);
        // An update that it had yet to publish would open a round, and its peers would call it.
        world.clients.loads[9] = load(0.0);
        world.run_for(ms(8000)).unwrap();
        world.clients.loads.fill(load(0.0));
        cut_off(&mut world, 9, ms(3000));
        world.set_link_rate(9, None);
        (0..3).for_each(|pid| world.crash(pid));
        cut_off(&mut world, 9, ms(22_000));
        let scans = Vec::from_iter((3..10).map(|pid| world.scan(pid)));
        let are_done = |world: &World| scans.iter().all(|it| world.clients.answer(*it).is_some());
        assert!(world.run_until(ms(3000), are_done).unwrap(), "seed {seed}");
    });
}

#[test]
fn one_whose_upstream_is_distant_votes_again() {
    let geography = Geography { regions: 4, round_trip_near: ms(2), round_trip_far: ms(300) };
    let thin = [3, 7, 11, 15];
    let mut world = fleet(Setup { geography, ..Setup::new(16) }, &thin);
    thin.iter().for_each(|pid| world.set_link_rate(*pid, None));
    world.run_for(ms(65_000)).unwrap();
    assert_eq!(thin.map(|pid| votes_within(&mut world, pid, ms(3000))), [true; 4]);
}

#[test]
fn a_distant_one_votes_again_after_each_outage() {
    (0..4).into_par_iter().for_each(|seed| {
        let geography = Geography { regions: 1, round_trip_near: ms(1), round_trip_far: ms(1) };
        let mut world = World::new(Setup { seed, geography, ..Setup::new(7) });
        world.clients.loads[..4].fill(load(20.0));
        (world.clients.loads[6], world.network.lag[6]) = (load(2.0), ms(200));
        world.start_all();
        world.run_for(ms(5000)).unwrap();
        for outage in 0..3 {
            world.set_link_rate(6, Some(600_000));
            world.processes[6].downlink.queue = ms(3000);
            let leaves = |it: &Message| matches!(it, Message::Away(true));
            assert!(sends_within(&mut world, 6, leaves, ms(10_000)), "seed {seed}");
            world.set_link_rate(6, None);
            let returns = |it: &Message| matches!(it, Message::Away(false));
            assert!(
                sends_within(&mut world, 6, returns, ms(75_000)),
                "seed {seed}, outage {outage}"
            );
            assert!(votes_within(&mut world, 6, ms(75_000)), "seed {seed}, outage {outage}");
            world.run_for(ms(5000)).unwrap();
        }
    });
}

#[test]
fn one_that_is_away_hears_the_voters_that_answer_its_polls() {
    let mut world = fleet(Setup::new(7), &[6]);
    for bits in [200_000, 40_000] {
        world.set_link_rate(6, Some(bits));
        world.run_for(ms(10_000)).unwrap();
        for _ in 0..40 {
            world.run_for(ms(250)).unwrap();
            let margin = world.status(6).unwrap().margin(&world.roster);
            assert_eq!(margin, world.status(0).unwrap().margin(&world.roster), "{bits}");
        }
    }
}

#[test]
fn one_whose_link_stays_thin_is_spared_an_early_trial() {
    let mut world = fleet(Setup::new(10), &[9]);
    assert!(!sends_within(&mut world, 9, |it| matches!(it, Message::Away(false)), ms(70_000)));
}

/// The first `count` members begin to tell `lie`.
fn cast(world: &mut World, lie: &str, count: NodeId) {
    let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
    let mut plot = Plot::new(roster, tuning, &lie.parse().unwrap(), 1, 0);
    let (_, kind) = plot.cast.pop_first().unwrap();
    plot.cast.extend((0..count).map(|id| (id, kind)));
    for id in 0..count {
        let (keys, told) = (world.keys[id as usize].clone(), world.told.clone());
        world.turn_liar(id as usize, |node| Box::new(Liar::new(node, id, keys, &plot, told)));
    }
}

#[test]
fn liars_that_call_it_and_send_no_view_do_not_keep_it_away() {
    [1, 4].into_par_iter().for_each(|liars| {
        let mut world = fleet(Setup::new(13), &[12]);
        cast(&mut world, "waylay", liars);
        world.send(12, &Vec::from_iter(0..liars), Message::Away(true));
        world.run_for(ms(1000)).unwrap();
        world.set_link_rate(12, None);
        assert!(votes_within(&mut world, 12, ms(20_000)), "{liars} liars");
        assert!(world.told.count() > 0);
    });
}

#[test]
fn liars_that_say_they_are_behind_do_not_keep_it_in_the_rounds() {
    let mut world = World::new(Setup { measuring: true, ..Setup::new(100) });
    world.clients.loads[40..50].fill(load(5.0));
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    cast(&mut world, "malinger", 33);
    world.run_for(ms(1000)).unwrap();
    world.set_link_rate(99, Some(400_000));
    assert!(sends_within(&mut world, 99, |it| matches!(it, Message::Away(true)), ms(12_000)));
}

/// Such a view comes in no time, though the link cannot carry the rounds.
#[test]
fn small_values_do_not_lure_it_back_while_its_link_is_thin() {
    [10, 300].into_par_iter().for_each(|bytes| {
        let mut world = World::new(Setup::new(16));
        world.clients.loads.fill(Load { values: ValueKind::Random(bytes), ..load(1.5) });
        world.start_all();
        world.run_for(ms(5000)).unwrap();
        world.set_link_rate(15, Some(200_000));
        assert!(sends_within(&mut world, 15, |it| matches!(it, Message::Away(true)), ms(20_000)));
        let is_back = |it: &Message| matches!(it, Message::Away(false));
        assert!(!sends_within(&mut world, 15, is_back, ms(70_000)), "{bytes} bytes");
        world.set_link_rate(15, None);
        assert!(votes_within(&mut world, 15, ms(5000)), "{bytes} bytes");
    });
}

/// A real link that is full drops most small messages, and leaves TCP nothing. Polls are repeated, and so still succeed.
#[test]
fn one_whose_pings_and_values_are_lost_leaves_although_its_polls_are_answered() {
    let mut world = World::new(Setup::new(16));
    world.clients.loads.fill(load(1.5));
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    let has_left = Rc::new(Cell::new(false));
    let seen = has_left.clone();
    world.filter(move |parcel, to| {
        seen.set(seen.get() || matches!(parcel.message, Message::Away(true)));
        let is_lost = parcel.message.lane() == Lane::Bulk
            || matches!(parcel.message, Message::Read(Read::Pong(_)));
        if to == 15 && is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    assert!(world.run_until(ms(3000), |_| has_left.get()).unwrap());
}

#[test]
fn one_whose_modest_link_can_carry_the_rounds_votes_again_after_a_blip() {
    [(4, 500_000), (7, 1_000_000), (16, 1_000_000)].into_par_iter().for_each(|(members, bits)| {
        let mut world = World::new(Setup::new(members));
        world.clients.loads[..4].fill(Load { values: ValueKind::Random(300), ..load(3.0) });
        world.start_all();
        world.run_for(ms(5000)).unwrap();
        world.set_link_rate(3, Some(50_000));
        let has_left = |it: &Message| matches!(it, Message::Away(true));
        assert!(sends_within(&mut world, 3, has_left, ms(30_000)), "it stayed among {members}");
        world.set_link_rate(3, Some(bits));
        let is_back = |it: &Message| matches!(it, Message::Away(false));
        assert!(sends_within(&mut world, 3, is_back, ms(20_000)), "it is out among {members}");
        assert!(
            !sends_within(&mut world, 3, has_left, ms(20_000)),
            "it left again among {members}"
        );
    });
}

/// A scan can count a vote (R18), so the simulator's checks must see it sent.
#[test]
fn a_vote_is_sent_although_all_of_its_collectors_have_just_gone_away() {
    let mut world = World::new(Setup::new(16));
    world.clients.loads.fill(load(5.0));
    world.start_all();
    world.run_for(ms(3000)).unwrap();
    (2..16).for_each(|pid| world.send(pid, &[0], Message::Away(true)));
    world.transport.log = Some(Vec::new());
    let first = world.status(0).unwrap().round + 2;
    world.run_for(ms(3000)).unwrap();
    let own = world.transport.log.take().unwrap().into_iter().filter(|it| it.from == 0);
    let rounds = BTreeSet::from_iter(own.flat_map(|it| match it.message.bare() {
        Message::Share(share) => Some(share.subject.round()),
        _ => None,
    }));
    let last = world.status(0).unwrap().round;
    assert!(last > first + 8 && (first..last).all(|it| rounds.contains(&it)), "{rounds:?}");
}

/// As when a fibre fails, and a cellular link takes over. In a smaller fleet, a probe has time to spare.
#[test]
fn one_whose_link_has_become_longer_and_has_room_votes_again() {
    (0..6).into_par_iter().for_each(|seed| {
        assert!(returns_over_a_longer_link(Setup { seed, ..Setup::new(31) }), "seed {seed}");
    });
}

#[test]
fn it_does_so_under_wire_version_8_too() {
    assert!(returns_over_a_longer_link(Setup::new(31).under_version_8()));
}

fn returns_over_a_longer_link(setup: Setup) -> bool {
    let mut world = World::new(setup);
    world.clients.loads.fill(load(5.0));
    world.start_all();
    world.run_for(ms(5000)).unwrap();
    world.set_link_rate(9, Some(200_000));
    assert!(sends_within(&mut world, 9, |it| matches!(it, Message::Away(true)), ms(20_000)));
    world.run_for(ms(5000)).unwrap();
    world.network.lag[9] = ms(150);
    world.set_link_rate(9, None);
    sends_within(&mut world, 9, |it| matches!(it, Message::Away(false)), ms(20_000))
        && votes_within(&mut world, 9, ms(20_000))
}
