//! Whatever a node takes itself and others for, a quorum that is in touch serves.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use stillframe_core::nat::Nat;
use stillframe_core::{Message, NodeId};
use stillframe_sim::stalls::relays::{times_among, wait_as_relays_fall_silent};
use stillframe_sim::{Setup, Verdict, World, ms};

use crate::model::{fleet, serves, wire};

/// Operations that begin with a fault meet the default timeout, and later ones are quick.
#[track_caller]
fn recovers(world: &mut World, members: &[usize]) {
    assert!(serves(world, members.iter().copied(), ms(5000)));
    for _ in 0..10 {
        world.run_for(ms(500)).unwrap();
        assert!(serves(world, members.iter().copied(), ms(2500)));
    }
}

#[test]
fn sites_on_one_private_network_take_themselves_for_public_and_still_reach_a_hidden_one() {
    let (mut world, net) = wire(Setup::new(7), &(3..7).collect());
    (3..6).for_each(|id| net.put(id, Some(3)));
    world.start_all();
    world.run_for(ms(100)).unwrap();
    (1..3).for_each(|pid| world.crash(pid));
    world.run_for(ms(10_000)).unwrap();
    assert!(!net.hidden_at(3).contains(3));
    recovers(&mut world, &[0, 3, 4, 5, 6]);
}

#[test]
fn a_site_that_has_moved_behind_a_nat_is_reached_before_anyone_knows() {
    let (mut world, net) = fleet(Setup::new(4), &(3..4).collect());
    world.run_for(ms(40_000)).unwrap();
    net.put(2, Some(2));
    world.crash(0);
    recovers(&mut world, &[1, 2, 3]);
}

#[test]
fn a_site_whose_port_is_opened_relays_at_once_and_is_soon_known_as_public() {
    for waits in [false, true] {
        let (mut world, net) = fleet(Setup::new(4), &(1..4).collect());
        world.run_for(ms(40_000)).unwrap();
        net.put(1, None);
        if waits {
            world.run_for(ms(15_000)).unwrap();
            assert_eq!(net.hidden_at(0), (2..4).collect());
        }
        world.crash(0);
        recovers(&mut world, &[1, 2, 3]);
    }
}

#[test]
fn hidden_sites_that_can_dial_each_other_outlive_the_last_public_one() {
    let (mut world, net) = fleet(Setup::new(4), &(1..4).collect());
    world.run_for(ms(40_000)).unwrap();
    (1..4).for_each(|id| net.put(id, Some(1)));
    world.crash(0);
    recovers(&mut world, &[1, 2, 3]);
}

#[test]
fn a_public_site_that_returns_late_takes_over_from_one_that_stops() {
    let (mut world, _) = fleet(Setup::new(4), &(2..4).collect());
    world.crash(0);
    world.run_for(ms(75_000)).unwrap();
    world.crash(1);
    world.start(0);
    recovers(&mut world, &[0, 2, 3]);
}

#[test]
fn relays_that_are_dead_or_reach_only_one_side_are_left() {
    for cut_off in [0..7, 5..7] {
        let (mut world, _) = fleet(Setup::new(7), &(3..7).collect());
        assert!(serves(&mut world, 0..7, ms(1000)));
        world.filter(move |parcel, to| {
            let is_cut = |relay: NodeId, other| relay < 2 && cut_off.contains(&other);
            let is_cut = is_cut(parcel.from, to) || is_cut(to, parcel.from);
            if is_cut { Verdict::Drop } else { Verdict::Pass }
        });
        recovers(&mut world, &[2, 3, 4, 5, 6]);
    }
}

#[test]
fn public_sites_that_cannot_reach_each_other_use_a_relay_until_they_can() {
    let (mut world, _) = fleet(Setup::new(4), &Default::default());
    let (is_cut, forwarded) = (Rc::new(Cell::new(true)), Rc::new(Cell::new(0)));
    let (cut, count) = (is_cut.clone(), forwarded.clone());
    world.filter(move |parcel, to| {
        let is_letter = matches!(Nat::within(&parcel.message), Some(Nat::Forwarded { label, .. }) if label.place.is_some());
        count.set(count.get() + usize::from(is_letter));
        let is_between = [(1, 2), (2, 1)].contains(&(parcel.from, to));
        if cut.get() && is_between { Verdict::Drop } else { Verdict::Pass }
    });
    world.crash(0);
    recovers(&mut world, &[1, 2, 3]);
    is_cut.set(false);
    (0..4).for_each(|_| recovers(&mut world, &[1, 2, 3]));
    forwarded.set(0);
    recovers(&mut world, &[1, 2, 3]);
    assert_eq!(forwarded.get(), 0);
}

/// They return every probe at once, so they always look best.
#[test]
fn five_lying_relays_of_six_get_few_of_the_hidden_members_letters() {
    let (mut world, _) = fleet(Setup::new(16), &(6..16).collect());
    let letters = Rc::new(Cell::new([0, 0]));
    let counts = letters.clone();
    world.filter(move |parcel, _| match Nat::within(&parcel.message) {
        Some(Nat::Forwarded { label, .. }) if label.place.is_some() => {
            let mut now = counts.get();
            now[usize::from(parcel.from == 5)] += 1;
            counts.set(now);
            if parcel.from == 5 { Verdict::Pass } else { Verdict::Drop }
        }
        _ => Verdict::Pass,
    });
    assert!(serves(&mut world, 5..16, ms(10_000)));
    for turn in 0..60 {
        if turn == 20 {
            letters.take();
        }
        world.run_for(ms(250)).unwrap();
        assert!(serves(&mut world, 5..16, ms(5000)));
    }
    let [dropped, passed] = letters.get();
    assert!(dropped * 10 < passed, "{dropped} were dropped, and {passed} passed");
}

