//! What liars and greedy members are denied, and what they keep.

use std::collections::BTreeSet;
use std::time::Duration;

use stillframe_core::lattice::Height;
use stillframe_core::message::{Body, Call};
use stillframe_core::{Message, NodeId};
use stillframe_sim::{ms, wire};

use crate::fleet::{Fleet, MEMBERS, calls, count};

#[test]
fn false_accusers_are_named_and_their_votes_still_count() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("slander").liars();
    let (heads, lead) = (fleet.heads(), fleet.lead());
    fleet.watch(2000);
    let status = fleet.world.status(fleet.grid.row_members(0)[0].into()).unwrap();
    assert!(!status.shunned.is_empty() && status.unread.is_empty(), "{status:?}");
    let log = fleet.watch(1000);
    let signers = &calls(&log).last().unwrap().certificate.votes.signers;
    assert!(!signers.is_disjoint(&liars));
    assert_eq!((fleet.heads(), fleet.lead(), count(&log, None, "Plea")), (heads, lead, 0));
    fleet.finish();
}

#[test]
fn a_member_that_all_shun_is_still_served_and_troubles_no_one() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let mut forged = calls(&fleet.watch(100)).last().unwrap().certificate.clone();
    forged.ballot.round += 100;
    fleet.world.watch.dishonest.insert(x);
    let others = Vec::from_iter((0..MEMBERS as NodeId).filter(|id| *id != x));
    fleet.world.send(x.into(), &others, Message::Certificate(Box::new(forged)));
    fleet.watch(1000);
    assert_eq!(fleet.world.status(fleet.lead().into()).unwrap().unread, [x]);
    assert_eq!(count(&fleet.watch(2000), Some(x), "Plea"), 0);
    let now = fleet.world.now();
    assert!(fleet.world.clients.pending().all(|(_, op)| now < op.start + ms(500)));
    fleet.finish();
}

#[test]
fn owners_that_equivocate_are_neither_heads_nor_portals() {
    let mut fleet = Fleet::busy();
    let before = fleet.heads();
    let liars = fleet.corrupt("equivocate").liars();
    assert!(before.iter().any(|head| liars.contains(*head)));
    fleet.watch(2000);
    assert!(fleet.heads().iter().all(|head| !liars.contains(*head)));
    let log = fleet.watch(500);
    assert!(liars.iter().all(|liar| count(&log, Some(liar), "PollResult") == 0));
    fleet.finish();
}

#[test]
fn asks_without_end_add_few_ballots_to_the_waves() {
    let ballots = |fleet: &mut Fleet| {
        let log = fleet.watch(2000);
        let ballots = log.iter().flat_map(|parcel| wire::proposal(&parcel.message));
        ballots.map(|ballot| ballot.challenge).collect::<BTreeSet<_>>().len()
    };
    let mut fleet = Fleet::busy();
    let calm = ballots(&mut fleet);
    fleet.corrupt("flood-asks");
    fleet.watch(2000);
    let flooded = ballots(&mut fleet);
    assert!(flooded <= calm * 5 / 4, "{flooded} ballots, and {calm} without the flood");
    fleet.finish();
}

#[test]
fn owners_that_forge_stop_costing_the_lead_its_cuts() {
    let mut fleet = Fleet::busy();
    let (liars, lead) = (fleet.corrupt("bad-signature").liars(), fleet.lead());
    let forgeries = fleet.note_forgeries();
    let reach_lead =
        || forgeries.take().keys().any(|link| !liars.contains(link.0) && link.1 == lead);
    fleet.watch(1000);
    assert!(reach_lead(), "relays check nothing until they are warned");
    fleet.watch(1000);
    assert!(!reach_lead());
    fleet.finish();
}

#[test]
fn owners_that_withhold_get_few_batches_of_their_own() {
    let mut fleet = Fleet::busy();
    fleet.corrupt("withhold");
    let log = fleet.watch(3000);
    let is_side = |call: &&Call| matches!(call.body, Body::Vouch { wave: false, .. });
    let sides: BTreeSet<_> = calls(&log).filter(is_side).map(|call| call.serial).collect();
    // Each of three tracks has one every 1.2 s.
    assert!((1..=9).contains(&sides.len()), "{} side batches", sides.len());
    fleet.finish();
}

#[test]
fn the_lead_stops_supplying_a_member_that_keeps_asking_for_the_view() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let mut views_for = |asks: usize| {
        fleet.world.transport.log = Some(Vec::new());
        for _ in 0..asks {
            fleet.world.send(x.into(), &[lead], Message::WantView(Height::default()));
            fleet.world.run_for(Duration::from_micros(250)).unwrap();
        }
        count(&fleet.world.transport.log.take().unwrap(), Some(lead), "View")
    };
    assert!(views_for(100) > 90);
    views_for(6000);
    assert!(views_for(100) < 20);
    fleet.finish();
}
