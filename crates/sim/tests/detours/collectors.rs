//! Seals and certificates get past collectors that fail.

use std::sync::Arc;

use stillframe_core::message::Subject;
use stillframe_core::{Message, NodeId, Sum};
use stillframe_sim::process::Parcel;
use stillframe_sim::wire;

use crate::fleet::{Fleet, MEMBERS, X, count, cuts};

/// The round that a seal or a certificate is of.
fn round_of(message: &Message) -> Option<u64> {
    match message {
        Message::Seal(seal) => Some(seal.warrant.cut()?.round),
        message => Some(wire::certificate(message)?.ballot.round),
    }
}

fn sum_of(message: &Message) -> Sum {
    if matches!(message, Message::Seal(_)) { Sum::Seal } else { Sum::Certificate }
}

#[test]
fn an_idle_fleet_makes_no_round_and_writes_nothing() {
    let mut fleet = Fleet::idle();
    let disks = |fleet: &Fleet| {
        Vec::from_iter(fleet.world.processes.iter().map(|it| it.disk.durable.clone()))
    };
    let before = disks(&fleet);
    let log = fleet.watch(5000);
    assert_eq!(["Cut", "Share", "Bundle"].map(|kind| count(&log, None, kind)), [0; 3]);
    assert!(disks(&fleet) == before);
}

#[test]
fn a_member_that_hears_no_cutter_or_collector_learns_of_rounds_from_others() {
    let mut fleet = Fleet::busy();
    let orders = fleet.orders();
    fleet.drop_if(move |from, to, message| {
        let collects = |round| orders(round).collectors(sum_of(message)).contains(&from);
        to == X && (matches!(message, Message::Cut(_)) || round_of(message).is_some_and(collects))
    });
    for _ in 0..20 {
        fleet.watch(50);
        assert!(fleet.round_at(X) + 2 >= fleet.round());
    }
    fleet.finish();
}

#[test]
fn a_replayed_cut_is_not_answered() {
    let mut fleet = Fleet::busy();
    let old = fleet.watch(200).into_iter().find(|it| it.kind == "Cut" && it.from != X).unwrap();
    let cut = cuts(std::slice::from_ref(&old)).next().unwrap().1.cut;
    fleet.watch(400);
    fleet.world.deliver(X as usize, &old);
    let is_answer = |it: &Arc<Parcel>| {
        wire::share(&it.message).is_some_and(|it| it.subject == Subject::Cut(cut))
    };
    assert!(!fleet.watch(50).iter().any(is_answer));
}

#[test]
fn all_but_one_of_each_rounds_collectors_may_be_mute_at_no_cost() {
    let mut fleet = Fleet::busy();
    let (orders, calm) = (fleet.orders(), fleet.median_update(1000));
    fleet.drop_if(move |from, _, message| {
        round_of(message)
            .is_some_and(|round| orders(round).collectors(sum_of(message))[1..].contains(&from))
    });
    assert!(fleet.median_update(1000) < calm * 5 / 4);
    fleet.finish();
}

#[test]
fn no_one_is_blamed_while_no_voter_answers() {
    let mut fleet = Fleet::busy();
    fleet.drop_if(|_, _, message| wire::share(message).is_some());
    assert!(count(&fleet.watch(1000), None, "Share") > 10 * MEMBERS);
    assert!((0..MEMBERS).all(|pid| fleet.world.status(pid).unwrap().shunned.is_empty()));
    fleet.drop_if(|_, _, _| false);
    assert!(fleet.serves(&Vec::from_iter(0..MEMBERS as NodeId), 1000));
}

#[test]
fn bad_shares_are_found_at_once_and_then_cost_nothing() {
    let mut fleet = Fleet::busy();
    let calm = fleet.median_update(1000);
    let plot = fleet.corrupt("bad-share");
    let round = fleet.round();
    fleet.watch(200);
    assert!(fleet.round() > round);
    for id in plot.dupes() {
        let shunned = fleet.world.status(id as usize).unwrap().shunned;
        assert!(!shunned.is_empty() && shunned.iter().all(|id| plot.liars().contains(*id)));
    }
    fleet.watch(6000);
    assert!(fleet.median_update(1000) < calm * 5 / 4);
    fleet.finish();
}

#[test]
fn no_node_waits_for_collectors_that_keep_their_certificates_back() {
    for lie in ["dawdle", "hide"] {
        let mut fleet = Fleet::busy();
        let (plot, first) = (fleet.corrupt(lie), fleet.round());
        for _ in 0..200 {
            let certified = fleet.round();
            fleet.watch(5);
            let behind = plot.dupes().into_iter().filter(|id| fleet.round_at(*id) < certified);
            assert_eq!(Vec::from_iter(behind), [0; 0], "{lie}, in round {certified}");
        }
        assert!(fleet.round() > first + 5);
        fleet.finish();
    }
}

#[test]
fn a_round_whose_collectors_all_show_false_sums_needs_no_stand_in() {
    let mut fleet = Fleet::busy();
    fleet.line();
    let round = fleet.round() + 1;
    let order = fleet.orders()(round);
    let liars = order.collectors(Sum::Certificate);
    liars.iter().for_each(|id| fleet.corrupt_one(*id, "corrupt"));
    let log = fleet.watch(300);
    assert!(liars.iter().all(|id| count(&log, Some(*id), "Certificate") > 0));
    assert!(fleet.round() > round);
    let stands_in = |it: &&Arc<Parcel>| matches!(&it.message, Message::Recap(it) if it.collects);
    assert_eq!(log.iter().filter(|it| !liars.contains(&it.from)).filter(stands_in).count(), 0);
    fleet.finish();
}