#[test]
fn a_node_that_starts_among_hundreds_of_dead_ones_probes_within_its_budgets() {
    let (mut world, _) = wire(Setup::new(200), &Default::default());
    world.transport.log = Some(Vec::new());
    world.start(0);
    world.run_for(ms(20_000)).unwrap();
    let is_probe =
        |it: &Message| matches!(Nat::within(it), Some(Nat::Probe(_) | Nat::Forward { .. }));
    let probes = world.transport.log.iter().flatten().filter(|it| is_probe(&it.message)).count();
    assert!((199..2000).contains(&probes), "{probes}");
}

#[test]
fn a_network_that_has_become_slow_for_all_draws_few_probes() {
    let (mut world, _) = fleet(Setup::new(16), &(6..16).collect());
    assert!(serves(&mut world, 0..16, ms(1000)));
    let (is_open, probes) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(0)));
    let (open, count) = (is_open.clone(), probes.clone());
    world.filter(move |parcel, _| {
        let nat = Nat::within(&parcel.message).filter(|_| open.get());
        let is_signal = matches!(nat, Some(Nat::Forward { to, .. }) if to[0].1.place.is_none());
        count.set(count.get() + usize::from(is_signal));
        if open.get() { Verdict::Pass } else { Verdict::Hold }
    });
    // Each hop takes half a second.
    for turn in 0..60 {
        if turn == 20 {
            probes.take();
        }
        (0..16).for_each(|pid| _ = world.update(pid));
        world.run_for(ms(500)).unwrap();
        is_open.set(true);
        world.release();
        is_open.set(false);
    }
    assert!(probes.get() < 3000, "{} probes and echoes were forwarded in 20 s", probes.get());
}

#[test]
fn a_relay_that_delays_everything_a_little_more_each_time_is_left() {
    let (mut world, _) = fleet(Setup::new(7), &(3..7).collect());
    let (is_open, letters) = (Rc::new(Cell::new(false)), Rc::new(Cell::new([0, 0])));
    let (open, counts) = (is_open.clone(), letters.clone());
    world.filter(move |parcel, _| {
        let Some(Nat::Forwarded { label, .. }) = Nat::within(&parcel.message) else {
            return Verdict::Pass;
        };
        let mut now = counts.get();
        now[usize::from(parcel.from == 2)] += usize::from(label.place.is_some() && !open.get());
        counts.set(now);
        if open.get() || parcel.from == 2 { Verdict::Pass } else { Verdict::Hold }
    });
    for turn in 0..60 {
        if turn == 40 {
            letters.take();
        }
        (0..7).for_each(|pid| _ = [world.update(pid), world.scan(pid)]);
        world.run_for(ms(100 + 20 * turn)).unwrap();
        is_open.set(true);
        world.release();
        is_open.set(false);
    }
    let [delayed, passed] = letters.get();
    assert!(delayed * 10 < passed, "{delayed} were delayed, and {passed} passed");
}

/// The times of `count` rounds of operations, sorted, at 40 sites of which 14 are public and 13 `dead`.
/// One small message in `every` is lost.
fn times_with_loss(dead: Range<usize>, every: u8, count: usize) -> Vec<Duration> {
    times_among(0, &(14..40).collect(), &Vec::from_iter(dead), every, count)
}

#[test]
fn hidden_sites_collect_too_when_one_public_site_is_left() {
    let times = times_with_loss(0..13, 20, 10);
    assert!(times[5] < ms(3500), "{times:?}");
}

/// Every row has dead public members and live hidden ones.
#[test]
fn values_are_taken_from_hidden_sites_before_dead_public_ones() {
    let hidden = (0..40).filter(|id| id % 3 != 0).collect();
    let times = times_among(0, &hidden, &Vec::from_iter((3..40).step_by(3)), u8::MAX, 6);
    assert!(times[5] < ms(1000), "{times:?}");
}

#[test]
fn lossy_links_stall_no_update_while_f_are_down() {
    let times = times_with_loss(0..13, 10, 4);
    assert!(times[3] < ms(5000), "operations took {times:?}");
}

/// All public members but one fall silent, with no reset of any connection. Real nodes also wait for new connections
/// and for their processors, so the simulated ones must leave them much of the timeout.
#[test]
fn relays_that_fall_silent_together_are_missed_well_within_the_timeout() {
    let waits: Vec<_> = (0..8).into_par_iter().map(wait_as_relays_fall_silent).collect();
    assert!(waits.iter().sum::<Duration>() / 8 < ms(3300), "{waits:?}");
    assert!(waits.iter().all(|it| *it < ms(5000)), "{waits:?}");
}

/// Scanners once took such loss for an overload, and held back the very asks that make up for it.
#[test]
fn links_that_lose_one_in_seven_leave_a_bare_quorum_its_polls() {
    let times = times_with_loss(0..13, 7, 5);
    assert!(times[2] < ms(5000), "operations took {times:?}");
}

/// Only about one round of operations in twelve is late, so this goes on until it meets one.
#[test]
#[should_panic(expected = "operations took")]
fn known_issue_very_lossy_links_stall_a_bare_quorum() {
    for (every, count) in [(7, 12), (6, 24), (7, 96)] {
        let times = times_with_loss(0..13, every, count);
        assert!(times[count - 1] < ms(5000), "operations took {times:?}");
    }
}
