//! Voters replace a lead that fails them, and keep one that does not.

use std::collections::BTreeMap;

use stillframe_core::message::Body;
use stillframe_core::{Message, NodeId};
use stillframe_sim::{Verdict, ms, wire};

use crate::fleet::{Fleet, MEMBERS, calls, count};

#[test]
fn a_lead_that_censors_is_replaced_though_voters_hear_the_pleas_at_different_times() {
    let mut fleet = Fleet::busy();
    let victim = fleet.corrupt("censor-slot").dupes()[0];
    let lead = fleet.lead();
    // Only pleas show the entry. Half of the voters hear only the first, and that late.
    fleet.world.filter(move |parcel, to| match parcel.message {
        Message::Bundle { .. } if parcel.from == victim => Verdict::Drop,
        Message::Plea(_) if parcel.from == victim && to % 2 == 0 => Verdict::Hold,
        _ => Verdict::Pass,
    });
    while count(&fleet.watch(10), Some(victim), "Plea") == 0 {}
    fleet.watch(500);
    fleet.drop_if(move |from, to, message| {
        from == victim && to % 2 == 1 && matches!(message, Message::Plea(_))
    });
    fleet.world.release();
    fleet.drop_if(move |from, _, message| {
        from == victim && matches!(message, Message::Plea(_) | Message::Bundle { .. })
    });
    assert_eq!(fleet.lead(), lead);
    fleet.watch(1200);
    assert_ne!(fleet.lead(), lead);
}

#[test]
fn leads_that_censor_are_replaced_though_no_plea_is_heard() {
    let mut fleet = Fleet::busy();
    let plot = fleet.corrupt("censor-slot");
    fleet.drop_if(|_, _, message| matches!(message, Message::Plea(_)));
    fleet.watch(5000);
    assert!(!plot.liars().contains(fleet.lead()));
    fleet.finish();
}

#[test]
fn a_lead_that_cuts_no_wave_is_replaced_before_any_update_is_overdue() {
    let mut fleet = Fleet::busy();
    let lead = fleet.lead();
    fleet.corrupt("stall");
    let log = fleet.watch(250);
    assert!(calls(&log).any(|call| call.proposer != lead && call.certificate.ballot.term > 0));
}

#[test]
fn an_entry_that_only_the_lead_lacks_is_handed_to_it_and_it_stays() {
    let mut fleet = Fleet::busy();
    let (lead, x) = (fleet.lead(), fleet.bystander());
    fleet.drop_if(move |from, to, message| {
        let has_entry = wire::entries(message).iter().any(|entry| entry.slot == x);
        to == lead && has_entry && (from == x || !matches!(message, Message::Offer(_)))
            || matches!(message, Message::Plea(_))
    });
    let before = fleet.world.status(0).unwrap().round;
    assert!(count(&fleet.watch(4000), None, "Offer") > 0);
    assert!(fleet.world.status(0).unwrap().round > before + 20);
    assert_eq!(fleet.lead(), lead);
    fleet.finish();
}

#[test]
fn lying_owners_and_relays_do_not_turn_voters_against_the_lead() {
    let mut fleet = Fleet::busy();
    let lead = fleet.lead();
    fleet.corrupt("bad-signature+bad-delta+withhold+stale-seq+bloat+swallow+skim+corrupt");
    fleet.watch(8000);
    assert_eq!(fleet.lead(), lead);
    fleet.finish();
}

#[test]
fn no_node_waits_for_a_lead_that_keeps_its_certificates_back() {
    for lie in ["dawdle", "hide"] {
        let mut fleet = Fleet::busy();
        let plot = fleet.corrupt(lie);
        assert!(plot.liars().contains(fleet.lead()));
        let round = |fleet: &Fleet, id: NodeId| fleet.world.status(id.into()).unwrap().round;
        let first = round(&fleet, fleet.lead());
        for _ in 0..200 {
            let certified = round(&fleet, fleet.lead());
            fleet.watch(5);
            let behind = plot.dupes().into_iter().filter(|id| round(&fleet, *id) < certified);
            assert_eq!(Vec::from_iter(behind), [0; 0], "{lie}, in round {certified}");
        }
        assert!(round(&fleet, fleet.lead()) > first + 5);
        fleet.finish();
    }
}

#[test]
fn leads_that_stay_just_inside_the_timeout_are_replaced() {
    let mut fleet = Fleet::busy();
    // Only where heads cannot make certificates does such a lead delay anyone.
    let mut proposers = BTreeMap::new();
    let roster = fleet.world.roster.clone();
    fleet.drop_if(move |_, to, message| {
        let call = wire::call(message);
        proposers.extend(call.and_then(|call| Some((call.body.topic(&roster)?, call.proposer))));
        matches!(message, Message::Sum { topic, .. } if proposers.get(topic) != Some(&to))
    });
    let liars = fleet.corrupt("dawdle").liars();
    assert!(liars.contains(fleet.lead()));
    fleet.watch(6000);
    assert!(!liars.contains(fleet.lead()));
    fleet.finish();
}

#[test]
fn a_member_that_alone_has_caught_the_lead_lying_is_not_cut_off() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let mut forged = calls(&fleet.watch(100)).last().unwrap().certificate.clone();
    forged.ballot.round += 100;
    fleet.world.watch.dishonest.insert(lead);
    fleet.world.send(lead.into(), &[x], Message::Certificate(Box::new(forged)));
    fleet.watch(100);
    assert_eq!(fleet.world.status(x.into()).unwrap().shunned, [lead]);
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert_eq!(fleet.lead(), lead);
    assert!(count(&log, Some(x), "Share") > 0 && count(&log, Some(x), "WantView") == 0);
    fleet.finish();
}

#[test]
fn a_lead_that_signs_a_false_call_to_one_member_is_replaced() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let mut call = calls(&fleet.watch(100)).last().unwrap().clone();
    call.certificate.ballot.round += 100;
    fleet.world.watch.dishonest.insert(lead);
    fleet.call(call, &[x]);
    fleet.watch(100);
    assert_ne!(fleet.lead(), lead);
    fleet.watch(1000);
    fleet.finish();
}

#[test]
fn no_proven_equivocator_leads_for_long() {
    let mut fleet = Fleet::busy();
    let (lead, term) = (fleet.lead(), calls(&fleet.watch(100)).last().unwrap().term);
    let next = fleet.grid.lead(term + 1);
    fleet.corrupt_one(next, "equivocate");
    fleet.watch(1000);
    assert_eq!(fleet.lead(), lead);
    fleet.corrupt_one(lead, "equivocate");
    let log = fleet.watch(1000);
    assert!(calls(&log).all(|call| call.certificate.ballot.term != term + 1));
    assert_eq!(fleet.lead(), fleet.grid.lead(term + 2));
    fleet.finish();
}

#[test]
fn a_lead_whose_own_shares_are_bad_does_not_lose_its_row() {
    let mut fleet = Fleet::busy();
    let (lead, heads) = (fleet.lead(), fleet.heads());
    assert!(!heads.contains(&lead));
    fleet.corrupt_one(lead, "bad-share");
    let log = fleet.watch(3000);
    let is_checked = |message: &Message| matches!(message, Message::Sum { sum, checked: true, .. } if sum.signers.len() > 1);
    assert!(log.iter().any(|parcel| is_checked(&parcel.message)));
    assert!(calls(&log).all(|call| call.proposer == lead && call.heads == heads));
    fleet.finish();
}

#[test]
fn a_successor_is_given_time_for_the_wave_that_it_cut_while_it_stood() {
    let mut fleet = Fleet::busy();
    // A wave that has every owner is cut at once.
    fleet.world.clients.loads.iter_mut().for_each(|load| load.updates_per_second = 200.0);
    let (lead, roster) = (fleet.lead(), fleet.world.roster.clone());
    let term = calls(&fleet.watch(1000)).last().unwrap().term;
    fleet.corrupt_one(lead, "stall");
    let mut waves = Vec::new();
    fleet.world.filter(move |parcel, to| {
        let call = wire::call(&parcel.message).filter(|it| matches!(it.body, Body::Vouch { .. }));
        waves.extend(call.and_then(|call| call.body.topic(&roster)));
        match &parcel.message {
            Message::Sum { topic, .. } if to != lead && waves.contains(topic) => Verdict::Hold,
            _ => Verdict::Pass,
        }
    });
    while fleet.lead() == lead {
        fleet.watch(5);
    }
    let successor = fleet.lead();
    assert_eq!(successor, fleet.grid.lead(term + 1));
    fleet.watch(150);
    assert_eq!(fleet.lead(), successor);
}

#[test]
fn a_lead_is_kept_when_polls_are_as_slow_as_its_ballots() {
    let mut fleet = Fleet::busy();
    let lead = fleet.lead();
    // Pings leave out the slowest, but a quorum needs some of these.
    (0..MEMBERS).filter(|pid| pid % 5 < 2).for_each(|pid| fleet.world.network.lag[pid] = ms(10));
    fleet.watch(4000);
    assert_eq!(fleet.lead(), lead);
    fleet.finish();
}
